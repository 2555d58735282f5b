// Fetches parts from workers and encodes them into a staging directory.
#pragma once

#include <condition_variable>
#include <mutex>

#include "client/export/merge_task.h"
#include "protocol/export_reuse.h"
#include "protocol/part.h"
#include "rpc/client.h"
#include "rpc/thread_pool.h"

namespace tercet {

struct PartTask {
  uint64_t task_id = 0;  // Random.
  ExportTarget target;
  PartLayout layout;
  uint32_t index = 0;
  uint64_t record_count = 0;
  RankOffsets rank_offsets;
  std::string worker_address;
  bool is_stored = false;
  uint64_t source_id = 0;     // A segment ID if `is_stored`, and otherwise an attempt ID.
  uint32_t output_index = 0;  // Among the parts that the attempt wrote.
  uint32_t report_hash = 0;
  std::string relay_address;        // May be empty. See PartListing.
  std::optional<ReuseRules> reuse;  // Of an incremental export.
  std::optional<MergeSpec> merge;   // If set, the task fetches no part.
  std::string capability;           // See ReadyPart.
};

enum class PartStatus : uint8_t {
  kStaged,
  kSourceFailed,    // The worker did not deliver the part intact.
  kOutputFailed,    // The file could not be written; a retry would not help.
  kExporterFailed,  // The exporter process did not answer.
};

struct PartOutcome {
  uint64_t task_id = 0;
  PartStatus status = PartStatus::kStaged;
  ErrorCode error_code = ErrorCode::kInternal;
  std::string error_message;
  std::string directory_id;  // Set by an exporter process.
  MergeResult merge;
};

// Called on any thread.
using OutcomeHandler = std::function<void(PartOutcome)>;

class PartPool {
 public:
  // Uses at most `memory_bytes`, including the process's fixed overhead.
  PartPool(RpcClient& rpc_client, size_t cpu_count, size_t memory_bytes, bool has_uploads = false);

  size_t get_thread_count() const { return thread_count_; }
  // The staging directory must exist.
  void submit_task(PartTask task, std::stop_token stop_token, OutcomeHandler handle_outcome);

 private:
  // Waits until `size` bytes are free, or no task runs.
  void reserve_memory(size_t size);
  void release_memory(size_t size);

  RpcClient& rpc_client_;
  size_t task_bytes_;
  size_t usable_bytes_;
  size_t thread_count_;
  std::mutex queue_mutex_;  // Held by the one task that waits for memory, so that smaller ones do not pass it.
  std::mutex memory_mutex_;
  std::condition_variable memory_condition_;
  size_t reserved_bytes_ = 0;
  ThreadPool threads_;
};

}  // namespace tercet
