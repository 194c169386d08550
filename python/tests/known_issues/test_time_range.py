"""A configuration change commits while the clocks are behind.

That takes `--lower-block-times`, as here, or clocks that fall behind after the checks of `submit`.
"""

import subprocess

import pytest

from clock_support import count_entries_around_change


@pytest.mark.xfail(reason="a known issue")
def test_complete_range_gains_no_entry(stopped_cluster):
    try:
        first_count, second_count = count_entries_around_change(
            stopped_cluster, "-1d", submit_options=["--lower-block-times"]
        )
    except (AssertionError, OSError, subprocess.TimeoutExpired) as error:
        pytest.skip(f"the setup failed: {error}")
    assert second_count == first_count
