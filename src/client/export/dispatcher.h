// Runs part tasks in this process or, for a distributed export, on the machines' exporter processes.
#pragma once

#include <atomic>

#include "client/cluster_client.h"
#include "client/export/service.h"
#include "client/export/sites.h"

namespace tercet {

// All methods but apply_actions and report_missed_publication must be called on one thread.
class ExportDispatcher {
 public:
  ExportDispatcher(ClusterClient& cluster, bool is_distributed);
  ~ExportDispatcher();

  // Chooses the task's worker from `replicas`, and its exporter. Returns false if they have no capacity for it now.
  bool try_submit_task(PartTask& task, const std::vector<PartReplica>& replicas, std::stop_token stop_token);
  // Cancels this process's reads from workers that `parts` no longer list, or whose link has become slow, if another
  // worker with a healthy link has the part. `parts` ascend by index.
  void cancel_obsolete_reads(const std::string& export_id, std::span<const ReadyPart> parts);
  // Returns the outcomes since the last call, waiting up to `timeout` for the first.
  std::vector<PartOutcome> wait_for_outcomes(Duration timeout);
  bool has_running_tasks() const { return !running_tasks_.empty(); }
  // Unless a task is running, frees the encoding threads and their buffers in the background, so that this overlaps
  // with the publication. A later task starts them again.
  void release_pool();

  // Returns the client's directory, then those of the exporters that answer `action`.
  std::vector<DirectorySite> list_sites(const ExportTarget& target,
                                        DirectoryAction action = DirectoryAction::kReadInventory);
  // Like list_sites, but creates the staging directories, and lists a directory that processes share only once.
  std::vector<DirectorySite> prepare_sites(const ExportTarget& target);
  // Like list_sites, and holds the exporters' leases until unlock_sites, which must follow even if this throws.
  std::vector<DirectorySite> lock_sites(const ExportTarget& target);
  void unlock_sites(const ExportTarget& target) noexcept;
  // Applies one request to each site, in parallel. Throws kUnavailable if an exporter does not answer.
  void apply_actions(std::span<const DirectorySite> sites,
                     const std::function<ExportDirectoryRequest(const DirectorySite&)>& make_request);
  // Grows whenever one of these methods omits an exporter, or gets no answer from it.
  uint64_t get_absence_count() const { return absence_count_; }
  // Makes the exporters of `machines` remove the export that `manifest` replaces from `directory` when they return.
  void report_missed_publication(const std::string& directory, const Json& manifest,
                                 const std::vector<std::string>& machines);

 private:
  struct Exporter;
  struct LocalRead {
    uint32_t part_index = 0;
    bool had_slow_link = false;
    std::stop_token export_stop_token;
    std::stop_source stop_source;
    std::stop_callback<std::function<void()>> forward_stop{export_stop_token, [this] { stop_source.request_stop(); }};
  };
  struct RunningTask {
    std::string worker_address;
    Exporter* exporter = nullptr;
    std::string export_id;
    std::unique_ptr<LocalRead> local_read;  // Null with an exporter.
  };

  Clock::time_point get_failure_time(const std::string& address) const;
  Clock::time_point get_failure_time(const Exporter& exporter) const;
  Exporter* choose_exporter(const std::string& machine);
  // Returns the least busy exporter that sees the directory, or nullptr if only the client does.
  Exporter* find_site_exporter(const std::string& export_id, const std::string& directory_id);
  // Returns that of a merge's kept file, and tells the task where its late rows are.
  Exporter* route_merge(PartTask& task);
  void poll_exporter(Exporter& exporter, const std::stop_token& stop_token);
  void record_outcome(PartOutcome outcome);
  void renew_leases(const std::stop_token& stop_token);
  // list_sites omits an exporter that has failed, until it answers one of these pings.
  void probe_failed_exporters(const std::stop_token& stop_token);

  ClusterClient& cluster_;
  RpcClient& rpc_client_;
  std::map<uint64_t, RunningTask> running_tasks_;
  std::map<std::string, Clock::time_point> failure_times_;  // The latest, by worker or exporter address.
  std::map<std::string, size_t> submitted_counts_;          // By worker address.
  std::mutex mutex_;  // Guards `outcomes_`, `lease_owner_ids_` and the exporters' queues.
  std::condition_variable outcome_condition_;
  std::vector<PartOutcome> outcomes_;
  std::vector<std::string> lease_owner_ids_;
  std::map<std::string, std::unique_ptr<Exporter>> exporters_;  // By machine.
  std::unique_ptr<PartPool> pool_;
  std::atomic<uint64_t> absence_count_ = 0;
  std::jthread release_thread_;
  std::jthread lease_thread_;
  std::jthread probe_thread_;
};

}  // namespace tercet
