#pragma once

#include <cstdint>
#include <string_view>

namespace tercet {

// An entry of etcd's Raft log. Positions are comparable only within one `cluster_id`.
struct LogPosition {
  uint64_t cluster_id = 0;
  uint64_t term = 0;
  uint64_t index = 0;
};

// Asks a worker for the position stored with its newest commit record; all zero if it has none. A log that ends
// before this position lacks an acknowledged batch, unless `cluster recover` has since begun a later generation.
struct ReadCommitPositionRequest {
  static constexpr std::string_view kMethod = "commit.read_position";
  struct Response {
    LogPosition position;
    uint64_t catalog_generation = 0;  // Of that record; without one, the latest that the worker knows.
  };
};

}  // namespace tercet
