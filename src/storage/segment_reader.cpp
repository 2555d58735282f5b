#include <future>

#include "base/parallel.h"
#include "record/filter.h"
#include "storage/window_reader.h"

namespace tercet {

using namespace segment_format;

namespace {

// Returns the largest block of a segment that lacks up to `default_word_count` words, and so can have more rows.
size_t get_window_buffer_size(size_t word_count, size_t default_word_count) {
  size_t size = 0;
  for (size_t count = word_count - default_word_count; count <= word_count; ++count)
    size = std::max(size, get_max_block_size(count));
  return size;
}

// Supplies a thread with windows. While the data is cached, it reads them on that thread into one buffer that fits the
// CPU cache. From the first cache miss on, another thread reads a whole frame ahead.
class WindowSequence {
 public:
  WindowSequence(MemoryBudget& budget, size_t word_count, ReadPlan& plan)
      : plan_(plan),
        reader_(word_count, plan),
        current_{.buffer = {budget, get_window_buffer_size(word_count, plan.default_words.size())}} {}

  const SegmentWindow& get_window() const { return current_; }

  // Returns false at the end.
  bool advance_window() {
    const auto start_time = Clock::now();
    const bool is_read_ahead = pending_read_.valid();
    const bool has_window = is_read_ahead ? pending_read_.get() : reader_.read_window(current_);
    if (is_read_ahead) std::swap(current_, next_);
    if (reader_.has_missed_cache()) {
      plan_.counters.disk_wait_microseconds += (Clock::now() - start_time) / 1us;
      if (has_window) start_read_ahead();
    }
    return has_window;
  }

 private:
  void start_read_ahead() {
    if (next_.buffer.size() < SegmentWindow::kWholeFrameBytes && plan_.read_ahead_budget != nullptr) {
      try {
        next_.buffer = {*plan_.read_ahead_budget, SegmentWindow::kWholeFrameBytes};
      } catch (const MemoryLimitError&) {  // NOLINT(bugprone-empty-catch): other scans hold the budget for now.
      }
    }
    if (next_.buffer.size() == 0) return;
    pending_read_ = std::async(std::launch::async, [this, is_lowered = is_thread_priority_lowered()] {
      if (is_lowered) set_writer_priority();
      // The end of a segment yields a window without blocks, during which nothing could be read ahead.
      return reader_.read_window(next_) && (!next_.blocks.empty() || reader_.read_window(next_));
    });
  }

  ReadPlan& plan_;
  WindowReader reader_;
  SegmentWindow current_;
  SegmentWindow next_;
  std::future<bool> pending_read_;  // Uses `reader_` and `next_`, and its destructor waits for it.
};

// A block of a window, whose words are verified and decoded on first access. A block of a segment that lacks appended
// columns can exceed the reader's capacity, and is then presented in slices.
class StoredBlock final : public BlockView {
 public:
  StoredBlock(MemoryBudget& budget, size_t word_count, ReadPlan& plan, const SegmentWindow& window)
      : plan_(plan), window_(window), block_(budget, word_count) {}

  void start_block(size_t index) {
    index_ = index;
    position_ = window_.blocks[index];
    are_deferred_words_requested_ = false;
    start_slice(0);
  }

  // Returns false after the block's last slice.
  bool advance_slice() {
    if (slice_begin_ + block_.get_capacity() >= position_.row_count) return false;
    start_slice(slice_begin_ + block_.get_capacity());
    return true;
  }

  void keep_rows(std::span<const uint16_t> rows) {
    kept_rows_ = rows;
    for (size_t word = 0; word < is_decoded_.size(); ++word) {
      if (is_decoded_[word]) gather_words(get_buffer(word), rows, get_buffer(word));
    }
  }

  uint64_t get_first_row() const { return position_.first_row + slice_begin_; }
  size_t get_slice_row_count() const { return std::min(position_.row_count - slice_begin_, block_.get_capacity()); }
  size_t get_row_count() const override { return kept_rows_ ? kept_rows_->size() : get_slice_row_count(); }
  WordBounds get_bounds(size_t word) const override {
    if (const Word* value = window_.segment->find_default_value(word)) return {*value, *value};
    return get_stored_word(word).entry.bounds;
  }
  bool may_contain_value(size_t word, Word value) const override {
    return !is_probe_absent(plan_, position_.absent_probes, word, value);
  }
  const Word* get_words(size_t word) override {
    if (!is_decoded_[word]) decode_word(word);
    return get_buffer(word);
  }
  // Returns null if the segment has no sequence word.
  const Word* find_sequences() {
    return window_.segment->header.sequence_word_count > 0 ? get_words(block_.get_word_count()) : nullptr;
  }

 private:
  // The buffers that few scans need are allocated on first use.
  template <class T>
  static T* get_optional_buffer(Array<T>& buffer, size_t size = kMaxBlockRowCount) {
    if (buffer.size() == 0) buffer = {get_unlimited_budget(), size};
    return buffer.data();
  }

  Word* get_buffer(size_t word) {
    return word < block_.get_word_count() ? block_.get_mutable_words(word) : get_optional_buffer(sequences_);
  }

  std::span<const SegmentWindow::StoredWord> get_stored_words() const {
    const size_t word_count = window_.segment->header.get_stored_word_count();
    return std::span(window_.words).subspan(index_ * word_count, word_count);
  }

  const SegmentWindow::StoredWord& get_stored_word(size_t word) const {
    const size_t index = window_.segment->get_stored_index(word);
    check_invariant(index < get_stored_words().size(), "segment {} has no word {}", window_.segment->info.id, word);
    return get_stored_words()[index];
  }

  void start_slice(size_t begin) {
    slice_begin_ = begin;
    kept_rows_.reset();
    is_decoded_.assign(block_.get_word_count() + 1, 0);
  }

  const uint8_t* read_deferred_word(const WordEntry& entry) {
    const ScanFile& file = window_.segment->file;
    uint8_t* const encoded = get_optional_buffer(deferred_bytes_, get_max_encoded_size(kMaxBlockRowCount));
    const uint64_t word_offset = window_.frame_offset + entry.offset;
    if (!are_deferred_words_requested_ && file.count_uncached_bytes({word_offset, word_offset + entry.size}) == 0) {
      file.read_at(word_offset, {encoded, entry.size});
      return encoded;
    }
    const uint64_t earlier_read_bytes = get_thread_device_read_bytes();
    if (!std::exchange(are_deferred_words_requested_, true)) {
      for (const auto& [other_entry, buffer_offset] : get_stored_words().first(window_.segment->header.word_count)) {
        const uint64_t offset = window_.frame_offset + other_entry.offset;
        if (buffer_offset == SegmentWindow::kDeferredOffset && other_entry.bounds.minimum != other_entry.bounds.maximum)
          file.prefetch_range({offset, offset + other_entry.size});
      }
    }
    file.read_at(word_offset, {encoded, entry.size});
    plan_.counters.storage_read_bytes += get_thread_device_read_bytes() - earlier_read_bytes;
    return encoded;
  }

  void decode_stored_word(size_t word, Word* output) {
    const auto& [entry, buffer_offset] = get_stored_word(word);
    check_invariant(buffer_offset != SegmentWindow::kUnusedOffset, "the scan did not declare word {}", word);
    if (buffer_offset == SegmentWindow::kDeferredOffset && entry.bounds.minimum == entry.bounds.maximum) {
      std::fill_n(output, get_row_count(), entry.bounds.minimum);
      return;
    }
    Word* const words = position_.row_count > block_.get_capacity() ? get_optional_buffer(unsliced_words_) : output;
    try {
      const bool is_deferred = buffer_offset == SegmentWindow::kDeferredOffset;
      const uint8_t* encoded = is_deferred ? read_deferred_word(entry) : window_.buffer.data() + buffer_offset;
      if (words == output && kept_rows_ && kept_rows_->size() <= kMaxSparseWordCount) {
        verify_word(entry, encoded);
        decode_sparse_words({encoded, entry.size}, position_.row_count, *kept_rows_, output);
        return;
      }
      verify_and_decode_word(entry, encoded, position_.row_count, words);
    } catch (const Error& error) {
      throw SegmentError(error, static_cast<const ScanSegment&>(*window_.segment));
    }
    if (words != output) std::copy_n(words + slice_begin_, get_slice_row_count(), output);
    if (kept_rows_) gather_words(output, *kept_rows_, output);
  }

  void decode_word(size_t word) {
    Word* const words = get_buffer(word);
    if (const Word* value = window_.segment->find_default_value(word)) {
      std::fill_n(words, get_row_count(), *value);
    } else {
      decode_stored_word(word, words);
    }
    is_decoded_[word] = 1;
  }

  ReadPlan& plan_;
  const SegmentWindow& window_;
  Block block_;
  Array<Word> sequences_;
  Array<Word> unsliced_words_;
  Array<uint8_t> deferred_bytes_;
  size_t index_ = 0;
  SegmentWindow::BlockPosition position_;
  bool are_deferred_words_requested_ = false;
  size_t slice_begin_ = 0;
  std::optional<std::span<const uint16_t>> kept_rows_;
  std::vector<uint8_t> is_decoded_;
};

}  // namespace

SegmentError::SegmentError(const Error& cause, ScanSegment segment)
    : Error(cause.get_code(), format_text("cannot scan {}: {}", segment.path.string(), cause.what())),
      segment(std::move(segment)) {}

struct SegmentReader::State {
  State(MemoryBudget& budget, size_t word_count, ReadPlan& plan)
      : row_interval(plan.block_kind == BlockKind::kSample ? kSampleInterval : 1),
        windows(budget, word_count, plan),
        block(budget, word_count, plan, windows.get_window()) {}

  uint64_t row_interval;
  WindowSequence windows;
  StoredBlock block;
  size_t next_block_index = 0;
  std::vector<uint64_t> ingest_sequences;
};

SegmentReader::SegmentReader(MemoryBudget& budget, size_t word_count, ReadPlan& plan)
    : state_(std::make_unique<State>(budget, word_count, plan)) {}

SegmentReader::~SegmentReader() = default;

size_t SegmentReader::get_memory_bytes(size_t word_count, size_t default_word_count) {
  return get_window_buffer_size(word_count, default_word_count) +
         word_count * (get_block_capacity(word_count) + 8) * sizeof(Word);
}

BlockView* SegmentReader::read_next_block() {
  State& state = *state_;
  if (state.block.advance_slice()) return &state.block;
  while (state.next_block_index == state.windows.get_window().blocks.size()) {
    state.next_block_index = 0;
    if (!state.windows.advance_window()) return nullptr;
  }
  state.block.start_block(state.next_block_index++);
  return &state.block;
}

void SegmentReader::keep_rows(std::span<const uint16_t> rows) { state_->block.keep_rows(rows); }

const SegmentInfo& SegmentReader::get_segment() const { return state_->windows.get_window().segment->info; }

uint64_t SegmentReader::get_first_row() const { return state_->block.get_first_row(); }

const uint64_t* SegmentReader::get_ingest_sequences() {
  if (const Word* stored_sequences = state_->block.find_sequences()) return stored_sequences;
  std::vector<uint64_t>& sequences = state_->ingest_sequences;
  sequences.clear();
  const uint64_t first_row = get_first_row();
  const uint64_t end_row = first_row + state_->block.get_slice_row_count();
  for (uint64_t run_end = 0; const RowRun& run : state_->windows.get_window().segment->runs) {
    run_end += run.row_count;
    sequences.resize(std::clamp(divide_rounding_up(run_end, state_->row_interval), first_row, end_row) - first_row,
                     run.sequence);
  }
  if (state_->row_interval == 1 && sequences.size() < end_row - first_row) {
    throw_error(ErrorCode::kCorrupt, "segment {} has more rows than its ingests", get_segment_id());
  }
  return sequences.data();
}

void read_segment_file(MemoryBudget& budget, size_t word_count, const ScanSegment& segment,
                       const std::function<void(BlockView&, const Word* sequences)>& consume,
                       std::span<const Word> default_words) {
  std::optional<ScanSegment> unclaimed_segment = segment;
  ScanCounters counters;
  ReadPlan plan{.claim_segment = [&] { return std::exchange(unclaimed_segment, std::nullopt); },
                .counters = counters,
                .default_words = {std::from_range, default_words}};
  SegmentReader reader(budget, word_count, plan);
  while (BlockView* block = reader.read_next_block()) {
    consume(*block, segment.runs.empty() ? nullptr : reader.get_ingest_sequences());
  }
}

}  // namespace tercet
