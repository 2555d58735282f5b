#include "worker/summary_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "base/number.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

// A missing directory is empty.
std::vector<Path> list_directory(const Path& directory) {
  std::error_code error;
  return {fs::directory_iterator(directory, error), fs::directory_iterator()};
}

}  // namespace

void SummaryFiles::PageIndex::add_page(const SummaryPageHeader& header) {
  const uint32_t size = sizeof(header) + header.size;
  pages.push_back({{header.summary_index, header.partition_index},
                   header.nonce,
                   header.page_index,
                   header.is_last != 0,
                   size,
                   end_offset});
  end_offset += size;
  is_sorted = false;
}

std::vector<SummaryFiles::PageLocation> SummaryFiles::PageIndex::find_pages(std::pair<uint32_t, uint32_t> partition) {
  if (!std::exchange(is_sorted, true)) std::ranges::sort(pages);
  std::vector<PageLocation> found;
  for (const PageLocation& page : std::ranges::equal_range(pages, partition, {}, &PageLocation::partition)) {
    if (!found.empty() && found.back().nonce != page.nonce) found.clear();
    if (page.page_index != found.size()) continue;  // A request was repeated, or lost.
    found.push_back(page);
    if (page.is_last) return found;
  }
  return {};
}

Path SummaryFiles::get_writer_directory(uint64_t writer_id) const {
  return directory_ / format_text("{:016x}", writer_id);
}

SummaryFiles::PageIndex& SummaryFiles::get_index(const File& file) {
  if (!indexes_.contains(file.get_path())) {
    size_t page_count = 0;
    std::erase_if(indexes_,
                  [&](const auto& entry) { return (page_count += 1 + entry.second.pages.size()) > max_page_count_; });
  }
  PageIndex& index = indexes_[file.get_path()];
  const uint64_t file_size = file.get_size();
  if (index.file_size == file_size) return index;
  PageIndex read_index{.file_size = file_size};
  for (SummaryPageHeader header; read_index.end_offset + sizeof(header) <= file_size; read_index.add_page(header)) {
    file.read_at(read_index.end_offset, view_mutable_bytes(std::span(&header, 1)));
    if (!header.is_plausible() || read_index.end_offset + sizeof(header) + header.size > file_size) break;
  }
  return index = std::move(read_index);
}

bool SummaryFiles::has_set(uint64_t writer_id, uint32_t set_index) const {
  std::error_code error;
  return fs::exists(get_writer_directory(writer_id) / std::to_string(set_index), error);
}

File SummaryFiles::open_set(uint64_t writer_id, uint32_t set_index) const {
  const Path writer_directory = get_writer_directory(writer_id);
  if (!fs::exists(writer_directory)) fs::create_directory(writer_directory);
  return {writer_directory / std::to_string(set_index), O_RDWR | O_CREAT};
}

void SummaryFiles::append_pages(uint64_t writer_id, ByteSpan pages) {
  std::map<uint32_t, std::vector<SummaryPageView>> set_pages;
  for (const SummaryPageView& page : split_summary_pages(pages)) set_pages[page.header.set_index].push_back(page);
  const std::scoped_lock lock(mutex_);
  for (const auto& [set_index, views] : set_pages) {
    File file = open_set(writer_id, set_index);
    PageIndex& index = get_index(file);
    const auto are_adjacent = [](const SummaryPageView& left, const SummaryPageView& right) {
      return left.bytes.data() + left.bytes.size() == right.bytes.data();
    };
    for (const auto run : std::views::chunk_by(views, are_adjacent)) {
      file.write_at(index.end_offset, {run.front().bytes.data(), run.back().bytes.data() + run.back().bytes.size()});
      for (const SummaryPageView& page : run) index.add_page(page.header);
      index.file_size = std::max(index.file_size, index.end_offset);
    }
  }
}

std::vector<FileExtent> SummaryFiles::find_pages(const SummaryPartitionName& name) {
  const std::scoped_lock lock(mutex_);
  const auto file = std::make_shared<const File>(
      File::open_for_reading(get_writer_directory(name.id.writer_id) / std::to_string(name.set_index)));
  std::vector<FileExtent> extents;
  for (const PageLocation& page : get_index(*file).find_pages({name.id.index, name.partition_index}))
    extents.push_back({file, page.offset, page.size});
  return extents;
}

std::vector<uint64_t> SummaryFiles::list_writers() const {
  std::vector<uint64_t> ids;
  for (const Path& path : list_directory(directory_)) {
    if (const auto id = try_parse_number<uint64_t>(path.filename().string(), 16)) ids.push_back(*id);
  }
  return ids;
}

void SummaryFiles::delete_partitions(uint64_t writer_id, const PagePredicate& is_deleted) {
  const Path new_path = get_writer_directory(writer_id) / "new";
  fs::remove(new_path);
  for (const Path& path : list_directory(get_writer_directory(writer_id))) {
    const File file = File::open_for_reading(path);
    std::unique_lock lock(mutex_);
    PageIndex index = get_index(file);
    lock.unlock();
    std::vector<PageLocation> kept_pages;
    for (const auto& partition :
         std::set(std::from_range, std::views::transform(index.pages, &PageLocation::partition))) {
      const std::vector<PageLocation> pages = index.find_pages(partition);
      if (std::ranges::none_of(pages, std::bind_front(is_deleted, std::cref(file)))) kept_pages.append_range(pages);
    }
    if (!kept_pages.empty()) {
      if (kept_pages.size() == index.pages.size() && index.end_offset == index.file_size) continue;
      File new_file = File::create_file(new_path);
      Bytes buffer;
      for (uint64_t offset = 0; const PageLocation& page : kept_pages) {
        buffer.resize(page.size);
        file.read_at(page.offset, buffer);
        new_file.write_at(std::exchange(offset, offset + page.size), buffer);
      }
    }
    lock.lock();
    indexes_.erase(path);
    kept_pages.empty() ? static_cast<void>(fs::remove(path)) : fs::rename(new_path, path);
  }
}

void SummaryFiles::delete_summaries(uint64_t writer_id, std::span<const uint32_t> live_indexes) {
  delete_partitions(writer_id, [&](const File& /*file*/, const PageLocation& page) {
    return !std::ranges::binary_search(live_indexes, page.partition.first);
  });
  if (live_indexes.empty()) fs::remove(get_writer_directory(writer_id));
}

void SummaryFiles::scrub_summaries(uint64_t writer_id) {
  SummaryPage buffer(get_unlimited_budget());
  delete_partitions(writer_id, [&](const File& file, const PageLocation& page) {
    try {
      uint64_t offset = page.offset;
      buffer.read_page(writer_id, [&](MutableByteSpan output) {
        file.read_at(std::exchange(offset, offset + output.size()), output);
      });
      return false;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kCorrupt) throw;
      spdlog::warn("summary_damaged path={:?} error={:?}", file.get_path().string(), std::string_view(error.what()));
      return true;
    }
  });
}

}  // namespace tercet
