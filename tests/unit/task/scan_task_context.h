#pragma once

#include "task/task.h"

namespace tercet {

// Provides only what the scan driver needs.
struct ScanTaskContext : TaskContext {
  ScanTaskContext(Schema task_schema, size_t task_thread_count, size_t memory_bytes = SIZE_MAX)
      : schema(std::move(task_schema)), thread_count(task_thread_count), budget(memory_bytes) {}

  ByteSpan get_stage_parameters() const override { return {}; }
  ByteSpan get_task_parameters() const override { return {}; }
  uint32_t get_task_index() const override { return 0; }
  const Schema& get_schema() const override { return schema; }
  MemoryBudget& get_memory() override { return budget; }
  size_t get_thread_count() const override { return thread_count; }
  void check_cancelled() const override {
    if (is_cancelled) throw Error(ErrorCode::kCancelled, "cancelled");
  }
  std::unique_ptr<ChunkReader> open_input(StageId, std::span<const PartitionRange>) override { std::abort(); }
  ChunkWriter& open_output() override { std::abort(); }
  BlockWriter& open_part(size_t) override { std::abort(); }
  File create_spill_file() override { std::abort(); }
  void record_spilled_bytes(JobIndex, uint64_t) override {}

  Schema schema;
  size_t thread_count;
  MemoryBudget budget;
  std::atomic<bool> is_cancelled = false;
};

}  // namespace tercet
