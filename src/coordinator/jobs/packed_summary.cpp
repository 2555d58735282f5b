#include "coordinator/jobs/packed_summary.h"

#include <ranges>

#include "base/message.h"

namespace tercet {
namespace {

// If io_bytes has exactly these keys, only its values are encoded.
constexpr auto kCounterNames = std::to_array<std::string_view>(
    {"export_bytes", "network_bytes", "scratch_read_bytes", "scratch_written_bytes", "storage_read_bytes"});

using PackedFields = std::pair<BatchSummary, std::optional<std::array<uint64_t, kCounterNames.size()>>>;

}  // namespace

PackedSummary::PackedSummary(BatchSummary summary) : submit_unix_ms_(summary.submit_unix_ms) {
  PackedFields::second_type counters;
  if (std::ranges::equal(std::views::keys(summary.io_bytes), kCounterNames)) {
    std::ranges::copy(std::views::values(summary.io_bytes), counters.emplace().begin());
    summary.io_bytes.clear();
  }
  summary.id.clear();
  bytes_ = encode_message(PackedFields(std::move(summary), counters));
  bytes_.shrink_to_fit();
}

BatchSummary PackedSummary::unpack_summary(const std::string& id) const {
  auto [summary, counters] = decode_message<PackedFields>(bytes_);
  summary.id = id;
  if (counters) {
    for (const auto [name, value] : std::views::zip(kCounterNames, *counters)) summary.io_bytes.emplace(name, value);
  }
  return std::move(summary);
}

}  // namespace tercet
