// Stored segments, as the catalog, the scheduler, the workers and the client describe them to each other.
#pragma once

#include "record/summary.h"
#include "storage/file_location.h"
#include "storage/segment.h"

namespace tercet {

// An immutable view of a dataset. Its segments are not deleted while a shared_ptr to it exists.
struct DatasetSnapshot {
  Schema schema;
  uint64_t sequence = 0;
  std::vector<SegmentInfo> segments;  // In the same order on every leader.
  RecordSummary summary;
};

// A worker's statement that it has fsynced a segment.
struct ReplicaReceipt {
  WorkerId worker = 0;
  uint64_t incarnation = 0;
};

struct StoredSegment {
  SegmentInfo info;
  std::vector<ReplicaReceipt> receipts;
};

// Where a new segment goes. `peer_addresses` are tried in order, and each is on another machine than the writer.
struct SegmentPlacement {
  SegmentId id = 0;
  std::vector<std::string> peer_addresses;
};

// Streams a stored segment from a worker. The payload is the segment file.
struct ReadSegmentRequest {
  static constexpr std::string_view kMethod = "segment.read";
  using Response = FileLocation;
  SegmentId id = 0;
  bool has_payload = true;  // False for a reader that tries the location first.
};

}  // namespace tercet
