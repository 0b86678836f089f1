"""The model and a bank's private state as containers of `codec.container`, and their job digest."""

from collections.abc import Mapping
from dataclasses import dataclass
from itertools import product
from typing import get_args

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
from fallowmere.data.scaling import Scaling
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.model import Model
from fallowmere.privacy.base_tables import decrypt_model
from fallowmere.privacy.keys import CategoryKey
from fallowmere.training.descriptions import describe_differences, describe_settings
from fallowmere.training.job import Learner, check_block_sizes, create_learner, restore_model
from fallowmere.training.model_probe import ModelProbe, ProbeScores
from fallowmere.training.origin import ModelOrigin
from fallowmere.training.settings import (
    HeadMode,
    TrainingSettings,
    compute_job_digest,
    upgrade_settings,
)
from fallowmere.training.version_one_heads import FIT_OPTIONS

_VERSION_ONE_PAYLOAD_FORMAT = 6
_VERSION_ONE_SETTINGS = (
    "algorithm head model seed local_steps upload_bits small_upload_bits download_bits options"
)
_VERSION_ONE_FIT_ARRAYS = (WEIGHTING, OFFSETS, "round", "first_valid_round", "curvature")
_VERSION_ONE_SCHEMA = "numeric categorical label source segment"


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


class PrivateHeader(msgspec.Struct, frozen=True):
    """The header of a bank's private state."""

    job: str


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


class JobDigests:
    """The digest of a run's settings and schema, and the one that format version 1 stored for them."""

    def __init__(self, settings: TrainingSettings, schema: Schema) -> None:
        self._settings, self._schema = settings, schema
        self.current = compute_job_digest(settings, schema)
        fields = {name: getattr(settings, name) for name in _VERSION_ONE_SETTINGS.split()}
        fields |= {
            "head": "local" if settings.head == "local" else "global",
            "local_steps": settings.local_steps or 20,
            "options": dict(sorted(settings.options.items())),
            "warm_start": None,
        }
        columns = {name: getattr(schema, name) for name in _VERSION_ONE_SCHEMA.split()}
        self.version_one = compute_digest(msgspec.json.encode((_VERSION_ONE_PAYLOAD_FORMAT, fields, columns)))

    def check_digest(self, kind: str, job: str) -> None:
        """Raise `InputError` if a blob of that `kind` was written under other settings or another schema."""
        if differences := self.describe_differences(job):
            raise InputError(
                f"the {kind} belongs to job {job[:12]}, but the training settings and schema "
                f"describe job {self.current[:12]}: {differences}"
            )

    def describe_differences(self, job: str) -> str:
        """Return how the settings behind the digest `job` differ from these, or ``""`` if they do not.

        A digest shows that only for the keys whose defaults have changed since format version 1.
        """
        if job in (self.current, self.version_one):
            return ""
        configured = describe_settings(self._settings, self._schema)
        for head, local_steps in product(get_args(HeadMode), (self._settings.local_steps, None, 20)):
            settings = msgspec.structs.replace(self._settings, head=head, local_steps=local_steps)
            candidate = JobDigests(settings, self._schema)
            if job in (candidate.current, candidate.version_one):
                return describe_differences(describe_settings(settings, self._schema), configured)
        return "the schema or a key of [training] has changed"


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
    """Return what `training.version_one_heads` reads of a version 1 model or state, besides its blocks."""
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


def pack_private_state(job: JobDigests, arrays: Arrays) -> bytes:
    """Serialize a bank's private state."""
    return bytes(pack_container(PrivateHeader(job.current), private=arrays))


def read_version_one_private_state(blob: Buffer | None) -> Arrays:
    """Return the unconverted arrays of a private state, or none if it has a later format."""
    return unpack_container(blob, PrivateHeader)[1]["private"] if blob and has_version_one(blob) else {}


def read_private_state(job: JobDigests, learner: Learner, blob: Buffer | None) -> Arrays:
    """Invert `pack_private_state`. A bank without a committed contribution has no blob and no arrays."""
    if blob is None:
        return {}
    header, groups = unpack_container(blob, PrivateHeader)
    job.check_digest("private state", header.job)
    if has_version_one(blob) and isinstance(
        algorithm := learner.resize(None).algorithm, VersionOneConversions
    ):
        return algorithm.convert_private_state(groups["private"])
    return groups["private"]
