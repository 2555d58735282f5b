"""Reads files with `tercet ingest --dry-run`, which needs no cluster."""

import json
import subprocess

from support.cluster import TERCET_PROGRAM, TIMEOUT_SECONDS


def preview_input(content, *options):
    """Return the command's JSON document. `content` is a path, or the text or bytes of stdin."""
    content = content.encode() if isinstance(content, str) else content
    path, stdin = ("-", content) if isinstance(content, bytes) else (content, b"")
    command = [TERCET_PROGRAM, "ingest", "dataset", path, "--dry-run", "--json", *map(str, options)]
    result = subprocess.run(command, input=stdin, capture_output=True, timeout=TIMEOUT_SECONDS, check=False)
    document = json.loads(result.stdout)
    assert result.returncode == (2 if "error" in document else 0), result.stderr
    return document


def read_rows(content, *options):
    """Return each record's values without its sign, joined by commas."""
    document = preview_input(content, *options)
    assert "error" not in document, document
    assert len(document["records"]) == document["record_count"]
    return [",".join(str(value) for name, value in record.items() if name != "sign") for record in document["records"]]


def read_error(content, *options):
    document = preview_input(content, *options)
    assert "error" in document, document
    return document["error"]["message"]
