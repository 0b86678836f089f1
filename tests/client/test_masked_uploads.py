"""What a bank checks before it masks, and what it sends again."""

import signal
import sys
from types import SimpleNamespace

import pytest

from fallowmere.client.approvals import Approvals
from fallowmere.client.bank_run import get_provisioned_run
from fallowmere.client.storage import read_progress
from fallowmere.client.uploads import PayloadStatus, UploadBuilder
from fallowmere.config import load_node
from fallowmere.errors import InputError
from fallowmere.masking.envelopes import Masker
from fallowmere.masking.keys import (
    RoundMasking,
    create_context,
    decode_envelope,
    encode_envelope,
    encode_masking,
)
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.runs.approval import ApprovalPolicy
from fallowmere.stages.states import TrainingState
from fallowmere.training.settings import TrainingSettings
from fallowmere.transport.identity import load_certificate
from fallowmere.transport.masking_keys import load_bank_key, load_holder_key
from tests.client.following import ROUND_COUNT, start_following
from tests.masking.uploads import create_layout, create_upload
from tests.support.bundles import create_run
from tests.support.records import create_record


async def test_restarted_bank_sends_the_stored_upload_and_its_envelope(tmp_path):
    async with start_following(tmp_path, absent_banks=("bank-b",), quorum=2) as deployment:
        deployment.program = (sys.executable, "-m", "tests.client.pausing_command")
        deployment.start_banks("bank-b")
        await deployment.wait_until(
            lambda: len(deployment.list_events("bank-b", "payload_computed")) == ROUND_COUNT
        )
        state_directory = deployment.get_state_directory("bank-b")
        await deployment.wait_until(lambda: read_progress(state_directory).pending)
        await deployment.stop_process("bank-b", signal.SIGKILL)
        pending = read_progress(state_directory).pending
        (deployment.get_bundle("bank-b") / "resume").touch()
        deployment.start_banks("bank-b")
        await deployment.wait_for_version(1)
        assert len(deployment.list_events("bank-b", "payload_computed")) == ROUND_COUNT
        records = deployment.list_commits()
    assert records[ROUND_COUNT - 1].layout.is_masked
    assert records[ROUND_COUNT].includes("bank-b", pending.digest)
    assert decode_envelope(pending.envelope).envelope.min_bank_count == 2


async def test_bank_masks_only_for_its_pinned_key_holders(tmp_path):
    def pin_key(deployment, public_key=64 * "1"):
        (deployment.get_bundle("bank-a") / "pinned-keys.toml").write_text(f'coordinator-0 = "{public_key}"\n')

    async with start_following(tmp_path, ("bank-a",), prepare=pin_key) as deployment:
        await deployment.wait_until(lambda: deployment.list_events("bank-a", "run_failed"))
        assert "is not the pinned one" in (await deployment.read_bank_status("bank-a"))["runs"][0]["failure"]
        assert not deployment.list_events("bank-a", "payload_computed")
        pin_key(deployment, deployment.list_events("coordinator-0", "masking_key_loaded")[0]["public_key"])
        await deployment.wait_for_version(1)


def test_stored_payload_is_judged_by_the_present_policy_pins_and_secret(tmp_path):
    provision(config := create_run(), tmp_path)
    run = get_provisioned_run(load_node(bundle := get_bundle_directory(tmp_path, "bank-a")))
    servers = [
        load_node(get_bundle_directory(tmp_path, item.name)).credentials for item in config.coordinators
    ]
    holders, layout = tuple(load_holder_key(item).announcement for item in servers), create_layout().source
    masking, key = encode_masking(RoundMasking(b"first", holders)), load_bank_key(run.node.credentials)
    upload = Masker("bank-a", key.private_key, 3).mask_upload(
        create_context("", 1, layout, masking), create_upload(0)
    )

    def check_payload(min_bank_count=3, challenge_digest=b"first"):
        view = SimpleNamespace(header=SimpleNamespace(layout=layout), stage=TrainingState())
        base = SimpleNamespace(
            run_id="", round=0, masking=encode_masking(RoundMasking(challenge_digest, holders))
        )
        builder = UploadBuilder(run, None, lambda: ApprovalPolicy(min_bank_count=min_bank_count))
        return builder.check_stored_payload(view, base, encode_envelope(upload.envelope, key.announcement))

    assert check_payload() is check_payload(min_bank_count=2) is PayloadStatus.ALLOWED
    assert check_payload(min_bank_count=4) is PayloadStatus.FORBIDDEN
    assert check_payload(challenge_digest=b"retry") is PayloadStatus.OBSOLETE
    run.node.credentials.revocations.add([load_certificate(servers[0].certificate_path).serial_number])
    assert check_payload() is PayloadStatus.FORBIDDEN
    (bundle / "pinned-keys.toml").write_text(f'{holders[0].name} = "{64 * "1"}"\n')
    with pytest.raises(InputError, match="is not the pinned one"):
        check_payload()


def test_bank_computes_nothing_for_a_plain_round_that_it_has_not_approved(tmp_path):
    provision(create_run(), tmp_path)
    run = get_provisioned_run(load_node(get_bundle_directory(tmp_path, "bank-a")))
    # The spec of a later run has said that every stage is masked.
    policy = Approvals(run.node).get_policy(16 * "a", "default")
    record = create_record(None, 1, "state")
    view = SimpleNamespace(header=SimpleNamespace(layout=record.layout), stage=TrainingState())
    with pytest.raises(InputError, match=r"round 1 of run \w+ is not masked, .* its stage 'training'"):
        UploadBuilder(run, None, lambda: policy).compute_upload(view, record, None, 0, 1.0, False)


@pytest.mark.parametrize("model", ["small", "tests.support.table_model:create_model"])
def test_bank_refuses_a_plain_round_of_its_own_masked_run_unless_it_lists_the_stage(tmp_path, model):
    provision(create_run(training=TrainingSettings(model=model)), tmp_path)
    run = get_provisioned_run(load_node(get_bundle_directory(tmp_path, "bank-a")))
    run.check_approval()
    record = create_record(None, 1, "state")
    view = SimpleNamespace(header=SimpleNamespace(layout=record.layout), stage=TrainingState())
    trainer = SimpleNamespace(train_on_view=lambda *_: (b"payload", b""))
    builder = UploadBuilder(run, trainer, lambda: Approvals(run.node).get_policy(run.id, "default"))
    with pytest.raises(InputError, match="is not masked"):
        builder.compute_upload(view, record, None, 0, 1.0, False)
    with (run.node.bundle_directory / "node.toml").open("a") as file:
        file.write('[approval]\nunmasked_stages = ["training"]\n')
    assert builder.compute_upload(view, record, None, 0, 1.0, False).payload == b"payload"


def test_bundle_of_a_run_from_an_earlier_release_allows_plain_rounds_after_it_is_provisioned_again(tmp_path):
    provision(create_run(), tmp_path)
    path = tmp_path / "authority" / "runs.json"
    path.write_text(path.read_text().replace(',"masks_uploads":true', ""))
    provision(create_run(), tmp_path)
    node = load_node(get_bundle_directory(tmp_path, "bank-a"))
    spec = node.run.get_spec()
    assert "training" in Approvals(node).get_policy(spec.id, spec.name).unmasked_stages
    assert not Approvals(node).requires_masks(spec, "training")
