"""The limits and faults of a real etcd member."""

import asyncio
import json
import os
import socket
import sys

import pytest

from fallowmere.errors import FallowmereError
from fallowmere.replication.binary import find_etcd, read_etcd_version
from fallowmere.replication.errors import EtcdError
from fallowmere.replication.etcd_client import EtcdClient, create_etcd_session
from fallowmere.replication.member import MemberLauncher
from fallowmere.replication.recovery import supervisor
from tests.support.replica_cluster import provision_replicas
from tests.support.replica_tasks import load_replica_node, run_replicas, wait_for_leader, wait_until

# Prints the version of etcd 3.7, refuses what that version has removed, and runs the installed etcd.
_NEW_ETCD_SCRIPT = """#!{python}
import os, sys
if "--version" in sys.argv:
    sys.exit(print("etcd Version: 3.7.0"))
if any(flag.startswith("--experimental-") for flag in sys.argv):
    sys.exit("flag provided but not defined")
assert "--peer-skip-client-san-verification=true" in sys.argv
os.execv("{etcd}", [flag.replace("--peer-skip", "--{prefix}peer-skip") for flag in sys.argv])
"""


async def test_ledger_larger_than_a_response_survives_a_late_watch_and_a_restart(tmp_path, monkeypatch):
    watch_all, is_written = EtcdClient.watch_all, asyncio.Event()

    async def watch_late(self, revision):
        async for batch in watch_all(self, revision):
            yield batch
            break
        await is_written.wait()
        async for batch in watch_all(self, revision + 1):
            yield batch

    run = provision_replicas(tmp_path, 1)
    entries = {f"ledger/{index:04d}": bytes(15_000) for index in range(600)}
    with monkeypatch.context() as patch:
        patch.setattr(EtcdClient, "watch_all", watch_late)
        async with run_replicas(tmp_path, run) as replicas:
            _, leadership = await wait_for_leader(replicas)
            writes = asyncio.gather(
                *(leadership.write(dict([*entries.items()][index::6])) for index in range(6))
            )
            await asyncio.wait([writes], timeout=2)
            is_written.set()
            await writes
    async with run_replicas(tmp_path, run) as replicas:
        _, leadership = await wait_for_leader(replicas)
        assert await leadership.read_prefix("ledger/") == entries


async def test_revision_that_the_watch_skips_still_reaches_the_mirror(tmp_path, monkeypatch):
    watch_all, has_skipped = EtcdClient.watch_all, asyncio.Event()

    async def skip_revision(self, revision):
        async for batch in watch_all(self, revision):
            if "skipped" in repr(batch):
                has_skipped.set()
            else:
                yield batch

    monkeypatch.setattr(EtcdClient, "watch_all", skip_revision)
    async with run_replicas(tmp_path, provision_replicas(tmp_path, 1)) as replicas:
        _, leadership = await wait_for_leader(replicas)
        skipped_write = asyncio.create_task(leadership.write({"skipped": b"1"}))
        await has_skipped.wait()
        await asyncio.gather(skipped_write, leadership.write({"next": b"2"}))
        assert await leadership.read_prefix("") == {"skipped": b"1", "next": b"2"}


async def test_members_are_elected_on_request_within_their_election_timeout(tmp_path, monkeypatch):
    # etcd allows at most 50 s.
    for name in ("MIN", "MAX"):
        monkeypatch.setattr(f"fallowmere.replication.member.{name}_ELECTION_TIMEOUT_SECONDS", 50.0)
    async with run_replicas(tmp_path, provision_replicas(tmp_path, 3)) as replicas:
        leader_name, _ = await wait_for_leader(replicas)
        follower = next(replica for name, replica in replicas.items() if name != leader_name)
        await follower._components._environment.etcd.start_election(1000)
        await wait_until(
            lambda: all(item.get_status().report.raft_term >= 1000 for item in replicas.values())
        )


async def test_start_that_keeps_failing_ends_the_replica_with_the_cause(tmp_path, monkeypatch):
    async def refuse_read(self):
        raise EtcdError("the read is refused")

    monkeypatch.setattr(EtcdClient, "read_all", refuse_read)
    monkeypatch.setattr(supervisor, "MAX_RETRY_SECONDS", 0.1)
    with pytest.raises(FallowmereError, match="etcd does not start: the read is refused"):
        async with run_replicas(tmp_path, provision_replicas(tmp_path, 1)):
            pass


async def test_member_gets_no_flag_that_etcd_3_7_has_removed(tmp_path, monkeypatch):
    prefix = "experimental-" if read_etcd_version(find_etcd()) < (3, 6) else ""
    (tmp_path / "etcd").write_text(
        _NEW_ETCD_SCRIPT.format(python=sys.executable, etcd=find_etcd(), prefix=prefix)
    )
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    async with run_replicas(tmp_path / "run", provision_replicas(tmp_path / "run", 1)) as replicas:
        assert (await wait_for_leader(replicas))[1].epoch == 1


def write_failing_etcd(directory, statement):
    """Return a program that has the version of etcd 3.4.16, and otherwise runs the Python `statement`."""
    path = directory / "failing-etcd"
    version_check = 'if "--version" in sys.argv: sys.exit(print("etcd Version: 3.4.16"))'
    path.write_text(f"#!{sys.executable}\nimport json, os, sys, time\n{version_check}\n{statement}\n")
    path.chmod(0o700)
    return path


async def read_member_error(directory, statement, body_error=None):
    """Return the error of a member that runs `statement`, while its caller raises `body_error` or waits."""
    (config,) = provision_replicas(directory, 1).coordinators
    node = load_replica_node(directory, config.name)
    node.state_directory.mkdir(parents=True, exist_ok=True)
    async with create_etcd_session(node.etcd_credentials) as session:
        launcher = MemberLauncher(node, write_failing_etcd(directory, statement), session)
        with pytest.raises(EtcdError) as raised:
            async with launcher.run_member(1, ()):
                if body_error:
                    raise body_error
                await asyncio.Event().wait()
    return str(raised.value)


@pytest.mark.parametrize(
    "output",
    [
        json.dumps(
            {"level": "fatal", "msg": "limit too low", "stacktrace": 'main.start("x")\n\tmain.go' * 99}
        ),
        "panic: limit too low\n\ngoroutine 1 [running]:\n" + "main.start()\n\tmain.go\n" * 99,
    ],
    ids=["fatal_entry", "panic"],
)
async def test_error_of_a_member_quotes_its_cause_and_no_stack_trace(tmp_path, output):
    message = await read_member_error(tmp_path, f"sys.exit({output!r})")
    assert "limit too low" in message and "main.go" not in message


async def test_member_inherits_the_environment_except_for_etcd_and_proxy_settings(tmp_path, monkeypatch):
    names = ("LD_LIBRARY_PATH", "ETCD_NAME", "HTTPS_PROXY", "all_proxy")
    for name in names:
        monkeypatch.setenv(name, f"{os.environ.get(name, '')}:/absent")
    message = await read_member_error(
        tmp_path, f"sys.exit(str([item for item in {names} if item in os.environ]))"
    )
    assert [name for name in names if name in message] == ["LD_LIBRARY_PATH"]


async def test_slow_lookup_lengthens_the_timeouts(tmp_path, monkeypatch):
    async def resolve_slowly(*_):
        await asyncio.sleep(0.7)

    monkeypatch.setattr("fallowmere.replication.member.MIN_ELECTION_TIMEOUT_SECONDS", 0.5)
    own, peer, _ = provision_replicas(tmp_path, 3).coordinators
    node = load_replica_node(tmp_path, own.name)
    node.state_directory.mkdir(parents=True, exist_ok=True)
    launcher = MemberLauncher(node, find_etcd(), session=None)
    assert launcher._get_flags(1, ())["election-timeout"] == 500
    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_slowly)
    await launcher.measure_lookup()
    assert launcher._get_flags(1, ())["election-timeout"] >= 700
    assert launcher.get_client(peer.name)._get_min_timeout() >= 1.4
    assert launcher.get_client(own.name)._get_min_timeout() == 0


async def test_failed_member_names_a_slow_lookup(tmp_path, monkeypatch):
    monkeypatch.setattr("fallowmere.replication.member.MAX_LOOKUP_SECONDS", 0.0)
    message = await read_member_error(tmp_path, "time.sleep(60)", EtcdError("connection refused"))
    assert "may be too long for etcd" in message and "connection refused" in message


@pytest.mark.parametrize("is_resolved", [False, True])
async def test_failed_member_names_an_own_host_that_does_not_resolve(tmp_path, monkeypatch, is_resolved):
    async def raise_lookup_error(*_):
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    if not is_resolved:
        monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", raise_lookup_error)
    message = await read_member_error(tmp_path, "time.sleep(60)", EtcdError("connection refused"))
    assert "connection refused" in message
    assert ("does not resolve on this machine" in message) != is_resolved
