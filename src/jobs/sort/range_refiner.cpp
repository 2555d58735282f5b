#include "jobs/sort/range_refiner.h"

#include "base/parallel.h"
#include "jobs/task_sorter.h"
#include "sort/partition_buffer.h"
#include "sort/splitters.h"

namespace tercet {
namespace {

constexpr uint64_t kSamplesPerRange = 64;
constexpr uint32_t kRefinedSource = UINT32_MAX;  // No producer has this index.

size_t get_sample_bytes(const SortSpec& spec, size_t range_count) {
  return ExternalSorter::get_memory_bytes(spec.bounds, 2 * kSamplesPerRange * range_count);
}

void divide_thread_share(TaskContext& context, const PartParameters& parameters, const RowLayout& layout,
                         const SplitterTree& tree, SliceStore& store, std::atomic<size_t>& next_input) {
  MemoryBudget& budget = context.get_memory();
  const size_t word_count = parameters.spec.get_word_count();
  Block input(budget, word_count);
  Block output(budget, word_count);
  ScratchArray<uint8_t> read_buffer(budget, SliceStore::kReadBufferBytes);
  ScratchArray<uint8_t> slice(budget, SliceStore::kMaxSliceBytes);
  const PartitionBufferOptions options{
      .row_capacity = parameters.sorter_bytes / PartitionBuffer::get_bytes_per_row(layout.get_stride()),
      .max_sink_row_count = get_max_slice_row_count(word_count, slice.size()),
      .end_range = tree.get_range_count()};
  PartitionBuffer buffer(
      budget, layout, tree, options, [&](size_t range, const Word* rows, std::span<uint32_t> indexes) {
        layout.unpack_rows(rows, buffer.extend_indexes(indexes), indexes.size(), output);
        store.add_slice(range, slice.first(encode_slice(output, word_count, 0, slice.data())), kRefinedSource);
      });
  for (size_t index = next_input++; index < RangeRefiner::kInputRangeCount; index = next_input++) {
    context.check_cancelled();
    store.take_slices(parameters.refined_range_count + index, read_buffer, [&](ByteSpan bytes) {
      decode_slice(bytes, input);
      buffer.add_block(input);
    });
  }
  buffer.flush_rows();
}

}  // namespace

RangeRefiner::RangeRefiner(TaskContext& context, const PartParameters& parameters, SliceStore& store)
    : context_(context),
      parameters_(parameters),
      store_(store),
      slice_(context.get_memory(), parameters.spec.get_word_count()),
      sample_(create_task_sorter(context, parameters.spec.get_first_job(), parameters.spec.bounds, 0,
                                 get_sample_bytes(parameters.spec, parameters.refined_range_count))),
      sample_builder_(context.get_memory(), slice_.get_word_count(), slice_.get_capacity(),
                      [this](BlockView& block) { sample_->add_block(block); }),
      sample_interval_(1 + parameters.expected_row_count / parameters.refined_range_count / kSamplesPerRange) {}

size_t RangeRefiner::get_memory_bytes(const SortSpec& spec, size_t thread_count, size_t range_count) {
  const size_t stride = RowLayout(spec.bounds).get_stride();
  const size_t block_bytes = get_block_bytes(spec.get_word_count());
  return 2 * block_bytes + get_sample_bytes(spec, range_count) + get_splitter_selection_bytes(stride, range_count) +
         SplitterTree::get_memory_bytes(stride, range_count) +
         thread_count *
             (block_bytes + SliceStore::kMaxSliceBytes + PartitionBuffer::get_fixed_bytes(stride, range_count));
}

void RangeRefiner::add_slice(ByteSpan slice, uint32_t source) {
  store_.add_slice(parameters_.refined_range_count + slice_count_++ % kInputRangeCount, slice, source);
  const size_t row_count = read_slice_header(slice).row_count;
  if (next_sampled_row_ < row_count) decode_slice(slice, slice_);
  for (; next_sampled_row_ < row_count; next_sampled_row_ += sample_interval_, ++sample_count_) {
    const std::array<uint16_t, kArrayPaddingBytes / sizeof(uint16_t)> rows = {static_cast<uint16_t>(next_sampled_row_)};
    // With equal signs in the sample, no splitter separates a retraction from its insertion.
    if (parameters_.spec.is_net)
      slice_.get_mutable_words(slice_.get_word_count() - 1)[next_sampled_row_] = parameters_.spec.bounds.back().minimum;
    sample_builder_.append_rows(slice_, std::span(rows).first(1));
  }
  next_sampled_row_ -= row_count;
}

void RangeRefiner::divide_rows() {
  if (sample_count_ == 0) return;
  sample_builder_.flush_rows();
  MemoryBudget& budget = context_.get_memory();
  const RowLayout layout(parameters_.spec.bounds);
  const size_t range_count = std::min<uint64_t>(parameters_.refined_range_count, sample_count_);
  const Bytes splitters = encode_splitters(
      budget, select_splitters(budget, layout, *sample_, sample_count_, range_count), layout.get_stride(), range_count);
  const SplitterTree tree(budget, splitters, layout.get_stride(), range_count);
  std::atomic<size_t> next_input = 0;
  run_in_parallel(context_.get_thread_count(),
                  [&](size_t) { divide_thread_share(context_, parameters_, layout, tree, store_, next_input); });
}

}  // namespace tercet
