#include "cli/files/repeated_traffic.h"

#include <ranges>

#include "base/error.h"

namespace tercet {
namespace {

using Row = ConnectionRegistry::Row;
using enum ConnectionRegistry::RowKind;

// Has the make_undo_key of each row's ingest, or kSeveralIngests.
using Sample = std::map<Row, RegistryKey>;

constexpr RegistryKey kSeveralIngests{};
constexpr size_t kWordsPerRow = 4;

// An entry's `scattered_checksums` have the sample.
Sample decode_sample(const RegistryMatch* match) {
  Sample sample;
  if (match == nullptr) return sample;
  for (const auto words : match->version.value().scattered_checksums | std::views::chunk(kWordsPerRow)) {
    const Row row{.connection_hash = words[0],
                  .start_time_bits = static_cast<uint32_t>(words[1] >> 32),
                  .duration_bits = static_cast<uint32_t>(words[1]) >> 2,
                  .kind = static_cast<ConnectionRegistry::RowKind>(words[1] & 3)};
    sample[row] = {words[2], words[3]};
  }
  return sample;
}

FileVersion encode_sample(const Sample& sample) {
  FileVersion version;
  for (const auto& [row, undo_key] : sample) {
    const uint64_t bits =
        uint64_t{row.start_time_bits} << 32 | uint64_t{row.duration_bits} << 2 | std::to_underlying(row.kind);
    version.scattered_checksums.append_range(std::array{row.connection_hash, bits, undo_key[0], undo_key[1]});
  }
  return version;
}

void remove_undone_rows(std::span<Sample> samples, RegistryView& registry, const std::string& replaced_id) {
  std::set<RegistryKey> undo_keys(std::from_range, samples | std::views::join | std::views::values);
  undo_keys.erase(kSeveralIngests);
  registry.fetch_entries(std::vector(std::from_range, undo_keys));
  const RegistryKey replaced_key = make_undo_key(replaced_id);
  for (Sample& sample : samples) {
    std::erase_if(sample, [&](const auto& entry) {
      const RegistryMatch* undo = registry.find_entry(entry.second);
      return entry.second == replaced_key || (undo != nullptr && !undo->version);
    });
  }
}

void add_rows(Sample& sample, const std::set<Row>& rows, const RegistryKey& undo_key) {
  for (const Row& row : rows) {
    RegistryKey& stored_key = sample.try_emplace(row, undo_key).first->second;
    if (stored_key != undo_key) stored_key = kSeveralIngests;
  }
  while (sample.size() > ConnectionRegistry::kSampleSize) sample.erase(std::prev(sample.end()));
}

std::string describe_repetition(const Row& row) {
  if (row.is_zeek_row()) {
    return "an earlier ingest stored a Zeek connection of this input with another duration, as the running counters of "
           "conn_long and open_conn have; omit those rows or undo their batch, or pass --store-type conn to store "
           "every row, which is right if the earlier records were deleted";
  }
  if (row.kind == kGoogle) {
    return "an earlier ingest stored a Google Cloud connection of this input as its other end reported it, so its "
           "traffic would be stored twice; pass --skip-type with this input's reporter, SRC or DEST, to omit every "
           "entry with that reporter, or --store-type with it to store them";
  }
  return format_text(
      "an earlier ingest stored Suricata's {1} events of the same hours, whose traffic these {0} events can repeat; "
      "pass --skip-type {0} if they do, or --store-type {0} to store both",
      row.duration_bits == 0 ? "flow" : "netflow", row.duration_bits == 0 ? "netflow" : "flow");
}

}  // namespace

TrafficComparison compare_traffic(const ConnectionRegistry& connections, RegistryView& registry,
                                  const std::string& ingest_id, const std::string& replaced_id, bool is_retraction) {
  TrafficComparison comparison;
  for (const auto& [day, kind] : connections.get_samples() | std::views::keys)
    comparison.keys.push_back(hash_key_text(format_text("traffic {} {}", day, std::to_underlying(kind))));
  registry.fetch_entries(comparison.keys);
  std::vector<Sample> stored_samples;
  stored_samples.reserve(comparison.keys.size());
  for (const RegistryKey& key : comparison.keys) stored_samples.push_back(decode_sample(registry.find_entry(key)));
  std::vector<Sample> samples = stored_samples;
  remove_undone_rows(samples, registry, replaced_id);

  const std::vector<Row> stored_rows(std::from_range, samples | std::views::join | std::views::keys);
  std::set<Row> retracted_rows;
  std::map<Row, Row> repeating_rows;  // By stored row.
  connections.visit_matches(stored_rows, [&](const Row& stored_row, const Row& row) {
    // A retraction need not cancel all of an hour's events.
    const bool cancels_zeek_row = is_retraction && row.is_zeek_row() && row.duration_bits == stored_row.duration_bits;
    if (cancels_zeek_row || row.cancels_row(stored_row)) {
      retracted_rows.insert(stored_row);
    } else if (!is_retraction && !row.is_retraction() && row.repeats_traffic(stored_row)) {
      repeating_rows.emplace(stored_row, row);
    }
  });
  for (const auto& [stored_row, row] : repeating_rows) {
    if (!retracted_rows.contains(stored_row)) comparison.refusal = describe_repetition(row);
  }

  for (const auto& [key, sample, stored_sample, rows] :
       std::views::zip(comparison.keys, samples, stored_samples, connections.get_samples() | std::views::values)) {
    std::erase_if(sample, [&](const auto& entry) { return retracted_rows.contains(entry.first); });
    if (!is_retraction) add_rows(sample, rows, make_undo_key(ingest_id));
    if (sample != stored_sample) comparison.entries.push_back({key, encode_sample(sample)});
  }
  return comparison;
}

}  // namespace tercet
