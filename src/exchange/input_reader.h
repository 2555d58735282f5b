#pragma once

#include <set>

#include "exchange/output_store.h"
#include "protocol/worker_protocol.h"
#include "rpc/client.h"

namespace tercet {

// Returns whether a fetch that failed with `code` reached the source's worker, and found the output missing or damaged.
constexpr bool is_source_lost(ErrorCode code) {
  return code == ErrorCode::kNotFound || code == ErrorCode::kCorrupt || code == ErrorCode::kIo;
}

// A source failed after its reader had returned some of its chunks, and the task cannot undo them.
struct LostSourceError : Error {
  LostSourceError(const Error& cause, AttemptId source) : Error(cause), source(source) {}
  AttemptId source;
};

struct AttemptInputOptions {
  RpcClient& client;
  const OutputStore& store;  // Has the sources that are on this worker.
  MemoryBudget& budget;
  CallOptions call_options;
  size_t max_request_count = 0;  // In flight, per reader.
  // Selects a random order of reading, which spreads the readers of a round over the producers.
  uint64_t order_seed = 0;
};

// The inputs of one attempt, whose sources the leader can replace while they are read. Thread-safe. Must outlive its
// readers. A reader whose source fails reads the others, and retries that one until it answers or is replaced.
class AttemptInputs {
 public:
  // `inputs` must outlive this object.
  AttemptInputs(AttemptInputOptions options, std::span<const StageInput> inputs);

  std::unique_ptr<ChunkReader> open_reader(StageId stage, std::span<const PartitionRange> ranges);
  // Does not block.
  void replace_source(const SourceReplacement& replacement);

  InputProgress get_input_progress() const;
  // Grows with the bytes that the readers receive, and with each answer of a busy producer.
  uint64_t get_progress() const { return progress_; }
  // Returns only `received_bytes`, of every chunk so far.
  std::map<JobIndex, JobTraffic> get_interim_traffic() const;
  // get_traffic and get_scratch_read_bytes count a reader's bytes when it finishes or abandons a source.
  std::map<JobIndex, JobTraffic> get_traffic() const;
  uint64_t get_scratch_read_bytes() const { return scratch_read_bytes_; }

 private:
  friend class StageReader;
  friend class SourceStream;

  std::vector<SourceReplacement> list_replacements(size_t first_index) const;
  // Returns a token that is stopped when the attempt is cancelled or the source is replaced.
  std::stop_token watch_source(AttemptId id);
  void record_failure(AttemptId id, const Error& error);
  void record_success(AttemptId id);
  void add_traffic(const std::map<JobIndex, JobTraffic>& traffic);
  void record_chunk(JobIndex job, uint64_t size);
  void stop_fetches();

  const AttemptInputOptions options_;
  const std::span<const StageInput> inputs_;
  std::atomic<uint64_t> progress_ = 0;
  std::atomic<AttemptId> awaited_source_ = 0;
  std::atomic<uint64_t> scratch_read_bytes_ = 0;

  mutable std::mutex mutex_;
  std::vector<SourceReplacement> replacements_;  // In the order of their arrival.
  std::map<AttemptId, std::stop_source> watched_sources_;
  std::vector<AttemptId> placeholders_;            // Not replaced yet.
  std::map<AttemptId, ErrorCode> failed_sources_;  // Those whose last fetch failed.
  std::map<JobIndex, JobTraffic> traffic_;
  std::map<JobIndex, JobTraffic> interim_traffic_;
  std::stop_callback<std::function<void()>> stop_callback_;
};

}  // namespace tercet
