// The messages between an exporting client and the leader. They travel as JSON, as docs/openapi.json describes.
#pragma once

#include <map>
#include <set>

#include "base/error.h"
#include "protocol/export_reuse.h"
#include "protocol/part.h"

namespace tercet {

// In a job's report from the commit of its export until a client reports that it is published.
inline constexpr const char* kUnconfirmedPublicationField = "is_publication_unconfirmed";
// In the manifest of an export that a role token wrote: that token's name.
inline constexpr const char* kExportOwnerMember = "owner";

enum class ExportState : uint8_t {
  kRunning,
  kPublishing,  // Every part is exported and verified, so the client writes the manifest.
  kSucceeded,
  kFailed,
  kRefused,
  kAborted,
};

struct PartReplica {
  std::string address;
  std::string machine;
  bool has_slow_link = false;
};

// A part that can be read from a worker.
struct ReadyPart {
  uint32_t index = 0;
  uint64_t size = 0;
  uint64_t record_count = 0;
  uint64_t first_rank = 1;
  uint64_t record_offset = 0;
  std::vector<PartReplica> replicas;
  SegmentId segment_id = 0;   // Of a stored part.
  uint64_t attempt_id = 0;    // Of a streamed part.
  uint32_t output_index = 0;  // Among the parts of that attempt.
  uint32_t report_hash = 0;   // Of a streamed part whose report has a checksum of its rows; otherwise 0.
  std::string capability;     // Lets a client with a role token read the part.
};

struct PartListing {
  std::string job_id;
  std::string name;
  std::string export_id;  // Identifies the rows. Unlike a job ID, it is never reused for other rows.
  ExportState state = ExportState::kRunning;
  std::optional<PartLayout> layout;  // Absent until the job's first part is scheduled.
  uint32_t part_count = 0;
  uint32_t scheduled_part_count = 0;  // The leader ignores what a client reports about the parts from this index on.
  Json result;                        // Null until the parts are verified.
  Json provenance;                    // Members of _manifest.json; null while a job runs, except in a repair.
  std::vector<ReadyPart> parts;
  bool is_publication_unconfirmed = false;  // As of the job's end.
  uint32_t report_digest = 0;               // In kPublishing: compute_report_digest of the verified parts.
  std::string relay_address;                // Serves RelayPartRequest.
  std::optional<ReuseRules> reuse;          // Of an incremental sort, together with `layout`.
};

struct PartReference {
  std::string job_id;
  uint32_t index = 0;
  uint64_t attempt_id = 0;  // Of an unreadable part; 0 for a part that was exported, and whose file is lost.
  std::string export_id;    // If not empty, the leader ignores the reference once the job has another plan.
};

// The values of `--format` and `--addresses`.
struct OutputEncoding {
  std::string format;  // Empty if it is unknown.
  std::string addresses;
  bool operator==(const OutputEncoding&) const = default;
};

struct PartExchangeRequest {
  std::vector<PartReference> exported;
  std::vector<PartReference> unreadable;  // The leader computes these again.
  // The leader waits up to `wait_ms` for a state other than that of the response with `version`.
  uint64_t version = 0;
  uint32_t wait_ms = 0;
  std::vector<LostDays> lost_days;
  // The get_listing_tag of the client's listings that have a layout. From those, the leader omits the members
  // that move_constant_members restores.
  std::set<std::string> listing_tags;
  OutputEncoding encoding;  // In a client's first request. The batch's report then has it.
};

struct PartExchangeResponse {
  uint64_t version = 0;
  uint64_t epoch = 0;      // The leader of a new epoch may not know which parts are exported.
  bool is_repair = false;  // Whether the batch completes the exports of another.
  std::vector<PartListing> jobs;
  // Once all `jobs` have ended: for how long all workers of each machine have been down, or 0.
  std::map<std::string, double> down_seconds;
};

// The indexes of the exported parts on each machine's own disk.
using PartPlacement = std::map<std::string, std::vector<uint32_t>>;

struct PublishRequest {
  std::string error;  // If not empty, the job ends, and fails unless its export is committed.
  uint64_t export_bytes = 0;
  PartPlacement placement;
  bool is_pending = false;  // The export is assembled but not published. The leader commits it, and the job runs on.
  std::string export_id;    // If not empty, it must be the job's, since a job ID can be used again.
  Json result;              // Of an incremental sort, including its kept files. It replaces that of the job's parts.
};

std::string get_listing_tag(const PartListing& listing);
// Completes `listing` if the leader has omitted its layout, result, provenance and reuse.
void move_constant_members(PartListing& earlier, PartListing& listing);

// Combines the report hashes of all parts, in order. Returns 0 if there is none, or one is 0.
uint32_t compute_report_digest(std::span<const uint32_t> report_hashes);

// Returns the error of a sort with `net` and the policy "fail".
std::string describe_unmatched_retractions(uint64_t count, const Json& examples);

Json format_part_layout(const PartLayout& layout);
PartLayout parse_part_layout(const Json& document);

// Defined for PartListing, PartExchangeRequest, PartExchangeResponse, PublishRequest, PreviousExports and
// OutputEncoding.
template <class Message>
Json format_export_message(const Message& message);
// Absent members have their defaults. Throws kInvalidInput.
template <class Message>
Message parse_export_message(const Json& document);

}  // namespace tercet
