"""No line that can be a record or the header is skipped, and each option that a refusal names gives its reading."""

import random
import re

import pyarrow as pa
import pytest
from support.dry_run import preview_input, read_error, read_rows
from test_ingest_misreads import encode_arrow_file

TYPED_ROWS = "web,80,1500,6\ndb,5432,700,6\nmail,25,90,6\n"
ADDRESS_ROWS = "gateway,80,1500,6\n10.0.0.2,5432,700,6\n10.0.0.3,25,90,6\n"
TEXT_ROWS = "web,paris,dell,linux\ndb,lyon,hp,bsd\nmail,nice,ibm,aix\n"
YEAR_ROWS = "web,2024,2025,6\ndb,1,2,6\n"
FIELD_NAME_ROWS = "router,local,switch,remote\nfirewall,global,hub,near\n"
ORDINARY_TABLES = [
    ("fqdn,port,size,protocol", TYPED_ROWS),
    ("fqdn,town,vendor,os", TEXT_ROWS),
    ("hostname,site,vendor,model", TEXT_ROWS),
    ("Local Device,Local Intf,Remote Device,Remote Intf", TEXT_ROWS),
    ("src_device,dst_device", "r1,r2\nr2,r3\n"),
]
NUMERIC_HEADERS = [
    "host,50,95,99",
    "fqdn,2024,2025,2026",
    "fqdn,port,2025,2026",
    "fqdn,2026-01-05,2026-01-06,2026-01-07",
]
PLAIN_TITLES = [
    "",
    "\n\n",
    "Device inventory\n",
    "Switch Port Status\n",
    "Traffic\n\n",
    "Status\n\n",
    "=====\n",
    "Interface Status,,,\n,,,\n",
    "sep=,\n",
    "# nightly traffic export\n",
    "# Exported: 2026-01-05\n# Source: Paris\n",
]


def list_skip_options(message):
    return [f"--skip-lines={count}" for count in re.findall(r"--skip-lines (\d+)", message)]


@pytest.mark.parametrize("separator", [",", ";", "\t", "|"])
@pytest.mark.parametrize(("header", "rows"), ORDINARY_TABLES, ids=lambda text: text[:12])
def test_a_plain_title_needs_no_option(separator, header, rows):
    for title in [*PLAIN_TITLES, "Inventory\n", "Inventory,,,\n"]:
        assert read_rows(f"{title}{header}\n{rows}".replace(",", separator)) == rows.split(), title


def pad_lines(text):
    """Give each line the same field count, as a spreadsheet does."""
    count = max(line.count(",") for line in text.splitlines())
    return "".join(line + "," * (count - line.count(",")) + "\r\n" for line in text.splitlines())


@pytest.mark.parametrize(
    ("header", "rows"),
    [
        *ORDINARY_TABLES,
        ("Customer,Bytes", "acme,5\nglobex,6\n"),
        ("Host,Port,Bytes", "web,80,5\ndb,5432,6\nmail,25,7\n"),
    ],
    ids=lambda text: text[:12],
)
def test_a_title_in_prose_needs_no_option(header, rows):
    for title in [
        "Link inventory, March",
        "Generated on January 5, 2026",
        "Generated,2026-01-05",
        "Site:,Paris\nBy:,al",
    ]:
        for text in [f"{title}\n{header}\n{rows}", f"Network report\n{title}\n\n{header}\n{rows}"]:
            assert read_rows(text) == read_rows(pad_lines(text)) == rows.split(), text


@pytest.mark.parametrize("title", ["Author,alice", "Paris,Lyon,Nice", "Report\nalice,week 5,2026"])
def test_a_title_with_the_width_of_a_typed_table_names_skip_lines(title):
    text = pad_lines(f"{title}\nHost,Site,Bytes\nweb,paris,5\ndb,lyon,6\n")
    assert read_rows(text, list_skip_options(read_error(text))[0]) == ["web,paris,5", "db,lyon,6"]


@pytest.mark.parametrize("header", ["host,vlan", "host, vlan", "Host Name,VLAN"])
def test_an_invalid_first_record_does_not_become_the_header(header):
    text = f"{header}\nrouter,trunk\nr2,10\nr3,20\n"
    assert 'value "trunk"' in read_error(text, list_skip_options(read_error(text))[1])


@pytest.mark.parametrize("title", ["Report", "Assets of site A", "Top talkers, Paris, March 2026"])
def test_a_title_above_only_text_does_not_become_the_header(title):
    header, *rows = ["Asset,Maker,OS", "web,dell,bsd", "db,hp,aix"] if "," in title else ["Asset", "FOC1", "JPE2"]
    text = "\n".join([title, header, *rows])
    assert read_rows(text, "--header", list_skip_options(read_error(text))[0]) == rows


@pytest.mark.parametrize(
    "text",
    [
        "sw1.example.org\nsw2.example.org\n",
        "alice\nbob\n",
        "paris,sw1,router\nlyon,sw2,firewall\n",
        "sw1,Gi0/1,sw2,Gi0/2,trunk\nsw3,Gi0/3,sw4,Gi0/4,access\n",
    ],
)
def test_a_first_record_of_only_text_does_not_become_the_header(text):
    assert "--header or --no-header" in read_error(text)
    assert read_rows(text, "--header") == text.split()[1:]
    assert read_rows(text, "--no-header", *["--keep=column3"] * ("," in text)) == text.split()


def test_a_trailing_separator_needs_no_option():
    assert read_rows(f"asset,town,vendor,os\n{TEXT_ROWS}".replace("\n", ",\n")) == TEXT_ROWS.split()


def test_a_mapped_position_means_that_there_is_no_header():
    text = "paris,lyon,5\nnice,metz,6\n"
    assert read_rows(text, "--map=src_device=column2", "--map=dst_device=column1") == ["lyon,paris,5", "metz,nice,6"]


@pytest.mark.parametrize("header", NUMERIC_HEADERS)
def test_numeric_names_need_the_header_option(header):
    assert "pass --header" in read_error(f"{header}\n{TYPED_ROWS}")
    for title in PLAIN_TITLES:
        assert read_rows(f"{title}{header}\n{TYPED_ROWS}", "--header") == TYPED_ROWS.split(), title


def test_a_header_with_a_numeric_name_is_not_stored_as_a_link():
    text = "customer,site,2024\nacme,paris,5\nglobex,lyon,6\n"
    assert "pass --header or --no-header" in read_error(text)
    assert read_rows(text, "--header") == text.split()[1:]
    assert read_rows(text, "--no-header")[0].startswith("customer,site")


def test_a_word_above_numeric_names_needs_skip_lines():
    text = f"Report\nhost,50,95,99\n{TYPED_ROWS}"
    assert "pass --skip-lines 1 with --header or --no-header" in read_error(text)
    for option, expected in [("--header", text.split()[2:]), ("--no-header", text.split()[1:])]:
        assert read_rows(text, option, *list_skip_options(read_error(text, option))) == expected


@pytest.mark.parametrize(
    "rows", [TYPED_ROWS, ADDRESS_ROWS, TEXT_ROWS, YEAR_ROWS, FIELD_NAME_ROWS], ids=lambda text: text[:9]
)
def test_a_short_header_is_refused(rows):
    headers = [
        "host,port",
        "fqdn,rack",
        "fqdn,rack,,",
        "Host Name,Port Number",
        "Hosts\na,b",
        "host,2024",
    ]
    headers += ["Server,Rack\n", "host,port\n", "host,port\n----,----"]
    if rows != FIELD_NAME_ROWS:
        headers += ["host", "Host", "host\n", "#host,port", "# Host Name,Port Number"]
    for header in headers:
        assert "name every field" in read_error(f"{header}\n{rows}", "--header"), header
        assert "header" in read_error(f"{header}\n{rows}"), header
    assert read_rows(f"host,site,role,kind\n{rows}".replace("gateway", "10.0.0.1"))[1:] == rows.split()[1:]


@pytest.mark.parametrize("title", ["Author,alice\n", "Author,alice\n\n"])
def test_a_title_of_several_values_needs_skip_lines_only_above_text(title):
    assert read_rows(f"{title}fqdn,port,size,protocol\n{TYPED_ROWS}") == TYPED_ROWS.split()
    text = f"{title}fqdn,town,vendor,os\n{TEXT_ROWS}"
    assert read_rows(text, *list_skip_options(read_error(text))) == TEXT_ROWS.split()


@pytest.mark.parametrize("prefix", ["", "\n####\n"])
@pytest.mark.parametrize(
    "text",
    [
        "#fqdn\nrouter\nsw1.example.org\n",
        "#hosts\nhost\nr1\n",
        "# my hosts\nhost\nalpha\nbeta\n",
        "# fqdn,place\nrouter,local\nsw1.example.org,rack-4\n",
        "#asset,town,maker\nweb,paris,dell\ndb,lyon,hp\n",
        "Report\nhostname\nsw1\n",
        "Server list\nhost\nalpha\n",
        "Device inventory,March 2026\nhost,site\nr1,paris\n",
    ],
)
def test_skip_lines_selects_one_of_two_headers(prefix, text):
    title_option, *header_options = list_skip_options(message := read_error(prefix + text))
    header_options += re.findall(r"with (--header)", message)
    assert read_rows(prefix + text, title_option) == text.splitlines()[2:]
    assert read_rows(prefix + text, *header_options) == text.splitlines()[1:]


def test_a_header_of_mostly_empty_names_is_not_a_title():
    text = f",,,Total size\n{TYPED_ROWS}"
    _, header_option = list_skip_options(read_error(text, "--header"))
    assert read_rows(text, "--header", header_option) == ["6", "6", "6"]


def test_a_commented_header_is_not_skipped_above_an_invalid_record():
    text = "#host,vlan\nr1,trunk\nr2,10\nr3,20\n"
    comment_option, header_option = list_skip_options(read_error(text))
    assert read_rows(text, comment_option) == ["r2,10", "r3,20"]
    assert 'line 2, column "vlan", value "trunk"' in read_error(text, header_option)


@pytest.mark.parametrize(
    ("lines", "header", "rows"),
    [
        ("Core A,Edge B\n", "src_device,dst_device\n", "r1,r2\n"),
        ("r3,r4,\n", "src_device,dst_device,note\n", "r1,r2,x\n"),
    ],
)
def test_a_record_above_the_header_is_refused(lines, header, rows):
    (option,) = list_skip_options(read_error(lines + header + rows))
    assert read_rows(lines + header + rows, option) == read_rows(header + rows)
    assert len(read_rows(header + lines + rows)) == 2


def test_a_narrower_table_above_the_header_is_refused():
    assert "precedes the header" in read_error(f"fqdn,port\nns,53\nfqdn,port,size,protocol\n{TYPED_ROWS}")


@pytest.mark.parametrize(
    "text", ["Traffic report,March\nhost,port,size\nr1,80,5\n", "Traffic of all four sites\nhost port size\nr1 80 5\n"]
)
def test_a_title_that_is_taken_for_the_header_names_skip_lines(text):
    assert read_rows(text, *list_skip_options(read_error(text, "--header"))) == ["r1,80,5"]


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_skipped_lines_are_counted_and_keep_their_numbers(line_end):
    text = ('\ufeff{"unclosed\n\n' + "x" * 9000 + "\nport\n80\n22\n").replace("\n", line_end)
    document = preview_input(text, "--skip-lines", 3)
    assert (document["record_count"], document["skipped_rows"]) == (2, {"--skip-lines": 3})
    assert 'line 7, column "port"' in read_error(f"{text}http", "--skip-lines", 3)
    assert "exceeds the file's 6 lines" in read_error(text, "--skip-lines", 7)


def test_skip_lines_applies_to_json():
    assert read_rows('Connected to r1\n{"port": 80}\n', "--skip-lines", 1) == ["80"]
    assert "line 3" in read_error('Connected to r1\n{"port": 80}\n{"port": }\n', "--skip-lines", 1)


@pytest.mark.parametrize("seed", range(4))
def test_a_random_file_gives_its_records_or_a_refusal(seed):
    generator = random.Random(seed)
    value_lists = [
        ["80", "443", "22"],
        ["router", "switch", "local"],
        ["paris", "lyon", "nice"],
        ["r1", "sw2.org", "host"],
    ]
    names = ["fqdn", "Rack", "Port Number", "role", "vendor", "95", "2024", "os"]
    titles = [
        *PLAIN_TITLES[:2],
        "Report\n",
        "Device inventory\n\n",
        "Author,alice\n",
        "# exported by cron\n",
        "#a,b,c\n",
    ]
    accepted_count = 0
    for _ in range(40):
        columns = generator.choices(value_lists, k=generator.randint(3, 5))
        rows = [",".join(map(generator.choice, columns)) for _ in range(generator.randint(3, 6))]
        title, prefix = generator.choice(titles), generator.choice(["", "", "#", "# "])
        header = ",".join(["asset", *generator.sample(names, len(columns) - 1)])
        text = "\n".join([title + prefix + header, *rows, ""]).replace(",", generator.choice(",;\t|"))
        for options in ([], ["--header"]):
            document = preview_input(text, *options)
            accepted_count += "error" not in document
            assert "error" in document or document["record_count"] == len(rows), text
        assert read_rows(text, "--header", "--skip-lines", title.count("\n")) == rows, text
    assert accepted_count > 0


def test_a_duration_is_inferred_in_the_unit_of_its_name():
    durations = pa.array([2], pa.duration("s"))
    assert read_rows(encode_arrow_file(pa.table({"age_ms": durations}))) == ["2000"]
    assert "_s, _ms, _us or _ns" in read_error(encode_arrow_file(pa.table({"age": durations})))


def test_a_first_row_of_plain_words_is_the_header_unless_an_option_says_otherwise():
    text = "red,green,blue\nlow,high,low\nhigh,low,low\n"
    assert read_rows(text) == read_rows(text, "--header") == text.split()[1:]
    assert read_rows(text, "--no-header") == text.split()


@pytest.mark.parametrize(("line", "is_link"), [("Paris,Lyon,Bytes", False), ("DC1,core,2026", True)])
def test_a_line_in_the_form_of_a_header_or_link_is_a_title_only_with_skip_lines(line, is_link):
    rows = ["r1,r2,5", "r2,r3,6"]
    text = "\n".join([line, *rows])
    assert read_rows(text) == [line] * is_link + rows
    assert read_rows(text, "--skip-lines=1") == rows


@pytest.mark.parametrize(
    ("title", "links"),
    [
        ("DC1 links March 2026", "r1 r2 5 9\nr2 r3 6 9\n"),
        ("DC1 links 2026", "r1 r2 5 9\nr2 r3 6 9\n"),
        ("DC1 links 2026-01-05", "r1 r2 5\nr2 r3 6\n"),
        ("DC1 links, week 5, 2026", "r1,r2,5\nr2,r3,6\n"),
        ("Report\nAuthor,alice", "r1,r2,5\nr2,r3,6\n"),
    ],
)
def test_a_title_that_differs_from_the_links_names_skip_lines(title, links):
    text = f"{title}\n{links}"
    assert read_rows(text, list_skip_options(read_error(text))[-1]) == read_rows(links)


def test_an_edge_list_keeps_its_further_fields_unless_it_is_in_a_graph_format():
    text = "r1,r2,5,up1\nr2,r3,-1,up2\n"
    assert read_rows(text) == read_rows(text, "--no-header") == text.split()
    assert read_rows(text, "--drop=column3") == ["r1,r2,up1", "r2,r3,up2"]
    graph = text.replace(",", " ")
    assert read_rows(graph) == read_rows(text, "--drop=column3,column4") == ["r1,r2", "r2,r3"]
    assert read_rows(graph, "--no-header") == read_rows(graph, "--keep=column3,column4") == text.split()
