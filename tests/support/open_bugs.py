"""Marks for the tests that show the bugs under "Known issues" in README.md."""

import pytest


def mark_open_bug(reason):
    """Expect an `AssertionError`. Any other exception, and a pass, fail the test."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_open_case(*values, reason):
    """Return a parameter set that shows a bug. The test's unmarked sets are its controls."""
    return pytest.param(*values, marks=mark_open_bug(reason))


def check_setup(condition, description):
    """Fail without an `AssertionError`, which `mark_open_bug` would accept."""
    if not condition:
        pytest.fail(f"the set-up failed: {description}")
