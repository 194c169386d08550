"""A configuration change lowers block times only if its operator asks for that."""

from clock_support import count_entries_around_change


def test_complete_range_gains_no_entry_while_all_clocks_are_behind(stopped_cluster):
    counts = count_entries_around_change(
        stopped_cluster,
        "-1d",
        submit_options=["--timeout", "5s"],
        expected_code=1,
        expected_error="--lower-block-times",
    )
    assert counts == (1, 1)
