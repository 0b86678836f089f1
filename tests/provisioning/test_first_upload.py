"""`provision` and `run submit` refuse a new run whose round 1 cannot fit the budget."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fallowmere.coordinator.run_factory import RunFactory
from fallowmere.errors import InputError
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.provisioning.run_defaults import complete_run
from fallowmere.runs.requests import SubmitRun
from fallowmere.runs.state import ServiceState
from tests.support.bundles import create_run
from tests.support.tables import SCHEMA


@pytest.mark.parametrize(("cohort_size", "is_refused"), [(3, False), (1024, True)])
def test_histograms_of_a_large_cohort_must_fit_the_budget(tmp_path, cohort_size, is_refused):
    run = create_run(
        schema=replace(SCHEMA, numeric=tuple(f"number_{index}" for index in range(500))),
        banks=tuple(f"bank-{index}" for index in range(cohort_size)),
        rounds=RoundSettings(cohort_size=cohort_size),
        budget=BudgetSettings(limit_bytes=2_000_000),
    )
    with pytest.raises(InputError, match="one upload of round 1 needs") if is_refused else nullcontext():
        complete_run(run, tmp_path)


async def test_submission_of_such_a_run_is_refused_too(tmp_path):
    run = create_run(
        schema=replace(SCHEMA, numeric=tuple(f"number_{index}" for index in range(500))),
        budget=BudgetSettings(limit_bytes=500_000),
    )
    stored_run = SimpleNamespace(spec=run.get_spec(), policy=run.get_policy())
    factory = RunFactory(SimpleNamespace(run=run, state_directory=tmp_path), None, stored_run)
    with pytest.raises(InputError, match="one upload of round 1 needs"):
        await factory.complete_submission(SubmitRun(spec=run.get_spec()), ServiceState())
