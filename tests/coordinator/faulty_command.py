"""Runs the `fallowmere` command with the faults that files in `hosts/faults` ask of the coordinators."""

import asyncio
import os
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

from fallowmere.cli.main import main
from fallowmere.coordinator import run_store
from fallowmere.coordinator.run_store import RunStore
from fallowmere.stages import tree_schedule
from fallowmere.training.server import ServerTrainer


def install_faults(directory):
    write_change, merge_round = RunStore.write_change, ServerTrainer.merge_round

    def kill_if_requested(moment, puts):
        """The file `moment` has a text. The first process that writes a value with that text dies."""
        with suppress(FileNotFoundError):
            if any((directory / moment).read_bytes() in value for value in puts.values()):
                (directory / moment).unlink()
                os.kill(os.getpid(), signal.SIGKILL)

    async def write_change_with_kills(self, change, write):
        async def write_with_kills(puts, deletes):
            kill_if_requested("before", puts)
            is_pause = any(b'"status":"paused"' in value for value in puts.values())
            while is_pause and (directory / "slow").exists():
                (directory / "writing").touch()
                await asyncio.sleep(0.1)
            result = await write(puts, deletes)
            kill_if_requested("after", puts)
            return result

        return await write_change(self, change, write_with_kills)

    def merge_round_with_error(self, state, *arguments):
        if state.round == 1 and (directory / f"seed-{self._settings.seed}").exists():
            raise ZeroDivisionError("planted in the merge")
        if state.round == 1 and (directory / f"crash-{self._settings.seed}").exists():
            os.kill(os.getpid(), signal.SIGKILL)
        if state.round == 1 and (directory / f"hang-{self._settings.seed}").exists():
            (directory / "hanging").touch()
            while (directory / f"hang-{self._settings.seed}").exists():
                time.sleep(0.1)
        return merge_round(self, state, *arguments)

    if (directory / "clock-ahead").exists():
        run_store.time = SimpleNamespace(time=lambda: time.time() + 3600)
    # The banks of these tests have few frauds.
    tree_schedule.MIN_FRAUD_COUNT = 0
    RunStore.write_change, ServerTrainer.merge_round = write_change_with_kills, merge_round_with_error


if __name__ == "__main__":
    if sys.argv[1] == "coordinator":
        install_faults(Path(sys.argv[2]).parent / "faults")
    main()
