#include "jobs/sketches/partial_log.h"

#include <cstring>

namespace tercet::statistics {

PartialLog::PartialLog(TaskContext& context, size_t buffer_bytes)
    : context_(context), buffer_(context.get_memory(), buffer_bytes), popped_(context.get_memory(), kMinBufferBytes) {}

void PartialLog::append_partial(JobIndex job, List& list, ByteSpan partial) {
  check_invariant(partial.size() <= kMaxPartialBytes, "a partial has {} bytes", partial.size());
  const size_t size = sizeof(List) + partial.size();
  if (buffered_size_ + size > buffer_.size()) {
    if (!file_) file_ = SpillFile([&context = context_] { return context.create_spill_file(); });
    file_->write_at(spilled_size_, {buffer_.data(), buffered_size_});
    context_.record_spilled_bytes(job, buffered_size_);
    spilled_size_ += std::exchange(buffered_size_, 0);
  }
  std::memcpy(&buffer_[buffered_size_], &list, sizeof(List));
  std::ranges::copy(partial, &buffer_[buffered_size_ + sizeof(List)]);
  list = {spilled_size_ + buffered_size_, size, list.total_size + partial.size()};
  buffered_size_ += size;
}

ByteSpan PartialLog::pop_partial(List& list) {
  if (list.last_size == 0) return {};
  context_.check_cancelled();
  const MutableByteSpan bytes(popped_.data(), list.last_size);
  if (list.last_offset < spilled_size_) {
    file_->read_at(list.last_offset, bytes);
  } else {
    std::memcpy(bytes.data(), &buffer_[list.last_offset - spilled_size_], bytes.size());
  }
  std::memcpy(&list, bytes.data(), sizeof(List));
  return bytes.subspan(sizeof(List));
}

}  // namespace tercet::statistics
