#include "catalog/catalog_size.h"

#include <ranges>

namespace tercet {
namespace {

// A group or an entry of the ingest index takes more memory than this, but is encoded in about as many bytes.
constexpr uint64_t kGroupBytes = 32;
constexpr uint64_t kIngestEntryBytes = 64;
constexpr uint64_t kColumnStatisticsBytes = 560;  // The registers and bounds of one column in one partition.

uint64_t estimate_summary_size(const RecordSummary& summary) {
  uint64_t size = sizeof(SummaryPartition) + summary.bounds.size() * sizeof(WordBounds) + summary.pair_registers.size();
  for (const Bytes& registers : summary.column_registers) size += sizeof(Bytes) + registers.size();
  return size;
}

uint64_t estimate_dataset_size(const Dataset& dataset) {
  uint64_t size = sizeof(Dataset) + kGroupBytes * (dataset.groups.size() + dataset.removed_groups.size()) +
                  kIngestEntryBytes * (dataset.ingests.buffer.size() + dataset.ingests.recent_ingests.size());
  for (const Column& column : dataset.schema.columns) size += sizeof(Column) + column.name.size();
  // All partitions have the dataset's schema.
  if (!dataset.summaries.empty())
    size += dataset.summaries.size() * estimate_summary_size(dataset.summaries.back().summary);
  return size;
}

}  // namespace

uint64_t estimate_catalog_size(const DatasetCatalog& catalog) {
  uint64_t size = 0;
  for (const Dataset& dataset : catalog.datasets | std::views::values) size += estimate_dataset_size(dataset);
  return size;
}

uint64_t estimate_statistics_growth(const DatasetCatalog& catalog, const CatalogChange& change) {
  if (const auto* ingest = std::get_if<CommitIngest>(&change)) return estimate_summary_size(ingest->summary);
  if (const auto* addition = std::get_if<AddColumn>(&change))
    return kColumnStatisticsBytes * catalog.get_dataset(addition->dataset).summaries.size();
  return 0;
}

}  // namespace tercet
