"""Chromium, driven through the DevTools protocol on a pair of pipes."""

import json
import os
import subprocess

from support.cluster import wait_until

FLAGS = [
    *("--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server", "--disable-sync"),
    *("--disable-background-networking", "--disable-component-update", "--remote-debugging-pipe"),
    "--explicitly-allowed-ports=10080",  # Chromium blocks it, and a cluster can draw it.
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
]


def import_credentials(home_directory, credentials_directory):
    """Follow docs/interfaces.md: trust the cluster's authority, and import its client certificate."""
    database_directory, bundle_path = home_directory / ".pki/nssdb", home_directory / "tercet.p12"
    database_directory.mkdir(parents=True)
    database = ["-d", f"sql:{database_directory}"]
    key_options = ["-in", "certificate.pem", "-inkey", "key.pem"]
    for command in (
        ["openssl", "pkcs12", "-export", *key_options, "-out", bundle_path, "-passout", "pass:test"],
        ["certutil", *database, "-N", "--empty-password"],
        ["certutil", *database, "-A", "-n", "tercet", "-t", "C,,", "-i", "authority.pem"],
        ["pk12util", *database, "-i", bundle_path, "-W", "test"],
    ):
        subprocess.run(command, cwd=credentials_directory, check=True, capture_output=True)
    # This setting answers the dialog in which a user selects the certificate.
    selection = {"auto_select_certificate": {"https://*,*": {"setting": {"filters": [{}]}}}}
    (home_directory / "profile/Default").mkdir(parents=True)
    preferences = {"profile": {"content_settings": {"exceptions": selection}}}
    (home_directory / "profile/Default/Preferences").write_text(json.dumps(preferences))


class Browser:
    """One tab of 1280 x 800 pixels. It is headless unless `display` names an X server."""

    def __init__(self, home_directory, display=None):
        flags = [*FLAGS, f"--user-data-dir={home_directory}/profile", *["--no-sandbox"] * (os.geteuid() == 0)]
        flags += [] if display else ["--headless"]
        self.process = subprocess.Popen(
            ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", *flags],
            env={"PATH": os.environ["PATH"], "HOME": str(home_directory), "DISPLAY": display or ""},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.request_count, self.unread_bytes, self.session = 0, b"", {}
        target = self.call_method("Target.createTarget", url="about:blank")
        self.session = self.call_method("Target.attachToTarget", flatten=True, **target)
        size = {"width": 1280, "height": 800, "deviceScaleFactor": 1, "mobile": False}
        self.call_method("Emulation.setDeviceMetricsOverride", **size)

    def close_browser(self):
        self.process.communicate(timeout=60)  # Chromium exits when its pipe closes.

    def read_message(self):
        while b"\0" not in self.unread_bytes:
            received_bytes = self.process.stdout.read1()
            assert received_bytes, "Chromium has exited"
            self.unread_bytes += received_bytes
        message, _, self.unread_bytes = self.unread_bytes.partition(b"\0")
        return json.loads(message)

    def call_method(self, method, **parameters):
        """Return the result, or None if a navigation interrupted the call."""
        self.request_count += 1
        request = {"id": self.request_count, "method": method, "params": parameters} | self.session
        self.process.stdin.write(json.dumps(request).encode() + b"\0")
        self.process.stdin.flush()
        while (message := self.read_message()).get("id") != self.request_count:
            pass
        return message.get("result")

    def evaluate_script(self, expression):
        response = self.call_method("Runtime.evaluate", expression=expression, returnByValue=True, awaitPromise=True)
        assert "exceptionDetails" not in (response or {}), response
        return response and response["result"].get("value")

    def open_url(self, url):
        assert "errorText" not in (response := self.call_method("Page.navigate", url=url)), response

    def list_texts(self, selector):
        elements = f"[...document.querySelectorAll({json.dumps(selector)})]"
        return self.evaluate_script(f"{elements}.map((element) => element.textContent)") or []

    def wait_for_text(self, selector, text):
        def has_text():
            return text in " ".join(self.list_texts(selector))

        try:
            wait_until(has_text, f"{selector} contains {text!r}", timeout_seconds=60)
        except TimeoutError as error:
            error.add_note(f"{selector} has {self.list_texts(selector)}; #error has {self.list_texts('#error')}")
            raise

    def click_element(self, selector):
        element = f"document.querySelector({json.dumps(selector)})"
        self.evaluate_script(f"{element}.scrollIntoView({{block: 'center'}})")
        box = self.evaluate_script(f"{element}.getClientRects()[0].toJSON()")
        for event in ("mousePressed", "mouseReleased"):
            position = {"x": box["x"] + 3, "y": box["y"] + box["height"] / 2}
            self.call_method("Input.dispatchMouseEvent", type=event, button="left", clickCount=1, **position)

    def select_option(self, element_id, value):
        element = f"document.getElementById({json.dumps(element_id)})"
        self.evaluate_script(f"{element}.value = {json.dumps(value)}")
        self.evaluate_script(f"{element}.dispatchEvent(new Event('input', {{bubbles: true}}))")
