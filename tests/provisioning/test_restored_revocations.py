"""Revocations hold after the operator's directory or the coordinators are restored from a backup."""

import asyncio
import shutil

from fallowmere.provisioning.lifecycle import renew_certificates
from fallowmere.provisioning.provision import get_bundle_directory
from fallowmere.transport.identity import load_certificate


async def test_revoke_covers_a_certificate_that_is_newer_than_the_operators_backup(cluster, tmp_path):
    revoked = cluster.banks[0]
    backup = await asyncio.to_thread(shutil.copytree, cluster.output_directory, tmp_path / "backup")
    renew_certificates(cluster.output_directory, [revoked])
    serial = load_certificate(
        get_bundle_directory(cluster.output_directory, revoked) / "certificate.pem"
    ).serial_number
    await cluster.kill_members(revoked)
    cluster.copy_bundle(revoked, "*.pem")
    await cluster.wait_for_rounds(2)
    cluster.start_members(revoked)
    await cluster.wait_for_contribution(revoked)
    cluster.output_directory = backup
    first_round = await cluster.revoke_member(revoked)
    assert (
        serial
        in cluster.list_events(cluster.list_coordinators_by_term()[0], "certificates_revoked")[-1]["serials"]
    )
    await cluster.wait_for_rounds(5)
    assert revoked not in {entry.bank for entry in cluster.list_contributions(first_round)}
