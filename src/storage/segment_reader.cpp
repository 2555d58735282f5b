#include <future>

#include "base/parallel.h"
#include "record/filter.h"
#include "storage/window_reader.h"

namespace tercet {

using namespace segment_format;

namespace {

// Supplies a thread with windows. While the data is cached, it reads them on that thread into one buffer that fits the
// CPU cache. From the first cache miss on, another thread reads a whole frame ahead.
class WindowSequence {
 public:
  WindowSequence(MemoryBudget& budget, size_t word_count, ReadPlan& plan)
      : plan_(plan), reader_(word_count, plan), current_{.buffer = {budget, get_max_block_size(word_count)}} {}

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

// A block of a window, whose words are verified and decoded on first access.
class StoredBlock final : public BlockView {
 public:
  StoredBlock(MemoryBudget& budget, size_t word_count, const SegmentWindow& window)
      : window_(window), block_(budget, word_count) {}

  void start_block(size_t index) {
    index_ = index;
    kept_rows_.reset();
    is_decoded_.assign(block_.get_word_count(), 0);
  }

  void keep_rows(std::span<const uint16_t> rows) {
    kept_rows_ = rows;
    for (size_t word = 0; word < is_decoded_.size(); ++word) {
      if (is_decoded_[word]) gather_words(block_.get_words(word), rows, block_.get_mutable_words(word));
    }
  }

  const SegmentWindow::BlockPosition& get_position() const { return window_.blocks[index_]; }
  size_t get_row_count() const override { return kept_rows_ ? kept_rows_->size() : get_position().row_count; }
  WordBounds get_bounds(size_t word) const override { return get_entry(word).bounds; }
  const Word* get_words(size_t word) override {
    if (!is_decoded_[word]) decode_word(word);
    return block_.get_words(word);
  }

 private:
  const WordEntry& get_entry(size_t word) const { return window_.entries[index_ * block_.get_word_count() + word]; }

  void decode_word(size_t word) {
    const WordEntry& entry = get_entry(word);
    check_invariant(entry.offset != SegmentWindow::kUnreadOffset, "the scan did not declare word {}", word);
    Word* const words = block_.get_mutable_words(word);
    try {
      verify_and_decode_word(entry, window_.buffer.data() + entry.offset, get_position().row_count, words);
    } catch (const Error& error) {
      throw SegmentError(error, *window_.segment);
    }
    if (kept_rows_) gather_words(words, *kept_rows_, words);
    is_decoded_[word] = 1;
  }

  const SegmentWindow& window_;
  Block block_;
  size_t index_ = 0;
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
        block(budget, word_count, windows.get_window()) {}

  uint64_t row_interval;
  WindowSequence windows;
  StoredBlock block;
  size_t next_block_index = 0;
  std::vector<uint64_t> ingest_sequences;
};

SegmentReader::SegmentReader(MemoryBudget& budget, size_t word_count, ReadPlan& plan)
    : state_(std::make_unique<State>(budget, word_count, plan)) {}

SegmentReader::~SegmentReader() = default;

size_t SegmentReader::get_memory_bytes(size_t word_count) {
  return get_max_block_size(word_count) + word_count * (get_block_capacity(word_count) + 8) * sizeof(Word);
}

BlockView* SegmentReader::read_next_block() {
  State& state = *state_;
  while (state.next_block_index == state.windows.get_window().blocks.size()) {
    state.next_block_index = 0;
    if (!state.windows.advance_window()) return nullptr;
  }
  state.block.start_block(state.next_block_index++);
  return &state.block;
}

void SegmentReader::keep_rows(std::span<const uint16_t> rows) { state_->block.keep_rows(rows); }

SegmentId SegmentReader::get_segment_id() const { return state_->windows.get_window().segment->info.id; }

uint64_t SegmentReader::get_first_row() const { return state_->block.get_position().first_row; }

const uint64_t* SegmentReader::get_ingest_sequences() {
  std::vector<uint64_t>& sequences = state_->ingest_sequences;
  sequences.clear();
  const uint64_t first_row = get_first_row();
  const uint64_t end_row = first_row + state_->block.get_position().row_count;
  for (uint64_t run_end = 0; const RowRun& run : state_->windows.get_window().segment->runs) {
    run_end += run.row_count;
    sequences.resize(std::clamp(divide_rounding_up(run_end, state_->row_interval), first_row, end_row) - first_row,
                     run.sequence);
  }
  return sequences.data();
}

void read_segment_file(MemoryBudget& budget, size_t word_count, const ScanSegment& segment,
                       const std::function<void(BlockView&)>& consume) {
  std::optional<ScanSegment> unclaimed_segment = segment;
  ScanCounters counters;
  ReadPlan plan{.claim_segment = [&] { return std::exchange(unclaimed_segment, std::nullopt); }, .counters = counters};
  SegmentReader reader(budget, word_count, plan);
  while (BlockView* block = reader.read_next_block()) consume(*block);
}

}  // namespace tercet
