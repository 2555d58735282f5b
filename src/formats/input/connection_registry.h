#pragma once

#include <array>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/file.h"

namespace tercet {

// Zeek's conn log has one row for each connection, and conn_long has the same fields. If a row does not name its log,
// only another row of its connection with another duration shows that one of them has running counters. This compares
// all rows of an ingest, and spills them to a temporary file. It likewise finds a connection that Google Cloud reports
// from both ends.
class ConnectionRegistry {
 public:
  static constexpr uint32_t kDurationMask = (1U << 30) - 1;

  struct Row {
    uint64_t connection_hash = 0;
    uint32_t start_time_bits = 0;     // The low bits, which extend the hash.
    uint32_t duration_bits : 30 = 0;  // With is_reporter_row, a hash of the reporter instead.
    uint32_t is_reporter_row : 1 = 0;
    uint32_t has_log_name : 1 = 0;
  };

  // Thread-safe.
  void add_rows(std::span<const Row> rows);
  // Runs after the last add_rows. Throws kInvalidInput if a connection has two durations and a row without a log name,
  // or two reporters.
  void check_rows();

 private:
  static constexpr size_t kPartitionCount = 512;
  static constexpr size_t kPageRowCount = 2048;

  struct Partition {
    std::vector<Row> rows;
    std::vector<uint64_t> page_offsets;  // In file_.
  };

  void check_partition(Partition& partition) const;

  std::mutex mutex_;
  std::array<Partition, kPartitionCount> partitions_;  // By connection_hash.
  std::optional<File> file_;
  uint64_t file_size_ = 0;
  bool has_unnamed_row_ = false;
};

}  // namespace tercet
