"""The spec of the bundle's run, with the stages that the coordinators have committed.

A bundle does not say whether its run is masked if an earlier release wrote it, or if that depends on the size
of a custom model.
"""

from msgspec.structs import replace

from fallowmere.config import NodeConfig
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.runs.approval import list_unmasked_stages
from fallowmere.runs.spec import RunSpec, decode_spec, list_builtin_stages

COMMITTED_SPEC_FILE_NAME = "committed-spec.json"


def get_bundle_spec(node: NodeConfig) -> RunSpec:
    """Return the spec by which the bank judges its bundle's run.

    Unknown stages count as masked, which needs no approval. `UploadBuilder` refuses a plain round of them.
    """
    spec = node.run.get_spec()
    if _has_known_stages(spec):
        return spec
    committed = _read_committed_spec(node)
    return replace(spec, stages=committed.stages if committed else list_builtin_stages("masked"))


def is_committed_spec_missing(node: NodeConfig, spec_digest: str) -> bool:
    """Return whether `get_bundle_spec` needs the text with `spec_digest`, and the bank lacks it."""
    if _has_known_stages(node.run.get_spec()):
        return False
    text = _read_text(node)
    return text is None or compute_digest(text) != spec_digest


def is_committed_as_masked(node: NodeConfig) -> bool:
    """Return whether the coordinators have ever signed that the bundle's run is masked."""
    committed = _read_committed_spec(node)
    return committed is not None and not list_unmasked_stages(committed)


def store_committed_spec(node: NodeConfig, spec_text: bytes) -> None:
    """Store the signed `spec_text` of the bundle's run, or raise `InputError` if it unmasks that run."""
    spec = decode_spec(spec_text)
    if (stages := list_unmasked_stages(spec)) and is_committed_as_masked(node):
        raise InputError(f"run {spec.id} was masked, and the catalog now gives it the plain stages {stages}")
    node.state_directory.mkdir(parents=True, exist_ok=True)
    write_atomically(node.state_directory / COMMITTED_SPEC_FILE_NAME, spec_text)


def _has_known_stages(spec: RunSpec) -> bool:
    return spec.training.algorithm != "default" or not list_unmasked_stages(spec)


def _read_text(node: NodeConfig) -> bytes | None:
    try:
        return (node.state_directory / COMMITTED_SPEC_FILE_NAME).read_bytes()
    except FileNotFoundError:
        return None


def _read_committed_spec(node: NodeConfig) -> RunSpec | None:
    """Return None for a damaged file too, which the client downloads again."""
    try:
        spec = decode_spec(_read_text(node) or b"")
    except InputError:
        return None
    return spec if spec.id == node.run.get_spec().id else None
