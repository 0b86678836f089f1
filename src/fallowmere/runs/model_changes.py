"""Promotions and rollbacks. One that names no version has the effect of one, however often it is repeated."""

from msgspec.structs import replace

from fallowmere.errors import InputError
from fallowmere.runs.lifecycle import apply_series_change
from fallowmere.runs.requests import (
    RETRY_WINDOW_SECONDS,
    ConfirmModelChange,
    PromoteVersion,
    RollBackVersion,
)
from fallowmere.runs.state import ServiceState
from fallowmere.runs.versions import ModelSeries, UnconfirmedChange

ModelRequest = PromoteVersion | RollBackVersion | ConfirmModelChange


def change_model(state: ServiceState, request: ModelRequest, now: float) -> ServiceState:
    """Return the state after `request` at the Unix time `now`, or raise `InputError`."""
    series = state.get_series(request.name)
    if isinstance(request, ConfirmModelChange):
        is_confirmed = series.unconfirmed_change == request.change
        return state.put_series(replace(series, unconfirmed_change=None)) if is_confirmed else state
    is_rollback, earlier = isinstance(request, RollBackVersion), series.unconfirmed_change
    if earlier is not None and _is_repeat(state, request, earlier, now):
        _check_repeat(series, earlier, request.number)
        return state
    if request.is_implicit and not is_rollback and request.number != series.next_number - 1:
        raise InputError(
            f"version {series.next_number - 1} of {series.name!r} was added while this command was sent, "
            f"so version {request.number} is no longer the latest. Repeat the command, or name the version"
        )
    changed = (series.roll_back_version if is_rollback else series.promote_version)(request.number)
    assert changed.current_number is not None
    is_unconfirmed = request.is_implicit and changed != series
    run_sequence = max(entry.sequence for entry in state.runs.values())
    change = UnconfirmedChange(is_rollback, changed.current_number, now, run_sequence)
    return apply_series_change(state, replace(changed, unconfirmed_change=change if is_unconfirmed else None))


def _is_repeat(
    state: ServiceState, request: PromoteVersion | RollBackVersion, earlier: UnconfirmedChange, now: float
) -> bool:
    if not request.is_implicit or earlier.is_rollback != isinstance(request, RollBackVersion):
        return False
    # An operator who has submitted the run of that version since has gone on.
    entry = state.runs.get(state.get_series(request.name).get_version(request.number).run_id)
    is_submitted_since = entry is not None and not entry.schedule and entry.sequence > earlier.run_sequence
    return abs(now - earlier.time) < RETRY_WINDOW_SECONDS and not is_submitted_since


def _check_repeat(series: ModelSeries, earlier: UnconfirmedChange, number: int) -> None:
    """Raise `InputError` if a run has given the request for `number` another meaning than `earlier` had."""
    current = series.current_number
    if current != earlier.number and (earlier.is_rollback or number != current):
        change = f"version {current} has become current since"
    elif not earlier.is_rollback and number != current:
        change = f"version {number} has been added since"
    else:
        return
    action = "rollback" if earlier.is_rollback else "promotion"
    raise InputError(
        f"an earlier {action} made version {earlier.number} of {series.name!r} current, but its answer "
        f"was lost, and {change}. To change the current version, name the version"
    )
