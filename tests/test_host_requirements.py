"""Reports the unit tests that the host cannot run as skipped tests of pytest, which CI forbids."""

import subprocess

import pytest
from support.cluster import TERCET_PROGRAM, TIMEOUT_SECONDS


@pytest.mark.parametrize(
    ("program_name", "test_name"),
    [
        ("metadata_test", "DurabilityTest.AWriteToASingleMemberWaitsForItsFsync"),
        ("task_test", "ScanDriverTest.ReadsOnlyNeededWordsAndBlocksFromTheDevice"),
    ],
)
def test_the_host_runs_a_unit_test(program_name, test_name):
    program = TERCET_PROGRAM.with_name(program_name)
    if not program.exists():
        pytest.skip(f"{program} is not built")
    output = subprocess.check_output([program, f"--gtest_filter={test_name}"], text=True, timeout=TIMEOUT_SECONDS)
    if "[  SKIPPED ]" in output:
        pytest.skip(f"the host cannot run {test_name}")
    assert "[  PASSED  ] 1 test" in output
