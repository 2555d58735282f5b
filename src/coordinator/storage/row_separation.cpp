#include "coordinator/storage/row_separation.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr Duration kPollInterval = 100ms;
// The wait for replaced groups to be released. It exceeds the default lease of an earlier leader's upload.
constexpr Duration kReleaseTimeout = 75s;
// The wait for workers to delete the released files and to report their free space.
constexpr Duration kReportTimeout = 10s;
// One commit uses at most this fraction of a disk's free space, or one segment.
constexpr uint64_t kFreeSpaceDivisor = 4;
// A segment's two parts need more headers and partial disk blocks.
constexpr uint64_t kOverheadBytes = 32 * kKiB;

class RowSeparator {
 public:
  RowSeparator(const RewriteServices& services, Lock& lock, std::stop_token stop_token, std::string dataset,
               const DeletionRule& rule)
      : services_(services),
        lock_(lock),
        stop_token_(std::move(stop_token)),
        dataset_(std::move(dataset)),
        rule_(rule) {}

  void separate_rows() {
    queue_groups(get_dataset().groups);
    Clock::time_point commit_time = Clock::now();
    Clock::time_point release_time = commit_time;
    while (!pending_groups_.empty() && Clock::now() - commit_time < kReleaseTimeout &&
           Clock::now() - release_time < kReportTimeout && !evaluate_failpoint("separation.expire_timeout")) {
      do {
        wait_for_next_poll();
      } while (evaluate_failpoint("separation.suspend"));
      const bool has_removed_groups = !get_dataset().removed_groups.empty();
      if (has_removed_groups || !services_.replicas.get_unreferenced_groups().empty() ||
          services_.get_max_held_sequence(dataset_) > 0)
        release_time = Clock::now();
      if (!has_removed_groups && try_replace_groups()) commit_time = release_time = Clock::now();
    }
  }

 private:
  const Dataset& get_dataset() const { return services_.catalog.get_catalog().get_dataset(dataset_); }

  void queue_groups(std::span<const DatasetGroup> groups) {
    std::ranges::copy_if(groups, std::back_inserter(pending_groups_), [&](const DatasetGroup& group) {
      return rule_.may_delete_rows(group) && !rule_.deletes_all_rows(group);
    });
  }

  void wait_for_next_poll() {
    if (const ScopedUnlock unlock(lock_); !sleep_unless_stopped(kPollInterval, stop_token_)) {
      throw Error(ErrorCode::kCancelled, "the rewrite was cancelled");
    }
    services_.catalog.check_serving();
  }

  // Returns the space that two of `holders` each have, since a further copy is skipped on a full disk.
  uint64_t get_free_bytes(const WorkerList& holders) const {
    std::vector<uint64_t> sizes(kAcknowledgedCopyCount);
    for (const WorkerId holder : holders) {
      const StorageWorker& worker = services_.replicas.get_worker(holder);
      if (worker.is_up) sizes.push_back(worker.info.load.free_disk_bytes);
    }
    std::ranges::sort(sizes, std::greater());
    return sizes[kAcknowledgedCopyCount - 1];
  }

  // Returns false if no pending group fits the free space.
  bool try_replace_groups() {
    GroupRewriter slicer(services_, lock_, stop_token_, get_dataset());
    GroupRewriter separator(services_, lock_, stop_token_, get_dataset());
    std::map<WorkerId, uint64_t> planned_bytes;
    const uint64_t held_sequence = services_.get_max_held_sequence(dataset_);
    const auto try_plan_group = [&](const DatasetGroup& group) {
      if (group.added_sequence <= held_sequence) return false;  // Replacing it would only take more space.
      const GroupInfo& info = group.info;
      const WorkerList holders = services_.replicas.get_group(info.id).holders;
      const uint64_t free_bytes = get_free_bytes(holders);
      if (info.size / info.member_count + kOverheadBytes > free_bytes) return false;
      const uint64_t max_bytes = free_bytes / kFreeSpaceDivisor;
      const uint64_t size = std::min(info.size + kOverheadBytes, max_bytes);
      if (std::ranges::any_of(holders, [&](WorkerId id) { return planned_bytes[id] + size > max_bytes; })) return false;
      for (const WorkerId holder : holders) planned_bytes[holder] += size;
      const uint64_t slice_count = std::min<uint64_t>(divide_rounding_up(info.size, max_bytes), info.member_count);
      if (slice_count > 1) {
        slicer.split_group(group, static_cast<uint32_t>(slice_count), /*keeps_copyset=*/true);
      } else {
        separator.separate_rows(group, rule_);
      }
      return true;
    };
    if (std::erase_if(pending_groups_, try_plan_group) == 0) return false;
    queue_groups(commit_steps(slicer));
    commit_steps(separator);
    return true;
  }

  // Returns the new groups.
  std::vector<DatasetGroup> commit_steps(GroupRewriter& rewriter) const {
    while (!rewriter.advance_steps()) {
    }
    ReplaceGroups change{.dataset = dataset_};
    rewriter.describe_change(change);
    check_record_count(change);
    if (change.removed.empty()) return {};
    evaluate_failpoint("separation.before_commit");
    services_.catalog.append_change(change);
    spdlog::info("rows_separated dataset={} removed={} added={} pending={}", dataset_, change.removed.size(),
                 change.added.size(), pending_groups_.size());
    for (DatasetGroup& group : change.added) group.added_sequence = services_.catalog.get_catalog().position.sequence;
    return std::move(change.added);
  }

  void check_record_count(const ReplaceGroups& change) const {
    const GroupSet removed_ids(change.removed.begin(), change.removed.end());
    DatasetTotals removed;
    DatasetTotals added;
    for (const DatasetGroup& group : get_dataset().groups) {
      if (removed_ids.contains(group.info.id)) removed.add_group(group.info);
    }
    for (const DatasetGroup& group : change.added) added.add_group(group.info);
    check_invariant(removed.record_count == added.record_count, "a separation would replace {} records by {}",
                    removed.record_count, added.record_count);
  }

  RewriteServices services_;
  Lock& lock_;
  std::stop_token stop_token_;
  std::string dataset_;
  DeletionRule rule_;
  std::vector<DatasetGroup> pending_groups_;
};

}  // namespace

void separate_deleted_rows(const RewriteServices& services, Lock& lock, const std::stop_token& stop_token,
                           const std::string& dataset, const DeletionRule& rule) {
  spdlog::info("separation_started dataset={}", dataset);
  RowSeparator(services, lock, stop_token, dataset, rule).separate_rows();
}

}  // namespace tercet
