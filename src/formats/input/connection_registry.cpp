#include "formats/input/connection_registry.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace tercet {
namespace {

using Row = ConnectionRegistry::Row;
using enum ConnectionRegistry::RowKind;

constexpr size_t kMaxSampledDayCount = 256;  // Their samples take up to 1 MiB of a commit.

std::pair<uint64_t, uint32_t> get_key(const Row& row) {
  return {row.connection_hash, row.kind == kGoogle ? 0 : row.start_time_bits};
}

// For the Google Cloud `rows` of one connection. An entry that another row retracts does not count.
bool has_several_reporters(std::span<const Row> rows) {
  std::map<std::pair<uint32_t, uint32_t>, int64_t> net_counts;  // By reporter and entry.
  for (const Row& row : rows)
    net_counts[{uint32_t{row.duration_bits}, row.start_time_bits / 2}] += row.is_retraction() ? -1 : 1;
  std::erase_if(net_counts, [](const auto& entry) { return entry.second <= 0; });
  return !net_counts.empty() && net_counts.begin()->first.first != net_counts.rbegin()->first.first;
}

void check_connection(std::span<const Row> rows) {
  if (std::ranges::all_of(rows, [&](const Row& row) { return row.duration_bits == rows[0].duration_bits; })) return;
  check_input(rows[0].kind != kGoogle || !has_several_reporters(rows),
              "the Google Cloud log has a connection that two ends report, so its traffic would be stored twice; pass "
              "--skip-type DEST to omit every entry with that reporter, also of inbound traffic that no source "
              "reports, or --store-type DEST to store both, or --keep jsonPayload.reporter to filter in jobs; name "
              "SRC_GATEWAY and DEST_GATEWAY too if the log has them");
  if (std::ranges::any_of(rows, &Row::is_retraction)) return;
  check_input(std::ranges::none_of(rows, [](const Row& row) { return row.kind == kUnnamedZeek; }),
              "Zeek rows without _path repeat a connection with another duration, as the running counters of "
              "conn_long and open_conn do; pass --skip-type conn_long and put that name in _path or in the file name "
              "of those rows, or pass --store-type conn to store every row");
}

}  // namespace

bool Row::operator<(const Row& other) const {
  const auto get_rank = [](const Row& row) {
    const uint32_t duration = row.duration_bits;
    const RowKind row_kind = row.kind;
    return std::tuple(row.is_zeek_row() ? ~duration : 0, get_key(row), duration, row_kind);
  };
  return get_rank(*this) < get_rank(other);
}

void ConnectionRegistry::add_rows(std::span<const DatedRow> rows) {
  const std::scoped_lock lock(mutex_);
  for (const DatedRow& dated_row : rows) {
    add_sample(dated_row);
    const Row& row = dated_row.row;
    has_unnamed_row_ |= row.kind == kUnnamedZeek || row.kind == kGoogle;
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

void ConnectionRegistry::add_sample(const DatedRow& row) {
  std::set<Row>& sample = samples_[{row.day, row.row.is_zeek_row() ? kNamedZeek : row.row.kind}];
  if (!row.row.is_retraction() && (sample.size() < kSampleSize || row.row < *sample.rbegin())) sample.insert(row.row);
  if (sample.size() > kSampleSize) sample.erase(std::prev(sample.end()));
  if (samples_.size() > kMaxSampledDayCount) samples_.erase(samples_.begin());
}

std::vector<ConnectionRegistry::Row> ConnectionRegistry::read_sorted_rows(const Partition& partition) const {
  std::vector<Row> rows = partition.rows;
  rows.reserve(rows.size() + partition.page_offsets.size() * kPageRowCount);
  for (const uint64_t offset : partition.page_offsets) {
    Row& first_row = *rows.insert(rows.end(), kPageRowCount, Row());
    file_->read_at(offset, {reinterpret_cast<uint8_t*>(&first_row), kPageRowCount * sizeof(Row)});
  }
  std::ranges::sort(rows, {}, get_key);
  return rows;
}

void ConnectionRegistry::check_rows() const {
  if (!has_unnamed_row_) return;
  const auto has_same_key = [](const Row& left, const Row& right) { return get_key(left) == get_key(right); };
  for (const Partition& partition : partitions_) {
    const std::vector<Row> rows = read_sorted_rows(partition);
    for (const auto connection : rows | std::views::chunk_by(has_same_key)) check_connection(connection);
  }
}

void ConnectionRegistry::visit_matches(std::span<const Row> stored_rows,
                                       const std::function<void(const Row&, const Row&)>& visit) const {
  std::map<size_t, std::vector<Row>> stored_partitions;
  for (const Row& row : stored_rows) stored_partitions[row.connection_hash % kPartitionCount].push_back(row);
  for (const auto& [partition_index, stored_partition] : stored_partitions) {
    const std::vector<Row> rows = read_sorted_rows(partitions_[partition_index]);
    for (const Row& stored_row : stored_partition) {
      for (const Row& row : std::ranges::equal_range(rows, get_key(stored_row), {}, get_key)) visit(stored_row, row);
    }
  }
}

}  // namespace tercet
