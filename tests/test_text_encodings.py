"""Input in UTF-16 with a byte order mark is read. The error for other text that is not UTF-8 names a conversion."""

import gzip
import json
import re
import subprocess

import pytest
from support.cluster import TERCET_PROGRAM
from support.dry_run import preview_input, read_error, read_rows
from test_ingest_lldp import format_table

# The name in the error, Python's codec, and the byte order mark.
ENCODINGS = [(f"UTF-{bits}{order}", f"utf-{bits}-{order}", "") for bits in (16, 32) for order in ("LE", "BE")]
ENCODINGS += [(name[:6], codec, "\ufeff") for name, codec, _ in ENCODINGS] + [("Windows-1252", "cp1252", "")]
LINK_TEXTS = {
    "csv": "\nsrc_device,dst_device\r\nsw1,café\r\n",
    "json": '{"src_device": "sw1", "dst_device": "café"}\n',
    "lldp": format_table("sw1# ", ["café"]),
}


def convert_as_advised(message, name, content):
    assert name in message
    command = re.search(r"iconv -f \S+ -t UTF-8", message)[0].replace("ENCODING", name)
    return subprocess.run(command.split(), input=content, capture_output=True, check=True).stdout


@pytest.mark.parametrize("codec", ["utf-16-le", "utf-16-be"])
@pytest.mark.parametrize("text", LINK_TEXTS.values(), ids=LINK_TEXTS)
def test_utf16_with_a_byte_order_mark_is_read(tmp_path, text, codec):
    (path := tmp_path / "links").write_bytes(content := f"\ufeff{text}".encode(codec))
    assert read_rows(path) == read_rows(gzip.compress(content)) == ["sw1,café"]
    assert read_rows(f"\ufeff上 title\n{text}".encode(codec), "--skip-lines=1") == ["sw1,café"]
    assert "odd size" in read_error(content[:-1])
    assert "unpaired surrogate" in read_error(content + "\ud83d".encode(codec, "surrogatepass"))


@pytest.mark.parametrize("header", ["label", "note"])
def test_a_surrogate_pair_can_span_two_reads(header):
    value = "\U0001f4e1" * 100
    document = preview_input((f"{header}\r\n" + f"{value}\r\n" * 20_000).encode("utf-16"))
    assert (document["record_count"], document["records"][0][header]) == (20_000, value)


@pytest.mark.parametrize(("name", "codec", "mark"), [entry for entry in ENCODINGS if entry[0] != "UTF-16"])
@pytest.mark.parametrize("text_format", LINK_TEXTS)
def test_an_input_file_in_another_encoding(tmp_path, text_format, name, codec, mark):
    content = (mark + LINK_TEXTS[text_format]).encode(codec)
    (path := tmp_path / f"links.{text_format}").write_bytes(content)
    options = [] if text_format == "lldp" else ["--format", text_format]
    for message in [read_error(path), read_error(gzip.compress(content)), read_error(content, *options)]:
        assert read_rows(convert_as_advised(message, name, content)) == ["sw1,café"]


@pytest.mark.parametrize(
    "text", ["débit,n\n1,2\n", "n\n1\n2\n3\u00a0\n", '{"débit": 1}\n', '[{"a": "é"}]', "a,b\n1,2\n3,4\né\n"]
)
def test_windows_1252_is_named_wherever_it_causes_the_error(text):
    assert "Windows-1252" in read_error(text.encode("cp1252"))


@pytest.mark.parametrize(("name", "codec", "mark"), ENCODINGS)
@pytest.mark.parametrize("file_name", ["manifest.json", "schema.json", "sites.csv"])
def test_a_configuration_file_in_another_encoding(tmp_path, file_name, name, codec, mark):
    job = {"name": "usage", "kind": "totals", "dataset": "flows", "where": "site(addr) = 'café'"}
    texts = {
        "manifest.json": json.dumps({"tables": {"site": {"file": "sites.csv"}}, "jobs": [job]}, ensure_ascii=False),
        "schema.json": json.dumps({"columns": [{"name": "addr", "type": "ip"}]}),
        "sites.csv": "prefix,label\n# Paris, 2nd floor\n10.0.0.0/8,café\n",
    }
    for other_name, text in texts.items():
        (tmp_path / other_name).write_bytes(text.encode())

    def plan_batch(content):
        (tmp_path / file_name).write_bytes(content)
        command = [TERCET_PROGRAM, "plan", "manifest.json", "--workers=3", "--records=1000", "--schema=schema.json"]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, errors="replace", check=False)

    content = (mark + texts[file_name]).encode(codec)
    if content != texts[file_name].encode():
        content = convert_as_advised(plan_batch(content).stderr, name, content)
    result = plan_batch(content)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("size", [4, 5000, 1_000_000])
@pytest.mark.parametrize("text_format", LINK_TEXTS)
def test_leading_nul_bytes_are_named(tmp_path, text_format, size):
    (path := tmp_path / "FILE").write_bytes(bytes(size) + LINK_TEXTS[text_format].encode())
    command = re.search(r"starts with NUL bytes.*: (tr .*) \|", read_error(path))[1]
    content = subprocess.run(["sh", "-c", command], cwd=tmp_path, capture_output=True, check=True).stdout
    assert read_rows(content) == ["sw1,café"]
