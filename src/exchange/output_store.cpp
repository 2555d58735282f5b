#include "exchange/output_store.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <ranges>

#include "task/worker_memory.h"

namespace tercet {
namespace {

// The cached indexes and the stacks of the disk threads fit the worker's allowance for overhead.
constexpr uint64_t kIndexMemoryDivisor = 128;
constexpr uint64_t kCapBytesPerDiskThread = 64 * kMiB;
constexpr uint64_t kMinCapBytesPerDiskThread = 16 * kMiB;  // With several disks.
constexpr size_t kMinDiskThreadCount = 2;
constexpr size_t kMaxDiskThreadCount = 16;

// Returns 0 unless the file's name begins with an attempt's ID.
uint64_t parse_attempt_id(const Path& path) {
  const std::string name = path.filename();
  uint64_t attempt_id = 0;
  std::from_chars(name.data(), name.data() + name.size(), attempt_id, 16);
  return attempt_id;
}

size_t choose_disk_thread_count(const OutputStoreOptions& options) {
  const size_t disk_count = std::max<size_t>(options.directories.size(), 1);
  const size_t count =
      std::clamp<size_t>(options.memory_cap_bytes / kCapBytesPerDiskThread, kMinDiskThreadCount, kMaxDiskThreadCount);
  return std::max(count, std::min(count * disk_count, options.memory_cap_bytes / kMinCapBytesPerDiskThread));
}

}  // namespace

OutputStore::OutputStore(RpcServer& server, OutputStoreOptions options)
    : options_(std::move(options)),
      resources_{.index_budget = MemoryBudget(options_.memory_cap_bytes / kIndexMemoryDivisor),
                 .read_pool = std::make_shared<DirectReadPool>(get_fetch_buffer_bytes(options_.memory_cap_bytes)),
                 .spare_file = SpareFile(options_.directories.size() == 1 ? options_.directories[0] / "spare" : Path()),
                 .choose_directories = options_.choose_directories},
      fetch_queue_(choose_disk_thread_count(options_)) {
  load_outputs();
  server.add_handler<ReadChunksRequest>(
      HandlerKind::kInline, [this](ReadChunksRequest request, ByteSpan, Responder responder) {
        std::shared_ptr<const AttemptOutput> output = find_output(request.attempt_id);
        if (!output) throw_error(options_.get_missing_code(), "attempt {:016x} has no output here", request.attempt_id);
        fetch_queue_.add_request(std::move(output), std::move(request), std::move(responder));
      });
}

void OutputStore::load_outputs() {
  std::vector<Path> paths;
  for (const Path& directory : options_.directories) {
    std::error_code error;  // The worker starts although one disk fails or refuses writes.
    std::filesystem::create_directories(directory, error);
    paths.insert(paths.end(), std::filesystem::directory_iterator(directory, error),
                 std::filesystem::directory_iterator());
  }
  for (const Path& path : paths) {
    if (path.extension() != AttemptOutput::kManifestExtension) continue;
    try {
      // Only a writer needs the parameter hash.
      loaded_statuses_.push_back(
          add_output(path.parent_path(), parse_attempt_id(path), 0)->load_manifest(options_.directories));
    } catch (const std::exception& error) {
      spdlog::warn("saved_output_rejected path={} error={:?}", path.string(), std::string_view(error.what()));
      outputs_.erase(parse_attempt_id(path));
    }
  }
  for (const Path& path : paths) {
    if (std::error_code error; !outputs_.contains(parse_attempt_id(path))) std::filesystem::remove_all(path, error);
  }
}

std::shared_ptr<AttemptOutput> OutputStore::create_output(uint64_t attempt_id, uint64_t parameter_hash) {
  return add_output(options_.choose_directories(1).front(), attempt_id, parameter_hash);
}

std::shared_ptr<AttemptOutput> OutputStore::add_output(const Path& directory, uint64_t attempt_id,
                                                       uint64_t parameter_hash) {
  const std::scoped_lock lock(mutex_);
  return outputs_[attempt_id] =
             std::make_shared<AttemptOutput>(directory / format_text("{:016x}", attempt_id),
                                             compute_checksum_seed(parameter_hash, attempt_id), resources_);
}

std::shared_ptr<AttemptOutput> OutputStore::find_output(uint64_t attempt_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = outputs_.find(attempt_id);
  return entry == outputs_.end() ? nullptr : entry->second;
}

int64_t OutputStore::get_resident_bytes() const {
  const std::scoped_lock lock(mutex_);
  int64_t size = 0;
  for (const auto& [id, output] : outputs_) size += static_cast<int64_t>(output->get_resident_bytes());
  return size;
}

void OutputStore::discard_output(uint64_t attempt_id) {
  {
    const std::scoped_lock lock(mutex_);
    const auto entry = outputs_.extract(attempt_id);
    if (entry.empty()) return;
    discarded_outputs_.push_back(std::move(entry.mapped()));
  }
  deletion_pool_.submit_task([this] {
    std::shared_ptr<AttemptOutput> output;  // Its files are deleted after the locks are released.
    const std::scoped_lock eviction_lock(eviction_mutex_);
    {
      const std::scoped_lock lock(mutex_);
      output = std::move(discarded_outputs_.front());
      discarded_outputs_.pop_front();
    }
    output->drop_resident_run();
  });
}

void OutputStore::save_output(uint64_t attempt_id, Bytes status) const {
  try {
    if (const auto output = find_output(attempt_id)) output->save_manifest(std::move(status));
  } catch (const std::exception& error) {
    spdlog::warn("output_not_saved id={:016x} error={:?}", attempt_id, std::string_view(error.what()));
  }
}

uint64_t OutputStore::evict_outputs() {
  const std::scoped_lock eviction_lock(eviction_mutex_);
  const auto is_resident = [](const auto& output) { return output->get_resident_bytes() > 0; };
  std::unique_lock lock(mutex_);
  // An output can become resident at any time, so each list is traversed only once.
  std::vector<std::shared_ptr<AttemptOutput>> discarded_outputs;
  std::vector<std::shared_ptr<AttemptOutput>> outputs;
  std::ranges::copy_if(discarded_outputs_, std::back_inserter(discarded_outputs), is_resident);
  std::ranges::copy_if(outputs_ | std::views::values, std::back_inserter(outputs), is_resident);
  lock.unlock();
  for (const auto& output : discarded_outputs) output->drop_resident_run();
  // The oldest outputs are read first, so they keep their memory.
  int64_t kept_bytes = 0;
  uint64_t written_bytes = 0;
  for (const auto& output : outputs) {
    const auto size = static_cast<int64_t>(output->get_resident_bytes());
    if (kept_bytes + size <= options_.get_idle_bytes()) {
      kept_bytes += size;
    } else {
      written_bytes += output->evict_resident_run();
    }
  }
  return written_bytes;
}

}  // namespace tercet
