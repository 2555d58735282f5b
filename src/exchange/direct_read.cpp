#include "exchange/direct_read.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <ranges>

#include "base/throttle.h"
#include "exchange/scratch_file.h"

namespace tercet {
namespace {

constexpr size_t kMaxReadCount = 32;
// One response takes at most this fraction of the pool, beyond its first read.
constexpr size_t kResponseShareDivisor = 4;
constexpr Duration kMaxBufferWait = 200ms;

}  // namespace

DirectReadPool::~DirectReadPool() {
  for (const aio_context_t context : free_contexts_) syscall(SYS_io_destroy, context);
  if (memory_ != nullptr) free_allocation(memory_, block_count_ * kBlockBytes);
}

DirectReads::~DirectReads() {
  if (reads_.empty()) return;
  const std::scoped_lock lock(pool_->mutex_);
  for (const iovec& block : reads_ | std::views::transform(&Read::blocks) | std::views::join) {
    pool_->free_blocks_.push_back(static_cast<uint8_t*>(block.iov_base));
  }
  pool_->released_condition_.notify_all();
}

bool DirectReads::try_add_read(std::shared_ptr<const File> file, uint64_t offset, uint64_t size) {
  constexpr size_t kBlockBytes = DirectReadPool::kBlockBytes;
  DirectReadPool& pool = *pool_;
  const uint64_t aligned_size =
      divide_rounding_up(offset % kDirectIoAlignment + size, kDirectIoAlignment) * kDirectIoAlignment;
  const size_t block_count = divide_rounding_up(aligned_size, kBlockBytes);
  if (reads_.size() == kMaxReadCount ||
      block_count_ + block_count > pool.block_count_ / (has_reads() ? kResponseShareDivisor : 1)) {
    return false;
  }
  std::unique_lock lock(pool.mutex_);
  if (pool.memory_ == nullptr) {
    pool.memory_ = allocate_zeroed(pool.block_count_ * kBlockBytes);
    for (size_t index = pool.block_count_; index-- > 0;)
      pool.free_blocks_.push_back(static_cast<uint8_t*>(pool.memory_) + index * kBlockBytes);
  }
  const auto has_blocks = [&] { return pool.free_blocks_.size() >= block_count; };
  if (has_reads() ? !has_blocks() : !pool.released_condition_.wait_for(lock, kMaxBufferWait, has_blocks)) return false;
  Read& read = reads_.emplace_back(std::move(file), offset, size);
  for (uint64_t block_offset = 0; block_offset < aligned_size; block_offset += kBlockBytes) {
    read.blocks.push_back({pool.free_blocks_.back(), std::min(aligned_size - block_offset, kBlockBytes)});
    pool.free_blocks_.pop_back();
  }
  block_count_ += block_count;
  return true;
}

// A read that the kernel does not queue, for lack of resources, is made synchronously.
std::vector<int64_t> DirectReads::submit_reads(aio_context_t context) {
  std::array<iocb, kMaxReadCount> requests{};
  std::array<iocb*, kMaxReadCount> request_pointers{};
  for (size_t index = 0; index < reads_.size(); ++index) {
    const Read& read = reads_[index];
    requests[index] = {.aio_data = index,
                       .aio_lio_opcode = IOCB_CMD_PREADV,
                       .aio_fildes = static_cast<uint32_t>(read.file->get_descriptor()),
                       .aio_buf = reinterpret_cast<uintptr_t>(read.blocks.data()),
                       .aio_nbytes = read.blocks.size(),
                       .aio_offset = static_cast<int64_t>(read.offset - read.offset % kDirectIoAlignment)};
    request_pointers[index] = &requests[index];
  }
  std::vector<int64_t> results(reads_.size());
  long queued_count = std::max(syscall(SYS_io_submit, context, reads_.size(), request_pointers.data()), 0L);
  for (size_t index = queued_count; index < reads_.size(); ++index) {
    const Read& read = reads_[index];
    const ssize_t size =
        preadv(read.file->get_descriptor(), read.blocks.data(), read.blocks.size(), requests[index].aio_offset);
    results[index] = size < 0 ? -errno : size;
  }
  while (queued_count > 0) {
    std::array<io_event, kMaxReadCount> events{};
    const long count =
        std::max(syscall(SYS_io_getevents, context, queued_count, queued_count, events.data(), nullptr), 0L);
    for (const io_event& event : std::span(events).first(count)) results[event.data] = event.res;
    queued_count -= count;
  }
  return results;
}

std::vector<ByteSpan> DirectReads::execute_reads() {
  aio_context_t context = 0;
  std::unique_lock lock(pool_->mutex_);
  if (!pool_->free_contexts_.empty()) {
    context = pool_->free_contexts_.back();
    pool_->free_contexts_.pop_back();
  }
  lock.unlock();
  if (context == 0) syscall(SYS_io_setup, kMaxReadCount, &context);
  const std::vector<int64_t> results = submit_reads(context);
  lock.lock();
  pool_->free_contexts_.push_back(context);
  lock.unlock();

  std::vector<ByteSpan> spans;
  for (const auto& [read, result] : std::views::zip(reads_, results)) {
    const std::string& path = read.file->get_path().native();
    uint64_t skipped_size = read.offset % kDirectIoAlignment;
    if (result < 0) throw_error(ErrorCode::kIo, "cannot read {}: {}", path, strerrordesc_np(static_cast<int>(-result)));
    if (std::cmp_less(result, skipped_size + read.size)) {
      throw_error(ErrorCode::kCorrupt, "{} ends before offset={}", path, read.offset + read.size);
    }
    throttle_read(*read.file, result);
    uint64_t remaining_size = read.size;
    for (const iovec& block : read.blocks) {
      spans.emplace_back(static_cast<const uint8_t*>(block.iov_base) + skipped_size,
                         std::min(block.iov_len - skipped_size, remaining_size));
      remaining_size -= spans.back().size();
      skipped_size = 0;
    }
  }
  return spans;
}

}  // namespace tercet
