#include "base/message.h"
#include "jobs/row_chunk.h"
#include "jobs/top/candidate_set.h"
#include "jobs/top/tasks.h"
#include "sort/block_builder.h"

namespace tercet {
namespace {

// Sends the rows that can be among the first. It decodes a word only if a comparison or a candidate needs it.
class CandidateThread final : public ScanThread {
 public:
  CandidateThread(TaskContext& context, const TopScanParameters& parameters, std::atomic<Word>& shared_threshold)
      : context_(context),
        parameters_(parameters),
        shared_threshold_(shared_threshold),
        sign_word_(context.get_schema().get_sign_word()),
        key_(parameters.key_words.size()),
        columns_(key_.size()),
        candidates_(context.get_memory(), key_.size(), parameters.candidate_count),
        rows_(context.get_memory(), kMaxBlockRowCount) {}

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    const std::span<const uint16_t> selected_rows = filters.select_rows(0);
    if (selected_rows.empty()) return;
    block_ = scanned.block;
    std::ranges::fill(columns_, nullptr);
    const Word* signs = block_->get_bounds(sign_word_).minimum == 1 ? nullptr : block_->get_words(sign_word_);
    const auto is_retraction = [&](uint16_t row) { return signs != nullptr && signs[row] == 0; };
    if (parameters_.counts_records)
      net_record_count_ += std::ssize(selected_rows) - 2 * std::ranges::count_if(selected_rows, is_retraction);

    std::span<uint16_t> rows = select_rows_up_to_threshold(selected_rows);
    if (rows.size() > parameters_.candidate_count) {
      const auto last_row = rows.begin() + parameters_.candidate_count - 1;
      std::ranges::nth_element(rows, last_row, [&](uint16_t left, uint16_t right) {
        return compare_key(left, [&](size_t word) { return get_key_word(word, right); }) < 0;
      });
      candidates_.lower_threshold(load_key(*last_row));
      rows = select_rows_up_to_threshold(rows);
    }
    for (const uint16_t row : rows)
      candidates_.add_record(load_key(row), parameters_.is_net && is_retraction(row) ? -1 : 1);
    if (candidates_.get_threshold().empty()) return;
    const Word threshold = candidates_.get_threshold()[0];
    for (Word shared = shared_threshold_; threshold < shared;) {
      if (shared_threshold_.compare_exchange_weak(shared, threshold)) break;
    }
  }

  void finish_scan() override {
    ChunkWriter& writer = context_.open_output();
    writer.use_run_buffer(parameters_.candidate_buffer);
    const size_t row_count = candidates_.compact_rows();
    const size_t word_count = key_.size() + 1;
    const size_t stride = std::min(std::bit_ceil(std::max<size_t>(row_count, 64)), get_block_capacity(word_count));
    Array<Word> words(context_.get_memory(), stride * word_count);
    for (size_t first_row = 0; first_row < row_count; first_row += stride) {
      const size_t count = std::min(stride, row_count - first_row);
      for (size_t row = 0; row < count; ++row) {
        for (size_t word = 0; word < word_count; ++word)
          words[word * stride + row] = candidates_.get_row(first_row + row)[word];
      }
      write_row_chunks(writer, {parameters_.job, kCandidatePartition}, words.data(), stride, word_count, count);
    }
    writer.write_chunk({parameters_.job, kSummaryPartition},
                       encode_message(CandidateSummary{net_record_count_, candidates_.get_threshold()}));
  }

 private:
  Word get_key_word(size_t word, uint16_t row) {
    if (columns_[word] == nullptr) columns_[word] = block_->get_words(parameters_.key_words[word]);
    return columns_[word][row] ^ parameters_.inversion_mask;
  }

  std::span<const Word> load_key(uint16_t row) {
    for (size_t word = 0; word < key_.size(); ++word) key_[word] = get_key_word(word, row);
    return key_;
  }

  std::strong_ordering compare_key(uint16_t row, const auto& get_other_word) {
    size_t word = 0;
    while (word + 1 < key_.size() && get_key_word(word, row) == get_other_word(word)) ++word;
    return get_key_word(word, row) <=> get_other_word(word);
  }

  // `rows` may be an earlier result.
  std::span<uint16_t> select_rows_up_to_threshold(std::span<const uint16_t> rows) {
    const std::vector<Word>& threshold = candidates_.get_threshold();
    const auto [minimum, maximum] = block_->get_bounds(parameters_.key_words[0]);
    const Word mask = parameters_.inversion_mask;
    if (!threshold.empty() && std::min(minimum ^ mask, maximum ^ mask) > threshold[0]) return {};
    const Word* first_words = block_->get_words(parameters_.key_words[0]);
    const auto is_candidate = [&](uint16_t row) {
      return threshold.empty() || ((first_words[row] ^ mask) <= threshold[0] &&
                                   compare_key(row, [&](size_t word) { return threshold[word]; }) <= 0);
    };
    return {rows_.begin(), std::ranges::copy_if(rows, rows_.begin(), is_candidate).out};
  }

  TaskContext& context_;
  const TopScanParameters& parameters_;
  std::atomic<Word>& shared_threshold_;
  size_t sign_word_;
  std::vector<Word> key_;
  BlockView* block_ = nullptr;
  std::vector<const Word*> columns_;  // The key words of `block_`, or null until they are needed.
  CandidateSet candidates_;
  Array<uint16_t> rows_;
  int64_t net_record_count_ = 0;
};

// Sends every selected row.
class ShuffleThread final : public ScanThread {
 public:
  ShuffleThread(TaskContext& context, const TopScanParameters& parameters)
      : parameters_(parameters),
        sign_word_(context.get_schema().get_sign_word()),
        keys_(context.get_memory(), parameters.key_words.size()),
        combiner_(context, parameters.shuffle.value()) {
    for (size_t word = 0; word < keys_.get_word_count(); ++word) columns_.push_back(keys_.get_words(word));
  }

  void add_block(const ScannedBlock& scanned, ScanFilters& filters) override {
    std::span<const uint16_t> rows = filters.select_rows(0);
    if (rows.empty()) return;
    for (size_t word = 0; word < columns_.size(); ++word) {
      const Word* input = scanned.block->get_words(parameters_.key_words[word]);
      Word* output = keys_.get_mutable_words(word);
      for (const uint16_t row : rows) output[row] = input[row] ^ parameters_.inversion_mask;
    }
    const Word* signs = scanned.block->get_words(sign_word_);
    while (!rows.empty()) {
      const auto values =
          combiner_.find_values(columns_, rows.first(std::min(rows.size(), RowCombiner::kBatchRowCount)));
      for (size_t index = 0; index < values.size(); ++index)
        *values[index] += parameters_.is_net ? 2 * signs[rows[index]] - 1 : 1;
      rows = rows.subspan(values.size());
    }
  }

  void finish_scan() override { combiner_.flush_rows(); }

 private:
  const TopScanParameters& parameters_;
  size_t sign_word_;
  Block keys_;
  std::vector<const Word*> columns_;
  RowCombiner combiner_;
};

class TopScan final : public ScanConsumer {
 public:
  explicit TopScan(TaskContext& context)
      : context_(context), parameters_(decode_message<TopScanParameters>(context.get_stage_parameters())) {}

  ScanDeclaration declare_scan() const override {
    return {.words = parameters_.key_words, .filters = {parameters_.where}, .is_selective = true};
  }

  // The merge ignores all records above the lowest threshold of any thread.
  std::optional<WordLimit> get_word_limit() const override {
    const Word threshold = shared_threshold_;
    if (parameters_.counts_records || threshold == ~Word{0}) return std::nullopt;
    return WordLimit{parameters_.key_words[0], parameters_.inversion_mask == 0 ? WordBounds{.maximum = threshold}
                                                                               : WordBounds{.minimum = ~threshold}};
  }

  std::unique_ptr<ScanThread> open_thread(size_t /*thread_index*/) override {
    if (parameters_.shuffle) return std::make_unique<ShuffleThread>(context_, parameters_);
    return std::make_unique<CandidateThread>(context_, parameters_, shared_threshold_);
  }

 private:
  TaskContext& context_;
  TopScanParameters parameters_;
  std::atomic<Word> shared_threshold_ = ~Word{0};  // The lowest first word of the threads' thresholds.
};

}  // namespace

std::unique_ptr<ScanConsumer> create_top_scan(TaskContext& context) { return std::make_unique<TopScan>(context); }

size_t get_top_scan_thread_bytes(const Schema& schema, const TopScanParameters& parameters) {
  const size_t word_count = parameters.key_words.size() + 1;
  const size_t size = get_scan_driver_thread_bytes(schema, {&parameters.where, 1}) + get_block_bytes(word_count);
  if (const auto& shuffle = parameters.shuffle) {
    return size + RowCombiner::get_fixed_bytes(word_count, shuffle->partition_count) +
           shuffle->row_capacity * RowCombiner::get_bytes_per_row(word_count);
  }
  return size + ChunkWriter::kMemoryBytes + kMaxBlockRowCount * sizeof(uint16_t) +
         CandidateSet::get_memory_bytes(word_count - 1, parameters.candidate_count);
}

}  // namespace tercet
