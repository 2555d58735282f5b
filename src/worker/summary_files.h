#pragma once

#include <map>
#include <mutex>

#include "rpc/server.h"
#include "task/summary_file.h"

namespace tercet {

// The summaries on a worker's disk. The file WRITER/SET has the pages of a set in their order of arrival. It is not
// synced, since a damaged summary is recomputed. Thread-safe.
class SummaryFiles {
 public:
  // Remembers where about `max_page_count` pages are.
  SummaryFiles(Path directory, size_t max_page_count)
      : directory_(std::move(directory)), max_page_count_(max_page_count) {}

  bool has_set(uint64_t writer_id, uint32_t set_index) const;
  // Creates the file if it is missing. The constructor's `directory` must exist.
  File open_set(uint64_t writer_id, uint32_t set_index) const;
  // `pages` may be of several sets.
  void append_pages(uint64_t writer_id, ByteSpan pages);
  // Returns the pages of one attempt that finished the partition, or none.
  std::vector<FileExtent> find_pages(const SummaryPartitionName& name);

  std::vector<uint64_t> list_writers() const;
  // Deletes all but the finished partitions of the ascending `live_indexes`. The writer must have ended.
  void delete_summaries(uint64_t writer_id, std::span<const uint32_t> live_indexes);
  // Deletes the partitions that have a damaged page. The writer must have ended.
  void scrub_summaries(uint64_t writer_id);

 private:
  struct PageLocation {
    std::pair<uint32_t, uint32_t> partition;  // The summary's index, and the partition's.
    uint64_t nonce = 0;
    uint32_t page_index = 0;
    bool is_last = false;
    uint32_t size = 0;
    uint64_t offset = 0;
    auto operator<=>(const PageLocation&) const = default;
  };
  struct PageIndex {
    uint64_t file_size = 0;
    uint64_t end_offset = 0;  // Of the last whole page.
    bool is_sorted = false;
    std::vector<PageLocation> pages;

    void add_page(const SummaryPageHeader& header);
    std::vector<PageLocation> find_pages(std::pair<uint32_t, uint32_t> partition);
  };
  using PagePredicate = std::function<bool(const File&, const PageLocation&)>;

  Path get_writer_directory(uint64_t writer_id) const;
  // Reads the headers of `file`, unless it has the size that is remembered. The caller holds `mutex_`.
  PageIndex& get_index(const File& file);
  void delete_partitions(uint64_t writer_id, const PagePredicate& is_deleted);

  const Path directory_;
  const size_t max_page_count_;
  std::mutex mutex_;  // Held while a file is appended to, replaced or indexed.
  std::map<std::string, PageIndex> indexes_;
};

}  // namespace tercet
