#pragma once

#include "task/chunk.h"
#include "task/coverage.h"

namespace tercet {

// A position in the stream of an output's framed chunks for some partitions: `offset` bytes after the start of a run's.
struct FetchPosition {
  uint32_t run_index = 0;
  uint64_t offset = 0;
};

// The response's payload is the next piece of the stream, which can end within a chunk.
struct ReadChunksRequest {
  static constexpr std::string_view kMethod = "exchange.read";
  struct Response {
    bool is_busy = false;  // The producer's disk works on other requests. The rest of the response is then empty.
    bool is_last = false;
    bool is_from_file = false;
    FetchPosition next_position;
    Coverage coverage;
    // The bytes of all further pieces, if `max_bytes` has cut this one and they are few. Otherwise UINT64_MAX.
    uint64_t further_size = UINT64_MAX;
    uint32_t service_ms = 0;  // From the request's arrival to the response.
  };
  uint64_t attempt_id = 0;
  std::vector<PartitionRange> ranges;
  FetchPosition position;
  uint32_t waited_ms = 0;           // Through earlier busy responses. It preserves the request's position in the queue.
  uint64_t max_bytes = UINT64_MAX;  // Of the payload. See FetchWindow.
};

}  // namespace tercet
