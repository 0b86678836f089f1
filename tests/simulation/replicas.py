"""The product's replicas on the virtual loop, with modelled links and etcd, and real files in memory."""

import asyncio
import os
import shutil
import tempfile
from collections import Counter
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

from fallowmere.concurrency import open_task_group
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.commit_log import COMMIT_FILE_NAME
from fallowmere.replication.commit_records import COMMIT_RECORD_CODEC
from fallowmere.replication.election.ranking import find_leader
from fallowmere.replication.errors import PeerError, PeerNotFoundError
from fallowmere.replication.mirror import STAGED_FILE_NAME
from fallowmere.replication.ports import Environment
from fallowmere.replication.replica import Replica
from fallowmere.replication.state_chain import SNAPSHOT_DIRECTORY_NAME
from fallowmere.replication.storage import open_storage
from fallowmere.replication.witness import WITNESS_DIRECTORY
from fallowmere.replication.writes import split_chunks
from fallowmere.transport.revocations import Revocations
from tests.simulation.etcd_model import EtcdModel, ModelLauncher
from tests.simulation.links import Links
from tests.simulation.virtual_loop import current_process


class Machine:
    """The host of one replica. `process`, `replica` and `storage` are those of its latest start.

    Attributes:
        disk_seconds: The mean duration of a file operation that may fsync.
        cpu_slowdown: The factor by which computation takes longer.
    """

    def __init__(self, name, directory):
        self.name = name
        self.state_directory = directory / name
        self.witness_path = directory / f"{name}.witness"
        self.process = self.replica = self.storage = self.task = None
        self.disk_seconds = 0.003
        self.cpu_slowdown = 1.0

    @property
    def is_running(self):
        return self.process is not None and self.process.is_alive

    async def run_cpu_probe(self, seconds):
        await asyncio.sleep(seconds * self.cpu_slowdown)
        return seconds * self.cpu_slowdown

    def read_files(self, with_witness=False):
        """Return a backup for `restore_files`."""
        paths = [*self.state_directory.rglob("*"), *([self.witness_path] if with_witness else [])]
        return {path: path.read_bytes() for path in paths if path.is_file()}

    def restore_files(self, backup):
        """Replace the state directory of the stopped replica. An empty `backup` wipes it."""
        shutil.rmtree(self.state_directory)
        self.state_directory.mkdir()
        for path, content in backup.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)

    def read_relative_files(self):
        """Return a backup for `restore_relative_files` of any machine."""
        return {path.relative_to(self.state_directory): item for path, item in self.read_files().items()}

    def restore_relative_files(self, backup):
        self.restore_files({self.state_directory / path: content for path, content in backup.items()})


class ReplicaSet:
    """Runs `main(replica)` beside each replica, in a process with the replica's name.

    Attributes:
        failures: The exceptions that have ended a process.
        coverage: How often each kind of torn write occurred.
    """

    def __init__(self, directory, names, rng, main, compact_chain, retention):
        self.machines = {name: Machine(name, directory) for name in names}
        self.links = Links(rng)
        self.etcd = EtcdModel(self.links, rng)
        self.failures = []
        self.coverage = Counter()
        self._rng = rng
        self._main = main
        self._compact_chain = compact_chain
        self.retention = retention

    def start_replica(self, name, force_recovery=False):
        """Start `name`, unless it is running."""
        machine = self.machines[name]
        if machine.is_running:
            return

        def draw_thread_seconds(executor):
            if executor is None or executor._thread_name_prefix == "replica-log":
                return 0.0002 * machine.cpu_slowdown
            return machine.disk_seconds * self._rng.uniform(0.5, 1.5)

        machine.state_directory.mkdir(exist_ok=True)
        machine.process = asyncio.get_running_loop().create_process(name)
        machine.process.draw_thread_seconds = draw_thread_seconds
        machine.replica = Replica(name, partial(self._open_environment, machine), force_recovery)
        machine.storage = None
        machine.task = machine.process.spawn(self._run_process(machine.replica, machine.task))

    def kill_replica(self, name, loses_power=False):
        """Kill `name` and its member at once. Await the result, if any, before you change its files."""
        machine = self.machines[name]
        if machine.is_running:
            self._tear_writes(machine, loses_power)
            machine.process.crash()
            self.etcd.kill_member(name)
        if loses_power:
            machine.witness_path.unlink(missing_ok=True)
        return asyncio.gather(machine.task, return_exceptions=True)

    def pause_replica(self, name, seconds, with_member=True):
        self.machines[name].process.pause(seconds)
        if with_member:
            self.etcd.pause_member(name, seconds)

    async def call_process(self, source, target_name, answer_request):
        """Return the result of `answer_request(replica)` in the process `target_name`, over the links."""
        target = self.machines[target_name]

        async def translate_refusal(replica):
            try:
                return await answer_request(replica)
            except RefusalError as error:
                return (PeerNotFoundError if error.reason is Reason.NOT_FOUND else PeerError)(str(error))

        def handle_request(reply):
            if not target.is_running:
                reply(PeerError("connection refused"))
            else:
                task = target.process.spawn(translate_refusal(target.replica))
                task.add_done_callback(
                    lambda _: reply(PeerError("connection reset") if task.cancelled() else task.result())
                )

        return await self.links.send_request(source, target_name, handle_request)

    def find_leader(self):
        """Return the name of the running replica that leads in the latest epoch, or None."""
        reports = [item.replica.get_status().report for item in self.machines.values() if item.is_running]
        return find_leader(reports)

    async def _run_process(self, replica, previous_task):
        if previous_task is not None:
            await asyncio.wait([previous_task])
        try:
            async with open_task_group() as tasks:
                tasks.create_task(replica.run())
                tasks.create_task(self._main(replica))
        except Exception as error:
            self.failures.append(error)

    @asynccontextmanager
    async def _open_environment(self, machine):
        async with open_storage(
            machine.state_directory, COMMIT_RECORD_CODEC, self.retention, machine.witness_path
        ) as storage:
            machine.storage = storage
            others = [other for other in self.machines.values() if other is not machine]
            yield Environment(
                name=machine.name,
                storage=storage,
                peers={other.name: _ModelPeer(self, self._rng, machine.name, other) for other in others},
                etcd=ModelLauncher(self.etcd, machine.name),
                revocations=Revocations(),
                compact_chain=self._compact_chain,
                run_cpu_probe=machine.run_cpu_probe,
            )

    def _tear_writes(self, machine, loses_power):
        """Leave a prefix of each file write that is in progress, and of the log's unsynced records."""
        if (storage := machine.storage) is None:
            return
        directory = machine.state_directory
        for call in machine.process.thread_calls.values():
            kind, arguments = _describe_call(call)
            if kind == "stage_write" and not storage.state.has_staged_write:
                with (directory / STAGED_FILE_NAME).open("r+b") as file:
                    file.write(arguments[1][: self._rng.randrange(len(arguments[1]))])
                self.coverage["torn_delta"] += 1
            elif kind == "write_snapshot":
                # Worse than a rename allows: the incomplete file has its final name.
                call()
                for path in (directory / SNAPSHOT_DIRECTORY_NAME).iterdir():
                    os.truncate(path, self._rng.randrange(path.stat().st_size))
                self.coverage["torn_snapshot"] += 1
        synced_index = storage._log._synchronized_tail.index
        if loses_power and synced_index < storage.log.tail.index:
            size = self._rng.randrange(
                storage.log.get_summary(synced_index + 1).offset, storage.log.byte_count
            )
            os.truncate(directory / COMMIT_FILE_NAME, size)
            self.coverage["torn_log"] += 1


def _describe_call(call):
    """Return the name and the arguments of the file operation that `Disk` has given to a thread."""
    operation = next((item for item in call.args if isinstance(item, partial)), call)
    return getattr(operation.func, "__name__", ""), operation.args


def is_writing(machine, kind):
    """Return whether a thread of `machine` is in the file operation called `kind`."""
    return machine.is_running and any(
        _describe_call(call)[0] == kind for call in machine.process.thread_calls.values()
    )


class _ModelPeer:
    """The `PeerApi` of `target`. A request that was sent may arrive although its caller has died since."""

    def __init__(self, replicas, rng, source, target):
        self._replicas = replicas
        self._links = replicas.links
        self._rng = rng
        self._source = source
        self._target = target

    def __getattr__(self, method):
        return partial(self._call_method, method)

    async def read_blob(self, digest, consume):
        await consume(split_chunks(await self._call_method("read_blob", digest)))

    async def _call_method(self, method, *arguments):
        if method in ("stage_write", "store_blob", "receive_probe"):
            arguments = (*arguments[:-1], self._send_body(b"".join([chunk async for chunk in arguments[-1]])))

        async def answer_request(replica):
            blob_digest = arguments[0] if method == "read_blob" else None
            with replica.serve_peer(self._source, method.startswith("read_"), blob_digest) as service:
                return await getattr(service, method)(*arguments)

        return await self._replicas.call_process(self._source, self._target.name, answer_request)

    def _send_body(self, body):
        """Return the chunks as the target reads them, some time after the request's header."""
        caller, has_arrived = current_process.get(), asyncio.Event()
        self._links.send_message(self._source, self._target.name, has_arrived.set, len(body))

        async def receive_body():
            await has_arrived.wait()
            if not caller.is_alive and self._rng.random() < 0.5:
                raise RefusalError(Reason.TRUNCATED, "the sender died")
            yield body

        return receive_body()


@asynccontextmanager
async def run_replica_set(names, rng, main, compact_chain, retention=RetentionSettings()):  # noqa: B008
    """Yield a `ReplicaSet` whose replicas have just been started."""
    with tempfile.TemporaryDirectory(prefix="fallowmere-simulation-", dir=WITNESS_DIRECTORY) as directory:
        replicas = ReplicaSet(Path(directory), names, rng, main, compact_chain, retention)
        for name in names:
            replicas.start_replica(name)
        try:
            yield replicas
        finally:
            await asyncio.gather(*map(replicas.kill_replica, names))
