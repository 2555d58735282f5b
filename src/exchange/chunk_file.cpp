#include "exchange/chunk_file.h"

#include <unistd.h>

#include "base/write_pacing.h"

namespace tercet {
namespace {

constexpr size_t kWriteAlignment = 128 * kKiB;
constexpr size_t kMaxFrameBytes = get_framed_size(kMaxChunkBytes);
constexpr size_t kRunEntryCount = 8192;
static_assert(kRunEntryCount * sizeof(ChunkIndexEntry) <= kMaxFrameBytes);
static_assert(kWriteAlignment + kMaxFrameBytes + kRunEntryCount * sizeof(ChunkIndexEntry) <= ChunkWriter::kMemoryBytes);

}  // namespace

std::shared_ptr<File> create_scratch_file(const Path& path) {
  return {new File(File::create_file(path)), [](File* file) {
            if (unlink(file->get_path().c_str()) == 0) truncate_in_steps(file->get_descriptor());
            delete file;
          }};
}

ChunkFile::ChunkFile(MemoryBudget& budget, const Path& path, uint64_t parameter_hash, TaskOutput& output)
    : file_(create_scratch_file(path)),
      parameter_hash_(parameter_hash),
      output_(output),
      buffer_(budget, kWriteAlignment, kMaxFrameBytes,
              [this](uint64_t offset, ByteSpan bytes) { file_->write_at(offset, bytes); }),
      entries_(budget, kRunEntryCount) {}

uint8_t* ChunkFile::start_chunk(size_t max_size) {
  check_invariant(max_size <= kMaxChunkBytes, "max_size={} exceeds kMaxChunkBytes={}", max_size, kMaxChunkBytes);
  return buffer_.start_append() + sizeof(ChunkHeader);
}

void ChunkFile::finish_chunk(Partition partition, size_t size) {
  uint8_t* frame = buffer_.start_append();
  const size_t framed_size = get_framed_size(size);
  const ChunkHeader header{partition, static_cast<uint32_t>(size),
                           compute_chunk_checksum(parameter_hash_, partition, {frame + sizeof(header), size})};
  std::memcpy(frame, &header, sizeof(header));
  if (entry_count_ == 0 || entries_[entry_count_ - 1].partition != partition) {
    entries_[entry_count_++] = {partition, buffer_.get_file_size(), 0};
  }
  entries_[entry_count_ - 1].size += framed_size;
  buffer_.finish_append(framed_size);
  if (entry_count_ == entries_.size()) publish_chunks();
}

void ChunkFile::publish_chunks() {
  const std::span entries(entries_.data(), std::exchange(entry_count_, 0));
  if (entries.empty()) return;
  std::ranges::sort(entries, {}, &ChunkIndexEntry::partition);
  for (const ChunkIndexEntry& entry : entries) written_bytes_[entry.partition.job] += entry.size;
  ChunkRun run{file_};
  for (size_t begin = 0; begin < entries.size(); begin += ChunkRun::kPageEntryCount) {
    const auto page = entries.subspan(begin, std::min(ChunkRun::kPageEntryCount, entries.size() - begin));
    run.pages.push_back({page.front().partition, page.back().partition,
                         buffer_.get_file_size() + begin * sizeof(ChunkIndexEntry), static_cast<uint32_t>(page.size()),
                         static_cast<uint32_t>(hash_bytes(view_bytes(page)))});
  }
  std::ranges::copy(view_bytes(entries), buffer_.start_append());
  buffer_.finish_append(entries.size_bytes());
  buffer_.flush_bytes();
  output_.add_run(std::move(run));
}

const std::map<JobIndex, uint64_t>& ChunkFile::finish_file() {
  publish_chunks();
  return written_bytes_;
}

}  // namespace tercet
