"""What the clients sent and received, with the times of one clock."""

import json
import threading
import time
from dataclasses import asdict, dataclass


@dataclass
class Operation:
    kind: str  # "ingest", "run", "export", "lifecycle", "recover" or "fault".
    request: dict
    start_time: float
    end_time: float
    status: int | None = 0  # The exit status; None if the harness killed the client.
    reply: dict | None = None
    error: str = ""


class History:
    """Thread-safe. Each operation is also appended to `path` as a line of JSON."""

    def __init__(self, path):
        self.path = path
        self.operations = []
        self.lock = threading.Lock()

    def record_operation(self, kind, request, start_time, **outcome):
        operation = Operation(kind, request, start_time, time.time(), **outcome)
        with self.lock, self.path.open("a") as file:
            self.operations.append(operation)
            print(json.dumps(asdict(operation), default=str), file=file)
        return operation

    def list_operations(self, kind):
        with self.lock:
            return [operation for operation in self.operations if operation.kind == kind]

    def list_acknowledgements(self):
        return [operation for operation in self.list_operations("ingest") if operation.status == 0]
