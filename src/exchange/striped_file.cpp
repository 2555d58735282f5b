#include "exchange/striped_file.h"

#include <ranges>

#include "base/parallel.h"

namespace tercet {
namespace {

struct StripePiece {
  size_t file_index = 0;
  uint64_t file_offset = 0;
  uint64_t range_offset = 0;
  uint64_t size = 0;
};

std::vector<StripePiece> split_range(size_t file_count, uint64_t stripe_bytes, uint64_t offset, uint64_t size) {
  std::vector<StripePiece> pieces;
  for (uint64_t position = offset; position < offset + size; position += pieces.back().size) {
    const uint64_t stripe_index = position / stripe_bytes;
    const uint64_t stripe_offset = position % stripe_bytes;
    pieces.push_back({.file_index = stripe_index % file_count,
                      .file_offset = stripe_index / file_count * stripe_bytes + stripe_offset,
                      .range_offset = position - offset,
                      .size = std::min(stripe_bytes - stripe_offset, offset + size - position)});
  }
  return pieces;
}

}  // namespace

std::vector<StripeReader::Extent> StripeReader::map_range(uint64_t offset, uint64_t size) {
  std::vector<Extent> extents;
  for (const StripePiece& piece : split_range(file_.files.size(), file_.stripe_bytes, offset, size)) {
    ScratchFile& scratch_file = *file_.files[piece.file_index];
    std::shared_ptr<const File>& file = open_files_[piece.file_index];
    if (!file) {
      file = scratch_file.open_file();
      disable_read_ahead(*file);
    }
    extents.push_back({{file, piece.file_offset, piece.size}, &scratch_file});
  }
  return extents;
}

void StripeReader::read_at(uint64_t offset, MutableByteSpan output) {
  for (const Extent& extent : map_range(offset, output.size())) {
    extent.file->read_at(extent.offset, output.first(extent.size));
    output = output.subspan(extent.size);
  }
}

void write_stripes(std::span<const std::shared_ptr<File>> open_files, uint64_t stripe_bytes, uint64_t offset,
                   ByteSpan bytes) {
  const std::vector<StripePiece> pieces = split_range(open_files.size(), stripe_bytes, offset, bytes.size());
  const bool is_lowered = is_thread_priority_lowered();
  run_in_parallel(std::clamp<size_t>(pieces.size(), 1, open_files.size()), [&](size_t thread_index) {
    if (is_lowered && thread_index > 0) set_writer_priority();
    for (const StripePiece& piece : pieces | std::views::drop(thread_index) | std::views::stride(open_files.size()))
      open_files[piece.file_index]->write_at(piece.file_offset, bytes.subspan(piece.range_offset, piece.size));
  });
}

}  // namespace tercet
