#include "worker/part_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <boost/scope/scope_fail.hpp>
#include <ranges>

#include "base/failpoint.h"
#include "base/page_pool.h"
#include "protocol/part.h"

namespace tercet {
namespace {

constexpr Duration kSpareFileLifetime = 2s;
// Memory files, and released files that are still open, each take at most this fraction of the descriptor limit.
constexpr int kDescriptorLimitDivisor = 8;
constexpr size_t kCopyBufferBytes = 64 * kKiB;
constexpr std::string_view kMemoryFilePrefix = "/proc/self/fd/";

int get_max_open_file_count() { return getdtablesize() / kDescriptorLimitDivisor; }

File open_memory_file() {
  const int descriptor = memfd_create("part", MFD_CLOEXEC);
  if (descriptor < 0) throw_error(ErrorCode::kIo, "memfd_create failed: {}", std::generic_category().message(errno));
  const std::unique_ptr<const int, void (*)(const int*)> closer(&descriptor, [](const int* value) { close(*value); });
  return {format_text("{}{}", kMemoryFilePrefix, descriptor), O_RDWR};
}

// Other processes of this user can open the returned path, although a memory file has no name.
FileLocation locate_part_file(const File& file) {
  FileLocation location = get_file_location(file);
  if (file.get_path().native().starts_with(kMemoryFilePrefix))
    location.path = format_text("/proc/{}/fd/{}", getpid(), file.get_descriptor());
  return location;
}

std::string format_part_name(AttemptId id, uint32_t output_index) {
  return format_text("{:016x}-{}.part", id, output_index);
}

}  // namespace

PartBuffer::PartBuffer(PartStore& store, AttemptId attempt_id, uint32_t output_index, const PartAssignment& assignment)
    : store_(store),
      attempt_id_(attempt_id),
      output_index_(output_index),
      is_stored_(assignment.placement.has_value()),
      is_in_memory_(assignment.is_in_memory && store.can_create_memory_file()) {
  if (!is_in_memory_)
    disk_file_ = store.share_disk_file(store.choose_directory_() / format_part_name(attempt_id, output_index));
  file_ = is_in_memory_ ? store.create_memory_file() : disk_file_->create_file();
}

PartBuffer::PartBuffer(PartStore& store, AttemptId attempt_id, Path path)
    : store_(store),
      attempt_id_(attempt_id),
      is_stored_(false),
      is_in_memory_(false),
      disk_file_(store.share_disk_file(std::move(path))),
      size_(disk_file_->open_file()->get_size()) {}

PartBuffer::~PartBuffer() {
  if (is_in_memory_) store_.release_memory(size_);
}

void PartBuffer::append_bytes(ByteSpan bytes) {
  if (is_in_memory_ && !try_reserve_bytes(bytes.size())) {
    move_to_disk();
    file_ = disk_file_->open_file();
  }
  // The destructor releases only `size_`.
  const boost::scope::scope_fail release_reservation([&] {
    if (is_in_memory_) store_.release_memory(bytes.size());
  });
  write_bytes(bytes);
}

void PartBuffer::append_reserved_bytes(ByteSpan bytes) {
  write_bytes(bytes);
  if (!is_in_memory_) release_bytes(bytes.size());
}

bool PartBuffer::try_reserve_bytes(uint64_t size) const { return store_.try_reserve_memory(attempt_id_, size); }

void PartBuffer::release_bytes(uint64_t size) const { store_.release_memory(size); }

void PartBuffer::write_bytes(ByteSpan bytes) {
  evaluate_failpoint("part.before_write");
  is_stored_ ? get_file()->write_with_writeback(size_, bytes) : get_file()->write_at(size_, bytes);
  size_ += bytes.size();
}

std::shared_ptr<File> PartBuffer::get_file() const {
  const std::scoped_lock lock(file_mutex_);
  return file_ ? file_ : disk_file_->open_file();
}

Path PartBuffer::get_disk_path() const {
  const std::scoped_lock lock(file_mutex_);
  return disk_file_ ? disk_file_->get_path() : Path();
}

void PartBuffer::finish_file() {
  file_->set_size(size_);
  if (!is_in_memory_) file_.reset();
}

void PartBuffer::move_to_disk() {
  if (!is_in_memory_) return;
  const std::shared_ptr<File> source = get_file();
  std::shared_ptr<ScratchFile> disk_file =
      store_.share_disk_file(store_.choose_directory_() / format_part_name(attempt_id_, output_index_));
  const std::shared_ptr<File> target = disk_file->create_file();
  Bytes buffer(kCopyBufferBytes);
  for (uint64_t offset = 0; offset < size_; offset += buffer.size()) {
    const auto piece = MutableByteSpan(buffer).first(std::min(buffer.size(), size_ - offset));
    source->read_at(offset, piece);
    target->write_at(offset, piece);
  }
  {
    const std::scoped_lock lock(file_mutex_);
    disk_file_ = std::move(disk_file);
    file_.reset();
  }
  is_in_memory_ = false;
  store_.release_memory(size_);
}

PartStore::PartStore(RpcServer& server, std::function<Path()> choose_directory, PartMemory memory,
                     const std::function<ErrorCode()>& get_missing_code)
    : choose_directory_(std::move(choose_directory)), memory_(std::move(memory)), get_missing_code_(get_missing_code) {
  server.add_handler<ReadPartRequest>(
      HandlerKind::kInline, [this](const ReadPartRequest& request, ByteSpan, const Responder& responder) {
        responder.check_capability(CapabilityKind::kReadStreamedPart, request.attempt_id);
        const std::shared_ptr<File> file = open_part(request);
        responder.send_response(locate_part_file(*file),
                                {.extents = {{file, 0, request.has_payload ? file->get_size() : 0}}});
      });
}

std::shared_ptr<File> PartStore::open_part(const ReadPartRequest& request) {
  evaluate_failpoint("part.before_serve");
  std::shared_ptr<File> file = find_file(request.attempt_id, request.output_index);
  if (!file) throw_error(get_missing_code_(), "attempt {:016x} has no part here", request.attempt_id);
  return file;
}

// The page pool shrinks by what parts take.
bool PartStore::try_reserve_memory(TaskId task_id, uint64_t size) const {
  if (!memory_.try_reserve_bytes(task_id, static_cast<int64_t>(size))) return false;
  record_reserved_bytes(static_cast<int64_t>(size));
  return true;
}

void PartStore::release_memory(uint64_t size) const {
  record_reserved_bytes(-static_cast<int64_t>(size));
  memory_.release_bytes(static_cast<int64_t>(size));
}

std::shared_ptr<File> PartStore::create_memory_file() {
  File file;
  if (const std::scoped_lock lock(mutex_); !spare_files_.empty()) {
    file = std::move(spare_files_.front().file);
    spare_files_.pop_front();
  }
  if (file.get_descriptor() < 0) file = open_memory_file();
  ++memory_file_count_;
  return {new File(std::move(file)), [this](File* released_file) {
            const std::unique_ptr<File> owner(released_file);
            --memory_file_count_;
            const std::scoped_lock lock(mutex_);
            spare_files_.push_front({std::move(*owner), Clock::now() + kSpareFileLifetime});
          }};
}

bool PartStore::can_create_memory_file() const { return memory_file_count_ < get_max_open_file_count(); }

std::shared_ptr<ScratchFile> PartStore::share_disk_file(Path path) {
  return std::make_shared<ScratchFile>(std::move(path), [this](File& file) {
    unlink(file.get_path().c_str());
    const std::scoped_lock lock(mutex_);
    if (std::ssize(released_disk_files_) < get_max_open_file_count()) released_disk_files_.push_back(std::move(file));
  });
}

std::shared_ptr<File> PartStore::find_file(AttemptId id, uint32_t output_index) {
  std::unique_lock lock(mutex_);
  const auto entry = parts_.find({id, output_index});
  if (entry == parts_.end()) return nullptr;
  const std::shared_ptr<PartBuffer> part = entry->second;
  lock.unlock();
  return part->get_file();
}

void PartStore::add_part(AttemptId id, uint32_t output_index, std::shared_ptr<PartBuffer> part) {
  const std::scoped_lock lock(mutex_);
  parts_[{id, output_index}] = std::move(part);
}

bool PartStore::try_load_parts(const AttemptStatus& status, std::span<const Path> directories) {
  const AttemptId id = status.name.id;
  const auto find_path = [&](uint32_t index) {
    Path path;
    for (const Path& directory : directories) {
      path = directory / format_part_name(id, index);
      if (std::error_code error; std::filesystem::exists(path, error)) break;
    }
    return path;
  };
  try {
    for (uint32_t index = 0; index < status.parts.size(); ++index) {
      if (status.parts[index].is_delivered()) continue;
      const auto part = std::make_shared<PartBuffer>(*this, id, find_path(index));
      if (const uint64_t size = status.parts[index].segment.info.size; part->get_disk_bytes() != size)
        throw_error(ErrorCode::kCorrupt, "part {} has size={}; expected {}", index, part->get_disk_bytes(), size);
      add_part(id, index, part);
    }
  } catch (const Error& error) {
    spdlog::warn("saved_parts_rejected id={:016x} error={:?}", id, std::string_view(error.what()));
    delete_parts(id);
  }
  bool is_complete = true;
  for (uint32_t index = 0; index < status.parts.size(); ++index) {
    if (find_file(id, index)) continue;
    unlink(find_path(index).c_str());
    is_complete &= status.parts[index].is_delivered();
  }
  return is_complete;
}

std::vector<Path> PartStore::list_disk_files(AttemptId id) {
  std::vector<Path> paths;
  const std::scoped_lock lock(mutex_);
  for (auto entry = parts_.lower_bound({id, 0}); entry != parts_.end() && entry->first.first == id; ++entry)
    paths.push_back(entry->second->get_disk_path());
  std::erase(paths, Path());
  return paths;
}

void PartStore::delete_parts(AttemptId id, std::optional<uint32_t> output_index) {
  std::vector<std::shared_ptr<PartBuffer>> deleted_parts;  // Destroyed without the lock.
  const std::scoped_lock lock(mutex_);
  const std::ranges::subrange entries(parts_.lower_bound({id, output_index.value_or(0)}),
                                      parts_.upper_bound({id, output_index.value_or(UINT32_MAX)}));
  deleted_parts.assign_range(entries | std::views::values);
  parts_.erase(entries.begin(), entries.end());
}

void PartStore::move_parts_to_disk() {
  std::unique_lock lock(mutex_);
  const auto parts = std::ranges::to<std::vector>(parts_ | std::views::values);
  lock.unlock();
  for (const auto& part : parts) part->move_to_disk();
}

void PartStore::close_released_files() {
  int64_t max_bytes = memory_.get_idle_bytes();
  std::vector<File> closed_files;  // Destroyed without the lock.
  const std::scoped_lock lock(mutex_);
  closed_files.swap(released_disk_files_);
  for (auto spare = spare_files_.begin(); spare != spare_files_.end();) {
    max_bytes -= static_cast<int64_t>(spare->file.get_size());
    if (max_bytes >= 0 && Clock::now() < spare->expiry_time) {
      ++spare;
      continue;
    }
    closed_files.push_back(std::move(spare->file));
    spare = spare_files_.erase(spare);
  }
}

}  // namespace tercet
