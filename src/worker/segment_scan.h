#pragma once

#include <atomic>

#include "task/task.h"
#include "worker/storage_node.h"

namespace tercet {

// A pass over a task's local segments, which its cursors claim one at a time.
class SegmentScan final : public ScanPass {
 public:
  // `record_interruption` receives the segment that a cursor has open when it is destroyed.
  SegmentScan(TaskContext& task, const StorageNode& storage, BlockKind kind,
              std::function<void(const SegmentInfo&)> record_interruption);
  std::unique_ptr<ScanCursor> open_cursor() override;

  // Shared with the cursors, which may outlive the pass.
  struct State {
    TaskContext& task;
    const StorageNode& storage;
    BlockKind kind;
    std::function<void(const SegmentInfo&)> record_interruption;
    std::atomic<size_t> next_segment_index = 0;
  };

 private:
  std::shared_ptr<State> state_;
};

}  // namespace tercet
