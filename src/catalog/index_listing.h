// Requests that each read one shard of a dataset's ingest index. They are sent as those of dataset_upload.h are, and
// repeated with `next_hash` as `first_hash` until that is 0. A leader of release 0.4.0 answers kNotFound.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tercet {

// Lists the `first_record_checksum` of each version in the file registry.
struct ListFirstRecordsRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/list-first-records";
  struct Response {
    std::vector<uint64_t> checksums;
    uint64_t next_hash = 0;
  };
  std::string dataset;
  uint64_t first_hash = 0;
};

// The count and keyed checksum of the records of an ingest, or of all records of one of its files.
struct ListedDigest {
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  uint64_t ordinal = 0;    // Of the ingest; see IndexKey.
  uint64_t path_hash = 0;  // Of a file's path, as its ingest named it.
  auto operator<=>(const ListedDigest&) const = default;
};

struct ListedIngest {
  ListedDigest digest;
  std::string id;
  bool is_undone = false;
};

// An ingest that stored only the later records of a file, whose earlier version had `continued_checksum`.
struct ListedGrowth {
  uint64_t continued_checksum = 0;
  std::string ingest_id;
};

// Lists the remembered ingests that have a keyed checksum, and their files.
struct ListIngestsRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/list-ingests";
  struct Response {
    bool is_required_ingest_forgotten = false;  // If so, nothing is listed.
    std::vector<ListedIngest> ingests;
    std::vector<ListedDigest> files;
    std::vector<ListedGrowth> growths;
    std::vector<std::string> retraction_ids;  // Of the ingests with which release 0.4.0 stored a file of retractions.
    uint64_t next_hash = 0;
  };
  std::string dataset;
  uint64_t first_hash = 0;
  std::string required_ingest_id;  // May be empty.
};

}  // namespace tercet
