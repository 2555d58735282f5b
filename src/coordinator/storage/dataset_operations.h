#pragma once

#include "coordinator/storage/compaction_planner.h"
#include "coordinator/storage/group_rewriter.h"
#include "coordinator/storage/ingest_index.h"
#include "coordinator/storage/job_gateway.h"
#include "coordinator/storage/operation_runner.h"

namespace tercet {

// One execution of an operation by OperationRunner, during which nothing else removes groups from `dataset`.
struct OperationScope {
  Lock& lock;
  std::stop_token stop_token;
  std::string dataset;
  std::optional<uint64_t> request_hash;  // If set, the catalog keeps a receipt of the change under it.
  int64_t now_unix_ms = 0;               // The value of 'now' in the request.
};

struct ExpiryRequest {
  Word watermark = 0;
  bool is_future_allowed = false;
  bool is_emptying_allowed = false;
};

// The changes that remove or rearrange a dataset's records, with all their safety rules. Each commits atomically, and
// returns its response. All methods need the catalog's lock.
class DatasetOperations {
 public:
  DatasetOperations(const RewriteServices& services, OperationRunner& runner, IngestIndex& index)
      : services_(services), catalog_(services.catalog), runner_(runner), index_(index) {}

  void set_job_gateway(JobGateway& gateway) { gateway_ = &gateway; }
  // Throws kUnavailable until the leader has resumed its batches.
  JobGateway& get_gateway() const;
  // Returns the dataset's ingest watermark, or the higher one that an expiry is about to commit.
  Word get_pending_watermark(const std::string& dataset) const;
  // Returns whether commits must wait, so that a deletion can finish.
  bool are_ingests_suspended(const std::string& dataset) const { return suspended_datasets_.contains(dataset); }
  // Starts a compaction of each dataset that has changed and needs one. Called about once a second.
  void start_compactions();

  // `created_sequence` identifies the dataset, so that a repeated request spares a new one of the same name.
  Json drop_dataset(const OperationScope& scope, uint64_t created_sequence);
  Json undo_ingest(const OperationScope& scope, const std::string& ingest_id);
  // Returns a complete rewriter that removes the records of `ingest`, for the caller to commit.
  std::unique_ptr<GroupRewriter> prepare_undo(const OperationScope& scope, const IngestRecord& ingest);
  Json delete_records(const OperationScope& scope, const std::string& where);
  Json add_column(const OperationScope& scope, const AddColumn& change);
  Json expire_records(const OperationScope& scope, const ExpiryRequest& request);
  // Applies to later segments, and takes no sequence.
  Json set_sort_key(const OperationScope& scope, std::span<const std::string> column_names);
  Json compact_groups(const OperationScope& scope);
  // Cancels each retraction against an equal record.
  Json net_records(const OperationScope& scope);
  // The same with the stored output of the caller's job, which must be a net sort of the whole dataset at `sequence`.
  Json replace_with_output(const OperationScope& scope, const std::string& job_id, std::optional<uint64_t> sequence);
  // Replaces the rows of the ingest with `sequence` by `groups`, right after `check_groups` has returned.
  Json replace_ingest(const OperationScope& scope, uint64_t sequence, std::vector<DatasetGroup> groups,
                      const std::function<void()>& check_groups);

 private:
  struct CompactionState {
    GroupId examined_group = 0;  // The dataset's last group when it was last examined.
    Clock::time_point examination_time;
    CompactionTrigger trigger;
  };

  const Dataset& get_dataset(const OperationScope& scope) const {
    return catalog_.get_catalog().get_dataset(scope.dataset);
  }
  RewriteLimits get_rewrite_limits(RewritePurpose purpose);
  Json describe_no_change() const;
  // Returns a complete rewriter, once no other live group has a row that `rule` deletes. `add_rows`, if set, queues the
  // rows that replace them, and can be called again for a second rewriter. `final_purpose` limits the space of the
  // rows that cannot be rewritten in smaller steps.
  std::unique_ptr<GroupRewriter> delete_rows(const OperationScope& scope, const DeletionRule& rule,
                                             const std::function<void(GroupRewriter&)>& add_rows = {},
                                             RewritePurpose final_purpose = RewritePurpose::kRequired);
  // One attempt of delete_rows. Returns false if `stops_on_full_disks` and `rewriter` is out of space.
  bool try_delete_rows(const OperationScope& scope, const DeletionRule& rule, GroupRewriter& rewriter,
                       bool stops_on_full_disks);
  // Follows a change without a release of the lock, so that its receipt is in the same write. Returns the response.
  Json record_change(const OperationScope& scope, uint64_t removed_record_count);
  Json commit_change(const OperationScope& scope, ReplaceGroups change, const GroupRewriter& rewriter);
  CompactionPlan plan_dataset_compaction(const std::string& name, bool is_requested, uint64_t last_sequence);
  // Commits the merges that fit within `limits`, and the splits. Returns false if there were none.
  bool run_compaction(const OperationScope& scope, CompactionPlan plan, const RewriteLimits& limits);
  // Runs `sort`, and replaces the records that it read by its output; with a `watermark`, those below it.
  Json run_net_sort(const OperationScope& scope, const Json& sort, std::optional<Word> watermark);
  Json import_net_records(const OperationScope& scope, const std::string& job_id, const JobOrigin& origin,
                          std::optional<Word> watermark);

  RewriteServices services_;
  CatalogService& catalog_;
  OperationRunner& runner_;
  IngestIndex& index_;
  JobGateway* gateway_ = nullptr;
  std::map<std::string, Word> pending_watermarks_;
  std::set<std::string> suspended_datasets_;
  std::map<std::string, CompactionState> compaction_states_;
};

// Returns the time below which an ingest into `dataset`, which may be null, skips records. A link log skips none, since
// a late event still changes its live links.
Word get_ingest_watermark(const Dataset* dataset);

Json describe_receipt(const OperationReceipt& receipt);

// Returns the JSON value of a timestamp.
Json format_time(Word time);

}  // namespace tercet
