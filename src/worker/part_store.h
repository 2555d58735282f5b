// The parts that wait on a worker for their exporter. Most live in memory files, so they never reach the disk, yet a
// socket sends them without a copy and an exporter on the same machine reads them directly.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>

#include "exchange/scratch_file.h"
#include "protocol/worker_protocol.h"
#include "rpc/server.h"

namespace tercet {

class PartStore;

// The bytes of one part. It starts in memory if it may, and moves to the disk when it cannot get more memory.
class PartBuffer {
 public:
  PartBuffer(PartStore& store, AttemptId attempt_id, uint32_t output_index, const PartAssignment& assignment);
  // Opens a finished part that an earlier process left on the disk.
  PartBuffer(PartStore& store, AttemptId attempt_id, Path path);
  PartBuffer(const PartBuffer&) = delete;
  PartBuffer& operator=(const PartBuffer&) = delete;
  ~PartBuffer();

  // append_bytes, append_reserved_bytes and finish_file are for the part's writer.
  void append_bytes(ByteSpan bytes);
  void append_reserved_bytes(ByteSpan bytes);  // Takes over their reservation, unless it throws.
  void finish_file();
  // Called by the writer, and later by one other thread.
  void move_to_disk();
  // Thread-safe.
  bool try_reserve_bytes(uint64_t size) const;  // For bytes that the caller buffers and appends later.
  void release_bytes(uint64_t size) const;
  std::shared_ptr<File> get_file() const;
  Path get_disk_path() const;  // Empty while it is in memory.
  uint64_t get_disk_bytes() const { return is_in_memory_ ? 0 : size_; }

 private:
  void write_bytes(ByteSpan bytes);

  PartStore& store_;
  const AttemptId attempt_id_;
  const uint32_t output_index_ = 0;
  const bool is_stored_;
  bool is_in_memory_;
  mutable std::mutex file_mutex_;
  std::shared_ptr<File> file_;  // Null once the part is finished and on the disk.
  std::shared_ptr<ScratchFile> disk_file_;
  uint64_t size_ = 0;
};

// The worker's accounting of part memory. See AdmissionQueue. None is called under a lock of the store.
struct PartMemory {
  std::function<bool(TaskId, int64_t)> try_reserve_bytes;
  std::function<void(int64_t)> release_bytes;
  std::function<int64_t()> get_idle_bytes;
};

// Thread-safe. It lives as long as the process.
class PartStore {
 public:
  // See OutputStoreOptions for `get_missing_code`.
  PartStore(RpcServer& server, std::function<Path()> choose_directory, PartMemory memory,
            const std::function<ErrorCode()>& get_missing_code);

  // Serves a finished part until it is deleted.
  void add_part(AttemptId id, uint32_t output_index, std::shared_ptr<PartBuffer> part);
  // Serves the undelivered parts of an earlier process's attempt. Returns false if one is missing or truncated.
  bool try_load_parts(const AttemptStatus& status, std::span<const Path> directories);
  std::vector<Path> list_disk_files(AttemptId id);
  // Without `output_index`, deletes all parts of the attempt.
  void delete_parts(AttemptId id, std::optional<uint32_t> output_index = std::nullopt);
  void move_parts_to_disk();
  // Closes the released files that have expired, or that exceed the idle memory. That takes
  // milliseconds for a large file, so delete_parts leaves it to this method.
  void close_released_files();
  // Throws if the part is absent.
  std::shared_ptr<File> open_part(const ReadPartRequest& request);

 private:
  friend class PartBuffer;
  struct SpareFile {
    File file;
    Clock::time_point expiry_time;
  };
  bool try_reserve_memory(TaskId task_id, uint64_t size) const;
  void release_memory(uint64_t size) const;
  // Reuses a released file, since overwriting pages takes a fifth of the CPU time of allocating and freeing them. A
  // socket can still refer to its old pages; the reader of a segment detects another part's bytes.
  std::shared_ptr<File> create_memory_file();
  // Each memory file takes a descriptor for as long as its part waits.
  bool can_create_memory_file() const;
  std::shared_ptr<ScratchFile> share_disk_file(Path path);
  std::shared_ptr<File> find_file(AttemptId id, uint32_t output_index);

  const std::function<Path()> choose_directory_;
  const PartMemory memory_;
  const std::function<ErrorCode()> get_missing_code_;
  std::atomic<int> memory_file_count_ = 0;
  std::mutex mutex_;
  std::map<std::pair<AttemptId, uint32_t>, std::shared_ptr<PartBuffer>> parts_;
  std::list<SpareFile> spare_files_;  // The most recently released first.
  std::vector<File> released_disk_files_;
};

}  // namespace tercet
