#include "client/exporter.h"

#include <ranges>

#include "base/failpoint.h"
#include "base/object_url.h"
#include "client/export/entries.h"
#include "client/export/job_export.h"
#include "client/export/loss_check.h"
#include "formats/objects/object_client.h"
#include "rpc/http.h"

namespace tercet {
namespace {

// While parts are being encoded, the client alternates between their outcomes and the leader's list.
constexpr Duration kOutcomeWait = 10ms;
constexpr Duration kLeaderWait = 200ms;
// A listing costs the leader time for each part, so the client pauses longer after a large one.
constexpr auto kPausePerListedPart = 20us;
constexpr auto kPausePerScheduledPart = 200ns;
// How often a stored job's replicas are listed again.
constexpr Duration kReplicaRefreshInterval = 1s;
// Within this time, the holder of a directory's lock has its leases and creates its staging directory.
constexpr Duration kConflictTimeout = 2 * kLeaseWaitTimeout + 8s;
// How often the check of one export is repeated because an exporter was absent.
constexpr int kMaxReturnCount = 3;
// Below it, a repair's manifest has the repair's own IDs, since a client of release 0.4.0 finds the repair by them.
constexpr FeatureVersion kOriginalIdsVersion = 7;

ExportTarget make_target(const Path& directory, const PartListing& job, const ExportOptions& options) {
  check_input(!options.output_directory.empty(), "the output directory is empty");
  const bool has_final_slash = is_object_url(directory) && !directory.has_filename();
  return {.directory = has_final_slash ? directory.parent_path() : get_absolute_location(directory),
          .export_id = job.export_id,
          .format = parse_output_format(options.format),
          .has_text_addresses = options.format == "parquet" && options.addresses == "text"};
}

// Exporters cannot be asked for a check until the cluster is finalized. Call it once an ExportDispatcher exists.
ContentCheck choose_content_check(const ExportOptions& options) {
  const bool is_supported = !options.is_distributed || get_cluster_feature_version() >= kContentHashVersion;
  return is_supported ? ContentCheck::kAllFiles : ContentCheck::kNone;
}

Clock::duration get_listing_pause(const PartExchangeResponse& response) {
  Clock::duration pause{};
  for (const PartListing& job : response.jobs) {
    if (job.state != ExportState::kRunning) continue;
    pause += std::ssize(job.parts) * kPausePerListedPart + job.scheduled_part_count * kPausePerScheduledPart;
  }
  return std::min<Clock::duration>(pause, kLeaderWait);
}

void check_export_id(const PartListing& job, const std::string& expected_id) {
  if (job.export_id != expected_id)
    throw_error(ErrorCode::kNotFound, "job {} was deleted during its export, and its ID was used again", job.job_id);
}

std::string get_parts_target(const std::string& batch_id) {
  return format_text("/v1/batches/{}/parts", encode_url_component(batch_id));
}

PartExchangeResponse list_batch_parts(ClusterClient& cluster, const std::string& target) {
  return parse_export_message<PartExchangeResponse>(
      cluster.call_api("POST", target, format_export_message(PartExchangeRequest{})));
}

Json read_published_manifest(const PartListing& job, const Path& output_directory) {
  return open_export_store(make_target(output_directory / job.name, job, {output_directory}))->read_manifest();
}

// Returns the published manifest of the rows of `job`, or else its assembled one in any encoding, or null.
Json find_job_manifest(const PartListing& job, const Path& output_directory) {
  if (Json manifest = read_published_manifest(job, output_directory); has_same_submission(job, manifest))
    return manifest;
  for (const auto& [format, addresses] :
       {std::pair("parquet", "binary"), {"parquet", "text"}, {"csv", "binary"}, {"raw", "binary"}}) {
    const ExportTarget target = make_target(output_directory / job.name, job, {output_directory, format, addresses});
    if (Json manifest = open_export_store(target)->read_own_manifest(); !manifest.is_null()) return manifest;
  }
  return nullptr;
}

// Ignores a null or malformed `manifest`.
void add_manifest_options(const Json& manifest, PublishedOptions& options) {
  if (manifest.is_null()) return;
  try {
    options.formats.insert(manifest.at("format").get<std::string>());
    if (manifest["format"] == "parquet") options.addresses.insert(manifest.value("addresses", "binary"));
    options.has_machine_parts |= !make_publish_request(manifest).placement.empty();
  } catch (const std::exception&) {
    return;  // The job's export replaces it, or reports the error.
  }
}

Json select_ids(const Json& manifest) {
  return {{"job_id", get_manifest_string(manifest, "job_id")}, {"batch_id", get_manifest_string(manifest, "batch_id")}};
}

// `export_id` is the leader's. That of `manifest` differs if a repair has computed the job whole.
void commit_export(ClusterClient& cluster, const std::string& job_id, const std::string& export_id,
                   const Json& manifest) {
  PublishRequest request = make_publish_request(manifest);
  request.export_id = export_id;
  request.is_pending = true;
  const Json job = cluster.call_api("POST", get_job_target(job_id, "publish"), format_export_message(request));
  if (const std::string state = job.at("state"); state != "running" && state != "committed" && state != "succeeded")
    throw_error(ErrorCode::kCancelled, "job {} has ended with state={}", job_id, state);
}

class BatchExport {
 public:
  BatchExport(ClusterClient& cluster, const ExportOptions& options)
      : cluster_(cluster), options_(options), dispatcher_(cluster, options.is_distributed) {}

  ExportProblems export_jobs(const std::string& batch_id) {
    exported_batch_id_ = batch_id;
    const std::string target = get_parts_target(batch_id);
    PartExchangeResponse response;
    const OutputEncoding encoding{std::string(get_format_name(parse_output_format(options_.format))),
                                  options_.addresses};
    for (PartExchangeRequest request{.encoding = encoding};;) {
      if (needs_exchange(request, response)) exchange_parts(target, request, response);
      if (std::ranges::none_of(response.jobs, std::bind_front(&BatchExport::may_start_tasks, this)))
        dispatcher_.release_pool();
      is_repair_ = response.is_repair;
      for (PartListing& job : response.jobs) {
        register_job(job);
        if (job.state <= ExportState::kPublishing) {
          advance_job(job);
        } else if (ended_job_ids_.insert(job.job_id).second) {
          conflicts_.erase(job.job_id);
          end_job(job);
        }
      }
      if (ended_job_ids_.size() + conflicts_.size() == response.jobs.size()) {
        for (const auto& [job_id, conflict] : conflicts_) problems_.lock_errors.push_back(conflict.message);
        return problems_;
      }
      std::this_thread::sleep_for(get_listing_pause(response));
      request = collect_outcomes(response);
    }
  }

  ExportProblems check_exports(const ExportCheck& check) {
    evaluate_failpoint("export.before_loss_check");
    const std::string target =
        format_text("{}?submit_unix_ms={}", get_parts_target(check.batch_id), check.submit_unix_ms);
    PartExchangeResponse response = list_batch_parts(cluster_, target);
    is_repair_ = response.is_repair;
    problems_.verified_job_names = check.verified_job_names;
    LossCheck loss_check(dispatcher_, response.down_seconds, check.command_seconds);
    std::erase_if(response.jobs, [](const PartListing& job) { return job.state != ExportState::kSucceeded; });
    for (PartListing& job : response.jobs) register_job(job);
    // A machine that is lost during a pass can have parts of the jobs that the pass has already checked.
    for (bool has_new_loss = true; std::exchange(has_new_loss, false);) {
      std::vector<PartListing> complete_jobs;
      for (PartListing& job : response.jobs) {
        if (try_publish_export(job, &loss_check)) {
          complete_jobs.push_back(std::move(job));
        } else {
          has_new_loss |= problems_.repairable_job_names.contains(job.name);
        }
        evaluate_failpoint("export.after_job_check");
      }
      response.jobs = std::move(complete_jobs);
    }
    // Throws if the errors' cause is that the batch no longer exists, since no repair could then complete it.
    if (!problems_.publication_errors.empty()) list_batch_parts(cluster_, target);
    return problems_;
  }

 private:
  enum class ExportStatus : uint8_t { kComplete, kIncomplete, kReplaced };

  struct LockConflict {
    std::string message;
    Clock::time_point deadline = Clock::now() + kConflictTimeout;
  };

  // Merges end in quick succession, and do not concern the leader.
  bool needs_exchange(const PartExchangeRequest& request, const PartExchangeResponse& response) const {
    return !dispatcher_.has_running_tasks() || !request.exported.empty() || !request.unreadable.empty() ||
           std::ranges::contains(response.jobs, ExportState::kRunning, &PartListing::state) ||
           Clock::now() >= next_exchange_time_;
  }

  void exchange_parts(const std::string& target, PartExchangeRequest& request, PartExchangeResponse& response) {
    for (const PartListing& job : response.jobs) {
      if (job.layout) request.listing_tags.insert(get_listing_tag(job));
    }
    std::vector<PartListing> earlier_jobs = std::move(response.jobs);
    response =
        parse_export_message<PartExchangeResponse>(cluster_.call_api("POST", target, format_export_message(request)));
    for (const auto& [earlier, job] : std::views::zip(earlier_jobs, response.jobs)) move_constant_members(earlier, job);
    next_exchange_time_ = Clock::now() + kLeaderWait;
    if (!request.exported.empty()) evaluate_failpoint("export.after_acknowledge");
  }

  bool may_start_tasks(const PartListing& job) const {
    if (job.state != ExportState::kPublishing || !job.reuse) return job.state == ExportState::kRunning;
    return exports_.contains(job.job_id) && !exports_.at(job.job_id).is_publishing();
  }

  ExportTarget make_job_target(const PartListing& job) const {
    return make_target(options_.output_directory / job.name, job, options_);
  }

  // Its inventories omit damaged files.
  ExportTarget make_repair_target(const PartListing& job) const {
    ExportTarget target = make_job_target(job);
    if (!problems_.verified_job_names.contains(job.name)) target.content_check = choose_content_check(options_);
    return target;
  }

  // Records what a repair of `job` needs, and gives the job of a repair the IDs of the original.
  void register_job(PartListing& job) {
    update_export_id(job);
    if (!job.provenance.is_object()) return;
    problems_.repair_groups[job.name] = job.reuse ? "sort/incremental" : job.provenance["parameters"].value("kind", "");
    if (problems_.batch_id.empty()) problems_.batch_id = job.provenance.at("batch_id");
    Json& ids = problems_.original_ids[job.name];
    if (ids.is_null()) ids = is_repair_ ? find_original_ids(job) : select_ids(job.provenance);
    job.provenance.update(ids);
  }

  Json find_original_ids(const PartListing& job) const {
    if (get_cluster_feature_version() < kOriginalIdsVersion) return select_ids(job.provenance);
    if (options_.original_ids.contains(job.name)) return options_.original_ids.at(job.name);
    const Json manifest = find_job_manifest(job, options_.output_directory);
    return select_ids(manifest.is_null() ? job.provenance : manifest);
  }

  // An export ID starts with that of its batch's instance. The rest changes if the leader replaces the job's plan.
  void update_export_id(const PartListing& job) {
    std::string& export_id = export_ids_.try_emplace(job.job_id, job.export_id).first->second;
    if (job.export_id != export_id && job.export_id.starts_with(export_id.substr(0, export_id.find('.')))) {
      exports_.erase(job.job_id);  // The next export removes the staged parts.
      publish_requests_.erase(job.job_id);
      export_id = job.export_id;
    }
    check_export_id(job, export_id);
  }

  JobExport& get_export(const PartListing& job) {
    const ExportKind kind =
        is_repair_ || job.state == ExportState::kSucceeded ? ExportKind::kRepair : ExportKind::kStreamed;
    return exports_
        .try_emplace(job.job_id, dispatcher_,
                     kind == ExportKind::kRepair ? make_repair_target(job) : make_job_target(job), kind,
                     std::bind_front(commit_export, std::ref(cluster_), job.job_id, export_ids_.at(job.job_id)))
        .first->second;
  }

  PartExchangeRequest collect_outcomes(const PartExchangeResponse& response) {
    PartExchangeRequest request{.version = response.version};
    const std::vector<PartOutcome> outcomes =
        dispatcher_.wait_for_outcomes(dispatcher_.has_running_tasks() ? kOutcomeWait : 0ms);
    uint64_t record_count = published_record_count_;
    bool is_busy = dispatcher_.has_running_tasks();
    for (auto& [job_id, job_export] : exports_) {
      for (const PartOutcome& outcome : outcomes) job_export.handle_outcome(outcome);
      job_export.append_reports(job_id, response.epoch, request);
      record_count += job_export.get_staged_record_count();
    }
    for (const PartListing& job : response.jobs) is_busy |= job.state == ExportState::kPublishing;
    if (options_.report_progress) options_.report_progress(record_count);
    if (!is_busy && request.exported.empty()) request.wait_ms = kLeaderWait.count();
    return request;
  }

  void advance_job(const PartListing& job) {
    if (conflicts_.contains(job.job_id)) {
      resolve_conflict(job);
    } else if (job.layout) {
      export_parts(job);
    }
    // A new leader may not have the request, so it is repeated until the job has ended.
    const auto request = publish_requests_.find(job.job_id);
    if (request == publish_requests_.end() || (job.state != ExportState::kPublishing && request->second.error.empty()))
      return;
    request_job_end(cluster_, job.job_id, request->second);
    next_exchange_time_ = {};
  }

  // `job` has succeeded, and `request` describes its published export.
  void confirm_publication(const PartListing& job, PublishRequest request) {
    request.export_id = export_ids_.at(job.job_id);
    if (job.is_publication_unconfirmed)
      cluster_.call_api("POST", get_job_target(job.job_id, "publish"), format_export_message(request));
  }

  bool has_staging_directory(const PartListing& job) {
    try {
      return std::ranges::any_of(dispatcher_.list_sites(make_job_target(job)), &DirectoryInventory::has_temporary_files,
                                 &DirectorySite::inventory);
    } catch (const std::exception&) {
      return false;  // A directory that cannot be read must not end the other jobs' exports.
    }
  }

  // Requests the lock again at the deadline. Other jobs can wait for this job's export, so another conflict fails it,
  // unless the lock's holder may be a client of this batch.
  void resolve_conflict(const PartListing& job) {
    if (Clock::now() < conflicts_.at(job.job_id).deadline && !evaluate_failpoint("export.expire_conflict")) return;
    conflicts_.erase(job.job_id);
    export_parts(job);
    if (!conflicts_.contains(job.job_id) || has_staging_directory(job)) return;
    publish_requests_[job.job_id] = {.error = conflicts_.at(job.job_id).message, .export_id = job.export_id};
    conflicts_.erase(job.job_id);
  }

  void export_parts(const PartListing& job) {
    const bool is_decided = publish_requests_.contains(job.job_id);
    if (is_decided && !publish_requests_.at(job.job_id).error.empty()) return;
    JobExport& job_export = get_export(job);
    try {
      job_export.update_job(job);
      has_acquired_lock_ = true;
      if (job.state != ExportState::kPublishing || is_decided) return;
      const Json manifest = job_export.publish_manifest(job, dispatcher_.has_running_tasks() ? 0ms : kOutcomeWait);
      if (!manifest.is_null()) publish_requests_[job.job_id] = make_publish_request(manifest);
    } catch (const std::exception& exception) {
      if (convert_exception(exception).get_code() == ErrorCode::kConflict) {
        if (!has_acquired_lock_ && has_staging_directory(job)) throw;  // Another client exports this batch.
        exports_.erase(job.job_id);
        conflicts_[job.job_id] = {.message = exception.what()};
        return;
      }
      check_bucket_availability(exception);
      job_export.abandon_export();
      exports_.erase(job.job_id);
      publish_requests_[job.job_id] = {.error = exception.what(), .export_id = job.export_id};
    }
  }

  void end_job(const PartListing& job) {
    const auto request = publish_requests_.find(job.job_id);
    const bool is_published = request != publish_requests_.end() && request->second.error.empty();
    if (job.state == ExportState::kSucceeded && !is_published) {
      exports_.erase(job.job_id);  // Waits for a publication that is under way.
      try_publish_export(job, nullptr);
      return;
    }
    try {
      if (job.state != ExportState::kSucceeded) {
        roll_back_export(job);
      } else {
        published_record_count_ += get_export(job).get_staged_record_count();
        problems_.verified_job_names.insert(job.name);
        confirm_publication(job, request->second);
      }
    } catch (const std::exception& exception) {
      check_bucket_availability(exception);
      // The other jobs' exports go on. An unsuccessful job has its own error.
      if (job.state == ExportState::kSucceeded) record_publication_error(job, exception);
    }
    exports_.erase(job.job_id);
  }

  // Throws if `exception` is a failed request and the bucket still fails, since each further job would wait for the
  // same retries.
  void check_bucket_availability(const std::exception& exception) const {
    if (!is_object_url(options_.output_directory) || convert_exception(exception).get_code() != ErrorCode::kIo) return;
    try {
      get_object_client().list_objects(options_.output_directory / "", 1);
    } catch (const Error& error) {
      if (exported_batch_id_.empty()) throw;
      throw_error(error.get_code(),
                  "{0}; once the bucket answers, `tercet batch wait {1} --output DIR` completes the batch, and "
                  "`tercet batch cancel {1}` ends it",
                  error.what(), exported_batch_id_);
    }
  }

  void record_publication_error(const PartListing& job, const std::exception& exception) {
    problems_.publication_errors.push_back(format_text(
        "job \"{}\" succeeded, but its export is not published or cannot be verified: {}", job.name, exception.what()));
  }

  // Returns whether the directories hold the whole export of `job`, which has succeeded, or else records the problem.
  // With `loss_check`, it waits for absent machines.
  bool try_publish_export(const PartListing& original_job, LossCheck* loss_check) {
    ExportStatus status = ExportStatus::kIncomplete;
    try {
      const PartListing job = resolve_repaired_export(original_job);
      status = roll_forward_export(job);
      if (status == ExportStatus::kIncomplete && loss_check != nullptr) status = wait_for_machines(job, *loss_check);
      if (status == ExportStatus::kIncomplete) problems_.incomplete_job_names.push_back(job.name);
    } catch (const std::exception& exception) {
      check_bucket_availability(exception);
      record_publication_error(original_job, exception);
    }
    exports_.erase(original_job.job_id);
    if (status != ExportStatus::kComplete) {
      problems_.verified_job_names.erase(original_job.name);
      return false;
    }
    problems_.repairable_job_names.erase(original_job.name);
    problems_.verified_job_names.insert(original_job.name);
    return true;
  }

  // Repeats roll_forward_export whenever the export's machines have returned. If they do not stay, a repair follows.
  ExportStatus wait_for_machines(const PartListing& job, LossCheck& loss_check) {
    for (int count = 0; count < kMaxReturnCount && !loss_check.has_lost_parts(make_job_target(job)); ++count) {
      exports_.erase(job.job_id);
      evaluate_failpoint("export.after_machines_return");
      const uint64_t absence_count = dispatcher_.get_absence_count();
      const ExportStatus status = roll_forward_export(job);
      if (status != ExportStatus::kIncomplete || dispatcher_.get_absence_count() == absence_count) return status;
    }
    problems_.repairable_job_names.insert(job.name);
    return ExportStatus::kIncomplete;
  }

  // A repair that computes a job whole publishes its rows under another export ID, which then stands for the job's.
  PartListing resolve_repaired_export(PartListing job) const {
    const std::unique_ptr<ExportStore> store = open_export_store(make_job_target(job));
    const Json manifest = store->read_reusable_manifest();
    if (!has_same_submission(job, manifest) || manifest.at("export_id") == job.export_id ||
        !store->read_own_manifest().is_null())
      return job;
    job.export_id = manifest["export_id"];
    job.part_count = manifest.value("range_count", manifest.at("parts").size());
    if (!manifest.contains(kIncrementalMember)) job.reuse.reset();
    return job;
  }

  void roll_back_export(const PartListing& job) {
    if (is_repair_) return get_export(job).abandon_export();
    get_export(job).discard_parts();
    const Json manifest = open_export_store(make_job_target(job))->read_manifest();
    if (manifest.contains("job_id")) problems_.stale_job_ids[job.name] = format_json(manifest["job_id"]);
  }

  // Publishes a committed export from the parts that the directories have, unless that is done or too late.
  ExportStatus roll_forward_export(const PartListing& job) {
    const ExportTarget target = make_repair_target(job);
    const std::vector<DirectorySite> sites = dispatcher_.list_sites(target);
    const bool has_all_parts = locate_parts(sites).size() == job.part_count;
    if (const Json manifest = open_export_store(target)->read_manifest();
        is_export_published(job, manifest, sites) && !(has_all_parts && has_obsolete_files(job, sites))) {
      // The leader learns on which machines the repair's parts are.
      if (const std::string& export_id = export_ids_.at(job.job_id); export_id != job.export_id)
        commit_export(cluster_, job.job_id, export_id, manifest);
      confirm_publication(job, make_publish_request(manifest));
      return ExportStatus::kComplete;
    }
    if (const std::optional<std::string> job_id = find_replacing_job(job, sites)) {
      problems_.replacement_messages.push_back(
          format_text("job \"{}\" succeeded earlier, but {} now holds the export of job {:?}", job.name,
                      target.directory, *job_id));
      return ExportStatus::kReplaced;
    }
    if (has_all_parts) {
      JobExport& job_export = get_export(job);
      job_export.update_job(job);
      do {
        if (const Json manifest = job_export.publish_manifest(job, kLeaderWait); !manifest.is_null()) {
          confirm_publication(job, make_publish_request(manifest));
          return ExportStatus::kComplete;
        }
      } while (job_export.is_publishing());
    }
    if (!is_repair_ && sites[0].inventory.has_assembly) problems_.repairable_job_names.insert(job.name);
    return ExportStatus::kIncomplete;
  }

  ClusterClient& cluster_;
  const ExportOptions& options_;
  ExportDispatcher dispatcher_;
  bool is_repair_ = false;  // A repair that fails leaves the original export as it is.
  bool has_acquired_lock_ = false;
  Clock::time_point next_exchange_time_;
  // All five by job ID.
  std::map<std::string, LockConflict> conflicts_;
  std::map<std::string, std::string> export_ids_;
  std::map<std::string, JobExport> exports_;
  std::map<std::string, PublishRequest> publish_requests_;
  std::set<std::string> ended_job_ids_;
  uint64_t published_record_count_ = 0;
  std::string exported_batch_id_;  // Empty in check_exports, whose batch has ended.
  ExportProblems problems_;
};

}  // namespace

Json export_job(ClusterClient& cluster, const std::string& job_id, const ExportOptions& options) {
  const auto list_parts = [&] {
    return parse_export_message<PartListing>(cluster.call_api("GET", get_job_target(job_id, "parts")));
  };
  PartListing job = list_parts();
  const ExportTarget target = make_target(options.output_directory, job, options);
  ExportDispatcher dispatcher(cluster, options.is_distributed);
  // The job has already succeeded, so the leader has nothing to decide.
  JobExport job_export(dispatcher, target, ExportKind::kStored, [](const Json&) {});
  try {
    for (Clock::time_point list_time = Clock::now();;) {
      job_export.update_job(job);
      if (job_export.are_all_parts_staged()) {
        dispatcher.release_pool();
        if (Json manifest = job_export.publish_manifest(job, kLeaderWait); !manifest.is_null()) return manifest;
        if (job_export.is_publishing()) continue;
      }
      for (const PartOutcome& outcome : dispatcher.wait_for_outcomes(kLeaderWait)) job_export.handle_outcome(outcome);
      if (options.report_progress) options.report_progress(job_export.get_staged_record_count());
      if (Clock::now() - list_time > kReplicaRefreshInterval) {
        job = list_parts();
        check_export_id(job, target.export_id);
        list_time = Clock::now();
      }
    }
  } catch (const std::exception&) {
    job_export.abandon_export();
    throw;
  }
}

Json describe_previous_exports(ClusterClient& cluster, std::span<const std::string> job_names,
                               const ExportOptions& options) {
  PreviousExports exports;
  ExportDispatcher dispatcher(cluster, options.is_distributed);
  for (const std::string& name : job_names) {
    ExportTarget target = make_target(options.output_directory / name, {.export_id = "next"}, options);
    target.content_check = choose_content_check(options);
    if (target.content_check == ContentCheck::kNone) continue;
    try {
      const Json manifest = open_export_store(target)->read_reusable_manifest();
      if (!manifest.contains(kIncrementalMember)) continue;
      const std::vector<DirectorySite> sites = dispatcher.list_sites(target);
      if (const std::optional<ExportContent> content = find_reusable_content(manifest, sites))
        exports[name] = describe_previous_export(manifest, *content, sites.size());
    } catch (const std::runtime_error&) {
      continue;  // The job runs in full, and its export reports the error if it persists.
    }
  }
  return format_export_message(exports);
}

PublishedOptions read_published_options(ClusterClient& cluster, const Json& batch, const Path& output_directory,
                                        bool is_rerun) {
  std::vector<PartListing> jobs;
  if (!is_rerun) {
    jobs = list_batch_parts(cluster, get_parts_target(batch.at("batch_id"))).jobs;
  } else {
    for (const Json& job : batch.at("jobs")) {
      jobs.push_back({.name = job.at("name"),
                      .export_id = "unknown",
                      .provenance = {{"name", job["name"]}, {"submit_unix_ms", batch.at("submit_unix_ms")}}});
    }
  }
  PublishedOptions options;
  for (const PartListing& job : jobs) add_manifest_options(find_job_manifest(job, output_directory), options);
  if (!options.formats.empty()) return options;
  // No export of `batch` was published, or each has been replaced or deleted.
  for (const PartListing& job : is_rerun ? std::span(jobs) : std::span<PartListing>()) {
    const Json manifest = read_published_manifest(job, output_directory);
    PublishedOptions other_options;
    add_manifest_options(manifest, other_options);
    options.has_machine_parts |= other_options.has_machine_parts;
    // Below EncodingRecord::kSinceVersion, only an earlier rerun's export can tell the encoding.
    if (manifest.contains("submit_unix_ms") && manifest["submit_unix_ms"] > batch["submit_unix_ms"])
      add_manifest_options(manifest, options);
  }
  if (!batch.contains("encoding")) return options;
  const auto encoding = parse_export_message<OutputEncoding>(batch["encoding"]);
  PublishedOptions stored_options{{encoding.format}, {}, options.has_machine_parts};
  if (encoding.format == "parquet") stored_options.addresses.insert(encoding.addresses);
  return stored_options;
}

ExportProblems check_batch_exports(ClusterClient& cluster, const ExportCheck& check, const ExportOptions& options) {
  return BatchExport(cluster, options).check_exports(check);
}

ExportProblems export_batch(ClusterClient& cluster, const std::string& batch_id, const ExportOptions& options) {
  return BatchExport(cluster, options).export_jobs(batch_id);
}

}  // namespace tercet
