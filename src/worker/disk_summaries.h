#pragma once

#include "worker/summary_files.h"

namespace tercet {

class Disk;
class DiskSet;

// The SummaryFiles of each disk of a worker, presented as one. The pages of one writer and set share a disk.
// Thread-safe.
class DiskSummaries {
 public:
  DiskSummaries(DiskSet& disks, size_t max_page_count) : disks_(disks), max_page_count_(max_page_count) {}

  // See SummaryFiles.
  void append_pages(uint64_t writer_id, ByteSpan pages);
  std::vector<FileExtent> find_pages(const SummaryPartitionName& name);
  std::vector<uint64_t> list_writers();
  void delete_summaries(uint64_t writer_id, std::span<const uint32_t> live_indexes);
  void scrub_summaries(uint64_t writer_id);

 private:
  SummaryFiles& get_files(const Disk& disk);
  // Returns null if no disk has the set.
  std::shared_ptr<Disk> find_disk(uint64_t writer_id, uint32_t set_index);
  SummaryFiles& open_set(uint64_t writer_id, uint32_t set_index);

  DiskSet& disks_;
  const size_t max_page_count_;
  std::mutex creation_mutex_;  // Taken before `mutex_`.
  std::mutex mutex_;
  std::map<Path, SummaryFiles> files_;  // By the directory of the disk.
};

}  // namespace tercet
