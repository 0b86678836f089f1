"""Applies the decisions of `fallowmere.runs` in the order in which a leader does."""

import itertools

from fallowmere.coordinator.run_store import decode_state, encode_changes
from fallowmere.hashing import compute_digest
from fallowmere.runs.lifecycle import (
    apply_series_change,
    import_run,
    record_commit,
    select_next_run,
    start_run,
)
from fallowmere.runs.requests import SubmitRun
from fallowmere.runs.spec import RunSpec, encode_spec
from fallowmere.runs.state import ServiceState, complete_change, list_versions_without_spec
from fallowmere.runs.submissions import submit_run
from fallowmere.training.settings import TrainingSettings
from tests.support.records import create_record
from tests.support.tables import SCHEMA

PROVISIONED_RUN = "0" * 16


def create_spec(run_id, **changes):
    return RunSpec(**{"id": run_id, "training": TrainingSettings(), "schema": SCHEMA} | changes)


def describe_gain(name, gain):
    """Return the metrics of a comparison whose interval has the width 2."""
    return {name: gain, f"{name}_low": gain - 1, f"{name}_high": gain + 1}


def describe_parent_gain(gain):
    """Return the metrics of a run whose parent is also its baseline."""
    metrics = {"evaluation_has_parent": 1.0, "baseline_bank_count": 3.0}
    return metrics | describe_gain("evaluation_gain", gain) | describe_gain("baseline_gain", gain)


class StoredService:
    """A deployment whose provisioned run is running. Each change passes through the replicated `keys`."""

    def __init__(self):
        self.state, self.keys, self.now = ServiceState(), {}, 1000.0
        self._logged_specs = {}
        self._ids = itertools.count(1)
        head = create_record(None, 1, "a" * 64, run_id="first", time=self.now)
        self.apply_change(lambda _: import_run(encode_spec(create_spec(PROVISIONED_RUN)), head, "1"))

    def apply_change(self, change, *arguments):
        state = change(self.state, *arguments)
        self._logged_specs |= state.specs
        for version in list_versions_without_spec(state):
            state = state.put_spec(self._logged_specs[version.spec_digest])
        puts, deletes = encode_changes(self.state, complete_change(self.state, state, self.now))
        self.keys = {key: value for key, value in self.keys.items() if key not in deletes} | puts
        self.state = decode_state(self.keys)

    def create_request(self, name="default", **fields):
        return SubmitRun(spec=create_spec(f"{next(self._ids):016x}", name=name), **fields)

    def submit_run(self, name="default", **fields):
        request = self.create_request(name, **fields)
        self.apply_change(submit_run, request, self.now)
        self.start_runs()
        return request.spec.id

    def start_runs(self):
        while entry := select_next_run(self.state):
            self.apply_change(start_run, entry.id, self.now)
            if self.state.runs[entry.id].status == "running" and entry.stream is None:
                self.apply_change(record_commit, entry.id, create_record(None, 1, "", run_id=entry.id), "1")

    def finish_run(self, run, metrics=None):
        """Commit the last round of `run`, and return its version."""
        entry, digest = self.state.runs[run], compute_digest(f"{run}/{self.state.revision}".encode())
        record = create_record(
            None, 1, digest, run_id=entry.stream, round=9, model=digest, metrics=metrics or {}, time=self.now
        )
        self.apply_change(record_commit, run, record, "1")
        self.start_runs()
        return self.state.models[entry.name].versions[-1]

    def get_status(self, run):
        return self.state.runs[run].status

    def get_spec(self, run):
        return self.state.get_spec(self.state.runs[run])

    def get_current_number(self, name="default"):
        return self.state.models[name].current_number

    def change_series(self, method, number):
        series = getattr(self.state.models["default"], method)(number)
        self.apply_change(apply_series_change, series)


def create_service_with_version():
    """Return a deployment whose provisioned run has become version 1."""
    service = StoredService()
    service.finish_run(PROVISIONED_RUN)
    return service
