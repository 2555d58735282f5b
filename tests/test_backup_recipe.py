"""The backup command of docs/reference/operations.md."""

import re
import subprocess

from support.data import REPOSITORY_DIRECTORY


def test_a_repeated_backup_fails_and_keeps_the_first(tmp_path):
    command = re.search(r"^.*cp -aL.*$", (REPOSITORY_DIRECTORY / "docs/reference/operations.md").read_text(), re.M)[0]
    (tmp_path / "cluster").mkdir(mode=0o700)
    for content, expected_status in [("first", 0), ("second", 1)]:
        (tmp_path / "cluster/cluster.json").write_text(content)
        assert subprocess.run(["sh", "-c", command], cwd=tmp_path, check=False).returncode == expected_status
    assert [path.read_text() for path in (tmp_path / "backup").iterdir()] == ["first"]
    assert (tmp_path / "backup").stat().st_mode & 0o777 == 0o700
