// A file of runs. A run is a sequence of framed chunks, followed by an index of them that is sorted by partition.
#pragma once

#include <set>

#include "base/write_buffer.h"
#include "exchange/chunk_format.h"
#include "exchange/direct_read.h"
#include "exchange/spare_file.h"
#include "exchange/striped_file.h"

namespace tercet {

// What the outputs of one worker share.
struct OutputResources {
  MemoryBudget index_budget;
  std::shared_ptr<DirectReadPool> read_pool;
  SpareFile spare_file;                                         // Only for files that are not striped.
  std::function<std::vector<Path>(size_t)> choose_directories;  // See OutputStoreOptions.
};

// Consecutive chunks of one partition.
struct RunIndexEntry {
  Partition partition;
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct RunIndexPage {
  static constexpr size_t kMaxEntryCount = 128;
  Partition first_partition;
  Partition last_partition;
  uint64_t offset = 0;
  uint32_t entry_count = 0;
  uint32_t checksum = 0;
};

class StoredRun {
 public:
  StoredRun(std::shared_ptr<const StripedFile> file, std::vector<RunIndexPage> pages, bool is_direct = false)
      : file_(std::move(file)), is_direct_(is_direct), pages_(std::move(pages)) {}

  const StripedFile& get_file() const { return *file_; }
  // Returns whether it was written with direct I/O.
  bool is_direct() const { return is_direct_; }
  const std::vector<RunIndexPage>& get_pages() const { return pages_; }
  // Keeps `entries`, the whole index, in memory if `budget` has room. Otherwise every lookup reads an index page.
  void cache_index(MemoryBudget& budget, std::span<const RunIndexEntry> entries);
  // These two throw kCorrupt.
  std::vector<RunIndexEntry> read_index() const;
  // Returns the extents that hold `ranges`, in file order.
  std::vector<StripeReader::Extent> find_extents(std::span<const PartitionRange> ranges) const;

 private:
  std::shared_ptr<const StripedFile> file_;
  bool is_direct_;
  std::vector<RunIndexPage> pages_;
  Reservation reservation_;
  std::vector<RunIndexEntry> cached_entries_;
};

// Returns the files that hold `runs`.
std::set<Path> list_run_files(std::span<const StoredRun> runs);
uint64_t sum_file_sizes(std::span<const StoredRun> runs);

struct RunFileOptions {
  size_t write_bytes = 0;  // The size and alignment of writes.
  size_t max_append_bytes = 0;
  size_t max_entry_count = 0;  // Per run.
  bool is_direct = false;      // Whether writes bypass the page cache.
  bool uses_spare_file = false;

  constexpr size_t get_memory_bytes() const {
    return write_bytes + max_append_bytes + max_entry_count * sizeof(RunIndexEntry);
  }
};

// Not thread-safe. The file is created with the first write, and deleted with the last of its runs.
class RunFileWriter {
 public:
  RunFileWriter(MemoryBudget& budget, OutputResources& resources, std::string file_name, const RunFileOptions& options);
  RunFileWriter(const RunFileWriter&) = delete;

  // Returns a padded buffer of max_append_bytes.
  uint8_t* start_append() { return buffer_.start_append(); }
  // The run must not be full, unless `partition` is that of the last call.
  void finish_append(Partition partition, size_t size);
  bool is_run_full() const { return entry_count_ == entries_.size(); }
  void finish_run();
  std::vector<StoredRun> finish_file();

 private:
  // Creates the files that hold the first `size` bytes, and at least one.
  void create_files(uint64_t size);
  void write_bytes(uint64_t offset, ByteSpan bytes);

  OutputResources& resources_;
  std::string file_name_;
  RunFileOptions options_;
  std::vector<Path> directories_;
  std::shared_ptr<StripedFile> striped_file_;  // It gains files until finish_file.
  std::vector<std::shared_ptr<File>> files_;
  WriteBuffer buffer_;
  Array<RunIndexEntry> entries_;  // Of the open run.
  size_t entry_count_ = 0;
  std::vector<StoredRun> runs_;
};

}  // namespace tercet
