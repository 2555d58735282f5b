#include "worker/disk_summaries.h"

#include <ranges>

#include "worker/storage/disk_root.h"
#include "worker/storage/disk_set.h"

namespace tercet {
namespace {

constexpr const char* kDirectoryName = "summaries";

}  // namespace

SummaryFiles& DiskSummaries::get_files(const Disk& disk) {
  const std::scoped_lock lock(mutex_);
  return files_
      .try_emplace(disk.directory, disk.directory / kDirectoryName, max_page_count_ / disks_.get_configured_count())
      .first->second;
}

std::shared_ptr<Disk> DiskSummaries::find_disk(uint64_t writer_id, uint32_t set_index) {
  const DiskList disks = disks_.list_disks();
  for (const std::shared_ptr<Disk>& disk : disks) {
    if (disks.size() == 1 || get_files(*disk).has_set(writer_id, set_index)) return disk;
  }
  return nullptr;
}

SummaryFiles& DiskSummaries::open_set(uint64_t writer_id, uint32_t set_index) {
  const std::scoped_lock lock(creation_mutex_);
  const std::shared_ptr<Disk> current_disk = find_disk(writer_id, set_index);
  const std::shared_ptr<Disk> disk = current_disk ? current_disk : disks_.choose_disk(DiskUse::kSummaries);
  create_root_directory(disk->root, kDirectoryName);
  SummaryFiles& files = get_files(*disk);
  if (!current_disk) files.open_set(writer_id, set_index);
  return files;
}

void DiskSummaries::append_pages(uint64_t writer_id, ByteSpan pages) {
  const auto have_same_set = [](const SummaryPageView& left, const SummaryPageView& right) {
    return left.header.set_index == right.header.set_index;
  };
  if (disks_.get_configured_count() == 1) return open_set(writer_id, 0).append_pages(writer_id, pages);
  const std::vector<SummaryPageView> views = split_summary_pages(pages);
  for (const auto run : std::views::chunk_by(views, have_same_set)) {
    open_set(writer_id, run.front().header.set_index)
        .append_pages(writer_id, {run.front().bytes.data(), run.back().bytes.data() + run.back().bytes.size()});
  }
}

std::vector<FileExtent> DiskSummaries::find_pages(const SummaryPartitionName& name) {
  const std::shared_ptr<Disk> disk = find_disk(name.id.writer_id, name.set_index);
  return disk ? get_files(*disk).find_pages(name) : std::vector<FileExtent>();
}

std::vector<uint64_t> DiskSummaries::list_writers() {
  std::set<uint64_t> ids;
  for (const std::shared_ptr<Disk>& disk : disks_.list_disks()) ids.insert_range(get_files(*disk).list_writers());
  return {std::from_range, ids};
}

// A full or read-only disk must not keep the others from deleting.
void DiskSummaries::delete_summaries(uint64_t writer_id, std::span<const uint32_t> live_indexes) {
  std::exception_ptr failure;
  for (const std::shared_ptr<Disk>& disk : disks_.list_disks()) {
    try {
      get_files(*disk).delete_summaries(writer_id, live_indexes);
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);
}

void DiskSummaries::scrub_summaries(uint64_t writer_id) {
  for (const std::shared_ptr<Disk>& disk : disks_.list_disks()) get_files(*disk).scrub_summaries(writer_id);
}

}  // namespace tercet
