"""A view travels encrypted during its commit, and nobody gets the key unless that view is committed."""

import pytest
from msgspec.structs import replace

from fallowmere.coordinator.early_view import MIN_EARLY_VIEW_BYTES, EarlyView
from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Enroll, Join
from fallowmere.protocol.bank_session import BankSession
from fallowmere.protocol.session_actions import SendAssignment, SendEncryptedView, SendPrefetch
from fallowmere.protocol.view_encryption import decrypt_view
from tests.protocol.script import RUN, start_round

VIEW = b"the view of round 1".ljust(MIN_EARLY_VIEW_BYTES)
DIGEST = compute_digest(VIEW)


@pytest.fixture
def script():
    """Round 1 of the banks a, b and c is sealed."""
    script = start_round()
    script.upload("abc")
    script.advance()
    return script


def create_early_view(script):
    grants = script.machine.open_round.list_all_grants()
    return EarlyView(replace(script.head, round=1, view=DIGEST), VIEW, grants)


def open_session(script, bank):
    session = BankSession(script.cores["left"], bank, Join(has_charges=True))
    session.enroll(Enroll(RUN, view_round=0, view="view", is_caught_up=True))
    return session


def send_directive(script, early_view, **changes):
    directive = script.leader.get_directive("left", script.now)
    part = early_view.complete_directive("left", replace(directive.runs[RUN], **changes), script.head)
    script.cores["left"].receive_directive(replace(directive, runs={RUN: part}), script.now)
    return part


def get_assignment(script, session):
    (assignment,) = (item for item in session.advance(script.now) if isinstance(item, SendAssignment))
    return assignment


def test_granted_bank_gets_the_ciphertext_once_and_the_key_with_its_assignment(script):
    early_view = create_early_view(script)
    session, idle_session = open_session(script, "a"), open_session(script, "z")
    first, second = send_directive(script, early_view), send_directive(script, early_view)
    assert (first.view_key, second.view_key, second.encrypted_view) == (b"", b"", None)
    ciphertext = first.encrypted_view.ciphertext
    assert VIEW[:19] not in ciphertext and "a" in script.cores["left"].list_selected_banks()
    assert session.advance(script.now) == [SendEncryptedView(RUN, ciphertext)]
    assert session.advance(script.now) == idle_session.advance(script.now) == []
    script.commit(view=DIGEST)
    blobs = {DIGEST: VIEW, "large part": bytes(MIN_EARLY_VIEW_BYTES), "tiny part": b""}
    assert send_directive(script, early_view, blobs=blobs).blobs == {"tiny part": b""}
    assert script.cores["left"].collectors[RUN].decrypted_view.content == VIEW
    assignment = get_assignment(script, session)
    assert assignment.blobs == () and decrypt_view(ciphertext, assignment.view_key) == VIEW
    # A bank that has connected since lacks the ciphertext.
    assignment = get_assignment(script, open_session(script, "b"))
    assert (assignment.blobs, assignment.view_key) == ((DIGEST,), b"")


def test_no_prefetch_begins_during_the_commit(script):
    session, early_view = open_session(script, "z"), create_early_view(script)
    session.discard_view(RUN)
    send_directive(script, early_view, upcoming_banks=frozenset("z"))
    assert session.advance(script.now) == []
    script.cores["left"].collectors[RUN].encrypted_view = None
    assert session.advance(script.now) == [SendPrefetch(RUN, 0, ("view",))]


def test_key_is_not_released_with_the_commit_of_another_view(script):
    early_view, session = create_early_view(script), open_session(script, "a")
    send_directive(script, early_view)
    session.advance(script.now)
    script.commit(view="other view")
    assert send_directive(script, early_view).view_key == b""
    assignment = get_assignment(script, session)
    assert (assignment.blobs, assignment.view_key) == (("other view",), b"")


@pytest.mark.parametrize("is_replaced", [False, True])
def test_ciphertext_of_a_deposed_leader_is_not_used(script, is_replaced):
    early_view, session = create_early_view(script), open_session(script, "a")
    send_directive(script, create_early_view(script))
    session.advance(script.now)
    if is_replaced:
        send_directive(script, early_view)
    else:
        lost_directive = script.leader.get_directive("left", script.now).runs[RUN]
        early_view.complete_directive("left", lost_directive, script.head)
    script.commit(view=DIGEST)
    assert send_directive(script, early_view).view_key
    assert bool(script.cores["left"].collectors[RUN].decrypted_view) == is_replaced
    assignment = get_assignment(script, session)
    assert (assignment.blobs, assignment.view_key) == ((DIGEST,), b"")
