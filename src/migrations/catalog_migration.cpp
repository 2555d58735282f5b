#include "migrations/catalog_migration.h"

#include <ranges>

namespace tercet {
namespace {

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

// Derives the fields of version 4 whose defaults are wrong for a checkpoint of release 0.2.0.
void migrate_version_3(DatasetCatalog& catalog) {
  const uint64_t last_version_2_sequence = find_last_version_2_sequence(catalog);
  for (Dataset& dataset : catalog.datasets | std::views::values) {
    if (dataset.created_sequence <= last_version_2_sequence) {
      dataset.single_digest_ingest_count = std::min(dataset.ingests.ingest_count, last_version_2_sequence);
    }
    dataset.record_truncation(dataset.created_sequence, find_unfolded_watermark(dataset, last_version_2_sequence));
  }
}

}  // namespace

DatasetCatalog replay_history(ByteSpan stream) {
  const FeatureVersion version = get_first_record_version(stream);
  DatasetCatalog catalog = version == 2 ? replay_version_2(stream) : take_checkpoint(stream);
  if (version == 3) migrate_version_3(catalog);
  replay_changes(catalog, stream);
  return catalog;
}

}  // namespace tercet
