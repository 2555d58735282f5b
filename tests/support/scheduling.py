"""A pytest plugin that distributes the tests, so that each has the same predecessors in its cluster on every run."""

from collections import Counter

import pytest

# Tests that share module fixtures run in one process, in groups of this many.
GROUP_SIZE = 24
# These modules have tests of about a minute or more, and start first so that none of them ends the run alone.
LONG_MODULES = {
    "test_catalog_recovery",
    "test_etcd_continuity",
    "test_faults",
    "test_freeing_full_disks",
    "test_independent",
    "test_nights",
    "test_rollback_witnesses",
    "test_rolling_upgrade",
    "test_small_leader",
    "test_stalls",
    "test_status_page",
    "test_task_faults",
}


def uses_module_fixture(item):
    definitions = item._fixtureinfo.name2fixturedefs
    return any(definitions[name][-1].scope == "module" for name in definitions.keys() - {"remove_module_directories"})


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.path.stem not in LONG_MODULES)
    test_counts = Counter()
    for item in filter(uses_module_fixture, items):
        item.add_marker(pytest.mark.xdist_group(f"{item.path.stem}-{test_counts[item.path] // GROUP_SIZE}"))
        test_counts[item.path] += 1
