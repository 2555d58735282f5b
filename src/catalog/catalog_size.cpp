#include "catalog/catalog_size.h"

#include <ranges>

#include "base/message.h"

namespace tercet {
namespace {

constexpr size_t kSampleCount = 8;
constexpr uint64_t kColumnStatisticsBytes = 560;  // The registers and bounds of one column in one partition.

// Extrapolates from the first elements, since their size depends on the schema and on the ingests' IDs and files.
uint64_t estimate_encoded_size(const std::ranges::sized_range auto& elements) {
  if (elements.empty()) return 0;
  Bytes sample;
  for (const auto& element : elements | std::views::take(kSampleCount)) MessageWriter{sample}(element);
  return sample.size() * elements.size() / std::min(elements.size(), kSampleCount);
}

uint64_t estimate_summary_size(const RecordSummary& summary) {
  uint64_t size = sizeof(SummaryPartition) + summary.bounds.size() * sizeof(WordBounds) + summary.pair_registers.size();
  for (const Bytes& registers : summary.column_registers) size += sizeof(Bytes) + registers.size();
  return size;
}

uint64_t estimate_dataset_size(const Dataset& dataset) {
  uint64_t size = sizeof(Dataset) + estimate_encoded_size(dataset.groups) +
                  estimate_encoded_size(dataset.removed_groups) + estimate_encoded_size(dataset.ingests.buffer) +
                  estimate_encoded_size(dataset.ingests.recent_ingests) + estimate_encoded_size(dataset.ingests.shards);
  for (const Column& column : dataset.schema.columns) size += sizeof(Column) + column.name.size();
  // All partitions have the dataset's schema.
  if (!dataset.summaries.empty())
    size += dataset.summaries.size() * estimate_summary_size(dataset.summaries.back().summary);
  return size;
}

}  // namespace

uint64_t estimate_catalog_size(const DatasetCatalog& catalog) {
  uint64_t size = estimate_encoded_size(catalog.members) + estimate_encoded_size(catalog.receipts);
  for (const auto& files : catalog.outputs | std::views::values) size += estimate_encoded_size(files);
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
