#include "jobs/sort/tasks.h"

#include "record/checksum.h"
#include "record/codec.h"

namespace tercet {

// A job's own sort, and the shared sort that it names, can be sampled in one scan.
Partition SampledSort::get_partition(uint32_t tier) const {
  return {spec.get_first_job(), 2 * tier + (spec.outputs.size() > 1 ? 1 : 0)};
}

std::vector<PartitionRange> list_window_partitions(const SortSpec& spec, KeyWindow window) {
  std::vector<PartitionRange> ranges = {{spec.get_first_job(), window.first_part, window.end_part}};
  if (window.first_part == 0) ranges.push_back({spec.get_first_job(), kTotalsPartition, kTotalsPartition + 1});
  return ranges;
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
          {"sort.route", create_route_consumer},
          {"sort.part", sort_part}};
}

}  // namespace tercet
