#include "worker/storage/mirrored_commit_log.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"

namespace tercet {
namespace {

constexpr uint64_t kCopyChunkBytes = 256 * kKiB;

auto get_order(const HistoryPosition& position) { return std::pair(position.generation, position.index); }

bool is_same_copy(const CommitLogStatus& left, const CommitLogStatus& right) {
  return left.checkpoint_hash == right.checkpoint_hash && left.size == right.size;
}

bool has_history(const SyncStorageRequest& state) {
  return state.commit_log.checkpoint_hash != 0 || state.known_position.sequence > 0;
}

// Appends to `target`, whose copy has `target_log`, what it lacks of the records of `source`.
void copy_records(CommitLogStore& source, uint64_t checkpoint_hash, CommitLogStore& target,
                  const CommitLogStatus& target_log) {
  const FileExtent records = source.get_appended_bytes();
  CommitLogChunk chunk{.checkpoint_hash = checkpoint_hash,
                       .offset = target_log.checkpoint_hash == checkpoint_hash ? target_log.size : 0,
                       .log_position = source.get_log_position().position};
  for (; chunk.offset < records.size; chunk.offset += chunk.bytes.size()) {
    chunk.bytes.resize(std::min(kCopyChunkBytes, records.size - chunk.offset));
    records.file->read_at(records.offset + chunk.offset, chunk.bytes);
    chunk.is_last = chunk.offset + chunk.bytes.size() == records.size;
    target.append_chunk(chunk);
  }
}

void log_mirror_failure(const std::exception& exception) {
  spdlog::warn("commit_record_mirror_failed error={:?}", std::string_view(exception.what()));
}

}  // namespace

std::vector<MirroredCommitLog::Mirror> MirroredCommitLog::read_mirrors() const {
  std::vector<Mirror> mirrors;
  for (const std::shared_ptr<CommitLogStore>& store : list_stores_()) {
    try {
      SyncStorageRequest state;
      store->describe_history(state);
      mirrors.emplace_back(store, std::move(state));
    } catch (const std::exception& exception) {
      log_mirror_failure(exception);
    }
  }
  if (mirrors.empty()) throw Error(ErrorCode::kIo, "no disk has readable commit records");
  return mirrors;
}

const MirroredCommitLog::Mirror& MirroredCommitLog::find_newest_mirror(std::span<const Mirror> mirrors) const {
  return *std::ranges::max_element(mirrors, {}, [&](const Mirror& mirror) {
    const SyncStorageRequest& state = mirror.state;
    return std::tuple(get_order(state.commit_log.position),
                      state.commit_log.checkpoint_hash == appended_checkpoint_hash_, state.commit_log.size,
                      state.partial_commit_log.size, get_order(state.known_position));
  });
}

std::shared_ptr<CommitLogStore> MirroredCommitLog::find_newest_store() const {
  const StoreList stores = list_stores_();
  return stores.size() == 1 ? stores.front() : find_newest_mirror(read_mirrors()).store;
}

void MirroredCommitLog::describe_history(SyncStorageRequest& request) {
  const std::scoped_lock lock(mutex_);
  std::vector<Mirror> mirrors = read_mirrors();
  const auto count_mirrors = [&](auto predicate) -> size_t {
    return std::ranges::count_if(mirrors, predicate, &Mirror::state);
  };
  const Mirror newest = find_newest_mirror(mirrors);
  const CommitLogStatus& log = newest.state.commit_log;
  const HistoryPosition position = std::ranges::max(mirrors, {}, [](const Mirror& mirror) {
                                     return get_order(mirror.state.known_position);
                                   }).state.known_position;
  if (std::exchange(is_first_description_, false)) {
    const size_t witness_count =
        count_mirrors([](const auto& state) { return has_history(state) && !state.is_directory_copied; });
    const size_t used_count =
        count_mirrors([](const auto& state) { return has_history(state) || state.is_directory_copied; });
    may_lack_reported_state_ = used_count > 0 && disk_count_ - witness_count >= get_quorum_size();
    reported_position_ = position;
    reported_log_ = log;
  }
  // This worker can have lost every disk that has the last reported state.
  may_lack_reported_state_ |= std::max(get_order(position), get_order(log.position)) <
                              std::max(get_order(reported_position_), get_order(reported_log_.position));

  const bool is_log_deleted = deleted_position_ && get_order(log.position) <= get_order(*deleted_position_);
  // A state that may be outdated must not spread, or it would have a quorum after a restart.
  for (auto& [store, state] : mirrors) {
    const bool lacks_records = !is_same_copy(state.commit_log, log) && !is_log_deleted;
    const bool lacks_position = get_order(state.known_position) < get_order(position) || state.is_directory_copied;
    if (may_lack_reported_state_ || !state.can_record || (!lacks_records && !lacks_position)) continue;
    try {
      if (lacks_records) copy_records(*newest.store, log.checkpoint_hash, *store, state.commit_log);
      if (lacks_position) store->store_known_position(position);
      store->describe_history(state);
    } catch (const std::exception& exception) {
      log_mirror_failure(exception);
    }
  }

  const auto has_quorum = [&](auto predicate) { return count_mirrors(predicate) >= get_quorum_size(); };
  const auto has_reported_log = [&](const auto& state) { return is_same_copy(state.commit_log, reported_log_); };
  if (may_lack_reported_state_ ||
      has_quorum([&](const auto& state) { return get_order(state.known_position) == get_order(position); })) {
    reported_position_ = position;
  }
  if (may_lack_reported_state_ || get_order(log.position) < get_order(reported_log_.position) ||
      has_quorum([&](const auto& state) { return is_same_copy(state.commit_log, log); })) {
    reported_log_ = log;
  }
  request.known_position = reported_position_;
  request.is_directory_copied = may_lack_reported_state_;
  request.commit_log = reported_log_;
  const auto get_partial_size = [&](const Mirror& mirror) {
    return std::pair(has_reported_log(mirror.state), mirror.state.partial_commit_log.size);
  };
  request.partial_commit_log = std::ranges::max(mirrors, {}, get_partial_size).state.partial_commit_log;
  request.can_record = has_quorum(std::mem_fn(&SyncStorageRequest::can_record));
  current_stores_.clear();
  for (const auto& [store, state] : mirrors) {
    if (has_reported_log(state) && is_same_copy(state.partial_commit_log, request.partial_commit_log))
      current_stores_.push_back(store);
  }
}

HistoryPosition MirroredCommitLog::get_known_position() const {
  const std::scoped_lock lock(mutex_);
  return reported_position_;
}

void MirroredCommitLog::write_to_stores(const StoreList& stores, size_t required_count,
                                        const std::function<void(CommitLogStore&)>& write) {
  if (stores.size() < required_count)
    throw_error(ErrorCode::kIo, "{} disks can take commit records; expected at least {}", stores.size(),
                required_count);
  std::atomic<size_t> remaining_count = stores.size();
  run_in_parallel(stores.size(), [&](size_t index) {
    try {
      write(*stores[index]);
    } catch (const std::exception& exception) {
      if (--remaining_count < required_count) throw;
      log_mirror_failure(exception);
    }
  });
}

// One disk suffices here, since describe_history copies the records to a quorum before it reports them.
void MirroredCommitLog::append_chunk(const CommitLogChunk& chunk) {
  const std::scoped_lock lock(mutex_);
  StoreList stores;
  for (const std::weak_ptr<CommitLogStore>& reference : current_stores_) {
    if (auto store = reference.lock()) stores.push_back(std::move(store));
  }
  write_to_stores(stores, 1, [&](CommitLogStore& store) { store.append_chunk(chunk); });
  if (!chunk.is_last) return;
  appended_checkpoint_hash_ = chunk.checkpoint_hash;
  deleted_position_.reset();
}

void MirroredCommitLog::delete_records() {
  const std::scoped_lock lock(mutex_);
  deleted_position_ = std::exchange(reported_log_, {}).position;
  write_to_stores(list_stores_(), 1, &CommitLogStore::delete_records);
}

void MirroredCommitLog::store_known_position(const HistoryPosition& position) {
  const std::scoped_lock lock(mutex_);
  write_to_stores(list_stores_(), get_quorum_size(),
                  [&](CommitLogStore& store) { store.store_known_position(position); });
  reported_position_ = position;
  may_lack_reported_state_ = false;
}

}  // namespace tercet
