"""The programs of `make build` and `make package` contain no fault injection."""

import os
import re

import pytest
from support.cluster import TERCET_PROGRAM
from support.data import REPOSITORY_DIRECTORY

FAILPOINT_PATTERN = re.compile(rb"TERCET_(?:FAILPOINT|THROTTLE)_DIRECTORY|(?<![a-z])bug\.[a-z]+_[a-z_]+")


def test_only_test_builds_have_failpoints():
    directory = os.environ.get("TERCET_PRODUCT_BUILD_DIRECTORY")
    if not directory:
        pytest.skip("TERCET_PRODUCT_BUILD_DIRECTORY is not set")
    assert len(FAILPOINT_PATTERN.findall(TERCET_PROGRAM.with_name("tercet-server").read_bytes())) > 1
    for name in ["tercet", "tercet-core", "tercet-files", "tercet-server"]:
        assert FAILPOINT_PATTERN.findall((REPOSITORY_DIRECTORY / directory / "bin" / name).read_bytes()) == []
