"""A pytest plugin for CI: a test fails, instead of being skipped, if the host lacks what it needs."""

import re

import pytest

# The third-party files are not in the repository, and a sanitized build has neither a package nor a memory cap.
PERMITTED_REASON_PATTERN = re.compile(r"TERCET_SAMPLES_DIRECTORY|sanitize")


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and not PERMITTED_REASON_PATTERN.search(report.longrepr[2]):
        report.outcome, report.longrepr = "failed", f"This test may not be skipped. {report.longrepr[2]}"
    return report
