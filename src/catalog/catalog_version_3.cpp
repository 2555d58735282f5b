// The migration of a checkpoint of release 0.2.0. Version 4 only appends fields and changes to version 3.
#include <ranges>

#include "catalog/dataset_catalog.h"

namespace tercet {
namespace {

constexpr size_t kCatalogFieldCount = 12;
constexpr size_t kDatasetFieldCount = 17;

void read_field(MessageReader& reader, auto& field) { reader(field); }
void read_field(MessageReader& reader, std::multimap<std::string, Dataset>& datasets);

template <class Aggregate>
Aggregate read_leading_fields(MessageReader& reader, size_t field_count) {
  Aggregate value;
  boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
    if (index < field_count) read_field(reader, field);
  });
  return value;
}

void read_field(MessageReader& reader, std::multimap<std::string, Dataset>& datasets) {
  uint32_t dataset_count = 0;
  reader(dataset_count);
  while (datasets.size() < dataset_count) {
    std::string name;
    reader(name);
    datasets.emplace(name, read_leading_fields<Dataset>(reader, kDatasetFieldCount));
  }
}

// Returns an upper bound on the sequences of release 0.1.0, which had no cluster seed. The seed follows a StartTerm.
uint64_t find_last_version_2_sequence(const DatasetCatalog& catalog) {
  if (catalog.seed_change_index == 0) return catalog.position.sequence;
  const auto term = std::ranges::lower_bound(catalog.terms, catalog.seed_change_index - 1, {}, &Term::first_index);
  return std::min(catalog.seed_change_index - 2,
                  term == catalog.terms.end() ? catalog.position.sequence : term->sequence);
}

// Release 0.1.0 folded no expiry, and release 0.2.0 those of link logs.
Word find_unfolded_watermark(const Dataset& dataset, uint64_t last_version_2_sequence) {
  if (!dataset.schema.find_column("src_device") || !dataset.schema.find_column("dst_device")) {
    return dataset.get_watermark();
  }
  if (dataset.created_sequence > last_version_2_sequence) return 0;
  // Earlier watermarks may have been purged, and then the oldest remaining one bounds them.
  return dataset.get_watermark(std::max(last_version_2_sequence, dataset.oldest_readable_sequence));
}

}  // namespace

DatasetCatalog decode_version_3_checkpoint(ByteSpan body) {
  MessageReader reader(body);
  auto catalog = read_leading_fields<DatasetCatalog>(reader, kCatalogFieldCount);
  if (reader.get_remaining_size() != 0) {
    throw_error(ErrorCode::kCorrupt, "a checkpoint of version 3 has {} trailing bytes", reader.get_remaining_size());
  }
  const uint64_t last_version_2_sequence = find_last_version_2_sequence(catalog);
  for (Dataset& dataset : catalog.datasets | std::views::values) {
    if (dataset.created_sequence <= last_version_2_sequence) {
      dataset.single_digest_ingest_count = std::min(dataset.ingests.ingest_count, last_version_2_sequence);
    }
    dataset.record_truncation(dataset.created_sequence, find_unfolded_watermark(dataset, last_version_2_sequence));
  }
  return catalog;
}

}  // namespace tercet
