"""One dashboard page across the launches of a local run."""

import asyncio
import signal
import sys

import pytest
from playwright.async_api import expect

from fallowmere.monitoring.dashboard import serve_dashboard
from tests.support.deployment import run_command

TIMEOUT_MILLISECONDS = 120_000

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def test_page_follows_a_run_that_finishes_resumes_and_stops(page, tmp_path):
    async def start_simulation(round_count):
        arguments = ("simulate", data_directory, "--output", run_directory, "--rounds", str(round_count))
        return await asyncio.create_subprocess_exec(sys.executable, "-m", "fallowmere", *arguments)

    data_directory, run_directory = tmp_path / "data", tmp_path / "run"
    report_path, banner = run_directory / "report.html", page.get_by_role("status")
    await run_command("generate", data_directory, "--banks", 2, "--trusted-rows", 10_000)
    for path in data_directory.glob("*/test.parquet"):
        path.unlink()
    assert await (await start_simulation(1)).wait() == 0
    exit_code, output = await run_command("status", run_directory)
    assert exit_code == 0
    assert output.startswith("Finished after 1 round\n")
    assert "The model is untrained" in output
    assert "No bank has test labels" in output

    async with serve_dashboard(run_directory, 0) as url:
        await page.goto(url)
        await expect(banner).to_contain_text("Finished")
        await expect(page.get_by_label("Server alerts")).to_have_count(0)
        process = await start_simulation(100_000)
        try:
            await expect(banner).to_contain_text("Training: round", timeout=TIMEOUT_MILLISECONDS)
            assert not report_path.exists()
            await run_command("report", run_directory)
            assert "<h2>Training: round" in report_path.read_text()
        finally:
            process.send_signal(signal.SIGTERM)
            await process.wait()
        await expect(banner).to_contain_text("Stopped after round", timeout=TIMEOUT_MILLISECONDS)
    await expect(page.get_by_role("alert")).to_contain_text("out of date", timeout=TIMEOUT_MILLISECONDS)
