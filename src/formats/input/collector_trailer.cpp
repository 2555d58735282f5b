#include "formats/input/collector_trailer.h"

#include <algorithm>

#include "base/error.h"
#include "base/number.h"
#include "formats/input/table.h"

namespace tercet {
namespace {

constexpr size_t kSummaryFieldCount = 6;  // flows,bytes,packets,avg_bps,avg_pps,avg_bpp

}  // namespace

RowTotals& RowTotals::operator+=(const RowTotals& other) {
  row_count += other.row_count;
  record_count += other.record_count;
  byte_count += other.byte_count;
  reverse_byte_count += other.reverse_byte_count;
  return *this;
}

CollectorTrailer::CollectorTrailer(const FlowFormat& format, std::string zeek_log_name)
    : accepts_summary_(format.has_summary_trailer),
      zeek_log_name_(zeek_log_name.empty() ? std::string(format.flow_row_type) : std::move(zeek_log_name)),
      marker_prefixes_(split_names(format.marker_prefixes, '|')) {}

bool CollectorTrailer::read_line(std::span<const std::string_view> values) {
  // A spreadsheet pads every line to the header's field count.
  while (values.size() > 1 && trim_spaces(values.back()).empty()) values = values.first(values.size() - 1);
  const std::string_view first = trim_spaces(values[0]);
  if (first == "#path" && values.size() == 2) {
    check_input(trim_spaces(values[1]) == zeek_log_name_,
                "the log {:.64} follows the log {:.64}; ingest the logs as separate files", values[1], zeek_log_name_);
  }
  if (first.starts_with("#close")) {
    const std::scoped_lock lock(mutex_);
    has_close_line_ = true;
    return true;
  }
  if (is_no_flows_message(first) ||
      std::ranges::any_of(marker_prefixes_, [&](const std::string& prefix) { return first.starts_with(prefix); })) {
    return true;
  }
  if (!accepts_summary_ || values.size() != kSummaryFieldCount) return false;
  const auto row_count = try_parse_number<uint64_t>(first);
  const auto byte_count = try_parse_number<uint64_t>(trim_spaces(values[1]));
  if (!row_count || !byte_count) return false;
  const std::scoped_lock lock(mutex_);
  summary_ = summary_.value_or(RowTotals{}) += {.row_count = *row_count, .byte_count = *byte_count};
  return true;
}

bool CollectorTrailer::has_summary() const {
  const std::scoped_lock lock(mutex_);
  return summary_.has_value();
}

bool CollectorTrailer::has_close_line() const {
  const std::scoped_lock lock(mutex_);
  return has_close_line_;
}

void CollectorTrailer::check_summary(const RowTotals& totals, bool has_all_bytes, bool allows_truncation) const {
  const std::scoped_lock lock(mutex_);
  // Rows beyond the summaries belong to a concatenated file that lost its own.
  if (!summary_ || (allows_truncation && totals.row_count > summary_->row_count)) return;
  // Aggregation changes the row count, but not the bytes. A summary may cover one direction or both.
  const bool has_same_bytes = summary_->byte_count == totals.byte_count ||
                              summary_->byte_count == totals.byte_count - totals.reverse_byte_count;
  check_input(has_same_bytes || (!has_all_bytes && summary_->row_count == totals.row_count),
              "the Summary trailer states {} flows and {} bytes, but the rows hold {} and {}; if rows were changed on "
              "purpose, remove the trailer and pass --allow-truncated",
              summary_->row_count, summary_->byte_count, totals.row_count, totals.byte_count);
}

}  // namespace tercet
