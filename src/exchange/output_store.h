#pragma once

#include "exchange/fetch_queue.h"

namespace tercet {

struct OutputStoreOptions {
  // One per disk. The store deletes every file in them that belongs to no saved output, once, when it starts.
  std::vector<Path> directories;
  uint64_t memory_cap_bytes = 0;
  // Returns the task memory that no admitted attempt may use. Called only by evict_outputs, without a lock of the store
  // that another method takes.
  std::function<int64_t()> get_idle_bytes;
  // Returns the code of the error for a request whose output the store lacks.
  std::function<ErrorCode()> get_missing_code = [] { return ErrorCode::kNotFound; };
  // Returns the directories over which to stripe a new file: at least one, and at most as many as its argument.
  std::function<std::vector<Path>(size_t)> choose_directories = [first = directories](size_t) {
    return std::vector{first.at(0)};
  };
};

// The outputs of a worker's attempts, which it serves to their readers. Thread-safe.
class OutputStore {
 public:
  // Loads the saved outputs, then serves requests on `server`, which must not serve any after the store's destruction.
  OutputStore(RpcServer& server, OutputStoreOptions options);
  // Returns the statuses that were saved with the loaded outputs. These outputs exist until they are discarded.
  std::vector<Bytes> take_loaded_statuses() { return std::move(loaded_statuses_); }

  std::shared_ptr<AttemptOutput> create_output(uint64_t attempt_id, uint64_t parameter_hash);
  // find_output, discard_output and get_resident_bytes do not block.
  std::shared_ptr<AttemptOutput> find_output(uint64_t attempt_id) const;  // Or null.
  void discard_output(uint64_t attempt_id);
  int64_t get_resident_bytes() const;

  // Lets a finished output that is on disk survive a restart. At most once per output; a failure is only logged.
  void save_output(uint64_t attempt_id, Bytes status) const;
  // Writes outputs from memory to disk until the others fit the idle memory, and returns the bytes written. Must be
  // called after an attempt's admission and before its function. Throws if a write fails.
  uint64_t evict_outputs();
  // Returns the payload bytes of all responses so far.
  uint64_t get_served_bytes() const { return fetch_queue_.get_served_bytes(); }

 private:
  void load_outputs();
  std::shared_ptr<AttemptOutput> add_output(const Path& directory, uint64_t attempt_id, uint64_t parameter_hash);

  const OutputStoreOptions options_;
  OutputResources resources_;
  std::vector<Bytes> loaded_statuses_;
  std::mutex eviction_mutex_;  // Taken before mutex_.

  mutable std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<AttemptOutput>> outputs_;
  std::deque<std::shared_ptr<AttemptOutput>> discarded_outputs_;
  FetchQueue fetch_queue_;
  ThreadPool deletion_pool_{1, 1};  // Deleting a large file takes milliseconds.
};

}  // namespace tercet
