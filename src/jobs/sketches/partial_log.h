#pragma once

#include <optional>

#include "base/spill_file.h"
#include "sketch/records.h"
#include "task/task.h"

namespace tercet::statistics {

// Groups a reducer's partials into lists, in constant memory: the log's tail is in a buffer, the rest in a spill
// file, and each partial points to the previous one of its list.
class PartialLog {
 public:
  struct List {
    uint64_t last_offset = 0;
    uint64_t last_size = 0;  // 0 if the list is empty.
    uint64_t total_size = 0;
  };
  static constexpr size_t kMinBufferBytes = kMaxPartialBytes + sizeof(List);

  PartialLog(TaskContext& context, size_t buffer_bytes);

  void append_partial(JobIndex job, List& list, ByteSpan partial);
  // Removes the last partial of `list`, or returns an empty one. It is valid until the next call of this method.
  ByteSpan pop_partial(List& list);

 private:
  TaskContext& context_;
  Array<uint8_t> buffer_;
  Array<uint8_t> popped_;
  size_t buffered_size_ = 0;
  uint64_t spilled_size_ = 0;
  std::optional<SpillFile> file_;
};

}  // namespace tercet::statistics
