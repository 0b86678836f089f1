"""The `[training]` table of a run's configuration. Importing it loads no model or data library."""

from typing import TYPE_CHECKING, Literal

import msgspec

from fallowmere.codec.layout import PAYLOAD_FORMAT_VERSION, SUPPORTED_BITS
from fallowmere.errors import SettingError
from fallowmere.hashing import compute_digest
from fallowmere.struct_fields import convert_fields

if TYPE_CHECKING:
    from fallowmere.data.schema import Schema

HeadMode = Literal["auto", "global", "local"]
DEFAULT_BUDGET_HOURS = 1.0


class TrainingSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What is trained, and how.

    Attributes:
        algorithm: A name in the algorithm registry, or `noop` to measure transport without learning.
        head: `global` for one shared head, `local` for a private head at each bank. `auto` gives the
            default algorithm private heads, which it shrinks toward the shared one as far as the evidence
            asks, and the baselines a shared head.
        model: `small`, `full`, or `module:factory`, where `factory(schema)` returns a `Model`.
        seed: Determines the initial parameters, the batches and the codec's rotations.
        local_steps: Steps that a bank takes in one round; if omitted, 8 for `default` and otherwise 20.
        upload_bits: Bits per uploaded value of the large segments, 1 to 8, or 32 for no compression.
        small_upload_bits: The least bits per uploaded value of the small dense segments, such as the
            built-in models' dense layers. journal/upload-size.md has the quality at each value.
        download_bits: Bits per downloaded value of the large arrays, 1 to 8, or 32 for no compression.
        options: Hyperparameters of `algorithm` that differ from its defaults.
        warm_start: Path of an exported model to start from. Only coordinators read it.
        budget_hours: The multiple of a bank's upload budget from which the shared trees are planned.
    """

    algorithm: str = "default"
    head: HeadMode = "auto"
    model: str = "small"
    seed: int = 0
    local_steps: int | None = None
    upload_bits: int = 1
    small_upload_bits: int = 3
    download_bits: int = 4
    options: dict[str, bool | int | float | str] = {}
    warm_start: str | None = None
    budget_hours: float = DEFAULT_BUDGET_HOURS

    def __post_init__(self) -> None:
        convert_fields(self)
        for name in ("upload_bits", "small_upload_bits", "download_bits"):
            if (bits := getattr(self, name)) not in SUPPORTED_BITS:
                raise SettingError(f"{name} must be 1 to 8 or 32, not {bits}")
        if self.local_steps is not None and self.local_steps < 1:
            raise SettingError(f"local_steps must be at least 1, not {self.local_steps}")
        if self.budget_hours <= 0:
            raise SettingError(f"budget_hours must be positive, not {self.budget_hours}")
        if not 0 <= self.seed < 2**63:
            raise SettingError(f"seed must be between 0 and 2**63 - 1, not {self.seed}")

    @property
    def local_step_count(self) -> int:
        """`local_steps`, or the algorithm's default."""
        return self.local_steps or (8 if self.algorithm == "default" else 20)

    @property
    def head_mode(self) -> Literal["global", "local"]:
        """`head`, with `auto` resolved."""
        if self.head != "auto":
            return self.head
        return "local" if self.algorithm == "default" else "global"


def upgrade_settings(settings: TrainingSettings) -> TrainingSettings:
    """Return the settings of a version 1 header without the options of that version's default algorithm."""
    return msgspec.structs.replace(settings, options={}) if settings.algorithm == "default" else settings


def list_version_one_variants(settings: TrainingSettings) -> list[TrainingSettings]:
    """Return `settings`, and the same with the defaults of format version 1 for its unset keys."""
    heads = (settings.head, "global") if settings.head == "auto" else (settings.head,)
    return [
        msgspec.structs.replace(settings, head=head, local_steps=local_steps)
        for head in heads
        for local_steps in (settings.local_steps, settings.local_steps or 20)
    ]


def compute_job_digest(settings: TrainingSettings, schema: "Schema") -> str:
    """Return a digest of everything that two processes must agree on to exchange updates.

    `warm_start` is left out: it is a local path, and its content is part of the committed state.
    """
    fields = msgspec.to_builtins(msgspec.structs.replace(settings, warm_start=None), order="deterministic")
    if settings.budget_hours == DEFAULT_BUDGET_HOURS:  # Earlier releases had no such field.
        del fields["budget_hours"]
    job = (PAYLOAD_FORMAT_VERSION, fields, msgspec.to_builtins(schema, order="deterministic"))
    return compute_digest(msgspec.json.encode(job))
