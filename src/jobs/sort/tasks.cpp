#include "jobs/sort/tasks.h"

#include "jobs/row_count.h"
#include "record/checksum.h"
#include "record/codec.h"

namespace tercet {

// A job's own sort, and the shared sort that it names, can be sampled in one scan.
Partition SampledSort::get_partition(uint32_t tier) const {
  return {spec.get_first_job(), 2 * tier + (spec.outputs.size() > 1 ? 1 : 0)};
}

std::vector<PartitionRange> list_window_partitions(const SortSpec& spec, KeyWindow window) {
  const uint32_t totals_index = kTotalsPartition + window.first_part;
  return {{spec.get_first_job(), window.first_part, window.end_part},
          {spec.get_first_job(), totals_index, totals_index + 1}};
}

SortShape SortShape::select_row_bytes(KeyWindow window) const {
  SortShape shape{row_count, sample_count, mean_row_bytes, max_row_bytes, counts};
  if (regions.empty() || window.get_part_count() == counts.part_count) return shape;
  const double begin = static_cast<double>(window.first_part * regions.size()) / counts.part_count;
  const double end = static_cast<double>(window.end_part * regions.size()) / counts.part_count;
  shape.mean_row_bytes = shape.max_row_bytes = 0;
  for (auto index = static_cast<uint32_t>(begin); index < end && begin < end; ++index) {
    const double share = (std::min(index + 1.0, end) - std::max<double>(index, begin)) / (end - begin);
    shape.mean_row_bytes += share * regions[index].mean;
    shape.max_row_bytes = std::max(shape.max_row_bytes, regions[index].maximum);
  }
  return shape;
}

void RecordTotals::add_block(const SortSpec& spec, BlockView& block) {
  BlockProjection output(spec.output_words.size());
  output.project_block(block, spec.output_words);
  add_totals({.record_count = block.get_row_count(),
              .retraction_count = count_zero_words({block.get_words(spec.output_words.back()), block.get_row_count()}),
              .checksum = compute_multiset_checksum(output, spec.output_words.size())});
}

void RecordTotals::add_totals(const RecordTotals& other) {
  record_count += other.record_count;
  retraction_count += other.retraction_count;
  checksum += other.checksum;
}

TaskFunctionTable list_sort_task_functions() {
  return {{"sort.sample", create_sample_consumer},
          {"sort.splitters", choose_splitters},
          {kRowCountScanFunction, create_row_count_consumer},
          {kRowCountSumFunction, sum_row_counts},
          {"sort.route", create_route_consumer},
          {kWindowScanFunction, create_route_consumer},
          {"sort.part", sort_part}};
}

}  // namespace tercet
