"""Expected failures for open bugs. As a pytest plugin, it gives each a timeout.

@mark_open_bug("the cause")
def test_the_correct_behavior(cluster):
    ...  # An exception or a failed assertion here fails the test.
    with raise_as_bug():
        assert actual == expected  # Only this is expected to fail.
"""

import contextlib
import signal

import pytest

from support.cluster import wait_until
from support.disks import has_strace

TEST_TIMEOUT_SECONDS = 900


class BugError(Exception):
    """The assertion that shows an open bug has failed."""


def mark_open_bug(reason, is_strict=True):
    """Return the test's marker. `is_strict` is False only if the bug does not show in every run."""
    return pytest.mark.xfail(strict=is_strict, raises=BugError, reason=reason)


@contextlib.contextmanager
def raise_as_bug(error_type=AssertionError):
    try:
        yield
    except error_type as error:
        raise BugError(str(error)) from error


def poll_until(condition, timeout_seconds):
    """Return the first true value of `condition`, or None after `timeout_seconds`."""
    with contextlib.suppress(TimeoutError):
        return wait_until(condition, "", timeout_seconds, interval_seconds=0.2)


def require_strace():
    if not has_strace():
        pytest.skip("needs strace and the permission to attach it")


def fail_at_timeout(*_):
    pytest.fail(f"the test did not end within TEST_TIMEOUT_SECONDS={TEST_TIMEOUT_SECONDS}")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    if not any(marker.kwargs.get("raises") is BugError for marker in item.iter_markers("xfail")):
        return (yield)
    signal.signal(signal.SIGALRM, fail_at_timeout)
    signal.alarm(TEST_TIMEOUT_SECONDS)
    try:
        return (yield)
    finally:
        signal.alarm(0)
