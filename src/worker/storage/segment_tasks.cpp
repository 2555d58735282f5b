#include "worker/storage/segment_tasks.h"

#include <spdlog/spdlog.h>

#include <boost/scope/scope_exit.hpp>
#include <ranges>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "record/filter.h"
#include "storage/secondary_times.h"
#include "storage/segment_builder.h"

namespace tercet {
namespace {

constexpr size_t kBufferBytes = 128 * kKiB;
constexpr size_t kMaxMemberListBytes = 4 * kMiB;
// A rewrite's reader, packer and builder take about this much in any case.
constexpr size_t kMinRewriteBytes = 3 * kMiB;
constexpr Duration kFailureDelay = 50ms;  // Keeps a task that fails at once from spinning.
// The copy of a group ends its task after this time, so that more urgent tasks can run.
constexpr Duration kCopySliceDuration = 1s;
constexpr Duration kMaxThrottleSleep = 100ms;

// How persistently a new segment's second copy is attempted.
struct PeerPolicy {
  bool may_use_reserve = false;
  std::vector<Duration> timeouts;  // One pass over the peers for each.
  std::function<void()> report_progress = [] {};
};

// Returns the receipt of the first of `addresses` that stores a copy of `file`.
ReplicaReceipt copy_to_peer(const LocalStorage& local, const File& file, const SegmentInfo& info,
                            std::vector<std::string> addresses, const PeerPolicy& policy,
                            const std::stop_token& stop_token) {
  Bytes buffer(kSegmentChunkBytes);
  const auto read_chunk = [&](uint64_t offset) {
    const auto chunk = MutableByteSpan(buffer).first(std::min<uint64_t>(buffer.size(), info.size - offset));
    evaluate_failpoint("segment.before_copy_chunk");
    file.read_at(offset, chunk);
    policy.report_progress();
    return chunk;
  };
  std::ranges::stable_partition(
      addresses, [&](const std::string& address) { return !local.peer_failures.has_recent_failure(address); });
  const WriteSegmentRequest request{.id = info.id, .size = info.size, .may_use_reserve = policy.may_use_reserve};
  Error error(ErrorCode::kUnavailable, format_text("no other machine can store a copy of segment {}", info.id));
  for (const Duration timeout : policy.timeouts) {
    for (const std::string& address : addresses) {
      const auto outcomes = write_replicas(local.client, request, {&address, 1}, read_chunk, {timeout, stop_token});
      if (outcomes[0]) return *outcomes[0];
      policy.report_progress();
      error = outcomes[0].error();
      if (error.get_code() == ErrorCode::kUnavailable) local.peer_failures.record_failure(address);
    }
  }
  throw Error(error);
}

StoredSegment store_two_copies(const LocalStorage& local, const Path& path, const SegmentInfo& info,
                               const SegmentPlacement& placement, const PeerPolicy& policy,
                               const std::stop_token& stop_token) {
  check_invariant(info.id == placement.id, "segment {} was placed as {}", info.id, placement.id);
  const std::shared_ptr<Disk> disk = local.replicas.locate_path(path);
  if (!policy.may_use_reserve) disk->store.check_free_space(0);
  const File file = File::open_for_reading(path);
  std::vector<ReplicaReceipt> receipts(2);
  const bool is_lowered = is_thread_priority_lowered();
  // Each copy waits for two fsyncs, which take longer on a busy disk than computing the segment.
  run_in_parallel(2, [&](size_t thread_index) {
    if (is_lowered) set_writer_priority();
    // The peer verifies the bytes that it receives from this file.
    if (thread_index == 0) disk->store.publish_unverified_file(path, info.id, info.size);
    receipts[thread_index] = thread_index == 0
                                 ? local.replicas.make_receipt(*disk)
                                 : copy_to_peer(local, file, info, placement.peer_addresses, policy, stop_token);
  });
  return {info, std::move(receipts)};
}

// Adds a constant word to the rows of another block.
class WordInsertionView final : public BlockView {
 public:
  WordInsertionView(BlockView& source, size_t word, const Word* values)
      : source_(source), word_(word), values_(values) {}

  size_t get_row_count() const override { return source_.get_row_count(); }
  const Word* get_words(size_t word) override {
    return word == word_ ? values_ : source_.get_words(word > word_ ? word - 1 : word);
  }

 private:
  BlockView& source_;
  size_t word_;
  const Word* values_;
};

boost::scope::scope_exit<std::function<void()>> remove_on_exit(const Path& path) {
  return boost::scope::scope_exit<std::function<void()>>([path] {
    std::error_code error;
    std::filesystem::remove(path, error);
  });
}

// Appends the rows in [`begin`, `end`) whose bit in `bitmap` is `kept_bit`, and returns their number.
size_t copy_marked_rows(BlockPacker& packer, BlockView& block, size_t begin, size_t end,
                        std::span<const uint64_t> bitmap, bool kept_bit) {
  size_t row_count = 0;
  for (size_t row = begin; row < end; ++row) {
    const size_t first_row = row;
    while (row < end && (bitmap[row / 64] >> row % 64 & 1) == uint64_t{kept_bit}) ++row;
    if (row > first_row) packer.copy_rows(block, first_row, row);
    row_count += row - first_row;
  }
  return row_count;
}

class TaskRunner {
 public:
  TaskRunner(const LocalStorage& local, StorageTaskControl& control, const std::stop_token& stop_token,
             StorageTaskResult& result)
      : local_(local),
        control_(control),
        stop_token_(stop_token),
        result_(result),
        reader_(local.client, local.peer_failures, stop_token, result.damaged_sources) {}

  void operator()(const VerifyTask& task) const {
    local_.replicas.locate_group(task.id)->verify_copy(task.id, [this] { report_progress(); });
  }

  void operator()(const CopyTask& task) {
    evaluate_failpoint("repair.before_copy");
    disk_ = local_.replicas.choose_disk(task.id, task.size);
    if (!task.is_single_segment) return copy_members(task);
    disk_->store.check_free_space(task.size, task.may_use_reserve);
    fetch_segment(task, task.id, task.size,
                  [&](const Path& path) { disk_->store.publish_file(path, task.id, task.size); });
  }

  void operator()(const RewriteTask& task) {
    evaluate_failpoint("rewrite.before_task");
    if (task.rule.filter) parse_filter(*task.rule.filter);
    uint64_t input_size = 0;
    for (const RewriteInput& input : task.inputs) input_size += input.member.info.size;
    disk_ = local_.replicas.choose_disk(task.placement.id, input_size);
    const Path path = disk_->store.get_incoming_path(task.placement.id, generate_random_bits());
    const auto cleanup = remove_on_exit(path);
    const GroupMember output = write_kept_rows(task, path);
    if (output.info.record_count == 0) return;
    // The leader tries another writer after a failure, which is quicker than a second pass over the peers.
    const PeerPolicy policy{.may_use_reserve = true,
                            .timeouts = {kPeerTimeout * (1 + task.retry_count)},
                            .report_progress = [this] { report_progress(); }};
    result_.receipts = store_two_copies(local_, path, output.info, task.placement, policy, stop_token_).receipts;
    result_.group = summarize_members(output.info.id, {&output, 1});
  }

  void operator()(const AssembleTask& task) {
    evaluate_failpoint("group.before_assembly");
    std::vector<GroupMember> kept;
    std::vector<Path> paths;
    for (const DatasetGroup& source : task.sources) {
      std::vector<GroupMember> members = read_own_members(source);
      const size_t begin = members.size() * task.slice_index / task.slice_count;
      const size_t end = members.size() * (task.slice_index + 1) / task.slice_count;
      for (GroupMember& member : std::span(members).subspan(begin, end - begin)) {
        const bool is_intact = !task.rule.may_delete_rows(member);
        const bool is_deleted = !is_intact && task.rule.deletes_all_rows(member);
        if (task.is_inverted ? is_deleted : is_intact) {
          paths.push_back(disk_->groups.get_member_path(source.info.id, member.info.id));
          kept.push_back(std::move(member));
        } else if (!is_intact && !is_deleted) {
          result_.split_members.push_back(std::move(member));
        } else {
          for (const RowRun& run : member.runs) record_deletion(run.sequence);
        }
      }
    }
    const GroupInfo& first = task.sources.front().info;
    // An inverted task does not replace its source, so it must make a group in any case.
    result_.is_source_unchanged = !task.is_inverted && task.sources.size() == 1 && !first.is_single_segment() &&
                                  kept.size() == first.member_count;
    if (kept.empty() || result_.is_source_unchanged) return;
    disk_ = local_.replicas.create_group(task.id, kept, std::move(paths), [this] { report_progress(); });
    result_.group = summarize_members(task.id, kept);
    result_.receipts = {local_.replicas.make_receipt(*disk_)};
  }

  void operator()(const MatchTask& task) {
    evaluate_failpoint("deletion.before_match");
    FilterSet& filters = parse_filter(*task.rule.filter);
    const auto select_words = [&](BlockView& bounds, std::span<uint8_t> is_needed) {
      filters.start_block(bounds);
      if (!filters.can_select_rows(0)) return;
      filters.mark_needed_words(0, is_needed);
      is_needed.back() = 1;  // The bounds can show that all rows match.
    };
    read_own_blocks(task.source, task.rule.filter->schema, select_words, [&](BlockView& block, SegmentId segment) {
      filters.start_block(block);
      if (const size_t count = filters.count_rows(0)) result_.match_counts[segment] += count;
    });
  }

  void operator()(const MeasureTimesTask& task) {
    evaluate_failpoint("expiry.before_measurement");
    const std::vector<uint32_t> words = list_time_source_words(task.schema);
    const auto select_words = [&](BlockView& bounds, std::span<uint8_t> is_needed) {
      if (bounds.get_bounds(words.front()).minimum >= task.watermark) return;
      for (const uint32_t word : words) is_needed[word] = 1;
    };
    RecordSummary summary;
    read_own_blocks(task.source, task.schema, select_words, [&](BlockView& block, SegmentId) {
      add_secondary_times(summary, task.schema, block, task.watermark);
    });
    result_.expired_times = std::move(summary.skipped_times);
  }

 private:
  // Visits the blocks of this worker's copy of `source` in which `select_words` needs a word.
  void read_own_blocks(const DatasetGroup& source, const Schema& schema,
                       const std::function<void(BlockView& bounds, std::span<uint8_t> is_needed)>& select_words,
                       const std::function<void(BlockView& block, SegmentId segment)>& visit_block) {
    const GroupId group = source.info.id;
    std::vector<GroupMember> members = read_own_members(source);
    const auto claim_segment = [&]() -> std::optional<ScanSegment> {
      if (members.empty()) return std::nullopt;
      const SegmentInfo info = members.back().info;
      members.pop_back();
      return ScanSegment{info, disk_->groups.get_member_path(group, info.id)};
    };
    ScanCounters counters;
    ReadPlan plan{.claim_segment = claim_segment,
                  .select_words =
                      [&](BlockView& bounds, std::span<uint8_t> is_needed) {
                        report_progress();
                        select_words(bounds, is_needed);
                      },
                  .counters = counters,
                  .default_words = schema.list_default_words()};
    SegmentReader reader(get_unlimited_budget(), schema.get_word_count(), plan);
    try {
      while (BlockView* block = reader.read_next_block()) visit_block(*block, reader.get_segment_id());
    } catch (const SegmentError&) {
      result_.damaged_sources.emplace_back(group, local_.worker);
      throw;
    }
  }

  FilterSet& parse_filter(const RecordFilter& filter) {
    return filters_.emplace(get_unlimited_budget(), filter.schema, std::span(&filter.where, 1));
  }
  using RowCounts = std::map<uint64_t, uint64_t>;  // By the sequence of their ingest.

  void report_progress() const { ++control_.progress_count; }

  void record_deletion(uint64_t sequence) const {
    result_.last_deleted_sequence = std::max(result_.last_deleted_sequence, sequence);
  }

  // Sets `disk_` to the disk of `group`.
  std::vector<GroupMember> read_own_members(const DatasetGroup& group) try {
    disk_ = local_.replicas.locate_group(group.info.id);
    std::vector<GroupMember> members = group.info.is_single_segment() ? std::vector{group.get_single_member()}
                                                                      : disk_->groups.read_verified_members(group.info);
    for (const GroupMember& member : members) {
      report_progress();
      if (disk_->groups.has_member(group.info.id, member.info)) continue;
      throw_error(ErrorCode::kNotFound, "group {:016x} lacks its member {:016x}", group.info.id, member.info.id);
    }
    return members;
  } catch (const Error&) {
    result_.damaged_sources.emplace_back(group.info.id, local_.worker);
    throw;
  }

  std::vector<GroupMember> load_member_list(const CopyTask& task) const {
    try {
      return disk_->groups.read_members(task.id);
    } catch (const Error&) {
      std::vector<GroupMember> members;
      reader_.read_file({.group = task.id, .size = kMaxMemberListBytes}, task.sources,
                        [&](uint64_t size, const ByteSource& source) {
                          Bytes file(size);
                          source(file);
                          members = decode_member_list(task.id, file);
                        });
      disk_->groups.write_member_list(task.id, members);
      return members;
    }
  }

  void copy_members(CopyTask task) {
    for (const GroupMember& member : load_member_list(task)) {
      const SegmentInfo& info = member.info;
      std::ranges::rotate(task.sources, task.sources.begin() + 1);
      if (disk_->groups.has_member(task.id, info)) continue;
      result_.is_unfinished = copied_bytes_ > 0 && Clock::now() - start_time_ >= kCopySliceDuration;
      if (result_.is_unfinished) return;
      disk_->store.check_free_space(info.size, task.may_use_reserve);
      fetch_segment(task, info.id, info.size,
                    [&](const Path& path) { disk_->groups.add_member(task.id, info.id, path); });
    }
    if (!disk_->groups.inspect_group(task.id)) {
      throw_error(ErrorCode::kIo, "the copy of group {:016x} is incomplete", task.id);
    }
    local_.replicas.quarantine_duplicates(task.id, [this] { report_progress(); });
  }

  void limit_rate(uint64_t bytes_per_second) const {
    if (bytes_per_second == 0) return;
    const Clock::time_point end_time = start_time_ + Duration(1000 * copied_bytes_ / bytes_per_second);
    while (control_.unthrottled_task_id != result_.task_id) {
      const auto delay = std::chrono::duration_cast<Duration>(end_time - Clock::now());
      if (delay < 1ms) return;
      if (!sleep_unless_stopped(std::min(delay, kMaxThrottleSleep), stop_token_)) {
        throw Error(ErrorCode::kCancelled, "the copy was cancelled");
      }
      report_progress();
    }
  }

  void fetch_segment(const CopyTask& task, SegmentId id, uint64_t expected_size,
                     const std::function<void(const Path&)>& publish) {
    reader_.read_file({.group = task.id, .member = id}, task.sources, [&](uint64_t size, const ByteSource& source) {
      if (size != expected_size) {
        throw_error(ErrorCode::kCorrupt, "a copy of segment {} has {} bytes, expected {}", id, size, expected_size);
      }
      const Path path = disk_->store.get_incoming_path(id, generate_random_bits());
      const auto cleanup = remove_on_exit(path);
      File file = File::create_file(path);
      Bytes buffer(kBufferBytes);
      for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
        buffer.resize(std::min<uint64_t>(buffer.size(), size - offset));
        copied_bytes_ += buffer.size();
        limit_rate(task.bytes_per_second);
        source(buffer);
        file.write_with_writeback(offset, buffer);
        report_progress();
      }
      publish(path);
    });
  }

  // Calls `read` with the path of this worker's replica of `input`, or else of a temporary copy.
  void open_input(const RewriteTask& task, const RewriteInput& input, const std::function<void(const Path&)>& read) {
    const SegmentInfo& info = input.member.info;
    if (std::ranges::contains(input.holders, local_.worker)) {
      try {
        return read(local_.replicas.get_member_path(input.group, info.id));
      } catch (const SegmentError&) {
        result_.damaged_sources.emplace_back(input.group, local_.worker);
        throw;
      }
    }
    CopyTask copy{.id = input.group};
    for (const WorkerId holder : input.holders) copy.sources.push_back({holder, task.addresses.at(holder)});
    const Path path = disk_->store.get_incoming_path(info.id, generate_random_bits());
    const auto cleanup = remove_on_exit(path);
    fetch_segment(copy, info.id, info.size, [&](const Path& fetched_path) {
      disk_->store.verify_identity(fetched_path, info.id);
      std::filesystem::rename(fetched_path, path);
    });
    read(path);
  }

  SegmentBuilderOptions choose_builder_options(const RewriteTask& task, const Path& path) const {
    SegmentBuilderOptions options{.id = task.placement.id,
                                  .word_count = task.word_count,
                                  .layout = task.layout,
                                  .memory_bytes = local_.memory_bytes - std::min(local_.memory_bytes, kMinRewriteBytes),
                                  .create_spill_file = [path] { return File::create_temporary(path.parent_path()); },
                                  .report_progress = [this] { report_progress(); }};
    const GroupMember& first = task.inputs.front().member;
    for (const RewriteInput& input : task.inputs) {
      options.max_row_count += input.member.info.record_count;
      for (const RowRun& run : input.member.runs)
        options.layout.has_sequence_word |= run.sequence != first.runs.front().sequence;
    }
    options.is_input_ordered =
        task.inputs.size() == 1 && first.info.sort_key_id == hash_sort_key(task.layout.sort_key_words);
    // A removal must succeed on a disk that has no space for a spill file.
    if (task.has_found_full_disk && !options.is_input_ordered) options.layout.sort_key_words.clear();
    return options;
  }

  GroupMember write_kept_rows(const RewriteTask& task, const Path& path) {
    File file = File::create_file(path);
    uint64_t file_size = 0;
    SegmentBuilderOptions options = choose_builder_options(task, path);
    options.sink = [&](ByteSpan bytes) { file.write_at(std::exchange(file_size, file_size + bytes.size()), bytes); };
    SegmentBuilder builder(options);
    const TimeFilter filter{
        .time_word = task.time_word, .watermark = task.rule.watermark.value_or(0), .is_inverted = task.is_inverted};
    RowCounts row_counts;
    {
      BlockPacker packer(get_unlimited_budget(), task.word_count + (options.layout.has_sequence_word ? 1 : 0), filter,
                         [&](BlockView& block) { builder.append_block(block); });
      for (const RewriteInput& input : task.inputs) {
        open_input(task, input,
                   [&](const Path& input_path) { pack_input(task, input.member, input_path, packer, row_counts); });
      }
      packer.flush_rows();
    }
    GroupMember output;
    std::tie(output.info, output.time_bounds) = builder.finish_segment();
    for (const auto [sequence, row_count] : row_counts) output.runs.push_back({sequence, row_count});
    return output;
  }

  // Appends the kept rows in [`begin`, `end`), which came from the ingest with `sequence`.
  void pack_rows(const RewriteTask& task, uint64_t sequence, BlockView& block, size_t begin, size_t end,
                 BlockPacker& packer, RowCounts& row_counts) {
    const bool is_covered = task.rule.sequences.has_sequence(sequence);
    size_t row_count = 0;
    if (filters_) {
      row_count = copy_marked_rows(packer, block, begin, end, filters_->get_bitmap(0), task.is_inverted);
    } else if (is_covered && task.rule.watermark) {
      row_count = packer.append_rows(block, begin, end);
    } else if (is_covered == task.is_inverted) {
      packer.copy_rows(block, begin, end);
      row_count = end - begin;
    }
    if (row_count < end - begin) record_deletion(sequence);
    if (row_count > 0) row_counts[sequence] += row_count;
  }

  void pack_input(const RewriteTask& task, const GroupMember& input, const Path& path, BlockPacker& packer,
                  RowCounts& row_counts) {
    const auto pack_block = [&](BlockView& records, const Word* sequences) {
      if (filters_) filters_->start_block(records);
      WordInsertionView block(records, task.word_count, sequences);
      for (size_t begin = 0, end = 0; begin < block.get_row_count(); begin = end) {
        while (end < block.get_row_count() && sequences[end] == sequences[begin]) ++end;
        pack_rows(task, sequences[begin], block, begin, end, packer, row_counts);
      }
    };
    Array<Word> times(get_unlimited_budget(), task.inserted_time ? kMaxBlockRowCount : 0);
    std::ranges::fill(times, task.inserted_time.value_or(0));
    const size_t word_count = task.word_count - (task.inserted_time ? 1 : 0);
    read_segment_file(
        get_unlimited_budget(), word_count, {input.info, path, input.runs},
        [&](BlockView& block, const Word* sequences) {
          if (!task.inserted_time) return pack_block(block, sequences);
          WordInsertionView view(block, task.time_word, times.data());
          pack_block(view, sequences);
        },
        task.default_words);
  }

  const LocalStorage& local_;
  StorageTaskControl& control_;
  const std::stop_token& stop_token_;
  StorageTaskResult& result_;
  ReplicaReader reader_;
  std::shared_ptr<Disk> disk_;        // The one that the task writes to, or whose group it reads.
  std::optional<FilterSet> filters_;  // Of the task's rule.
  Clock::time_point start_time_ = Clock::now();
  uint64_t copied_bytes_ = 0;
};

}  // namespace

StoredSegment store_with_peer(const LocalStorage& local, const Path& path, const SegmentInfo& info,
                              const SegmentPlacement& placement, const std::function<void()>& report_progress,
                              const std::stop_token& stop_token) {
  // The second pass allows for peers that are slow rather than paused.
  return store_two_copies(local, path, info, placement,
                          {.may_use_reserve = placement.may_use_reserve,
                           .timeouts = {kPeerTimeout, 10 * kPeerTimeout},
                           .report_progress = report_progress},
                          stop_token);
}

StorageTaskResult run_storage_task(const LocalStorage& local, const StorageTask& task, uint64_t task_id,
                                   StorageTaskControl& control, const std::stop_token& stop_token) {
  StorageTaskResult result{.task_id = task_id};
  try {
    std::visit(TaskRunner(local, control, stop_token, result), task);
  } catch (const std::exception& exception) {
    const Error error = convert_exception(exception);
    result.error = error.what();
    result.error_code = error.get_code();
    spdlog::warn("storage_task_failed error={}", *result.error);
    sleep_unless_stopped(kFailureDelay, stop_token);
  }
  return result;
}

}  // namespace tercet
