#include "exchange/run_file.h"

#include <array>
#include <ranges>

#include "exchange/scratch_file.h"

namespace tercet {
namespace {

constexpr size_t kMinStripeBytes = 128 * kKiB;

uint32_t compute_page_checksum(std::span<const RunIndexEntry> entries) { return hash_bytes(view_bytes(entries)); }

std::span<const RunIndexEntry> select_entries(std::span<const RunIndexEntry> entries, Partition begin, Partition end) {
  return {std::ranges::lower_bound(entries, begin, {}, &RunIndexEntry::partition),
          std::ranges::lower_bound(entries, std::max(begin, end), {}, &RunIndexEntry::partition)};
}

void read_page(StripeReader& file, const RunIndexPage& page, std::span<RunIndexEntry> entries) {
  file.read_at(page.offset, view_mutable_bytes(entries));
  if (compute_page_checksum(entries) != page.checksum) {
    throw_error(ErrorCode::kCorrupt, "{} has a corrupt index page at offset={}",
                file.map_range(page.offset, 1).front().file->get_path().string(), page.offset);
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

std::vector<RunIndexEntry> StoredRun::read_index() const {
  size_t entry_count = 0;
  for (const RunIndexPage& page : pages_) entry_count += page.entry_count;
  std::vector<RunIndexEntry> entries(entry_count);
  StripeReader file(*file_);
  for (const FileExtent& extent : file.map_range(pages_.at(0).offset, view_bytes(entries).size()))
    load_into_page_cache(*extent.file, extent.offset, extent.size);
  std::span<RunIndexEntry> unread = entries;
  for (const RunIndexPage& page : pages_) {
    read_page(file, page, unread.first(page.entry_count));
    unread = unread.subspan(page.entry_count);
  }
  return entries;
}

std::vector<StripeReader::Extent> StoredRun::find_extents(std::span<const PartitionRange> ranges) const {
  StripeReader file(*file_);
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
      if (buffered_page != &*page) read_page(file, *page, entries);
      buffered_page = &*page;
      matches.append_range(select_entries(entries, begin, end));
    }
  }
  std::ranges::sort(matches, {}, &RunIndexEntry::offset);
  const auto are_adjacent = [](const RunIndexEntry& left, const RunIndexEntry& right) {
    return left.offset + left.size == right.offset;
  };
  std::vector<StripeReader::Extent> extents;
  for (const auto entries : std::views::chunk_by(matches, are_adjacent)) {
    const uint64_t offset = entries.front().offset;
    extents.append_range(file.map_range(offset, entries.back().offset + entries.back().size - offset));
  }
  return extents;
}

std::set<Path> list_run_files(std::span<const StoredRun> runs) {
  std::set<Path> paths;
  for (const StoredRun& run : runs) {
    for (const std::shared_ptr<ScratchFile>& file : run.get_file().files) paths.insert(file->get_path());
  }
  return paths;
}

uint64_t sum_file_sizes(std::span<const StoredRun> runs) {
  uint64_t size = 0;
  for (const Path& path : list_run_files(runs)) size += std::filesystem::file_size(path);
  return size;
}

RunFileWriter::RunFileWriter(MemoryBudget& budget, OutputResources& resources, std::string file_name,
                             const RunFileOptions& options)
    : resources_(resources),
      file_name_(std::move(file_name)),
      options_(options),
      buffer_(budget, options.write_bytes, options.max_append_bytes,
              std::bind_front(&RunFileWriter::write_bytes, this)),
      entries_(budget, options.max_entry_count) {}

// A file can take most of the free space, so it uses all disks, however small its writes. A large write has about one
// stripe for each disk.
void RunFileWriter::create_files(uint64_t size) {
  if (!striped_file_) {
    directories_ = resources_.choose_directories(SIZE_MAX);
    striped_file_ = std::make_shared<StripedFile>();
    if (directories_.size() > 1) {
      const uint64_t block_count = divide_rounding_up(options_.write_bytes, directories_.size() * kDirectIoAlignment);
      striped_file_->stripe_bytes = std::max<uint64_t>(block_count * kDirectIoAlignment, kMinStripeBytes);
      options_.uses_spare_file = false;
    }
  }
  const size_t file_count =
      std::clamp<uint64_t>(divide_rounding_up(size, striped_file_->stripe_bytes), 1, directories_.size());
  while (files_.size() < file_count) {
    // A directory can occur several times.
    const Path path =
        directories_[files_.size()] / (files_.empty() ? file_name_ : format_text("{}.{}", file_name_, files_.size()));
    auto scratch_file =
        options_.uses_spare_file ? resources_.spare_file.create_file(path) : std::make_shared<ScratchFile>(path);
    const File& file = *files_.emplace_back(scratch_file->create_file());
    striped_file_->files.push_back(std::move(scratch_file));
    disable_read_ahead(file);
    if (options_.is_direct) set_direct_io(file, true);
  }
}

void RunFileWriter::write_bytes(uint64_t offset, ByteSpan bytes) {
  create_files(offset + bytes.size());
  if (options_.is_direct && (reinterpret_cast<uintptr_t>(bytes.data()) | bytes.size()) % kDirectIoAlignment != 0) {
    for (const std::shared_ptr<File>& file : files_) set_direct_io(*file, false);
  }
  write_stripes(files_, striped_file_->stripe_bytes, offset, bytes);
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
  create_files(0);
  runs_.emplace_back(striped_file_, std::move(pages), options_.is_direct).cache_index(resources_.index_budget, entries);
}

std::vector<StoredRun> RunFileWriter::finish_file() {
  finish_run();
  buffer_.flush_bytes();
  for (const std::shared_ptr<File>& file : std::exchange(files_, {})) {
    if (options_.is_direct) set_direct_io(*file, false);
    if (options_.uses_spare_file) file->set_size(buffer_.get_file_size());
  }
  striped_file_.reset();
  return std::move(runs_);
}

}  // namespace tercet
