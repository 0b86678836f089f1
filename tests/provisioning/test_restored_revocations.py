"""Revocations hold after the operator's directory or the coordinators are restored from a backup."""

import asyncio
import shutil
import time
from contextlib import aclosing
from types import SimpleNamespace

import pytest

from fallowmere.config import load_node
from fallowmere.coordinator.revocations import (
    INODE_FILE_NAME,
    WAIT_REASON,
    RevocationReport,
    get_host_copy_path,
    merge_reports,
)
from fallowmere.monitoring.observer import Observer
from fallowmere.protocol.refusals import Reason
from fallowmere.provisioning import authority, lifecycle
from fallowmere.provisioning.lifecycle import renew_certificates, replace_key
from fallowmere.replication.witness import get_witness_path
from fallowmere.serial_numbers import EPOCH_SECONDS, encode_cutoff, encode_serial
from fallowmere.transport.revocation_proofs import PROOF_FILE_NAME
from fallowmere.transport.revocations import encode_revocation_list
from tests.support.deployment import WAIT_TIMEOUT_SECONDS, run_command


@pytest.mark.parametrize("has_new_key", [False, True])
async def test_revoke_covers_a_certificate_that_is_newer_than_the_operators_backup(
    cluster, tmp_path, has_new_key
):
    revoked = cluster.banks[0]
    backup = await asyncio.to_thread(shutil.copytree, cluster.output_directory, tmp_path / "backup")
    if has_new_key:
        replace_key(cluster.output_directory, revoked, None)
    else:
        renew_certificates(cluster.output_directory, [revoked])
    await cluster.kill_members(revoked)
    cluster.copy_bundle(revoked, "*.pem")
    await cluster.wait_for_rounds(2)
    cluster.start_members(revoked)
    await cluster.wait_for_contribution(revoked)
    cluster.output_directory = backup
    first_round = await cluster.revoke_member(revoked)
    await cluster.wait_for_rounds(5)
    assert revoked not in {entry.bank for entry in cluster.list_contributions(first_round)}
    assert await cluster.get_refusal(revoked, "root") is Reason.CERTIFICATE_REVOKED


async def test_revoke_covers_a_readmission_that_neither_the_backup_nor_a_server_has_seen(cluster, tmp_path):
    bank = cluster.banks[0]
    backup = await asyncio.to_thread(shutil.copytree, cluster.output_directory, tmp_path / "backup")
    await cluster.kill_members(bank)
    await cluster.revoke_member(bank)
    replace_key(cluster.output_directory, bank, None)
    cluster.copy_bundle(bank, "*.pem")
    cluster.output_directory = backup
    await cluster.revoke_member(bank)
    for server in (cluster.list_coordinators_by_term()[0], "root"):
        await cluster.wait_for_rounds(1)
        assert await cluster.get_refusal(bank, server) is Reason.CERTIFICATE_REVOKED
    replace_key(backup, bank, None)
    cluster.copy_bundle(bank, "*.pem")
    await cluster.wait_for_rounds(2)
    cluster.start_members(bank)
    await cluster.wait_for_contribution(bank)


async def test_revoke_covers_a_rekey_after_the_backup_although_the_operators_clock_is_behind(
    cluster, tmp_path, monkeypatch
):
    bank = cluster.banks[0]
    backup = await asyncio.to_thread(shutil.copytree, cluster.output_directory, tmp_path / "backup")
    await cluster.kill_members(bank)
    replace_key(cluster.output_directory, bank, None)
    cluster.copy_bundle(bank, "*.pem")
    for module in (authority, lifecycle):
        monkeypatch.setattr(module, "time", SimpleNamespace(time=lambda: time.time() - 3600))
    lifecycle.revoke_members(backup, [bank])
    await asyncio.to_thread(lifecycle.publish_revocations, backup, WAIT_TIMEOUT_SECONDS, [bank])
    await cluster.wait_for_rounds(2)
    assert await cluster.get_refusal(bank, "root") is Reason.CERTIFICATE_REVOKED


def remove_host_files(cluster, names):
    """Make the machines of the coordinators `names` new ones, apart from bundle and state directory."""
    for name in names:
        get_host_copy_path(load_node(cluster.get_bundle(name))).unlink()
        get_witness_path(cluster.get_state_directory(name)).unlink(missing_ok=True)


def count_terms(cluster):
    return sum(len(cluster.list_events(name, "term_started")) for name in cluster.coordinator_names)


async def publish_revocations(output_directory):
    arguments = "provision", "publish-revocations", output_directory, "--timeout", 200
    exit_code, output = await run_command(*arguments)
    assert exit_code == 0, output


async def restore_before_revocation(cluster, tmp_path, revoked, informed_role):
    """Leave all servers stopped, with coordinators from a backup that precedes the revocation."""
    await asyncio.to_thread(shutil.copytree, cluster.output_directory, tmp_path / "backup" / "consortium")
    coordinators = cluster.coordinator_names
    await cluster.kill_members(*cluster.banks, *cluster.server_roles)
    for name in coordinators:
        await asyncio.to_thread(
            shutil.copytree,
            cluster.get_state_directory(name),
            tmp_path / "backup" / name,
            ignore=shutil.ignore_patterns("etcd"),
        )
    cluster.start_members(*cluster.server_roles)
    await cluster.revoke_member(revoked)
    await cluster.wait_until(lambda: cluster.list_events("leaf", "revocations_learned"))
    if informed_role == "bank":
        cluster.start_members(bank := cluster.banks[1])
        await cluster.wait_until((cluster.get_state_directory(bank) / PROOF_FILE_NAME).exists)
        await cluster.kill_members(bank)
    await cluster.stop_process("leaf")
    await cluster.kill_members(*(name for name in cluster.server_roles if name != "leaf"))

    for name in cluster.server_roles:
        if name != "leaf" or informed_role != "aggregator":
            await asyncio.to_thread(shutil.rmtree, cluster.get_state_directory(name))
    for name in coordinators:
        await asyncio.to_thread(
            shutil.copytree, tmp_path / "backup" / name, cluster.get_state_directory(name)
        )
        if informed_role != "previous leader":
            (cluster.get_bundle(name) / "revoked.json").write_bytes(encode_revocation_list([]))


@pytest.mark.parametrize("new_machine_count", [0, 1])
async def test_restore_keeps_a_revocation_that_only_host_copies_have(cluster, tmp_path, new_machine_count):
    revoked, *others = cluster.banks
    await restore_before_revocation(cluster, tmp_path, revoked, "operator")
    remove_host_files(cluster, cluster.coordinator_names[:new_machine_count])
    cluster.start_members(*cluster.server_roles, *others)
    await cluster.wait_for_rounds(1)
    assert await cluster.get_refusal(revoked, "root") is Reason.CERTIFICATE_REVOKED


async def test_restore_on_new_machines_admits_nobody_until_the_authority_publishes(cluster, tmp_path):
    revoked, *others = cluster.banks
    await restore_before_revocation(cluster, tmp_path, revoked, "operator")
    remove_host_files(cluster, cluster.coordinator_names)
    term_count = count_terms(cluster)
    cluster.start_members(*cluster.server_roles, *others)
    await cluster.wait_until(
        lambda: all(
            WAIT_REASON in [event["reason"] for event in cluster.list_events(name, "gate_waiting")]
            for name in cluster.coordinator_names
        )
    )
    assert await cluster.get_refusal(revoked, "root") is Reason.UNAVAILABLE
    async with aclosing(Observer(cluster.output_directory)) as observer:
        assert WAIT_REASON in repr(await observer.fetch_observation())
    assert count_terms(cluster) == term_count
    await publish_revocations(cluster.output_directory)
    await cluster.wait_for_rounds(1)
    assert await cluster.get_refusal(revoked, "root") is Reason.CERTIFICATE_REVOKED


async def test_bank_returns_a_revocation_after_a_restore_of_all_whole_disks(cluster, tmp_path):
    revoked, informed, *_ = cluster.banks
    await restore_before_revocation(cluster, tmp_path, revoked, "bank")
    remove_host_files(cluster, cluster.coordinator_names)
    for name in cluster.coordinator_names:
        # Like a snapshot, the directory then does not appear to be a copy.
        (cluster.get_state_directory(name) / INODE_FILE_NAME).unlink()
    cluster.start_members(*cluster.server_roles)
    await cluster.wait_until(cluster.are_replicas_serving)
    assert not any(cluster.list_events(name, "revocations_learned") for name in cluster.server_roles)
    cluster.start_members(informed)
    await cluster.wait_until(
        lambda: all(cluster.list_events(name, "revocations_learned") for name in cluster.server_roles)
    )
    assert await cluster.get_refusal(revoked, "root") is Reason.CERTIFICATE_REVOKED


async def test_power_loss_resumes_by_itself_even_without_the_host_copies(cluster):
    revoked = cluster.banks[0]
    await cluster.kill_members(revoked)
    await cluster.revoke_member(revoked)
    await cluster.kill_members(*cluster.server_roles)
    remove_host_files(cluster, cluster.coordinator_names)
    cluster.start_members(*cluster.server_roles)
    await cluster.wait_for_rounds(2)
    assert await cluster.get_refusal(revoked, "root") is Reason.CERTIFICATE_REVOKED


def test_report_of_a_revoked_coordinator_is_neither_counted_nor_adopted():
    certificate_serials = {name: encode_serial(name, EPOCH_SECONDS) for name in "abc"}
    cutoff = encode_cutoff("c", EPOCH_SECONDS + 1)
    reports = {
        "a": RevocationReport(frozenset({1}), is_complete=False),
        "b": RevocationReport(frozenset({cutoff}), is_complete=True),
        "c": RevocationReport(frozenset({2}), is_complete=True),
    }
    assert merge_reports(reports, certificate_serials, required_count=2) is None
    assert merge_reports(reports, certificate_serials, required_count=1) == {1, cutoff}


@pytest.mark.parametrize("informed_role", ["aggregator", "follower", "previous leader"])
async def test_restore_keeps_a_revocation_that_one_server_knows(cluster, tmp_path, informed_role):
    revoked, *others = cluster.banks
    await restore_before_revocation(cluster, tmp_path, revoked, informed_role)
    remove_host_files(cluster, cluster.coordinator_names)
    cluster.start_members(*cluster.server_roles)
    await publish_revocations(tmp_path / "backup" / "consortium")
    await cluster.wait_until(cluster.are_replicas_serving)
    if informed_role == "follower":
        follower = cluster.list_coordinators_by_term()[-1]
        await cluster.stop_process(follower)
        cluster.copy_bundle(follower, "revoked.json")
        cluster.start_members(follower)
    await cluster.wait_until(lambda: cluster.list_events("root", "revocations_learned"))
    assert await cluster.get_refusal(revoked, "root") is Reason.CERTIFICATE_REVOKED
    cluster.start_members(*others)
    await cluster.wait_for_rounds(3)


async def test_revocation_of_the_operator_can_be_repeated(cluster):
    cluster.copy_bundle("operator")
    await cluster.revoke_member("operator")
    await cluster.revoke_member("operator")
    leader = cluster.list_coordinators_by_term()[0]
    assert await cluster.get_refusal("operator", leader) is Reason.CERTIFICATE_REVOKED


async def test_replica_without_a_majority_obeys_no_revocation(cluster):
    *others, follower = cluster.list_coordinators_by_term()
    await cluster.kill_members(*others)
    arguments = "provision", "revoke", cluster.output_directory, cluster.banks[0], "--timeout", 8
    exit_code, output = await run_command(*arguments)
    assert exit_code == 1, output
    assert not cluster.list_events(follower, "revocations_learned")


async def test_running_observer_refuses_a_revoked_server(cluster):
    async with aclosing(Observer(cluster.output_directory)) as observer:
        await observer.fetch_observation()
        await cluster.revoke_member("leaf")
        observation = await observer.fetch_observation()
    assert not next(server for server in observation.servers if server.name == "leaf").is_reachable
