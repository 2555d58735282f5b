#include "exchange/attempt_output.h"

#include <map>

#include "base/program_version.h"
#include "base/resource_meter.h"
#include "exchange/scratch_file.h"
#include "rpc/wire.h"

namespace tercet {
namespace {

// Bounds what waits in the page cache for one reader.
constexpr uint64_t kMaxResponseBytes = 16 * kMiB;
// Bounds the time between two signs of progress on a slow disk.
constexpr uint64_t kMaxDiskReadBytes = 2 * kMiB;

// Exceeds the largest stream that a reader receives whole.
constexpr uint64_t kMaxAnnouncedBytes = kMiB;

struct SavedRun {
  std::vector<std::string> paths;  // Relative to the directory of the manifest.
  uint64_t stripe_bytes = 0;
  std::vector<RunIndexPage> pages;
};

struct OutputManifest {
  Coverage coverage;
  std::vector<SavedRun> runs;
  Bytes status;
  std::vector<PartitionRange> omitted_partitions;
};

struct ManifestFile {
  uint64_t checksum = 0;
  Bytes manifest;
};

// The seed rejects the outputs of another release.
uint64_t compute_manifest_checksum(ByteSpan manifest) {
  return hash_bytes(manifest, hash_bytes(view_bytes(kProgramVersion.release)));
}

}  // namespace

// Fails once the run has left memory. The reader then asks for the rest of the stream, and gets it from the file.
class AttemptOutput::ResidentChunks final : public PayloadSource {
 public:
  ResidentChunks(std::shared_ptr<const AttemptOutput> output, std::vector<PageChainReader> chains,
                 const ReadChunksRequest& request)
      : output_(std::move(output)), start_offset_(request.position.offset), max_size_(request.max_bytes) {
    for (PageChainReader& chain : chains) {
      while (chain.get_remaining_size() > 0) {
        pages_.push_back(chain.read_some(chain.get_remaining_size()));
        offsets_.push_back(offsets_.back() + pages_.back().size());
      }
    }
  }

  uint64_t get_size() const override { return std::min(get_remaining_stream_size(), max_size_); }
  uint64_t get_remaining_stream_size() const { return offsets_.back() - std::min(offsets_.back(), start_offset_); }

  void read_at(uint64_t offset, MutableByteSpan output) const override {
    const std::shared_lock lock(output_->mutex_);
    if (!output_->buffer_) throw Error(ErrorCode::kUnavailable, "the output has left memory during the response");
    offset += start_offset_;
    for (size_t page = std::ranges::upper_bound(offsets_, offset) - offsets_.begin() - 1; !output.empty(); ++page) {
      ByteSpan bytes = pages_[page].subspan(offset - offsets_[page]);
      const size_t size = move_bytes(bytes, output);
      output = output.subspan(size);
      offset += size;
    }
  }

 private:
  std::shared_ptr<const AttemptOutput> output_;
  uint64_t start_offset_;
  uint64_t max_size_;
  std::vector<ByteSpan> pages_;
  std::vector<uint64_t> offsets_ = {0};  // Of each page, and of the end.
};

std::string AttemptOutput::get_file_name(size_t file_index) const {
  return format_text("{}-{}.chunks", path_prefix_.filename().string(), file_index);
}

std::set<Path> AttemptOutput::list_files() const {
  const std::shared_lock lock(mutex_);
  return list_run_files(runs_);
}

void AttemptOutput::publish_output(const Coverage& coverage, std::vector<StoredRun> runs,
                                   std::unique_ptr<RunBuffer> buffer) {
  const std::scoped_lock lock(mutex_);
  coverage_ = coverage;
  runs_ = std::move(runs);
  buffer_ = std::move(buffer);
  resident_bytes_ = buffer_ ? buffer_->get_resident_bytes() : 0;
}

LoadedChunks AttemptOutput::load_chunks(const ReadChunksRequest& request,
                                        const std::function<bool()>& should_continue) const {
  const std::shared_lock lock(mutex_);
  if (!coverage_) throw_error(ErrorCode::kNotFound, "attempt {:016x} has no finished output", request.attempt_id);
  const auto is_range_omitted = [&](const PartitionRange& range) { return overlaps_any(omitted_partitions_, range); };
  if (std::ranges::any_of(request.ranges, is_range_omitted)) return {.response = {.is_last = true}};
  LoadedChunks chunks{.response = {.is_last = true, .is_from_file = !buffer_, .coverage = *coverage_}};
  if (buffer_) {
    const auto source =
        std::make_shared<ResidentChunks>(shared_from_this(), buffer_->open_chains(request.ranges), request);
    chunks.payload.source = source;
    chunks.response.further_size = source->get_remaining_stream_size() - source->get_size();
    chunks.response.is_last = chunks.response.further_size == 0;
    chunks.response.next_position.offset = request.position.offset + source->get_size();
    return chunks;
  }
  const IoScope io_scope(IoKind::kDisk);
  const auto reads = std::make_shared<DirectReads>(resources_.read_pool);
  uint64_t payload_size = 0;
  // A response consists either of direct reads or of cached extents.
  const std::optional<FetchPosition> end =
      visit_extents(request, [&](const StoredRun& run, const StripeReader::Extent& extent) {
        if (payload_size >= kMaxResponseBytes || (payload_size > 0 && !should_continue())) return false;
        payload_size += extent.size;
        const auto direct_file =
            chunks.payload.extents.empty() && run.is_direct() ? extent.scratch_file->open_direct_file() : nullptr;
        if (direct_file != nullptr && reads->try_add_read(direct_file, extent.offset, extent.size)) return true;
        if (reads->has_reads()) return false;
        load_into_page_cache(*extent.file, extent.offset, extent.size);
        chunks.payload.extents.push_back(extent);
        return true;
      });
  chunks.response.is_last = !end;
  chunks.response.next_position = end.value_or(FetchPosition{});
  if (end && payload_size == request.max_bytes) {
    uint64_t size = 0;
    const auto add_size = [&](const StoredRun&, const FileExtent& extent) {
      return (size += extent.size) <= kMaxAnnouncedBytes;
    };
    if (!visit_extents({.ranges = request.ranges, .position = *end}, add_size)) chunks.response.further_size = size;
  }
  chunks.read_count = reads->get_read_count() + chunks.payload.extents.size();
  if (reads->has_reads()) {
    chunks.payload.spans = reads->execute_reads();
    chunks.payload.owner = reads;
  }
  return chunks;
}

std::optional<FetchPosition> AttemptOutput::visit_extents(
    const ReadChunksRequest& request,
    const std::function<bool(const StoredRun&, const StripeReader::Extent&)>& try_add_extent) const {
  uint64_t skipped_size = request.position.offset;
  uint64_t allowed_size = request.max_bytes;
  for (uint32_t run_index = request.position.run_index; run_index < runs_.size(); ++run_index) {
    uint64_t run_offset = 0;
    for (const StripeReader::Extent& extent : runs_[run_index].find_extents(request.ranges)) {
      for (uint64_t offset = skipped_size; offset < extent.size;) {
        const uint64_t size = std::min({extent.size - offset, kMaxDiskReadBytes, allowed_size});
        if (size == 0 ||
            !try_add_extent(runs_[run_index], {{extent.file, extent.offset + offset, size}, extent.scratch_file})) {
          return FetchPosition{.run_index = run_index, .offset = run_offset + offset};
        }
        offset += size;
        allowed_size -= size;
      }
      skipped_size -= std::min(skipped_size, extent.size);
      run_offset += extent.size;
    }
  }
  return std::nullopt;
}

uint64_t AttemptOutput::evict_resident_run() {
  if (resident_bytes_ == 0) return 0;
  std::vector<StoredRun> runs = buffer_->write_remaining_runs();
  const uint64_t size = sum_file_sizes(runs);
  publish_output(coverage_.value(), std::move(runs), nullptr);
  return size;
}

void AttemptOutput::drop_resident_run() {
  if (resident_bytes_ == 0) return;
  const std::scoped_lock lock(mutex_);
  coverage_.reset();
  buffer_.reset();
  resident_bytes_ = 0;
}

void AttemptOutput::save_manifest(Bytes status) {
  OutputManifest manifest{.status = std::move(status), .omitted_partitions = omitted_partitions_};
  {
    const std::shared_lock lock(mutex_);
    if (buffer_ || !coverage_) return;
    manifest.coverage = *coverage_;
    for (const StoredRun& run : runs_) {
      SavedRun& saved =
          manifest.runs.emplace_back(SavedRun{.stripe_bytes = run.get_file().stripe_bytes, .pages = run.get_pages()});
      for (const std::shared_ptr<ScratchFile>& file : run.get_file().files)
        saved.paths.push_back(file->get_path().lexically_relative(path_prefix_.parent_path()));
    }
  }
  Bytes bytes = encode_message(manifest);
  const uint64_t checksum = compute_manifest_checksum(bytes);
  if (!manifest_file_) manifest_file_ = std::make_shared<ScratchFile>(get_manifest_path());
  bytes = encode_message(ManifestFile{checksum, std::move(bytes)});
  manifest_file_->create_file()->write_at(0, bytes);
}

Bytes AttemptOutput::load_manifest(std::span<const Path> directories) {
  manifest_file_ = std::make_shared<ScratchFile>(get_manifest_path());
  const auto [checksum, bytes] = decode_message<ManifestFile>(view_bytes(read_file(get_manifest_path())));
  if (checksum != compute_manifest_checksum(bytes)) {
    throw_error(ErrorCode::kCorrupt, "{} has a wrong checksum", get_manifest_path().string());
  }
  auto manifest = decode_message<OutputManifest>(bytes);
  std::map<std::string, std::shared_ptr<StripedFile>> files;
  std::vector<StoredRun> runs;
  for (auto& [paths, stripe_bytes, pages] : manifest.runs) {
    std::shared_ptr<StripedFile>& file = files[paths.at(0)];
    if (!file) file = std::make_shared<StripedFile>(StripedFile{.stripe_bytes = stripe_bytes});
    while (file->files.size() < paths.size()) {
      const Path path = (path_prefix_.parent_path() / paths[file->files.size()]).lexically_normal();
      if (!std::ranges::contains(directories, path.parent_path()))
        throw_error(ErrorCode::kNotFound, "the disk of {} is not in use", path.string());
      file->files.push_back(std::make_shared<ScratchFile>(path));
    }
    StoredRun& run = runs.emplace_back(file, std::move(pages));
    run.cache_index(resources_.index_budget, run.read_index());
  }
  omit_partitions(std::move(manifest.omitted_partitions));
  publish_output(manifest.coverage, std::move(runs), nullptr);
  return std::move(manifest.status);
}

}  // namespace tercet
