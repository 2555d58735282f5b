#pragma once

#include <mutex>

#include "formats/input/flow_formats.h"

namespace tercet {

struct RowTotals {
  uint64_t row_count = 0;
  uint64_t record_count = 0;
  uint64_t byte_count = 0;
  uint64_t reverse_byte_count = 0;  // Included in byte_count.

  RowTotals& operator+=(const RowTotals& other);
};

// The lines of a collector's text file that are not rows, and what they state about its completeness. Thread-safe.
class CollectorTrailer {
 public:
  CollectorTrailer(const FlowFormat& format, std::string zeek_log_name);

  // Returns true if `values` are the fields of such a line. Throws kInvalidInput if it starts another Zeek log.
  bool read_line(std::span<const std::string_view> values);
  bool has_summary() const;
  bool has_close_line() const;
  // Throws kInvalidInput if nfdump's summary contradicts `totals`. With `has_all_bytes`, they cover every row's bytes.
  void check_summary(const RowTotals& totals, bool has_all_bytes, bool allows_truncation) const;

 private:
  bool accepts_summary_;
  std::string zeek_log_name_;
  std::vector<std::string> marker_prefixes_;
  mutable std::mutex mutex_;          // Guards the rest.
  std::optional<RowTotals> summary_;  // The sum, since concatenated files have several.
  bool has_close_line_ = false;
};

}  // namespace tercet
