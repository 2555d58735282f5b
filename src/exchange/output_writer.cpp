#include "exchange/output_writer.h"

namespace tercet {
namespace {

constexpr size_t kMaxFrameBytes = get_framed_size(kMaxChunkBytes);
constexpr RunFileOptions kFileOptions{
    .write_bytes = 128 * kKiB, .max_append_bytes = kMaxFrameBytes, .max_entry_count = 8192};
static_assert(kFileOptions.get_memory_bytes() <= ChunkWriter::kMemoryBytes);
// Frames pass to the run buffer in batches that amortize its lock and are still in the L2 cache.
constexpr size_t kFrameBatchBytes = 64 * kKiB;

}  // namespace

// Frames chunks for a file of its own, or for the run buffer.
class OutputWriter::Writer final : public ChunkWriter {
 public:
  Writer(OutputWriter& owner, size_t index) : owner_(owner), index_(index), reservation_(owner.budget_, kMemoryBytes) {}

  void use_run_buffer(const RunBufferOptions& options) override {
    file_options_.uses_spare_file = true;
    if (options.memory_bytes == 0) return;
    check_invariant(!file_, "use_run_buffer follows the writer's first chunk");
    run_buffer_ = &owner_.open_run_buffer(options);
    frames_ = Array<uint8_t>(get_unlimited_budget(), kFrameBatchBytes + kMaxFrameBytes);
  }

  uint8_t* start_chunk(size_t max_size) override {
    check_invariant(max_size <= kMaxChunkBytes, "max_size={} exceeds kMaxChunkBytes={}", max_size, kMaxChunkBytes);
    if (run_buffer_ == nullptr && !file_) {
      const AttemptOutput& output = *owner_.output_;
      file_.emplace(get_unlimited_budget(), output.get_resources(), output.get_file_name(index_), file_options_);
    }
    return get_next_frame() + sizeof(ChunkHeader);
  }

  void finish_chunk(Partition partition, size_t size) override {
    const uint64_t index = uint64_t{partition.index} * owner_.slice_count_ + owner_.slice_index_;
    check_invariant(index <= UINT32_MAX, "partition index {} is too high for {} slices", partition.index,
                    owner_.slice_count_);
    partition.index = index;
    if (owner_.output_->is_omitted(partition)) return;
    uint8_t* frame = get_next_frame();
    const size_t framed_size = get_framed_size(size);
    const ByteSpan bytes(frame + sizeof(ChunkHeader), size);
    const ChunkHeader header{partition, static_cast<uint32_t>(size),
                             compute_chunk_checksum(owner_.output_->get_checksum_seed(), partition, bytes)};
    std::memcpy(frame, &header, sizeof(header));
    written_bytes_[partition.job] += framed_size;
    if (file_) {
      file_->finish_append(partition, framed_size);
      if (file_->is_run_full()) file_->finish_run();
    } else {
      batch_size_ += framed_size;
      if (batch_size_ >= kFrameBatchBytes) flush_batch();
    }
  }

  void finish_writing(std::vector<StoredRun>& runs, WrittenOutput& written) {
    if (file_) std::ranges::move(file_->finish_file(), std::back_inserter(runs));
    if (batch_size_ > 0) flush_batch();
    for (const auto& [job, size] : written_bytes_) written.written_bytes[job] += size;
  }

 private:
  uint8_t* get_next_frame() { return file_ ? file_->start_append() : frames_.data() + batch_size_; }

  void flush_batch() {
    run_buffer_->append_frames({frames_.data(), batch_size_});
    batch_size_ = 0;
  }

  OutputWriter& owner_;
  size_t index_;
  Reservation reservation_;  // Covers either buffer, which is allocated on first use.
  RunFileOptions file_options_ = kFileOptions;
  std::optional<RunFileWriter> file_;
  RunBuffer* run_buffer_ = nullptr;
  Array<uint8_t> frames_;
  size_t batch_size_ = 0;
  std::map<JobIndex, uint64_t> written_bytes_;
};

OutputWriter::OutputWriter(std::shared_ptr<AttemptOutput> output, MemoryBudget& budget, bool is_transient)
    : output_(std::move(output)), budget_(budget), may_stay_in_memory_(is_transient) {}

OutputWriter::~OutputWriter() = default;

ChunkWriter& OutputWriter::open_writer() {
  const std::scoped_lock lock(mutex_);
  if (open_writer_count_ == writers_.size()) writers_.push_back(std::make_unique<Writer>(*this, writers_.size() + 1));
  return *writers_[open_writer_count_++];
}

void OutputWriter::start_slice(uint32_t slice_index, uint32_t slice_count) {
  const std::scoped_lock lock(mutex_);
  open_writer_count_ = 0;
  slice_index_ = slice_index;
  slice_count_ = slice_count;
}

RunBuffer& OutputWriter::open_run_buffer(const RunBufferOptions& options) {
  const std::scoped_lock lock(mutex_);
  if (!run_buffer_) {
    run_buffer_ = std::make_unique<RunBuffer>(options, output_->get_resources(), output_->get_file_name(0));
    may_stay_in_memory_ |= options.may_stay_in_memory;
  }
  return *run_buffer_;
}

WrittenOutput OutputWriter::finish_output(const Coverage& coverage) {
  const std::scoped_lock lock(mutex_);
  WrittenOutput written;
  std::vector<StoredRun> runs;
  for (const auto& writer : writers_) writer->finish_writing(runs, written);
  if (run_buffer_ && (run_buffer_->has_written_runs() || !may_stay_in_memory_)) {
    std::ranges::move(run_buffer_->write_remaining_runs(), std::back_inserter(runs));
    run_buffer_.reset();
  }
  check_invariant(!run_buffer_ || runs.empty(), "only some writers of a task use the run buffer");
  written.scratch_written_bytes = sum_file_sizes(runs);
  output_->publish_output(coverage, std::move(runs), std::move(run_buffer_));
  return written;
}

}  // namespace tercet
