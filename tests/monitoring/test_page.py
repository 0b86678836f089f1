"""The page in a browser, without a cluster."""

import pytest
from playwright.async_api import expect

from fallowmere.monitoring.history import History, RoundPoint
from fallowmere.monitoring.observation import RunResult
from fallowmere.monitoring.page import render_page
from fallowmere.monitoring.plots import draw_plots
from fallowmere.protocol.status import Participation, Phase
from fallowmere.training.quality import BankQuality
from tests.monitoring.observations import (
    DEAD_SERVERS,
    HEALTHY_SERVERS,
    create_leader,
    create_observation,
    create_result,
)

UNUSUAL_NAMES = ("W" * 200, "銀" * 66, "\u202eبنك 12", '"><img src=x onerror=alert(1)>', "Crédit du Nord")
BANKS = (*UNUSUAL_NAMES, *(f"bank-{index:03}" for index in range(595)))

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def open_page(page, observation):
    await page.set_content(render_page(observation, draw_plots(observation)))


def create_stalled_observation():
    states = dict.fromkeys(BANKS[:592], Participation.UNAVAILABLE)
    return create_observation(
        create_leader(states, BANKS, round_seconds=95),
        banks=BANKS,
        servers=[HEALTHY_SERVERS[0], DEAD_SERVERS[1]],
        refusals={"aggregator-0": {"bank-300": {"stale": 10}, UNUSUAL_NAMES[0]: {"certificate_expired": 9}}},
    )


@pytest.mark.parametrize(("width", "height"), [(1280, 720), (900, 700), (360, 740)])
async def test_failures_are_on_the_first_screen_and_names_hide_no_number(page, width, height):
    await page.set_viewport_size({"width": width, "height": height})
    await open_page(page, create_stalled_observation())
    for text in ("Stalled for 1 min 35 s", "Aggregator aggregator-0 is down", "592 of 600 banks missing"):
        await expect(page.get_by_text(text)).to_be_in_viewport(ratio=1)
    assert await page.evaluate("document.documentElement.scrollWidth") <= width
    await expect(page.locator("img")).to_have_count(0)
    for name in UNUSUAL_NAMES:
        row = page.locator("#bank-rows tr").filter(has_text=name)
        box = await row.get_by_text("25%").bounding_box()
        assert 0 < box["x"] < box["x"] + box["width"] <= width


async def test_600_banks_can_be_searched_and_sorted(page):
    await open_page(page, create_stalled_observation())
    rows = page.locator("#bank-rows tr:visible")
    for query, expected_count in {"CREDIT": 1, "銀": 1, "<img": 1, "ready": 8, "expired": 1, "": 600}.items():
        await page.get_by_label("Search banks").fill(query)
        await expect(rows).to_have_count(expected_count)
    await page.get_by_role("button", name="Refusals").click(click_count=2)
    await expect(rows.first).to_contain_text("bank-300")


async def test_report_of_an_untrained_model_says_so_and_explains_its_figures(page):
    await open_page(page, create_observation(None, 40, is_stored=True, result=create_result(0.011, 0.012)))
    await expect(page.get_by_text("The model is untrained: do not use it")).to_be_in_viewport()
    await expect(page.locator("header")).to_contain_text("Snapshot of 2027-01-1")
    await expect(page.get_by_label("Frauds caught")).to_contain_text("1.2%")
    await expect(page.get_by_label("Elapsed")).to_contain_text("3 min 44 s")
    await expect(page.get_by_label("Busiest bank sent")).to_contain_text("180% of one hour's budget")
    await expect(page.get_by_label("Spread over banks")).to_contain_text("random scores")


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    ("times", "expected_labels"), [([0, 900, 900.2], ["0.3", "1000"]), ([0, 0.5, 0.4], ["0.3"]), ([5, 5], [])]
)
async def test_round_times_are_legible_after_a_long_wait_or_a_clock_step(times, expected_labels):
    history = History([RoundPoint(index, time, 0, 2, 2, {}) for index, time in enumerate(times)])
    plots = {plot.title: plot.svg for plot in draw_plots(create_observation(history=history))}
    assert all(
        f">{label}</text>" in plots["Round time and aborts"] for label in ["seconds", *expected_labels]
    )


async def test_stalled_run_shows_beside_one_that_trains(page):
    stalled = create_stalled_observation().leader
    finished = create_leader(phase=Phase.FINISHED, round_seconds=3600)
    other_leaders = {"stalled-run": stalled, "healthy-run": create_leader(), "finished-run": finished}
    await open_page(page, create_observation(create_leader(), other_leaders=other_leaders))
    await expect(page.get_by_label("Stalled runs")).to_have_text(
        "Run stalled-run: Stalled for 1 min 35 s: too few banks."
    )
    await expect(page.get_by_role("status")).to_have_class("banner warning")


async def test_bank_with_few_frauds_has_no_figure(page):
    banks = {"many": BankQuality(0.2, 0.3, 0.01, 0.01, 200), "few": BankQuality(0.9, 0.8, 0.01, 0.01, 6)}
    result = RunResult(224, 1.8, 72_000_000, banks)
    observation = create_observation(round_count=40, banks=tuple(banks), is_stored=True, result=result)
    await open_page(page, observation)
    await expect(page.locator('[data-label="Average precision"]')).to_have_text(["-", "0.200"])
    await expect(page.locator('[data-label="Frauds caught"]')).to_have_text(["-", "30.0%"])
    await expect(page.get_by_label("Spread over banks")).not_to_contain_text("0.8")
