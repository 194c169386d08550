import shutil
from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Error, Page, expect, sync_playwright

from support import TIMEOUT_S

OFFLINE_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    executable = shutil.which("chromium")
    assert executable, "chromium is not on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=OFFLINE_FLAGS)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """A page of headless Chromium at the size of a phone. A script error fails the test."""
    errors: list[Error] = []
    with browser.new_page(viewport={"width": 390, "height": 844}) as page:
        page.on("pageerror", lambda error: errors.append(error))
        yield page
    assert errors == []
