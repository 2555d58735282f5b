#include "exchange/run_file.h"

#include <array>
#include <ranges>

#include "exchange/scratch_file.h"

namespace tercet {
namespace {

uint32_t compute_page_checksum(std::span<const RunIndexEntry> entries) { return hash_bytes(view_bytes(entries)); }

std::span<const RunIndexEntry> select_entries(std::span<const RunIndexEntry> entries, Partition begin, Partition end) {
  return {std::ranges::lower_bound(entries, begin, {}, &RunIndexEntry::partition),
          std::ranges::lower_bound(entries, std::max(begin, end), {}, &RunIndexEntry::partition)};
}

void read_page(const File& file, const RunIndexPage& page, std::span<RunIndexEntry> entries) {
  file.read_at(page.offset, view_mutable_bytes(entries));
  if (compute_page_checksum(entries) != page.checksum) {
    throw_error(ErrorCode::kCorrupt, "{} has a corrupt index page at offset={}", file.get_path().string(), page.offset);
  }
}

}  // namespace

void StoredRun::cache_index(MemoryBudget& budget, std::span<const RunIndexEntry> entries) {
  try {
    reservation_ = Reservation(budget, entries.size_bytes());
  } catch (const MemoryLimitError&) {
    return;
  }
  cached_entries_.assign_range(entries);
}

std::shared_ptr<const File> StoredRun::open_file() const {
  std::shared_ptr<const File> file = file_->open_file();
  disable_read_ahead(*file);
  return file;
}

std::vector<RunIndexEntry> StoredRun::read_index() const {
  size_t entry_count = 0;
  for (const RunIndexPage& page : pages_) entry_count += page.entry_count;
  std::vector<RunIndexEntry> entries(entry_count);
  const std::shared_ptr<const File> file = open_file();
  load_into_page_cache(*file, pages_.at(0).offset, view_bytes(entries).size());
  std::span<RunIndexEntry> unread = entries;
  for (const RunIndexPage& page : pages_) {
    read_page(*file, page, unread.first(page.entry_count));
    unread = unread.subspan(page.entry_count);
  }
  return entries;
}

std::vector<FileExtent> StoredRun::find_extents(std::span<const PartitionRange> ranges) const {
  const std::shared_ptr<const File> file = open_file();
  std::vector<RunIndexEntry> matches;
  std::array<RunIndexEntry, RunIndexPage::kMaxEntryCount> page_buffer;
  const RunIndexPage* buffered_page = nullptr;
  for (const PartitionRange& range : ranges) {
    const Partition begin{range.job, range.begin};
    const Partition end{range.job, range.end};
    if (!cached_entries_.empty()) {
      matches.append_range(select_entries(cached_entries_, begin, end));
      continue;
    }
    for (auto page = std::ranges::lower_bound(pages_, begin, {}, &RunIndexPage::last_partition);
         page != pages_.end() && page->first_partition < end; ++page) {
      const std::span entries(page_buffer.data(), page->entry_count);
      if (buffered_page != &*page) read_page(*file, *page, entries);
      buffered_page = &*page;
      matches.append_range(select_entries(entries, begin, end));
    }
  }
  std::ranges::sort(matches, {}, &RunIndexEntry::offset);
  std::vector<FileExtent> extents;
  for (const RunIndexEntry& entry : matches) {
    if (extents.empty() || extents.back().offset + extents.back().size != entry.offset) {
      extents.push_back({.file = file, .offset = entry.offset});
    }
    extents.back().size += entry.size;
  }
  return extents;
}

RunFileWriter::RunFileWriter(MemoryBudget& budget, OutputResources& resources, Path path, const RunFileOptions& options)
    : resources_(resources),
      path_(std::move(path)),
      options_(options),
      buffer_(budget, options.write_bytes, options.max_append_bytes,
              std::bind_front(&RunFileWriter::write_bytes, this)),
      entries_(budget, options.max_entry_count) {}

File& RunFileWriter::open_file() {
  if (!file_) {
    scratch_file_ =
        options_.uses_spare_file ? resources_.spare_file.create_file(path_) : std::make_shared<ScratchFile>(path_);
    file_ = scratch_file_->create_file();
    disable_read_ahead(*file_);
    if (options_.is_direct) set_direct_io(*file_, true);
  }
  return *file_;
}

void RunFileWriter::write_bytes(uint64_t offset, ByteSpan bytes) {
  File& file = open_file();
  if (options_.is_direct && (reinterpret_cast<uintptr_t>(bytes.data()) | bytes.size()) % kDirectIoAlignment != 0) {
    set_direct_io(file, false);
  }
  file.write_at(offset, bytes);
}

void RunFileWriter::finish_append(Partition partition, size_t size) {
  if (entry_count_ == 0 || entries_[entry_count_ - 1].partition != partition) {
    check_invariant(!is_run_full(), "a run exceeds max_entry_count={}", entries_.size());
    entries_[entry_count_++] = {.partition = partition, .offset = buffer_.get_file_size()};
  }
  entries_[entry_count_ - 1].size += size;
  buffer_.finish_append(size);
}

void RunFileWriter::finish_run() {
  const std::span entries(entries_.data(), entry_count_);
  if (entries.empty()) return;
  entry_count_ = 0;
  std::ranges::sort(entries, {}, &RunIndexEntry::partition);
  std::vector<RunIndexPage> pages;
  for (const std::span<const RunIndexEntry> page : std::views::chunk(entries, RunIndexPage::kMaxEntryCount)) {
    pages.push_back({.first_partition = page.front().partition,
                     .last_partition = page.back().partition,
                     .offset = buffer_.get_file_size(),
                     .entry_count = static_cast<uint32_t>(page.size()),
                     .checksum = compute_page_checksum(page)});
    std::ranges::copy(view_bytes(page), buffer_.start_append());
    buffer_.finish_append(page.size_bytes());
  }
  open_file();
  runs_.emplace_back(scratch_file_, std::move(pages), options_.is_direct).cache_index(resources_.index_budget, entries);
}

std::vector<StoredRun> RunFileWriter::finish_file() {
  finish_run();
  buffer_.flush_bytes();
  if (options_.is_direct && file_) set_direct_io(*file_, false);
  if (options_.uses_spare_file && file_) file_->set_size(buffer_.get_file_size());
  file_.reset();
  scratch_file_.reset();
  return std::move(runs_);
}

}  // namespace tercet
