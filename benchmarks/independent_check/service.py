"""An operator who submits, schedules, pauses, cancels and rolls back runs while the faults go on."""

import asyncio
import itertools
import json
import random
import time
from pathlib import Path

import tomli_w
from blake3 import blake3

from benchmarks.independent_check.deployment import ROUNDS, Deployment

MODEL_NAME = "challenger"
SCHEDULED_NAME = "daily"
PERIOD_SECONDS = 15
# Shorter than a failover, so that answers get lost and commands are repeated.
COMMAND_TIMEOUT_SECONDS = 2
MAX_COMMAND_SECONDS = 300
_ENDED_STATUSES = ("finished", "failed", "cancelled")


class Operator:
    """Uses only the commands. Each submission has a `training.seed` of its own, which identifies it."""

    def __init__(self, deployment: Deployment, seed: int) -> None:
        self._deployment = deployment
        self._recorder = deployment.recorder
        self._rng = random.Random(seed)
        self._seeds = itertools.count(1000)
        self.is_ending = False

    async def run(self) -> None:
        """Keep four runs going until `is_ending`, and return once each kind of command was given."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._drive_schedule())
            group.create_task(self._drive_versions())
            group.create_task(self._drive_controls())

    async def grow_trees(self) -> None:
        """Submit runs with all stages until `is_ending`: a cold start, and then warm starts."""
        options: tuple[str, ...] = ()
        while not (self.is_ending and options):
            run = await self._submit_run(None, f"--name={MODEL_NAME}", *options, options={"max_rounds": 6})
            await self._wait_for_end(run["id"])
            options = ("--parent=current",)

    async def record_final_state(self) -> None:
        """Record the list of runs, and the models."""
        await self._run_command("run", "list")
        await self._run_command("model", "list")

    async def _drive_schedule(self) -> None:
        options = f"--every={PERIOD_SECONDS}s", f"--name={SCHEDULED_NAME}"
        schedule = await self._submit_run(3, *options)
        while not self.is_ending:
            await asyncio.sleep(self._rng.uniform(2, 4) * PERIOD_SECONDS)
            await self._run_command("run", "pause", schedule["id"])
            await asyncio.sleep(self._rng.uniform(0, 1.5) * PERIOD_SECONDS)
            await self._run_command("run", "resume", schedule["id"])
        if last_run := (await self._run_command("run", "cancel", schedule["id"]))["last_run"]:
            await self._wait_for_end(last_run)

    async def _drive_versions(self) -> None:
        """Train versions of one model, and take back each but the first before it stays."""
        for number in itertools.count(1):
            if self.is_ending and number > 2:
                return
            options = ("--parent=current",) if number > 1 else ()
            run = await self._submit_run(4, f"--name={MODEL_NAME}", *options, head="local")
            await self._wait_for_end(run["id"])
            if number > 1:
                previous = (await self._run_command("model", "promote", MODEL_NAME, str(number - 1)))[
                    "current"
                ]
                for action, version in (("promote", number), ("rollback", previous), ("promote", number)):
                    await self._run_command("model", action, MODEL_NAME, str(version))
                    await asyncio.sleep(4)

    async def _drive_controls(self) -> None:
        """Pause, resume and cancel endless runs. A fifth run is queued, and no bank approves of it."""
        has_cancelled = False
        while not (self.is_ending and has_cancelled):
            run = await self._submit_run(ROUNDS["count"], "--name=endless")
            unapproved = await self._submit_run(3, "--name=unapproved", is_approved=False)
            for action in ("pause", "resume", "pause", "resume", "cancel"):
                await asyncio.sleep(self._rng.uniform(2, 15))
                await self._run_command("run", action, run["id"])
            await asyncio.sleep(5)
            await self._run_command("run", "cancel", unapproved["id"])
            has_cancelled = True
            # Only the latest ended runs stay listed.
            await self._run_command("run", "list")

    async def _submit_run(
        self, round_count: int | None, *arguments: str, is_approved: bool = True, **training
    ) -> dict:
        seed = next(self._seeds)
        schema = json.loads((self._deployment.directory / "data" / "schema.json").read_text())
        if not is_approved:
            # The census would list the values of this column.
            schema["categorical"].append(schema["numeric"].pop())
        table = {"schema": {key: value for key, value in schema.items() if value is not None}}
        table |= {"training": training | {"seed": seed, "local_steps": 2}}
        path = self._deployment.directory / f"submission-{seed}.toml"
        rounds = self._deployment.rounds | {"count": round_count}
        rounds = {key: value for key, value in rounds.items() if value is not None}
        path.write_text(tomli_w.dumps(table | {"rounds": rounds}))
        return await self._run_command(
            "run", "submit", path.name, *arguments, seed=seed, is_approved=is_approved
        )

    async def _wait_for_end(self, run: str) -> None:
        while not any(  # noqa: ASYNC110 (polls the recorder)
            entry["id"] == run and entry["status"] in _ENDED_STATUSES
            for entry in self._recorder.catalog["runs"]
        ):
            await asyncio.sleep(0.5)

    async def _run_command(self, group: str, action: str, *arguments: str, **fields) -> dict:
        """Repeat a command until a leader answers it, and record that answer."""
        deployment, started_at = self._deployment, time.monotonic()
        fields |= {"started_at": started_at, "first_index": deployment.count_records()}
        options = "--json", f"--timeout={COMMAND_TIMEOUT_SECONDS}"
        for attempt_count in itertools.count(1):
            bundle = deployment.bundles_directory / "operator"
            result = await deployment.run_command(group, action, bundle, *arguments, *options)
            if not result.returncode:
                answer = json.loads(result.stdout)
                fields |= {"attempt_count": attempt_count, "arguments": arguments, "answer": answer}
                self._recorder.add_event("command", name=f"{group} {action}", **fields)
                return answer
            if (
                "no leader answered" not in result.stderr
                or time.monotonic() > started_at + MAX_COMMAND_SECONDS
            ):
                break
        raise RuntimeError(f"`{group} {action} {' '.join(arguments)}` failed: {result.stderr}")


async def watch_exports(deployment: Deployment) -> None:
    """Record each change of each bank's `current` exports, as a scoring service would see it."""
    latest: dict[Path, dict] = {}
    while True:
        for link in (deployment.directory / "models").glob("*/*/current"):
            if (export := _read_export(link)) != latest.get(link):
                latest[link] = export
                deployment.recorder.add_event("export", bank=link.parts[-3], name=link.parts[-2], **export)
        await asyncio.sleep(0.25)


def _read_export(link: Path) -> dict:
    """Return the export's run, its round and the digest of its tensors, which is None if it is torn."""
    try:
        content = (link / "model.safetensors").read_bytes()
        size = int.from_bytes(content[:8], "little")
        header = json.loads(content[8:][:size])
        metadata = header.pop("__metadata__")
        fields = {"exported_run": metadata["run_id"], "exported_round": metadata["round"]}
    except (OSError, ValueError, KeyError):
        return {"exported_run": None, "exported_round": None, "tensors": None}
    is_complete = len(content) == 8 + size + max(entry["data_offsets"][1] for entry in header.values())
    return fields | {"tensors": blake3(content[8 + size :]).hexdigest() if is_complete else None}
