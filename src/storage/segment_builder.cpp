#include "storage/segment_builder.h"

namespace tercet {
namespace {

// A frame takes up to three times its size, with its sample and its value filter.
constexpr size_t kFrameMemoryFactor = 3;
constexpr size_t kMinSortedRowBytes = 256 * kKiB;

}  // namespace

SegmentBuilder::SegmentBuilder(SegmentBuilderOptions options)
    : options_(std::move(options)),
      frame_bytes_(std::min(options_.memory_bytes / (kFrameMemoryFactor + 1), kMaxSegmentFrameBytes)) {
  const SegmentLayout& layout = options_.layout;
  if (layout.sort_key_words.empty() || options_.is_input_ordered) return;
  std::vector<WordBounds> bounds(options_.word_count + (layout.has_sequence_word ? 1 : 0));
  splitter_.emplace(budget_, bounds.size(), layout.time_word);
  bounds.push_back({0, kMaxTimeBucket});
  const size_t memory_bytes = std::min(ExternalSorter::get_memory_bytes(bounds, options_.max_row_count),
                                       ExternalSorter::get_min_memory_bytes(bounds.size()) + kMinSortedRowBytes +
                                           options_.memory_bytes - kFrameMemoryFactor * frame_bytes_);
  sorter_.emplace(budget_, layout,
                  SorterOptions{.bounds = std::move(bounds),
                                .memory_bytes = memory_bytes,
                                .create_spill_file = options_.create_spill_file,
                                .check_cancelled = options_.report_progress});
}

RunWriter& SegmentBuilder::get_run_writer() {
  if (run_writer_) return *run_writer_;
  writer_.emplace(budget_, options_.id, options_.word_count, /*has_sample=*/true, options_.sink, frame_bytes_,
                  options_.layout);
  return run_writer_.emplace(budget_, options_.word_count, options_.layout, *writer_);
}

void SegmentBuilder::append_block(BlockView& block) {
  if (options_.report_progress) options_.report_progress();
  if (!sorter_) return get_run_writer().append_runs(block);
  splitter_->split_block(
      block, [&](TimeBucket bucket, BlockView& rows) { sorter_->add_rows(bucket, rows, 0, rows.get_row_count()); });
}

std::pair<SegmentInfo, WordBounds> SegmentBuilder::finish_segment() {
  splitter_.reset();
  if (sorter_) sorter_->write_runs(get_run_writer());
  get_run_writer().finish_run();
  return {writer_->finish_segment(), writer_->get_time_bounds()};
}

}  // namespace tercet
