#include "client/export/dispatcher.h"

#include <future>
#include <ranges>

#include "base/object_url.h"
#include "base/page_pool.h"
#include "base/parallel.h"
#include "client/export/lock.h"
#include "protocol/missed_publication.h"
#include "rpc/http.h"

namespace tercet {
namespace {

constexpr size_t kClientMemoryBytes = 448 * kMiB;
constexpr Duration kExporterTimeout = 3s;
// Publishing removes an earlier export, which can be large.
constexpr Duration kDirectoryActionTimeout = 60s;
// A ContentCheck reads all of a machine's files of an export.
constexpr Duration kContentCheckTimeout = 1h;
constexpr Duration kPingInterval = 1s;
// After a failure, an exporter is used during this time only if every exporter has failed.
constexpr Duration kExporterAvoidanceTime = 10s;
constexpr size_t kMaxCallThreadCount = 64;
constexpr Duration kLeaseRenewalInterval = 2s;
constexpr Duration kProbeInterval = 100ms;

// Each task of a request has all the labels of its layout.
size_t get_max_task_count(const PartLayout& layout) {
  constexpr size_t kMaxLabelBytes = 8 * kMiB;
  size_t size = 1;
  for (const PartitionLevel& level : layout.partition_levels) {
    for (const std::string& label : level.labels) size += label.size() + sizeof(uint64_t);
  }
  return std::clamp<size_t>(kMaxLabelBytes / size, 1, kMaxExporterTaskCount);
}

void run_for_each_index(size_t count, const std::function<void(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  run_in_parallel(std::clamp<size_t>(count, 1, kMaxCallThreadCount), [&](size_t) {
    for (size_t index = next_index++; index < count; index = next_index++) function(index);
  });
}

// A machine that hangs or loses power closes no connection, so a slow action is told from a lost one by pings.
DirectoryInventory call_directory_action(RpcClient& client, const std::string& address,
                                         const ExportDirectoryRequest& request) {
  std::packaged_task task([&](const std::stop_token& token) {
    const bool reads_files = request.target.content_check != ContentCheck::kNone;
    return client.call_method(address, request, {reads_files ? kContentCheckTimeout : kDirectoryActionTimeout, token});
  });
  std::future<DirectoryInventory> response = task.get_future();
  const std::jthread thread(std::move(task));
  for (bool is_in_progress = true; response.wait_for(kPingInterval) == std::future_status::timeout;) {
    if (!is_in_progress) throw_error(ErrorCode::kUnavailable, "the exporter at {} has lost a request", address);
    is_in_progress = client.call_method(address, PingExporterRequest{}, {kExporterTimeout}).has_directory_request;
  }
  return response.get();
}

DirectoryInventory wait_for_lease(RpcClient& client, const std::string& address, const ExportDirectoryRequest& request,
                                  Duration timeout, const std::atomic<bool>& is_cancelled) {
  for (const Clock::time_point deadline = Clock::now() + timeout;;) {
    const bool is_last_attempt = Clock::now() >= deadline || is_cancelled;
    try {
      return call_directory_action(client, address, request);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kConflict || is_last_attempt) throw;
    }
    std::this_thread::sleep_for(kLeaseRetryInterval);
  }
}

}  // namespace

struct ExportDispatcher::Exporter {
  std::string address;
  size_t running_task_count = 0;
  std::map<std::string, std::string> directory_ids;  // The latest that it reported, by export ID.
  // From a failed request of list_sites until the exporter answers a ping: the time of the latest failure.
  std::atomic<Clock::time_point> timeout_time = Clock::time_point::min();
  std::vector<PartTask> tasks;  // Without an outcome.
  std::condition_variable_any condition;
  std::jthread thread;  // Starts with the first task.
};

ExportDispatcher::ExportDispatcher(ClusterClient& cluster, bool is_distributed)
    : cluster_(cluster), rpc_client_(cluster.get_rpc_client()) {
  if (!is_distributed) return;
  for (const Json& exporter : list_exporters(cluster)) {
    exporters_[exporter.at("machine")] = std::make_unique<Exporter>(exporter.at("address"));
  }
  lease_thread_ = std::jthread([this](const std::stop_token& token) { renew_leases(token); });
  probe_thread_ = std::jthread([this](const std::stop_token& token) { probe_failed_exporters(token); });
}

ExportDispatcher::~ExportDispatcher() {
  for (const auto& [machine, exporter] : exporters_) exporter->thread.request_stop();
}

Clock::time_point ExportDispatcher::get_failure_time(const std::string& address) const {
  const auto entry = failure_times_.find(address);
  return entry == failure_times_.end() ? Clock::time_point::min() : entry->second;
}

Clock::time_point ExportDispatcher::get_failure_time(const Exporter& exporter) const {
  return std::max(get_failure_time(exporter.address), exporter.timeout_time.load());
}

ExportDispatcher::Exporter* ExportDispatcher::choose_exporter(const std::string& machine) {
  const Clock::time_point horizon = Clock::now() - kExporterAvoidanceTime;
  if (const auto entry = exporters_.find(machine);
      entry != exporters_.end() && get_failure_time(*entry->second) < horizon) {
    return entry->second.get();
  }
  return std::ranges::min_element(exporters_, {},
                                  [&](const auto& entry) {
                                    return std::pair(std::max(get_failure_time(*entry.second), horizon),
                                                     entry.second->running_task_count);
                                  })
      ->second.get();
}

ExportDispatcher::Exporter* ExportDispatcher::find_site_exporter(const std::string& export_id,
                                                                 const std::string& directory_id) {
  const Clock::time_point horizon = Clock::now() - kExporterAvoidanceTime;
  auto candidates = exporters_ | std::views::values | std::views::filter([&](const auto& exporter) {
                      return exporter->directory_ids[export_id] == directory_id;
                    });
  const auto best = std::ranges::min_element(candidates, {}, [&](const auto& exporter) {
    return std::pair(std::max(get_failure_time(*exporter), horizon), exporter->running_task_count);
  });
  return best == candidates.end() ? nullptr : (*best).get();
}

ExportDispatcher::Exporter* ExportDispatcher::route_merge(PartTask& task) {
  MergeSpec& merge = task.merge.value();
  for (LateRowFile& file : merge.late_files) {
    if (file.directory_id == merge.directory_id) continue;
    if (const Exporter* source = find_site_exporter(task.target.export_id, file.directory_id))
      file.exporter_address = source->address;
  }
  return find_site_exporter(task.target.export_id, merge.directory_id);
}

bool ExportDispatcher::try_submit_task(PartTask& task, const std::vector<PartReplica>& replicas,
                                       std::stop_token stop_token) {
  // Prefer the worker that failed least recently, then one with a healthy link, then the one that has been given the
  // fewest parts.
  const auto replica = std::ranges::min_element(replicas, {}, [&](const PartReplica& candidate) {
    return std::tuple(get_failure_time(candidate.address), candidate.has_slow_link,
                      submitted_counts_[candidate.address]);
  });
  if (replica == replicas.end()) return false;
  task.worker_address = replica->address;
  // The leader relays a stored part only once every replica has failed.
  if (task.is_stored && !failure_times_.contains(replica->address)) task.relay_address.clear();
  std::unique_ptr<LocalRead> read;
  Exporter* exporter = nullptr;
  if (!exporters_.empty()) exporter = task.merge ? route_merge(task) : choose_exporter(replica->machine);
  if (exporter == nullptr) {
    if (pool_ == nullptr) {
      release_thread_ = {};
      pool_ = std::make_unique<PartPool>(rpc_client_, get_cpu_count(), kClientMemoryBytes,
                                         is_object_url(task.target.directory));
    }
    if (running_tasks_.size() >= 4 * pool_->get_thread_count()) return false;
    read = std::make_unique<LocalRead>(task.index, replica->has_slow_link, std::move(stop_token));
    pool_->submit_task(task, read->stop_source.get_token(),
                       [this](PartOutcome outcome) { record_outcome(std::move(outcome)); });
  } else {
    if (exporter->running_task_count >= get_max_task_count(task.layout)) return false;
    ++exporter->running_task_count;
    if (!exporter->thread.joinable()) {
      exporter->thread =
          std::jthread([this, exporter](const std::stop_token& token) { poll_exporter(*exporter, token); });
    }
    const std::lock_guard lock(mutex_);
    exporter->tasks.push_back(task);
    exporter->condition.notify_one();
  }
  ++submitted_counts_[replica->address];
  running_tasks_[task.task_id] = {replica->address, exporter, task.target.export_id, std::move(read)};
  return true;
}

void ExportDispatcher::cancel_obsolete_reads(const std::string& export_id, std::span<const ReadyPart> parts) {
  for (const auto& [task_id, task] : running_tasks_) {
    if (task.local_read == nullptr || task.export_id != export_id) continue;
    const auto part = std::ranges::lower_bound(parts, task.local_read->part_index, {}, &ReadyPart::index);
    if (part == parts.end() || part->index != task.local_read->part_index) continue;
    const auto is_current = [&](const PartReplica& replica) {
      return replica.address == task.worker_address && (!replica.has_slow_link || task.local_read->had_slow_link);
    };
    if (std::ranges::none_of(part->replicas, is_current) &&
        !std::ranges::all_of(part->replicas, &PartReplica::has_slow_link))
      task.local_read->stop_source.request_stop();
  }
}

void ExportDispatcher::release_pool() {
  if (pool_ == nullptr || has_running_tasks()) return;
  release_thread_ = std::jthread([pool = std::move(pool_)] mutable {
    pool.reset();
    set_page_pool_limit(0);
  });
}

void ExportDispatcher::poll_exporter(Exporter& exporter, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (exporter.condition.wait(lock, stop_token, [&] { return !exporter.tasks.empty(); })) {
    const ExportPartsRequest request{exporter.tasks};
    lock.unlock();
    std::vector<PartOutcome> outcomes;
    try {
      outcomes = rpc_client_.call_method(exporter.address, request, {kExporterTimeout, stop_token});
    } catch (const std::exception& exception) {
      for (const PartTask& task : request.tasks) {
        outcomes.push_back({task.task_id, PartStatus::kExporterFailed, ErrorCode::kUnavailable, exception.what()});
      }
    }
    lock.lock();
    for (PartOutcome& outcome : outcomes) {
      if (std::erase_if(exporter.tasks, [&](const PartTask& task) { return task.task_id == outcome.task_id; }) > 0) {
        outcomes_.push_back(std::move(outcome));
        outcome_condition_.notify_one();
      }
    }
  }
}

void ExportDispatcher::record_outcome(PartOutcome outcome) {
  const std::lock_guard lock(mutex_);
  outcomes_.push_back(std::move(outcome));
  outcome_condition_.notify_one();
}

std::vector<PartOutcome> ExportDispatcher::wait_for_outcomes(Duration timeout) {
  std::unique_lock lock(mutex_);
  outcome_condition_.wait_for(lock, timeout, [&] { return !outcomes_.empty(); });
  for (const PartOutcome& outcome : outcomes_) {
    const RunningTask task = std::move(running_tasks_.extract(outcome.task_id).mapped());
    if (task.exporter != nullptr) {
      --task.exporter->running_task_count;
      if (!outcome.directory_id.empty()) task.exporter->directory_ids[task.export_id] = outcome.directory_id;
    }
    if (outcome.status == PartStatus::kExporterFailed) failure_times_[task.exporter->address] = Clock::now();
    if (outcome.status == PartStatus::kSourceFailed) failure_times_[task.worker_address] = Clock::now();
  }
  return std::exchange(outcomes_, {});
}

std::vector<DirectorySite> ExportDispatcher::list_sites(const ExportTarget& target, DirectoryAction action) {
  ExportDirectoryRequest request{.target = target, .action = action};
  std::vector<DirectorySite> sites = {{.is_on_client = true, .inventory = apply_directory_action(request)}};
  if (target.content_check != ContentCheck::kNone) request.target.content_check = ContentCheck::kMachineFiles;
  // Otherwise a silent machine would cost every job of a batch several timeouts.
  const Clock::time_point horizon = Clock::now() - kExporterAvoidanceTime;
  for (const auto& [machine, exporter] : exporters_) {
    if (exporter->timeout_time.load() < horizon) sites.push_back({machine});
  }
  std::atomic<bool> has_failed = false;
  std::vector<uint8_t> is_unavailable(sites.size());  // By site.
  run_for_each_index(sites.size() - 1, [&](size_t index) {
    DirectorySite& site = sites[index + 1];
    Exporter& exporter = *exporters_.at(site.machine);
    try {
      // Of two clients that each hold some directories, the one without the first times out and releases its own.
      const Duration lease_timeout = kLeaseWaitTimeout * (index == 0 ? 1 : 2);
      site.inventory = action == DirectoryAction::kLock
                           ? wait_for_lease(rpc_client_, exporter.address, request, lease_timeout, has_failed)
                           : call_directory_action(rpc_client_, exporter.address, request);
      exporter.timeout_time = Clock::time_point::min();
    } catch (const Error& error) {
      if (!is_exporter_unavailable(error)) {
        has_failed = true;
        throw;
      }
      exporter.timeout_time = Clock::now();
      is_unavailable[index + 1] = 1;
    }
  });
  std::vector<DirectorySite> available_sites;
  for (size_t index = 0; index < sites.size(); ++index) {
    if (is_unavailable[index] == 0) available_sites.push_back(std::move(sites[index]));
  }
  std::ranges::set_difference(std::views::keys(exporters_),
                              available_sites | std::views::drop(1) | std::views::transform(&DirectorySite::machine),
                              std::back_inserter(available_sites[0].absent_machines));
  absence_count_ += available_sites[0].absent_machines.size();
  return available_sites;
}

void ExportDispatcher::probe_failed_exporters(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(kProbeInterval, stop_token)) {
    std::vector<Exporter*> failed_exporters;
    for (const auto& [machine, exporter] : exporters_) {
      if (exporter->timeout_time.load() != Clock::time_point::min()) failed_exporters.push_back(exporter.get());
    }
    if (failed_exporters.empty()) continue;
    run_for_each_index(failed_exporters.size(), [&](size_t index) {
      Exporter& exporter = *failed_exporters[index];
      try {
        // The request that has failed may still block the exporter, which then stays omitted for the avoidance time.
        if (!rpc_client_.call_method(exporter.address, PingExporterRequest{}, {kExporterTimeout, stop_token})
                 .has_directory_request)
          exporter.timeout_time = Clock::time_point::min();
      } catch (const Error&) {
        exporter.timeout_time = Clock::now();
      }
    });
  }
}

std::vector<DirectorySite> ExportDispatcher::prepare_sites(const ExportTarget& target) {
  std::vector<DirectorySite> sites = list_sites(target, DirectoryAction::kPrepareStaging);
  for (const DirectorySite& site : std::span(sites).subspan(1))
    exporters_.at(site.machine)->directory_ids[target.export_id] = site.inventory.directory_id;
  // Only a second exporter shows that the client's directory would outlast the first one's machine.
  std::vector<std::string> sharing_machines;
  for (const auto& [machine, exporter] : exporters_) {
    if (exporter->directory_ids[target.export_id] == sites[0].inventory.directory_id)
      sharing_machines.push_back(machine);
  }
  if (sharing_machines.size() == 1 && !is_object_url(target.directory)) sites[0].machine = sharing_machines[0];
  std::set<std::string> seen_ids;
  std::erase_if(sites, [&](const DirectorySite& site) { return !seen_ids.insert(site.inventory.directory_id).second; });
  return sites;
}

std::vector<DirectorySite> ExportDispatcher::lock_sites(const ExportTarget& target) {
  {
    const std::lock_guard lock(mutex_);
    lease_owner_ids_.push_back(target.owner_id);
  }
  return list_sites(target, DirectoryAction::kLock);
}

void ExportDispatcher::unlock_sites(const ExportTarget& target) noexcept {
  try {
    if (const std::lock_guard lock(mutex_); std::erase(lease_owner_ids_, target.owner_id) == 0) return;
    for (const auto& [machine, exporter] : exporters_) exporter->directory_ids.erase(target.export_id);
    list_sites(target, DirectoryAction::kUnlock);
  } catch (const std::exception&) {
    return;  // The leases expire.
  }
}

void ExportDispatcher::renew_leases(const std::stop_token& stop_token) {
  const auto addresses = std::ranges::to<std::vector>(
      std::views::transform(exporters_, [](const auto& entry) { return entry.second->address; }));
  while (sleep_unless_stopped(kLeaseRenewalInterval, stop_token)) {
    std::unique_lock lock(mutex_);
    const RenewExportLeasesRequest request{lease_owner_ids_};
    lock.unlock();
    if (request.owner_ids.empty()) continue;
    run_for_each_index(addresses.size(), [&](size_t index) {
      try {
        rpc_client_.call_method(addresses[index], request, {kExporterTimeout, stop_token});
      } catch (const Error&) {
        return;  // The next request to this exporter verifies the lease.
      }
    });
  }
}

void ExportDispatcher::report_missed_publication(const std::string& directory, const Json& manifest,
                                                 const std::vector<std::string>& machines) {
  const auto is_present = [&](const std::string& machine) { return !std::ranges::contains(machines, machine); };
  const std::vector witnesses(std::from_range, std::views::keys(exporters_) | std::views::filter(is_present) |
                                                   std::views::take(kMaxPublicationWitnessCount));
  if (machines.empty() || witnesses.empty()) return;
  cluster_.call_api("POST", "/v1/missed-publications?directory=" + encode_url_component(directory),
                    {{"generation", manifest.at("generation")},
                     {kPublicationNumberMember, manifest.at(kPublicationNumberMember)},
                     {"manifest_hash", hash_manifest(manifest)},
                     {"witnesses", witnesses},
                     {"machines", machines}});
}

void ExportDispatcher::apply_actions(std::span<const DirectorySite> sites,
                                     const std::function<ExportDirectoryRequest(const DirectorySite&)>& make_request) {
  run_for_each_index(sites.size(), [&](size_t index) {
    if (sites[index].is_on_client) {
      apply_directory_action(make_request(sites[index]));
      return;
    }
    try {
      call_directory_action(rpc_client_, exporters_.at(sites[index].machine)->address, make_request(sites[index]));
    } catch (const Error& error) {
      if (is_exporter_unavailable(error)) ++absence_count_;
      throw;
    }
  });
}

}  // namespace tercet
