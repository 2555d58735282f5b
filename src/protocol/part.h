// Sorted output: one part per task of the job's last round, each in the segment format.
#pragma once

#include "record/term.h"
#include "storage/file_location.h"

namespace tercet {

// One level of a partitioned export's directories.
struct PartitionLevel {
  ColumnTerm term;                  // Its column_index is that of the level.
  std::vector<std::string> labels;  // Of a lookup.
};

inline constexpr size_t kMaxPartitionCount = 100'000;

// Describes the rows of a job's parts.
struct PartLayout {
  Schema schema;          // As always, the rows end with a sign word.
  bool has_sign = true;   // Whether an export includes the sign.
  bool has_rank = false;  // Whether the last column holds each row's rank within its part, from 1.
  // Column i holds the values of level i, and has its name. Rows ascend by these columns, which no file includes.
  std::vector<PartitionLevel> partition_levels;
};

// Converts a rank within a part: 1 becomes `first_rank`, and any other rank r becomes r + `record_offset`.
struct RankOffsets {
  uint64_t first_rank = 1;
  uint64_t record_offset = 0;
};

// Streams a part that waits for its export on the worker that computed it. The payload is the segment file.
struct ReadPartRequest {
  static constexpr std::string_view kMethod = "part.read";
  using Response = FileLocation;
  uint64_t attempt_id = 0;
  bool has_payload = true;    // False for a reader that tries the location first.
  uint32_t output_index = 0;  // Among the parts that the attempt wrote.
};

}  // namespace tercet
