"""The main fields of the documents that the client returns."""

from typing import Any, Literal, TypedDict


class IngestReceipt(TypedDict):
    batch_id: str | None  # None, as is `sequence`, if `skip_stored` left no file to store.
    sequence: int | None
    record_count: int
    duplicate: bool
    restored: bool
    expired_record_count: int
    skipped_file_count: int
    skipped_row_count: int
    skipped_rows: dict[str, int]
    notes: list[str]


class Snapshot(TypedDict):
    sequence: int
    record_count: int


class Rounds(TypedDict):
    budget: int
    planned: int
    used: int
    full_shuffles: int


class _JobResult(TypedDict, total=False):
    result: dict[str, Any]
    # These two replace `result` if release 0.1.0 stored it, without a checksum.
    unverified_result: dict[str, Any]
    verification_error: str


class JobReport(_JobResult):
    """Has `result` only if `state` is "committed" or "succeeded"."""

    name: str
    job_id: str
    kind: str
    state: Literal["running", "committed", "succeeded", "failed", "refused", "aborted"]
    error: str | None
    snapshot: Snapshot
    rounds: Rounds
    round_details: list[dict[str, Any]]


class BatchReport(TypedDict):
    batch_id: str
    is_finished: bool
    elapsed_seconds: float
    limiting_resource: Literal["cpu", "disk", "network", "export", "waiting"] | None
    resource_shares: dict[str, float] | None
    jobs: list[JobReport]
