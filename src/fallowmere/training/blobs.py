"""The shared model as a container of `codec.container`."""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec
import numpy as np

from fallowmere.bilevel.algorithm import VersionOneConversions
from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.version_one import extract_version_one_model
from fallowmere.bilevel.problem import OFFSETS, WEIGHTING, Arrays
from fallowmere.codec.container import has_version_one, pack_container, unpack_container
from fallowmere.codec.downloads import (
    CompressedArray,
    GridTable,
    compress_array,
    compress_table,
    decompress_array,
    decompress_table,
)
from fallowmere.codec.layout import UNCOMPRESSED_BITS
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.schema import Schema
from fallowmere.hashing import Buffer
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.model import Model
from fallowmere.privacy.base_tables import decrypt_model
from fallowmere.privacy.keys import CategoryKey
from fallowmere.training.job import check_block_sizes, create_learner, restore_model
from fallowmere.training.migration.heads import FIT_OPTIONS
from fallowmere.training.model_probe import ModelProbe, ProbeScores
from fallowmere.training.origin import ModelOrigin
from fallowmere.training.settings import (
    TrainingSettings,
    upgrade_settings,
)

_VERSION_ONE_FIT_ARRAYS = (WEIGHTING, OFFSETS, "round", "first_valid_round", "curvature")


class ModelHeader(msgspec.Struct, frozen=True):
    """The header of a model blob."""

    settings: TrainingSettings
    schema: Schema
    round: int
    dimensions: Dimensions | None = None
    probe_scores: ProbeScores = msgspec.UNSET


class _CompressedGroups(msgspec.Struct, frozen=True):
    tables: dict[str, GridTable]
    scaling: dict[str, CompressedArray]


@dataclass(frozen=True)
class SharedModel:
    """What a bank needs from the consortium in order to score rows.

    Attributes:
        version_one_arrays: For a round of format version 1, what its model had besides `parameters`.
        origin: Only for an export, and None for a run without a spec. A blob does not have it.
    """

    header: ModelHeader
    parameters: Arrays
    scaling: Scaling
    version_one_arrays: Arrays | None = None
    origin: ModelOrigin | None = None

    def decrypt_vocabulary(self, key: CategoryKey | None) -> "SharedModel":
        """Return this model in the form that can encode rows."""
        parameters, scaling = decrypt_model(self.parameters, self.scaling, key)
        return SharedModel(self.header, parameters, scaling, self.version_one_arrays, self.origin)

    def restore_architecture(self) -> Model:
        """Return the model that `parameters` belong to, or raise `InputError` if they no longer fit it."""
        model = restore_model(self.header.settings, self.header.schema, self.header.dimensions)
        check_block_sizes(self.header.settings, model, self.parameters)
        probe = ModelProbe(self.header.settings.model, model, self.header.schema)
        probe.check_scores(self.header.probe_scores)
        return model


def is_finite(arrays: Arrays) -> bool:
    """Return whether no value in `arrays` is NaN or infinite."""
    return all(np.isfinite(array).all() for array in arrays.values())


def pack_model(
    header: ModelHeader,
    parameters: Arrays,
    scaling: Arrays,
    table_widths: Mapping[str, int],
    version_one_state: Arrays | None = None,
) -> Buffer:
    """Serialize a model. Only the arrays in `table_widths` are rounded.

    `version_one_state` is the unconverted state of a round of format version 1.
    """
    compressed = _CompressedGroups(
        {
            name: compress_table(array, table_widths[name])
            for name, array in parameters.items()
            if name in table_widths
        },
        {name: compress_array(array, UNCOMPRESSED_BITS, 0) for name, array in scaling.items()},
    )
    dense = {name: array for name, array in parameters.items() if name not in table_widths}
    encoded = np.frombuffer(msgspec.msgpack.encode(compressed), np.uint8)
    groups = (
        {} if version_one_state is None else {"version_one": _select_fit_arrays(version_one_state, header)}
    )
    return pack_container(header, parameters=dense, compressed={"groups": encoded}, **groups)


def _select_fit_arrays(arrays: Arrays, header: ModelHeader) -> Arrays:
    """Return what `training.migration.heads` reads of a version 1 model or state, besides its blocks."""
    fit_arrays = {name: arrays[name] for name in _VERSION_ONE_FIT_ARRAYS if name in arrays}
    if "positive_counts" in arrays:  # The default algorithm's state, whose model is a moving average.
        fit_arrays[WEIGHTING] = extract_version_one_model(arrays)[WEIGHTING]
    options = FIT_OPTIONS | header.settings.options
    return fit_arrays | {name: create_scalar(float(options[name])) for name in FIT_OPTIONS}


def read_model_blob(blob: Buffer) -> SharedModel:
    """Invert `pack_model`."""
    header, groups = unpack_container(blob, ModelHeader)
    parameters = groups["parameters"]
    if has_version_one(blob):
        fit_arrays = _select_fit_arrays(parameters, header)
        header = msgspec.structs.replace(header, settings=upgrade_settings(header.settings))
        algorithm = create_learner(header.settings, header.schema).resize(None).algorithm
        if isinstance(algorithm, VersionOneConversions):
            parameters = algorithm.convert_model(parameters)
        scaling = Scaling.from_arrays(groups["scaling"]).use_version_one_spellings()
        return SharedModel(header, parameters, scaling, fit_arrays)
    compressed = msgspec.msgpack.decode(groups["compressed"]["groups"].data, type=_CompressedGroups)
    parameters |= {name: decompress_table(table) for name, table in compressed.tables.items()}
    scaling = Scaling.from_arrays(
        {name: decompress_array(array) for name, array in compressed.scaling.items()}
    )
    if "version_one" in groups:
        scaling = scaling.use_version_one_spellings()
    return SharedModel(header, parameters, scaling, groups.get("version_one"))


def read_model_header(blob: Buffer) -> ModelHeader:
    """Return the header of a model blob as it was stored."""
    return unpack_container(blob, ModelHeader)[0]


def are_equal_models(first: Buffer, second: Buffer) -> bool:
    """Return whether two model blobs are equal, apart from the order of the options in their headers."""
    header, groups = unpack_container(first, ModelHeader)
    other_header = read_model_header(second)
    return header == other_header and pack_container(other_header, **groups) == second
