#pragma once

#include <list>

#include "coordinator/space/disk_space_ledger.h"
#include "coordinator/storage/placement_service.h"
#include "coordinator/storage/task_dispatcher.h"
#include "coordinator/storage/upload_table.h"

namespace tercet {

// What a GroupRewriter works through.
struct RewriteServices {
  CatalogService& catalog;
  ReplicaMap& replicas;
  PlacementService& placement;
  UploadTable& uploads;
  TaskDispatcher& dispatcher;
  DiskSpaceLedger& disk_space;
  std::function<uint64_t(const std::string& dataset)> get_max_held_sequence;  // See GarbageCollector.
  std::function<void()> update_disk_space;  // Gives `disk_space` the current reports and stored sizes.
};

// Has the workers make new groups of one dataset from existing ones. The new groups are safe from collection while
// this object exists. Each step first books the space of all its copies. A merge that does not fit within `limits` is
// left out, and any other such step makes all wait. All methods need the catalog's lock.
class GroupRewriter {
 public:
  GroupRewriter(const RewriteServices& services, Lock& lock, std::stop_token stop_token, const Dataset& dataset,
                RewriteLimits limits = {});
  GroupRewriter(const GroupRewriter&) = delete;
  ~GroupRewriter();

  // Makes delete_rows also measure the secondary times of the rows below a rule's watermark. `schema` has a second
  // timestamp.
  void measure_expired_times(const Schema& schema);

  // The next seven methods only queue their steps.
  // Replaces `group` by the rows that `rule` keeps. Of a large group, only the members that lose rows are rewritten.
  void delete_rows(const DatasetGroup& group, const DeletionRule& rule);
  // The same, but the rows that `rule` deletes stay, in groups of their own.
  void separate_rows(const DatasetGroup& group, const DeletionRule& rule);
  // Replaces single segments by one.
  void merge_segments(std::span<const DatasetGroup> segments);
  // Replaces groups that the same workers hold by one, without copying data.
  void merge_groups(std::vector<DatasetGroup> groups);
  // Replaces `group` by `slice_count` groups, each for another copyset unless `keeps_copyset`.
  void split_group(const DatasetGroup& group, uint32_t slice_count, bool keeps_copyset = false);
  // Adds the rows of a part of a job's output. See RewriteTask for `inserted_time`.
  void import_part(const SegmentInfo& part, std::optional<Word> inserted_time, uint32_t replica_count);
  // Adds a group that the caller has staged.
  void add_staged_group(DatasetGroup group) { staged_groups_.push_back(std::move(group)); }

  // Returns true, without releasing the lock, if every step has finished and every new group has its copies now.
  // Otherwise it starts or repeats steps, and releases the lock for a moment. Throws after a minute without progress.
  bool advance_steps();
  // Returns whether a step has found a full disk or waits for space, and no step has finished for some seconds.
  bool is_out_of_space() const;
  const std::string& get_last_error() const { return last_error_; }
  // Appends the replaced and the new groups to `change`. Valid right after advance_steps has returned true.
  void describe_change(ReplaceGroups& change) const;
  // Returns the sequence of the latest ingest that loses a row, or 0. Valid when describe_change is.
  uint64_t get_last_deleted_sequence() const { return last_deleted_sequence_; }
  // Valid when describe_change is. Returns nothing without measure_expired_times, or if a group was unreadable.
  std::optional<TimeMaxima> get_expired_times() const;

 private:
  enum class StepState : uint8_t { kWaiting, kRunning, kFinished };

  struct Step {
    std::variant<RewriteTask, AssembleTask, MatchTask, MeasureTimesTask> task;
    GroupPlacement placement;
    std::vector<GroupId> replaced;
    StepState state = StepState::kWaiting;
    uint32_t start_count = 0;
    bool keeps_matches = false;  // Of a MatchTask: the matching rows are then separated, not deleted.
    bool was_finished = false;
    bool has_found_full_disk = false;
    bool is_merge = false;
    bool has_unhealthy_input = false;  // Of a merge of segments.
    bool is_booked = false;
    bool is_blocked = false;                                      // Its remaining copies do not fit within `limits_`.
    WorkerSizes booked_sizes;                                     // Of the copies that are not written yet.
    std::vector<std::shared_ptr<const StorageAttempt>> attempts;  // An assembly has one on each replica.
    std::optional<Clock::time_point> success_time;                // Of the first of `attempts`, or when last durable.
    std::optional<DatasetGroup> output;
  };

  void queue_rewrite(std::vector<RewriteInput> inputs, const DeletionRule& rule, const GroupPlacement& placement,
                     std::vector<GroupId> replaced);
  void invert_last_step();
  GroupPlacement get_current_placement(const DatasetGroup& group) const;
  WorkerList list_up_holders(GroupId id);
  // Returns the workers that can assemble the group from their own copies.
  WorkerList list_assemblers(const AssembleTask& task);
  // Returns an estimate of what each worker has yet to write for the step's output.
  WorkerSizes estimate_remaining_writes(const Step& step);
  // Books those writes, or sets `step.is_blocked` and returns false.
  bool try_book_space(Step& step);
  void set_booked_sizes(Step& step, WorkerSizes sizes);
  void drop_blocked_merges();
  std::optional<WorkerId> choose_writer(const Step& step, std::span<const WorkerId> holders);
  void start_attempts(Step& step, RewriteTask task);
  void start_attempts(Step& step, AssembleTask task);
  // For a task that only reads its `source`.
  template <class Task>
  void start_attempts(Step& step, Task task);
  // An expiry also removes groups that no worker can read, so it ends a measurement that makes no progress.
  void abandon_stalled_measurement();
  void collect_attempts(Step& step);
  void finish_step(Step& step, const StorageTaskResult& result, std::span<const ReplicaReceipt> receipts);
  // Returns whether the step's output is durable, and repeats the step if it is unlikely to become so.
  bool check_output(Step& step);
  // Has the remaining copies of the new groups made, and returns whether the replaced groups may go.
  bool replicate_outputs();

  RewriteServices services_;
  Lock& lock_;
  std::stop_token stop_token_;
  RewriteLimits limits_;
  uint32_t word_count_;
  uint32_t time_word_;
  SegmentLayout layout_;
  std::vector<Word> default_words_;
  std::optional<LeaderUpload> upload_;
  std::list<Step> steps_;
  std::vector<GroupId> deleted_groups_;
  std::vector<DatasetGroup> staged_groups_;
  uint64_t last_deleted_sequence_ = 0;
  std::optional<Schema> measured_schema_;
  TimeMaxima expired_times_;
  size_t peak_copy_count_ = 0;  // Of all new groups.
  Clock::time_point progress_time_ = Clock::now();
  std::string last_error_;
};

}  // namespace tercet
