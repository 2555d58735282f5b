"""Direct requests to a cluster's HTTP servers."""

import json
import urllib.error
import urllib.request


def get_token(cluster):
    return (cluster.cluster_directory / "credentials/token").read_text().strip()


def get_http_address(cluster, process_id):
    (path,) = cluster.cluster_directory.rglob(f"{process_id}.json")
    return json.loads(path.read_text())["http_address"]


def send_request(cluster, method, path, body=None, process_id="coordinator-0"):
    request = urllib.request.Request(
        f"http://{get_http_address(cluster, process_id)}{path}",
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {get_token(cluster)}"},
        method=method.upper(),
    )
    try:
        response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read().decode()


def read_metrics(cluster, process_id):
    assert send_request(cluster, "get", "/health", process_id=process_id)[0] == 200
    lines = send_request(cluster, "get", "/metrics", process_id=process_id)[1].splitlines()
    return {line.split()[0]: float(line.split()[1]) for line in lines if not line.startswith("#")}
