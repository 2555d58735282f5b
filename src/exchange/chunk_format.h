// The framing of exchange data, the same on disk and on the wire: a header, then the bytes padded to 8.
#pragma once

#include <optional>

#include "task/coverage.h"
#include "task/task.h"

namespace tercet {

struct ChunkHeader {
  Partition partition;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

constexpr size_t get_framed_size(size_t chunk_size) { return sizeof(ChunkHeader) + (chunk_size + 7) / 8 * 8; }

// Depends on `parameter_hash`, so a chunk that was computed under other parameters is rejected.
inline uint32_t compute_chunk_checksum(uint64_t parameter_hash, Partition partition, ByteSpan bytes) {
  return hash_bytes(bytes, parameter_hash ^ mix_bits(std::bit_cast<uint64_t>(partition)));
}

// The response's payload is the framed chunks of `ranges`.
struct FetchChunksRequest {
  static constexpr std::string_view kMethod = "exchange.fetch";
  struct Response {
    Coverage coverage;
  };
  uint64_t attempt_id = 0;
  std::vector<PartitionRange> ranges;
};

// How much of its output an attempt has published.
struct OutputProgress {
  uint32_t run_count = 0;
  std::optional<Coverage> coverage;  // Set once the attempt has finished.
  bool operator==(const OutputProgress&) const = default;
};

// Reads from an attempt that may still be running. The response covers a prefix of `tasks`, and its payload has each
// one's framed chunks from the runs in [first_run, progress.run_count).
struct PrefetchChunksRequest {
  static constexpr std::string_view kMethod = "exchange.prefetch";
  struct Task {
    std::vector<PartitionRange> ranges;
    uint32_t first_run = 0;
  };
  struct Response {
    OutputProgress progress;
    std::vector<uint64_t> sizes;  // In bytes, per task.
  };
  uint64_t attempt_id = 0;
  std::vector<Task> tasks;
};

}  // namespace tercet
