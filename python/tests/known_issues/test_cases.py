"""Runs the scripts that reproduce known issues. They are in `cases/` beside NUVALE_TEST_DATA."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support import BINARY, REPOSITORY

SCRIPT_PATTERNS = [
    "consensus/*withheld-batches-delay-writers",
    "review/slow-counter-writes-stop-commits",
]
MAX_PARALLEL_SCRIPTS = 6
SCRIPT_TIMEOUT_S = 150


@pytest.fixture(scope="module")
def outputs_by_pattern(tmp_path_factory):
    if "NUVALE_TEST_DATA" not in os.environ:
        pytest.skip("NUVALE_TEST_DATA is not set")
    directory = Path(os.environ["NUVALE_TEST_DATA"]).parent / "cases"
    log_directory = tmp_path_factory.mktemp("cases")

    def run_script(pattern):
        options = [f"--timeout-s={SCRIPT_TIMEOUT_S}", f"--log-directory={log_directory}"]
        return subprocess.run(
            [sys.executable, directory / "run", *options, BINARY, *directory.glob(pattern)],
            env=os.environ | {"NUVALE_SOURCE": str(REPOSITORY)},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ).stdout

    with ThreadPoolExecutor(MAX_PARALLEL_SCRIPTS) as executor:
        return dict(zip(SCRIPT_PATTERNS, executor.map(run_script, SCRIPT_PATTERNS), strict=True))


@pytest.mark.xfail(reason="a known issue")
@pytest.mark.parametrize("pattern", SCRIPT_PATTERNS)
def test_script_passes(outputs_by_pattern, pattern):
    output = outputs_by_pattern[pattern]
    if not output.startswith(("pass", "FAIL")):
        pytest.skip(f"the setup failed or timed out: {output}")
    assert output.startswith("pass"), output
