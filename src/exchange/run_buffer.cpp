#include "exchange/run_buffer.h"

#include <cstring>

#include "base/parallel.h"
#include "storage/scan_file.h"

namespace tercet {
namespace {

// The sweep keeps this share of the pages free, so that appends rarely wait for the disk.
constexpr double kFreeShare = 1.0 / 16;
constexpr size_t kMinWriteBytes = 128 * kKiB;
constexpr size_t kMaxWriteBytes = 8 * kMiB;
constexpr size_t kWriteBufferDivisor = 32;
constexpr size_t kAppendBytes = 64 * kKiB;
constexpr size_t kMinArenaBytes = 2 * kMaxChunkBytes;

RunFileOptions get_file_options(size_t memory_bytes, size_t partition_count) {
  return {.write_bytes = RunBuffer::get_write_bytes(memory_bytes),
          .max_append_bytes = kAppendBytes,
          .max_entry_count = partition_count};
}

std::vector<size_t> list_first_chains(std::span<const PartitionRange> partitions) {
  std::vector<size_t> first_chains = {0};
  for (const PartitionRange& range : partitions) first_chains.push_back(first_chains.back() + range.end - range.begin);
  return first_chains;
}

}  // namespace

RunBuffer::RunBuffer(const RunBufferOptions& options, OutputResources& resources, std::string file_name)
    : options_(options),
      resources_(resources),
      file_name_(std::move(file_name)),
      first_chains_(list_first_chains(options.partitions)),
      budget_(options.memory_bytes),
      chains_(budget_, first_chains_.back()),
      arena_(budget_, options.memory_bytes - get_overhead_bytes(options.memory_bytes, chains_.size()), chains_.size()) {
  check_invariant(options.memory_bytes >= get_min_memory_bytes(chains_.size()),
                  "memory_bytes={} is too small for a run buffer of {} partitions", options.memory_bytes,
                  chains_.size());
}

size_t RunBuffer::get_write_bytes(size_t memory_bytes) {
  return std::clamp(std::bit_floor(memory_bytes / kWriteBufferDivisor), kMinWriteBytes, kMaxWriteBytes);
}

size_t RunBuffer::get_overhead_bytes(size_t memory_bytes, size_t partition_count) {
  return partition_count * sizeof(PageChain) + get_file_options(memory_bytes, partition_count).get_memory_bytes();
}

size_t RunBuffer::get_min_memory_bytes(size_t partition_count) {
  const size_t size = kMinArenaBytes + get_overhead_bytes(0, partition_count);
  return size + size / (kWriteBufferDivisor - 1);
}

double RunBuffer::estimate_run_bytes(size_t memory_bytes, size_t partition_count) {
  // The unused ends of the chains take up to half as much as the free pages.
  return 2 * (1 - 1.5 * kFreeShare) *
         static_cast<double>(memory_bytes - get_overhead_bytes(memory_bytes, partition_count));
}

size_t RunBuffer::find_chain(Partition partition) const {
  const std::vector<PartitionRange>& ranges = options_.partitions;
  const auto match = std::ranges::upper_bound(
      ranges, partition, {}, [](const PartitionRange& range) { return Partition{range.job, range.end}; });
  check_invariant(match != ranges.end() && match->job == partition.job && match->begin <= partition.index,
                  "the run buffer has no partition {} of job {}", partition.index, partition.job);
  return first_chains_[match - ranges.begin()] + partition.index - match->begin;
}

Partition RunBuffer::get_partition(size_t chain) const {
  const size_t index = std::ranges::upper_bound(first_chains_, chain) - first_chains_.begin() - 1;
  const PartitionRange& range = options_.partitions[index];
  return {range.job, static_cast<uint32_t>(range.begin + chain - first_chains_[index])};
}

void RunBuffer::append_frames(ByteSpan frames) {
  std::unique_lock lock(mutex_);
  while (!frames.empty()) {
    ChunkHeader header;
    std::memcpy(&header, frames.data(), sizeof(header));
    const ByteSpan frame = frames.first(get_framed_size(header.size));
    PageChain& chain = chains_[find_chain(header.partition)];
    while (!arena_.can_append_bytes(chain, frame.size())) {
      if (write_failure_) std::rethrow_exception(write_failure_);
      if (!writer_thread_.joinable()) writer_thread_ = std::jthread(std::bind_front(&RunBuffer::write_runs, this));
      has_blocked_append_ = true;
      scarce_condition_.notify_one();
      released_condition_.wait(lock);
    }
    arena_.append_bytes(chain, frame);
    frames = frames.subspan(frame.size());
  }
  if (arena_.get_free_share() < kFreeShare) scarce_condition_.notify_one();
}

void RunBuffer::create_file_writer() {
  RunFileOptions options = get_file_options(options_.memory_bytes, chains_.size());
  // A file that cannot stay in the page cache until it is read would only evict other data, and cost a copy.
  options.is_direct = options_.expected_bytes > read_available_memory_bytes() / 2;
  options.uses_spare_file = !options.is_direct;
  file_writer_.emplace(budget_, resources_, file_name_, options);
}

void RunBuffer::write_chain(size_t index, PageChain chain) {
  const Partition partition = get_partition(index);
  for (PageChainReader reader(arena_, chain); reader.get_remaining_size() > 0;) {
    const size_t size = std::min<uint64_t>(reader.get_remaining_size(), kAppendBytes);
    reader.read_bytes({file_writer_->start_append(), size});
    file_writer_->finish_append(partition, size);
  }
  if (index + 1 == chains_.size()) file_writer_->finish_run();
}

void RunBuffer::write_runs(const std::stop_token& stop_token) {
  if (is_thread_priority_lowered()) set_writer_priority();
  try {
    create_file_writer();
    std::unique_lock lock(mutex_);
    const auto is_scarce = [&] { return arena_.get_free_share() < kFreeShare; };
    while (scarce_condition_.wait(lock, stop_token, [&] { return has_blocked_append_ || is_scarce(); }) &&
           !stop_token.stop_requested()) {
      const size_t index = std::exchange(next_chain_, (next_chain_ + 1) % chains_.size());
      PageChain chain = std::exchange(chains_[index], {});
      lock.unlock();
      write_chain(index, chain);
      lock.lock();
      arena_.release_chain(chain);
      if (is_scarce()) continue;
      has_blocked_append_ = false;
      released_condition_.notify_all();
    }
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    write_failure_ = std::current_exception();
    released_condition_.notify_all();
  }
}

std::vector<PageChainReader> RunBuffer::open_chains(std::span<const PartitionRange> ranges) const {
  std::vector<size_t> indexes;
  for (const PartitionRange& range : ranges) {
    for (const PartitionRange& buffered : options_.partitions) {
      if (buffered.job != range.job) continue;
      for (uint32_t index = std::max(range.begin, buffered.begin); index < std::min(range.end, buffered.end); ++index) {
        indexes.push_back(find_chain({range.job, index}));
      }
    }
  }
  std::ranges::sort(indexes);
  std::vector<PageChainReader> readers;
  readers.reserve(indexes.size());
  for (const size_t index : indexes) readers.emplace_back(arena_, chains_[index]);
  return readers;
}

std::vector<StoredRun> RunBuffer::write_remaining_runs() {
  if (has_written_runs()) {
    writer_thread_.request_stop();
    writer_thread_.join();
    if (write_failure_) std::rethrow_exception(write_failure_);
  } else {
    create_file_writer();
  }
  for (size_t count = 0; count < chains_.size(); ++count) {
    const size_t index = (next_chain_ + count) % chains_.size();
    write_chain(index, chains_[index]);
  }
  return file_writer_->finish_file();
}

}  // namespace tercet
