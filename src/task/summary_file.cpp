#include "task/summary_file.h"

#include <cstring>

#include "base/error.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr size_t get_framed_size(size_t size) {
  return (1 + divide_rounding_up(size, sizeof(uint64_t))) * sizeof(uint64_t);
}

uint64_t compute_checksum(uint64_t writer_id, ByteSpan page) {
  return hash_bytes(page.subspan(sizeof(SummaryPageHeader::checksum)), writer_id);
}

}  // namespace

std::vector<SummaryPageView> split_summary_pages(ByteSpan pages) {
  std::vector<SummaryPageView> views;
  while (!pages.empty()) {
    SummaryPageHeader header;
    if (pages.size() >= sizeof(header)) std::memcpy(&header, pages.data(), sizeof(header));
    const size_t size = sizeof(header) + header.size;
    if (!header.is_plausible() || size > pages.size())
      throw_error(ErrorCode::kCorrupt, "the last {} bytes are no summary page", pages.size());
    views.push_back({header, pages.first(size)});
    pages = pages.subspan(size);
  }
  return views;
}

bool SummaryPage::try_append_chunk(ByteSpan chunk) {
  const uint64_t size = chunk.size();
  check_invariant(size <= kMaxChunkBytes, "a summary chunk has {} bytes, above {}", size, kMaxChunkBytes);
  const size_t end = size_ + get_framed_size(size);
  if (end > kMaxSummaryPageBytes) return false;
  std::memcpy(&buffer_[size_], &size, sizeof(size));
  std::fill(std::ranges::copy(chunk, buffer_.data() + size_ + sizeof(size)).out, buffer_.data() + end, 0);
  size_ = end;
  return true;
}

ByteSpan SummaryPage::finish_page(uint64_t writer_id, SummaryPageHeader header) {
  const ByteSpan page(buffer_.data(), std::exchange(size_, sizeof(header)));
  header.size = page.size() - sizeof(header);
  std::memcpy(buffer_.data(), &header, sizeof(header));
  header.checksum = compute_checksum(writer_id, page);
  std::memcpy(buffer_.data(), &header, sizeof(header));
  return page;
}

SummaryPageHeader SummaryPage::read_page(uint64_t writer_id, const ByteSource& source) {
  SummaryPageHeader header;
  size_ = sizeof(header);
  source({buffer_.data(), size_});
  std::memcpy(&header, buffer_.data(), size_);
  const bool has_valid_size = header.is_plausible();
  if (has_valid_size) source({buffer_.data() + size_, header.size});
  if (!has_valid_size || header.checksum != compute_checksum(writer_id, {buffer_.data(), size_ + header.size})) {
    throw_error(ErrorCode::kCorrupt, "a summary page of writer {:016x} fails its checksum", writer_id);
  }
  size_ += header.size;
  return header;
}

void SummaryPage::visit_chunks(const std::function<void(ByteSpan)>& visit) const {
  uint64_t size = 0;
  for (size_t offset = sizeof(SummaryPageHeader); offset < size_; offset += get_framed_size(size)) {
    std::memcpy(&size, &buffer_[offset], sizeof(size));
    visit({buffer_.data() + offset + sizeof(size), size});
  }
}

}  // namespace tercet
