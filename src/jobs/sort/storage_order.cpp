#include "jobs/sort/storage_order.h"

#include <ranges>

#include "record/filter_restriction.h"
#include "record/value.h"
#include "sort/splitters.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

constexpr Word kEndOfTime = ~Word{0};

// Restricts `where` to the times in [first_time, end_time). 0 and kEndOfTime are no bounds.
std::string restrict_times(const SortSpec& spec, const std::string& where, Word first_time, Word end_time) {
  if (first_time == 0 && end_time == kEndOfTime) return where;
  const WordBounds times{first_time, end_time == kEndOfTime ? kEndOfTime : end_time - 1};
  return restrict_filter(where, spec.terms.computed_terms[0].column_index, {&times, first_time < end_time ? 1U : 0U});
}

bool is_partitioned_by_time(const SortSpec& spec, const Schema& schema) {
  const std::vector<ColumnTerm>& terms = spec.terms.computed_terms;
  return spec.get_partition_word_count() == 1 && terms.size() == 1 && terms[0].kind == TermKind::kTimeBin &&
         schema.get_first_word(terms[0].column_index) == find_time_word(schema);
}

}  // namespace

size_t count_ordered_words(const SortSpec& spec, const DatasetProfile& dataset) {
  if (dataset.ordered_record_count == 0 || dataset.sort_key_words.empty()) return 0;
  const Schema& schema = dataset.schema;
  if (!spec.partition_words.empty() && !is_partitioned_by_time(spec, schema)) return 0;
  std::vector<uint32_t> order_words = list_order_words(dataset.sort_key_words, schema.get_word_count());
  // A window needs a frequent record with both signs.
  std::erase(order_words, schema.get_sign_word());
  const auto key_words = std::span(spec.source_words).subspan(spec.get_partition_word_count());
  return std::ranges::mismatch(key_words, order_words).in1 - key_words.begin();
}

StorageOrder::StorageOrder(const RoutedSort& sort, const DatasetProfile& dataset)
    : sort_(sort), key_word_count_(count_ordered_words(sort.spec, dataset)) {
  const RowLayout layout(sort.spec.list_routing_bounds());
  const RangeCounts& counts = sort.shape.counts;
  stride_ = layout.get_stride();
  splitters_ = decode_splitters(get_unlimited_budget(), sort.splitters, stride_, counts.get_range_count());
  std::vector<Word> record(sort.spec.get_partition_word_count() + key_word_count_);
  Block block(get_unlimited_budget(), record.size());
  for (size_t part = 1; part < counts.part_count; ++part) {
    layout.unpack_rows(get_splitter(part * counts.ranges_per_part - 1).data(), std::array{uint32_t{0}}, 1, block);
    copy_record(block, 0, record);
    boundary_words_.append_range(record);
  }
}

std::span<const Word> StorageOrder::get_splitter(size_t index) const {
  return {splitters_.data() + index * stride_, stride_};
}

PartBoundary StorageOrder::get_boundary(uint32_t part_index, size_t max_word_count) const {
  const size_t bin_word_count = sort_.spec.get_partition_word_count();
  const auto words = std::span(boundary_words_).subspan((part_index - 1) * (bin_word_count + key_word_count_));
  PartBoundary boundary;
  boundary.key.assign_range(words.subspan(bin_word_count, std::min(key_word_count_, max_word_count)));
  if (bin_word_count == 0) return boundary;
  const ColumnTerm& term = sort_.spec.terms.computed_terms[0];
  boundary.time_bin = compute_term_bounds(term, {}, {{words[0], words[0]}})[0].minimum;
  // A shortened splitter can lie between two bins.
  if (boundary.time_bin != words[0]) return {.time_bin = boundary.time_bin + term.bin_milliseconds};
  return boundary;
}

size_t StorageOrder::count_time_bins() const {
  if (sort_.spec.partition_words.empty()) return 1;
  const uint64_t bin_milliseconds = sort_.spec.terms.computed_terms[0].bin_milliseconds;
  size_t count = 1;
  for (uint32_t part = 1; part < sort_.shape.counts.part_count; ++part) {
    const Word time = boundary_words_[(part - 1) * (1 + key_word_count_)];
    if (std::min(time, kEndOfTime - time) / 2 <= bin_milliseconds) return 0;
    if (part > 1 && get_boundary(part, 0) != get_boundary(part - 1, 0)) ++count;
  }
  return count;
}

RoutedSort StorageOrder::select_window(KeyWindow window) const {
  const RangeCounts& counts = sort_.shape.counts;
  const size_t splitter_count = counts.get_range_count() - 1;
  // Under `net`, a run of equal splitters divides the copies of one record, so the router needs all of the run.
  const auto continues_run = [&](size_t index) {
    return sort_.spec.is_net && index > 0 && index < splitter_count &&
           std::ranges::equal(get_splitter(index - 1), get_splitter(index));
  };
  size_t begin = std::max<size_t>(size_t{window.first_part} * counts.ranges_per_part, 1) - 1;
  size_t end = std::min(size_t{window.end_part} * counts.ranges_per_part, splitter_count);
  while (continues_run(begin)) --begin;
  while (continues_run(end)) ++end;
  const std::span<const Word> splitters(get_splitter(begin).data(), (end - begin) * stride_);
  return {.spec = sort_.spec,
          .shape = sort_.shape.select_row_bytes(window),
          .splitters = encode_splitters(get_unlimited_budget(), splitters, stride_, end - begin + 1),
          .window = window,
          .leading_omitted_count = static_cast<uint32_t>(begin),
          .trailing_omitted_count = static_cast<uint32_t>(splitter_count - end)};
}

std::vector<WindowSection> StorageOrder::list_sections(KeyWindow window) const {
  const bool has_time_bin = !sort_.spec.partition_words.empty();
  const PartBoundary first = window.first_part > 0 ? get_boundary(window.first_part) : PartBoundary();
  const PartBoundary last = window.end_part < sort_.shape.counts.part_count ? get_boundary(window.end_part)
                                                                            : PartBoundary{.time_bin = kEndOfTime};
  const RoutedSort sort = select_window(window);
  std::vector<WindowSection> sections;
  const auto add_section = [&](Word first_time, Word end_time, const SortKeyRange& range) {
    RoutedSort& section = sections.emplace_back(sort, range).sort;
    section.first_counted_key = range.first;
    section.end_counted_key = range.last;
    for (SortOutput& output : section.spec.outputs)
      output.where = restrict_times(sort.spec, output.where, first_time, end_time);
  };
  if (!has_time_bin) {
    add_section(0, kEndOfTime, {first.key, last.key});
    return sections;
  }
  const Word second_bin = first.time_bin + sort.spec.terms.computed_terms[0].bin_milliseconds;
  if (first.time_bin == last.time_bin) {
    // Two boundaries at the start of one bin enclose no row.
    add_section(first.time_bin, last.key.empty() ? first.time_bin : second_bin, {first.key, last.key});
    return sections;
  }
  if (!first.key.empty()) add_section(first.time_bin, second_bin, {.first = first.key});
  if (const Word first_time = first.key.empty() ? first.time_bin : second_bin; first_time < last.time_bin)
    add_section(first_time, last.time_bin, {});
  if (!last.key.empty()) add_section(last.time_bin, last.time_bin + (second_bin - first.time_bin), {.last = last.key});
  return sections;
}

}  // namespace tercet
