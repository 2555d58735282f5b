#pragma once

#include <array>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/file.h"

namespace tercet {

// Zeek's conn log has one row for each connection, and conn_long has the same fields. If a row does not name its log,
// only another row of its connection with another duration shows that one of them has running counters. This compares
// all rows of an ingest, and spills them to a temporary file. It likewise finds a connection that Google Cloud reports
// from both ends. For the comparison with other ingests, it selects a sample of each day's rows.
class ConnectionRegistry {
 public:
  static constexpr uint32_t kDurationMask = (1U << 30) - 1;
  static constexpr uint32_t kRetractionBits = kDurationMask;  // The `duration_bits` of a negative Zeek row.
  static constexpr size_t kSampleSize = 128;

  // These values are stored; see cli/files/repeated_traffic.h.
  enum class RowKind : uint8_t {
    kUnnamedZeek,
    kNamedZeek,
    // `duration_bits` is a hash of the reporter. `start_time_bits` is a hash of the entry's time and counters, or 0 if
    // unknown, and does not identify the connection. Its lowest bit is set for a negative sign.
    kGoogle,
    kSuricata,  // The row stands for an hour of one exporter, and `duration_bits` is 1 for netflow events.
  };

  struct Row {
    uint64_t connection_hash = 0;
    uint32_t start_time_bits = 0;  // The low bits, which extend the hash.
    uint32_t duration_bits : 30 = 0;
    RowKind kind : 2 = RowKind::kUnnamedZeek;

    bool is_zeek_row() const { return kind <= RowKind::kNamedZeek; }
    bool is_retraction() const {
      return kind == RowKind::kGoogle ? (start_time_bits & 1) != 0 : duration_bits == kRetractionBits;
    }
    // These two are for two rows of one connection.
    bool cancels_row(const Row& other) const {
      if (kind != RowKind::kGoogle) return is_retraction();
      return is_retraction() && duration_bits == other.duration_bits &&
             (other.start_time_bits == 0 || start_time_bits == other.start_time_bits + 1);
    }
    bool repeats_traffic(const Row& other) const {
      return duration_bits != other.duration_bits && (kind != RowKind::kNamedZeek || other.kind != kind);
    }
    bool operator==(const Row&) const = default;
    // The order of a sample. Zeek's longest connections are first, since conn_long has only long ones. Otherwise the
    // hash decides, so that all ingests select the same connections.
    bool operator<(const Row& other) const;
  };

  struct DatedRow {
    Row row;
    uint32_t day = 0;  // Of the start time, since 1970.
  };

  // By day and kind. Both kinds of Zeek rows are under kNamedZeek.
  using Samples = std::map<std::pair<uint32_t, RowKind>, std::set<Row>>;

  // Thread-safe.
  void add_rows(std::span<const DatedRow> rows);
  // Runs after the last add_rows. Throws kInvalidInput if a connection has two durations and a row without a log name,
  // or two reporters.
  void check_rows() const;
  // Passes each row whose connection is that of one of `stored_rows` to `visit`, after that one.
  void visit_matches(std::span<const Row> stored_rows, const std::function<void(const Row&, const Row&)>& visit) const;
  // Returns the first kSampleSize rows of each of the latest days.
  const Samples& get_samples() const { return samples_; }

 private:
  static constexpr size_t kPartitionCount = 512;
  static constexpr size_t kPageRowCount = 2048;

  struct Partition {
    std::vector<Row> rows;
    std::vector<uint64_t> page_offsets;  // In file_.
  };

  std::vector<Row> read_sorted_rows(const Partition& partition) const;
  void add_sample(const DatedRow& row);

  std::mutex mutex_;
  std::array<Partition, kPartitionCount> partitions_;  // By connection_hash.
  std::optional<File> file_;
  uint64_t file_size_ = 0;
  bool has_unnamed_row_ = false;
  Samples samples_;
};

}  // namespace tercet
