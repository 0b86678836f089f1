"""The program with which a following client fits its head to a version and exports it.

In a process of its own, the fit takes neither the client's interpreter lock nor its index, and a model that
crashes or leaks memory ends no run.
"""

import importlib
import logging
import sys
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec

from fallowmere.client.approvals import Approvals
from fallowmere.client.bank_run import require_run
from fallowmere.client.export_server import ExportServer, export_server
from fallowmere.client.held_out_quality import write_held_out_quality
from fallowmere.client.own_run import decrypt_bank_model
from fallowmere.client.versions import ExportRequest
from fallowmere.config import load_node
from fallowmere.data.indexing.index_loader import open_offline_index
from fallowmere.errors import FallowmereError, InputError
from fallowmere.memory import tune_client_memory
from fallowmere.serving.export import export_model
from fallowmere.serving.local_bank import LocalBank
from fallowmere.training.blobs import read_model_blob, read_model_header
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.warmup import load_model_kernels


def export_version(request: ExportRequest, model_blob: bytes) -> None:
    """Write the bank's export of `model_blob`, and its quality on the held-out rows."""
    node = load_node(
        Path(request.bundle_directory),
        state_directory=Path(request.state_directory),
        data_directory=Path(request.data_directory),
    )
    run, header = require_run(node, request.origin.run_id), read_model_header(model_blob)
    # The blob's own header decides what is imported and read, whatever the spec says.
    policy = Approvals(node).get_policy(run.id, run.spec.name)
    if objections := policy.list_scoring_objections(header.schema, header.settings.model):
        raise InputError(f"the model of run {run.id} is not that of its spec: {'; '.join(objections)}")
    model = decrypt_bank_model(node, replace(read_model_blob(model_blob), origin=request.origin))
    bank = LocalBank.from_run(run)
    parameters = bank.personalize_model(model)
    export_model(model, bank, Path(request.output_directory), request.alert_rate, parameters)
    index = open_offline_index(bank.data_directory, header.schema, run.cache_directory)
    write_held_out_quality(run.directory, index, model, parameters)


def start_export_server(settings: TrainingSettings) -> None:
    """Make `follow_runs` fork its exports. This process must have no thread and no event loop yet."""
    export_server.set(ExportServer(_run_program, partial(_preload_kernels, settings)))


def _preload_kernels(settings: TrainingSettings) -> None:
    importlib.import_module("numpy.ma")
    load_model_kernels(settings)


def _run_program(encoded_request: str) -> int:
    """Export the model on standard input, and return an exit code. An error goes to standard output."""
    tune_client_memory()
    logging.basicConfig(format="%(message)s")
    try:
        export_version(msgspec.json.decode(encoded_request, type=ExportRequest), sys.stdin.buffer.read())
    except (FallowmereError, OSError) as error:
        sys.stdout.buffer.write(str(error).encode(errors="backslashreplace"))
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(_run_program(*sys.argv[1:]))
