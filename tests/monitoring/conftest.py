"""A browser page for the tests of this directory."""

import shutil

import pytest
import pytest_asyncio
from playwright.async_api import async_playwright, expect

# The default of 5 s is within what a busy machine takes to render a page.
TIMEOUT_MILLISECONDS = 60_000

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@pytest_asyncio.fixture(loop_scope="module")
async def page():
    executable_path = shutil.which("chromium")
    if executable_path is None:
        pytest.skip("chromium is not on PATH")
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable_path)
        page, errors = await browser.new_page(), []
        page.set_default_timeout(TIMEOUT_MILLISECONDS)
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        await browser.close()
    assert not errors
