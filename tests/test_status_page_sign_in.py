"""The status page in a Chromium with a window, whose sign-in dialog takes the token."""

import shutil
import subprocess

import pytest
from support.browser import Browser
from support.cluster import wait_until
from support.commands import ingest_values
from support.http_api import get_token
from support.open_bugs import poll_until
from support.roles import create_role_client, get_address

pytestmark = pytest.mark.skipif(
    not all(map(shutil.which, ["chromium", "Xvfb", "xdotool"])), reason="needs chromium, Xvfb and xdotool"
)


@pytest.fixture
def display():
    with subprocess.Popen(["Xvfb", "-displayfd", "1", "-nolisten", "tcp"], stdout=subprocess.PIPE, text=True) as server:
        yield f":{int(server.stdout.readline())}"
        server.terminate()


def sign_in(browser, display, url, token):
    """Type `token` into the dialog. Nothing reports that the dialog has the focus, so this repeats the input."""

    def try_sign_in():
        browser.call_method("Page.navigate", url=url)  # It reports the challenge as an error.
        for arguments in (["mousemove", "400", "600", "sleep", "1"], ["type", "--delay", "1", f"user\t{token}\n"]):
            subprocess.run([shutil.which("xdotool"), *arguments], env={"DISPLAY": display}, check=True, timeout=60)
        return poll_until(lambda: browser.list_texts("#summary"), timeout_seconds=5)

    wait_until(try_sign_in, "the page opens", timeout_seconds=180)


def test_the_page_names_a_token_that_is_revoked_after_the_sign_in(start_cluster, display, tmp_path):
    cluster = start_cluster(2)
    ingest_values(cluster, "values", range(10))
    reader = create_role_client(cluster, "read")
    browser = Browser(tmp_path, display)
    try:
        sign_in(browser, display, f"http://{get_address(reader, 'coordinator-0', 'http_address')}/", get_token(reader))
        browser.wait_for_text("#datasets", "values")
        cluster.run_command("token", "revoke", reader.token_name)
        browser.wait_for_text("#error", "is revoked")
        assert "".join(browser.list_texts("#summary, #workers, #datasets")) == ""
    finally:
        browser.close_browser()
