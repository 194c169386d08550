"""The only way to mark an expected failure. It catches nothing, so a broken setup fails."""

import pytest


def expect_failure(is_correct):
    """Ends a deterministic test of a known issue."""
    assert not is_correct, "unexpected pass: assert the condition, and remove the known issue"
    pytest.xfail("a known issue")
