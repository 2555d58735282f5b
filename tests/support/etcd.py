"""Direct access to a cluster's etcd members, independent of Tercet's own client."""

import base64
import contextlib
import http.client
import json
import re
import ssl

from support.cluster import wait_until

MEMBER_IDS = ["metadata-0", "metadata-1", "metadata-2"]


def create_tls_context(credentials_directory):
    context = ssl.create_default_context(cafile=credentials_directory / "authority.pem")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(credentials_directory / "certificate.pem", credentials_directory / "key.pem")
    return context


def encode_text(text):
    return base64.b64encode(text.encode()).decode()


def damage_database(data_directory, pattern, offset=0, replacement=None):
    """In a stopped member's database, flip a bit, or write `replacement`, at `offset` from each match of `pattern`.

    Return the number of matches.
    """
    path = data_directory / "etcd/member/snap/db"
    content = bytearray(path.read_bytes())
    offsets = [match.start() + offset for match in re.finditer(pattern, content, re.DOTALL)]
    for damaged_offset in offsets:
        damaged_bytes = replacement or bytes([content[damaged_offset] ^ 1])
        content[damaged_offset : damaged_offset + len(damaged_bytes)] = damaged_bytes
    path.write_bytes(content)
    return len(offsets)


class EtcdHistory:
    """Writes numbered keys, and checks that every acknowledged one survives."""

    def __init__(self, cluster):
        self.context = create_tls_context(cluster.cluster_directory / "credentials")
        self.addresses = {process["id"]: process["address"] for process in cluster.list_processes("metadata")}
        self.acknowledged_keys = set()

    def call_member(self, member_id, method, request, timeout_seconds=2):
        """Return the response, or None if the member does not serve the request."""
        connection = http.client.HTTPSConnection(
            self.addresses[member_id], timeout=timeout_seconds, context=self.context
        )
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("POST", f"/v3/{method}", json.dumps(request))
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        return None

    def call_until_answered(self, member_id, method, request):
        return wait_until(lambda: self.call_member(member_id, method, request), f"{member_id} answers {method}")

    def write_keys(self, member_id, count=3):
        for _ in range(count):
            key = encode_text(f"test/{len(self.acknowledged_keys)}")
            self.call_until_answered(member_id, "kv/put", {"key": key})
            self.acknowledged_keys.add(key)

    def check_member(self, member_id):
        request = {"key": encode_text("test/"), "range_end": encode_text("test0")}
        entries = self.call_until_answered(member_id, "kv/range", request).get("kvs", [])
        assert {entry["key"] for entry in entries} == self.acknowledged_keys, member_id

    def list_members(self, member_id):
        return self.call_until_answered(member_id, "cluster/member/list", {})["members"]
