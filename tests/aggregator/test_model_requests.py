"""Which round answers a bank's request for the model of an ended run."""

from fallowmere.aggregator.sessions import find_last_round
from fallowmere.runs.catalog import Catalog, CatalogModel, CatalogVersion

DIGEST = 64 * "0"


def test_run_that_has_left_the_catalog_is_found_by_its_last_version():
    versions = tuple(
        CatalogVersion(number=number, run=run, stream="", round=end, spec_digest=DIGEST, model_digest=DIGEST)
        for number, (run, end) in enumerate([("a", 40), ("a", 90), ("b", 120)], 1)
    )
    catalog = Catalog(models=(CatalogModel(name="default", current=2, versions=versions),))
    assert [find_last_round(catalog, run) for run in "abc"] == [90, 120, None]
