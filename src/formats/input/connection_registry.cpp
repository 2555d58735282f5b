#include "formats/input/connection_registry.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace tercet {

void ConnectionRegistry::add_rows(std::span<const Row> rows) {
  const std::scoped_lock lock(mutex_);
  for (const Row& row : rows) {
    has_unnamed_row_ |= !row.has_log_name;
    Partition& partition = partitions_[row.connection_hash % kPartitionCount];
    partition.rows.push_back(row);
    if (partition.rows.size() < kPageRowCount) continue;
    if (!file_) file_ = File::create_temporary(std::filesystem::temp_directory_path());
    const ByteSpan page(reinterpret_cast<const uint8_t*>(partition.rows.data()), kPageRowCount * sizeof(Row));
    file_->write_at(file_size_, page);
    partition.page_offsets.push_back(file_size_);
    file_size_ += page.size();
    partition.rows.clear();
  }
}

void ConnectionRegistry::check_rows() {
  if (!has_unnamed_row_) return;
  for (Partition& partition : partitions_) check_partition(partition);
}

void ConnectionRegistry::check_partition(Partition& partition) const {
  std::vector<Row> rows = std::move(partition.rows);
  rows.reserve(rows.size() + partition.page_offsets.size() * kPageRowCount);
  for (const uint64_t offset : partition.page_offsets) {
    Row& first_row = *rows.insert(rows.end(), kPageRowCount, {});
    file_->read_at(offset, {reinterpret_cast<uint8_t*>(&first_row), kPageRowCount * sizeof(Row)});
  }
  const auto get_key = [](const Row& row) { return std::pair(row.connection_hash, row.start_time_bits); };
  std::ranges::sort(rows, {}, get_key);
  const auto has_same_key = [&](const Row& left, const Row& right) { return get_key(left) == get_key(right); };
  for (const auto connection : rows | std::views::chunk_by(has_same_key)) {
    const auto has_first_duration = [&](const Row& row) { return row.duration_bits == connection[0].duration_bits; };
    if (std::ranges::all_of(connection, has_first_duration)) continue;
    check_input(
        !connection[0].is_reporter_row,
        "the Google Cloud log has a connection that two ends report, so its traffic would be stored twice; pass "
        "--skip-type DEST to omit every entry with that reporter, also of inbound traffic that no source "
        "reports, or --store-type DEST to store both, or --keep jsonPayload.reporter to filter in jobs; name "
        "SRC_GATEWAY and DEST_GATEWAY too if the log has them");
    check_input(std::ranges::all_of(connection, [](const Row& row) { return row.has_log_name != 0; }),
                "Zeek rows without _path repeat a connection with another duration, as the running counters of "
                "conn_long and open_conn do; pass --skip-type conn_long and put that name in _path or in the file name "
                "of those rows, or pass --store-type conn to store every row");
  }
}

}  // namespace tercet
