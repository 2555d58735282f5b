#pragma once

#include <shared_mutex>

#include "exchange/fetch_protocol.h"
#include "exchange/partition_set.h"
#include "exchange/run_buffer.h"

namespace tercet {

struct LoadedChunks {
  ReadChunksRequest::Response response;
  ResponsePayload payload;
  size_t read_count = 0;  // Of files.
};

// The chunks of one attempt: runs in files, or one run in memory. Its files are deleted with it. Thread-safe.
class AttemptOutput : public std::enable_shared_from_this<AttemptOutput> {
 public:
  static constexpr std::string_view kManifestExtension = ".output";

  // The manifest's path begins with `path_prefix`, and the names of the other files with its last component.
  AttemptOutput(Path path_prefix, uint64_t checksum_seed, OutputResources& resources)
      : path_prefix_(std::move(path_prefix)), checksum_seed_(checksum_seed), resources_(resources) {}

  uint64_t get_checksum_seed() const { return checksum_seed_; }
  OutputResources& get_resources() const { return resources_; }
  // Precedes the first chunk. A request for any of the ascending `partitions` gets an empty coverage.
  void omit_partitions(std::vector<PartitionRange> partitions) { omitted_partitions_ = std::move(partitions); }
  bool is_omitted(Partition partition) const { return contains_partition(omitted_partitions_, partition); }
  std::string get_file_name(size_t file_index) const;
  std::set<Path> list_files() const;  // Of its runs.
  // Makes the output readable. It consists of `runs`, or else of `buffer`.
  void publish_output(const Coverage& coverage, std::vector<StoredRun> runs, std::unique_ptr<RunBuffer> buffer);

  // Returns the next piece of the request's stream, which is then in memory or in the page cache. Calls
  // `should_continue` between disk reads. Throws kNotFound before publish_output, and kCorrupt.
  LoadedChunks load_chunks(const ReadChunksRequest& request, const std::function<bool()>& should_continue) const;

  size_t get_resident_bytes() const { return resident_bytes_; }
  // Moves a run from memory to a file, and returns the file's size. Not concurrently with itself or drop_resident_run.
  uint64_t evict_resident_run();
  // Frees a run in memory. Later reads of it fail.
  void drop_resident_run();

  // Writes what load_manifest needs, with `status`, unless the output is in memory. Nothing is synced.
  void save_manifest(Bytes status);
  // Publishes the saved output, and returns its status. Throws unless the manifest and the runs' indexes verify.
  // Each of its files must be in one of `directories`.
  Bytes load_manifest(std::span<const Path> directories);

 private:
  class ResidentChunks;
  // Passes the extents of the request's stream to `try_add_extent`. Returns the position of the first that it refuses.
  std::optional<FetchPosition> visit_extents(
      const ReadChunksRequest& request,
      const std::function<bool(const StoredRun&, const StripeReader::Extent&)>& try_add_extent) const;
  Path get_manifest_path() const { return Path(path_prefix_).concat(kManifestExtension); }

  const Path path_prefix_;
  const uint64_t checksum_seed_;
  OutputResources& resources_;
  std::atomic<size_t> resident_bytes_ = 0;
  std::vector<PartitionRange> omitted_partitions_;

  mutable std::shared_mutex mutex_;
  std::optional<Coverage> coverage_;  // Set while the output is readable.
  std::vector<StoredRun> runs_;
  std::unique_ptr<RunBuffer> buffer_;
  std::shared_ptr<ScratchFile> manifest_file_;
};

}  // namespace tercet
