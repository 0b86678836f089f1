"""The finished runs and the versions that a restore has lost. Only the banks' catalogs still list them."""

from collections.abc import Mapping

from msgspec.structs import replace

from fallowmere.runs.catalog import Catalog
from fallowmere.runs.entries import LostResult
from fallowmere.runs.state import ServiceState

MAX_LOST_RESULT_COUNT = 128
# How long `status` names a loss.
REPORT_SECONDS = 7 * 86_400.0


def record_losses(
    state: ServiceState, catalog: Catalog, head_rounds: Mapping[str, int], now: float
) -> ServiceState:
    """Add those results of the signed `catalog` that the log lacks, whose streams end at `head_rounds`."""
    # After a start with empty directories, the provisioned run has another stream.
    is_same_deployment = bool(catalog.runs) and catalog.runs[0].stream in head_rounds
    if not is_same_deployment or catalog.histories[-1:] == state.histories[-1:]:
        return state
    known_results = {(result.run, result.version) for result in state.lost_results}
    results = []
    for (stream, round_number), (run, name, version) in catalog.list_results().items():
        is_known = (run, version) in known_results or (version is None and run in dict(known_results))
        if head_rounds.get(stream, -1) < round_number and not is_known:
            results.append(LostResult(run, name, version, now))
    return replace(state, lost_results=(*state.lost_results, *results)[-MAX_LOST_RESULT_COUNT:])


def list_recent_losses(state: ServiceState, now: float) -> tuple[LostResult, ...]:
    """Return the lost results that `status` names at the Unix time `now`."""
    return tuple(result for result in state.lost_results if now - result.time < REPORT_SECONDS)
