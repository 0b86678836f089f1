"""Runs the trainer of a custom model in a child process, whose hang or crash stops no other run."""

import asyncio
import subprocess
import sys
import traceback
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from multiprocessing.connection import Connection, Pipe
from typing import Any, Self

from fallowmere.client.bank_run import BankRun
from fallowmere.client.child_processes import create_child_command, create_child_environment
from fallowmere.data.indexing.index import BankIndex
from fallowmere.errors import FallowmereError
from fallowmere.masking.fixed_point import EncodedUpload
from fallowmere.runs.approval import BUILTIN_MODELS
from fallowmere.training.client import ClientTrainer
from fallowmere.training.warmup import load_codec_kernels


class TrainerProcessError(FallowmereError):
    """The model has raised an error, or its process has ended."""


class TrainerProcess:
    """The uploads of `ClientTrainer`. A call blocks until the child answers or this object is closed."""

    def __init__(self, get_index: Callable[[], BankIndex]) -> None:
        self._get_index = get_index
        self._connection, child_connection = Pipe()
        with child_connection:
            descriptor = child_connection.fileno()
            self._process = subprocess.Popen(
                create_child_command(__name__, str(descriptor)),
                stdin=subprocess.DEVNULL,
                env=create_child_environment(),
                pass_fds=[descriptor],
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        # A thread that waits for an answer reads the end of the connection, which is closed with this object.
        self._process.kill()
        self._process.wait()

    def load_model(self, run: BankRun) -> None:
        """Import the model of the approved `run`. Call this first."""
        self._exchange(run)

    def train_on_view(self, *arguments: Any) -> tuple[bytes, bytes]:
        """Return the result of `ClientTrainer.train_on_view`."""
        result: tuple[bytes, bytes] = self._exchange(("train_on_view", self._get_index(), arguments))
        return result

    def train_masked(self, *arguments: Any) -> tuple[EncodedUpload | None, bytes]:
        """Return the result of `ClientTrainer.train_masked`."""
        result: tuple[EncodedUpload | None, bytes] = self._exchange(
            ("train_masked", self._get_index(), arguments)
        )
        return result

    def _exchange(self, request: object) -> Any:
        try:
            self._connection.send(request)
            result, failure = self._connection.recv()
        except (EOFError, OSError):
            raise TrainerProcessError(
                f"the model's process ended with exit code {self._process.wait()}"
            ) from None
        if failure is not None:
            raise TrainerProcessError(failure)
        return result


@asynccontextmanager
async def open_trainer(
    run: BankRun, get_index: Callable[[], BankIndex]
) -> AsyncIterator[ClientTrainer | TrainerProcess]:
    """Yield the trainer of the approved `run`. A built-in model saves the 2 s of a new process."""
    if run.spec.training.model in BUILTIN_MODELS:
        await asyncio.to_thread(load_codec_kernels, run.spec.training)
        yield await asyncio.to_thread(run.create_trainer, get_index)
        return
    with TrainerProcess(get_index) as trainer:
        await asyncio.to_thread(trainer.load_model, run)
        yield trainer


def _serve_requests(connection: Connection) -> None:
    run: BankRun = connection.recv()
    indexes: list[BankIndex] = []
    trainer = run.create_trainer(lambda: indexes[0])
    load_codec_kernels(run.spec.training)
    connection.send((None, None))
    while True:
        method_name, index, arguments = connection.recv()
        indexes[:] = [index]
        connection.send((getattr(trainer, method_name)(*arguments), None))


def _run_program(descriptor: str) -> None:
    connection = Connection(int(descriptor))
    try:
        _serve_requests(connection)
    except (EOFError, KeyboardInterrupt):
        pass
    except FallowmereError as error:
        connection.send((None, str(error)))
    except (Exception, SystemExit) as error:
        traceback.print_exc()
        connection.send((None, repr(error)))


if __name__ == "__main__":
    _run_program(*sys.argv[1:])
