#pragma once

#include <deque>

#include "exchange/task_output.h"
#include "protocol/worker_protocol.h"
#include "rpc/client.h"

namespace tercet {

// A failure to read one producer's output.
struct SourceError : Error {
  SourceError(const Error& cause, AttemptId source) : Error(cause), source(source) {}
  AttemptId source;
};

// One producer's chunks for one reader, on the reader's disk.
struct StoredChunks {
  Coverage coverage;
  std::vector<FileExtent> extents;
};

// A reader's input as the worker's prefetcher copies it.
class PrefetchedInput {
 public:
  virtual ~PrefetchedInput() = default;
  virtual bool has_source(AttemptId id) const = 0;
  // Waits for the copy of a source that it has. Returns nullopt if the reader must fetch the chunks itself.
  virtual std::optional<StoredChunks> wait_for_source(AttemptId id, const std::stop_token& stop_token) = 0;
};

// What a reader needs from its worker and attempt.
struct InputEnvironment {
  RpcClient& client;
  MemoryBudget& budget;
  CallOptions call_options;
  size_t max_request_count = 0;  // In flight; their responses wait in the kernel's socket buffers.
  // Returns the output of an attempt of this worker, or nullptr.
  std::function<std::shared_ptr<const TaskOutput>(AttemptId)> find_local_output;
  // Called once, at the end of the input or on destruction.
  std::function<void(const std::map<JobIndex, JobTraffic>&)> record_traffic;
  std::unique_ptr<PrefetchedInput> prefetched_input;  // May be null.
};

// Pulls partitions from every producer of a stage, verifies them and meters them.
class ExchangeReader final : public ChunkReader {
 public:
  // `order_seed` selects a random order of reading, which spreads the readers of a round over the producers.
  ExchangeReader(InputEnvironment environment, const StageInput& input, std::span<const PartitionRange> ranges,
                 size_t order_seed);
  ~ExchangeReader() override { finish_metering(); }
  const Chunk* read_next_chunk() override;

 private:
  struct Fetch {
    uint32_t source_index = 0;
    std::optional<PendingCall> call;
    std::shared_ptr<const TaskOutput> local_output;
    Clock::time_point start_time = Clock::now();
  };
  void plan_deliveries(size_t order_seed);
  void start_fetches();
  void move_ready_fetch_to_front();
  void begin_call(Fetch& fetch);
  std::optional<StoredChunks> find_stored_chunks(const Fetch& fetch);
  void open_fetch(Fetch& fetch);
  void fill_buffer(size_t size);
  void parse_chunk();
  void finish_metering();
  // Calls `function`, and attributes its failure to the source of `fetch`.
  void access_source(const Fetch& fetch, auto function);

  InputEnvironment environment_;
  const StageInput& input_;
  std::vector<PartitionRange> ranges_;
  std::vector<uint32_t> unstarted_sources_;
  std::deque<Fetch> fetches_;  // The first is being read if `is_fetch_open_`.
  bool is_fetch_open_ = false;
  std::deque<FileExtent> local_extents_;
  uint64_t unread_size_ = 0;
  Array<uint8_t> buffer_;
  size_t buffer_begin_ = 0;
  size_t buffer_end_ = 0;
  Chunk chunk_;
  Coverage coverage_;
  std::map<JobIndex, JobTraffic> traffic_;
};

}  // namespace tercet
