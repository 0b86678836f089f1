"""Checks that a bank's state, its bundle and the model that it gets belong to one run."""

from msgspec.structs import replace

from fallowmere.client.storage import read_progress
from fallowmere.config import RUN_FILE_NAME, NodeConfig
from fallowmere.errors import InputError
from fallowmere.hashing import Buffer
from fallowmere.protocol.participant import Progress
from fallowmere.training.blobs import JobDigests, describe_model_differences, read_model_header


def read_own_progress(node: NodeConfig) -> Progress | None:
    """Return the stored progress of the bank `node`, which must have the settings of its bundle."""
    progress = read_progress(node.state_directory)
    jobs = JobDigests(node.run.training, node.run.schema)
    if progress and (differences := jobs.describe_differences(progress.job)):
        raise InputError(
            f"{node.state_directory} belongs to a run with other training settings or another schema: "
            f"{differences}. For a new run, start with an empty state directory"
        )
    return progress


def describe_foreign_state(node: NodeConfig) -> str:
    """Return the error for a bank whose progress has another run id than the coordinators' proof."""
    return (
        f"{node.state_directory} belongs to another run than the one that the coordinators have. "
        "To join their run, move that directory away and start the client again"
    )


def find_model_differences(node: NodeConfig, model_blob: Buffer) -> str:
    """Return how the run of `model_blob` differs from the bundle of `node`, which may omit `warm_start`."""
    training = node.run.training
    if training.warm_start is None:
        training = replace(training, warm_start=read_model_header(model_blob).settings.warm_start)
    return describe_model_differences(model_blob, training, node.run.schema)


def check_final_model(node: NodeConfig, progress: Progress, model_blob: Buffer) -> None:
    """Raise `InputError` if the servers still deliver the model of the run before that of the bundle."""
    if progress.private_state is None:
        differences = describe_model_differences(model_blob, node.run.training, node.run.schema)
    else:
        differences = find_model_differences(node, model_blob)
    if differences:
        raise InputError(
            f"the servers have finished another run than that of {node.bundle_directory / RUN_FILE_NAME}: "
            f"{differences}. Once they have the new run, start the client with an empty state directory"
        )
