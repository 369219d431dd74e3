"""The mark of an open bug, and the checks that it excuses. Any other failure is a real one."""

import time

import pytest


class BugShown(AssertionError):
    """The bug, and not a broken set-up."""


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=BugShown, reason=reason)


def expect(right, otherwise):
    """Asserts the behaviour that the bug breaks."""
    if not right:
        raise BugShown(otherwise)


def expect_soon(condition, timeout, what):
    """As wait_until(). An assertion that fails inside condition() is not excused."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        expect(time.monotonic() < deadline, f"waited {timeout} s for {what}")
        time.sleep(0.05)
    return value
