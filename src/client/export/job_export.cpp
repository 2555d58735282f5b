#include "client/export/job_export.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/object_url.h"
#include "client/export/part_reader.h"
#include "client/export/partition_writer.h"
#include "protocol/missed_publication.h"
#include "rpc/http.h"

namespace tercet {
namespace {

// Six digits keep the order of names equal to the order of indexes.
constexpr size_t kMaxPartCount = 1'000'000;

// A failed clean-up must not hide the error that caused it.
void try_clean_up(const std::function<void()>& clean_up) {
  try {
    clean_up();
  } catch (const std::exception& exception) {
    spdlog::warn("cannot remove an unfinished export: {:?}", std::string_view(exception.what()));
  }
}

std::vector<uint32_t> list_exporter_user_ids(ExportDispatcher& dispatcher, const ExportTarget& target) {
  std::set<uint32_t> user_ids;
  for (const DirectorySite& site : dispatcher.list_sites(target, DirectoryAction::kReadUserId))
    user_ids.insert(site.inventory.user_id);
  user_ids.erase(geteuid());
  return {std::from_range, user_ids};
}

// Assembled parts have no hashes, and were checked before.
void check_report_digest(const PartListing& job, const std::vector<DirectorySite>& sites) {
  std::vector<uint32_t> hashes;
  for (const auto& [index, site_index] : locate_parts(sites)) {
    const std::map<uint32_t, uint32_t>& site_hashes = sites[site_index].inventory.report_hashes;
    if (!site_hashes.contains(index)) return;
    hashes.push_back(site_hashes.at(index));
  }
  check_report_hashes(job, hashes);
}

// The assembled and published parts of an incremental export lack their late rows.
void remove_unstaged_parts(DirectoryInventory& inventory) {
  std::erase_if(inventory.parts, [&](const auto& part) { return !inventory.report_hashes.contains(part.first); });
}

}  // namespace

std::string get_job_target(const std::string& job_id, std::string_view action) {
  return format_text("/v1/jobs/{}/{}", encode_url_component(job_id), action);
}

void request_job_end(ClusterClient& cluster, const std::string& job_id, const PublishRequest& request) {
  try {
    cluster.call_api("POST", get_job_target(job_id, "publish"), format_export_message(request));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
  }
}

Duration get_export_stall_timeout() { return evaluate_failpoint("export.shorten_stall_timeout") ? 5s : 60s; }

void throw_export_stall(const std::string& reason) {
  throw_error(ErrorCode::kUnavailable, "the export made no progress for {} s; {}", get_export_stall_timeout() / 1s,
              reason);
}

void check_report_hashes(const PartListing& job, std::span<const uint32_t> hashes) {
  if (job.report_digest == 0) return;
  if (const uint32_t digest = compute_report_digest(hashes); digest != 0 && digest != job.report_digest) {
    throw_error(ErrorCode::kCorrupt,
                "a staged part differs from its verified computation: report_digest={}; expected {}", digest,
                job.report_digest);
  }
}

JobExport::JobExport(ExportDispatcher& dispatcher, ExportTarget target, ExportKind kind, CommitHandler commit_export)
    : dispatcher_(dispatcher), target_(std::move(target)), kind_(kind), commit_export_(std::move(commit_export)) {}

JobExport::~JobExport() {
  stop_tasks();
  dispatcher_.unlock_sites(target_);
}

void JobExport::stop_tasks() {
  stop_source_.request_stop();
  if (is_publishing()) publication_.wait();
}

Json JobExport::publish_on_sites(std::span<const DirectorySite> sites, Json manifest,
                                 std::span<const ExportFile> linked_files) {
  const std::string manifest_text = format_json(manifest);
  std::map<std::string, std::vector<uint32_t>> indexes;
  for (const DirectorySite& site : sites) indexes.try_emplace(site.machine);
  for (const Json& part : manifest["parts"]) indexes[part.value("machine", "")].push_back(get_part_index(part));
  std::map<std::string, std::vector<FileLink>> links;
  for (const DirectorySite& site : sites) links.try_emplace(site.machine);
  for (const auto& [position, part] : std::views::enumerate(linked_files))
    links[sites[part.site_index].machine].push_back({manifest["parts"][position]["file"], part.file});
  const auto make_publish_request = [&](const DirectorySite& site) {
    return ExportDirectoryRequest{
        .target = target_, .action = DirectoryAction::kPublish, .indexes = indexes.at(site.machine)};
  };
  dispatcher_.apply_actions(sites, [&](const DirectorySite& site) {
    return ExportDirectoryRequest{target_, DirectoryAction::kAssemble, manifest_text, indexes.at(site.machine),
                                  links.at(site.machine)};
  });
  evaluate_failpoint("export.before_commit");
  may_be_committed_ = true;
  commit_export_(manifest);
  evaluate_failpoint("export.after_commit");
  // The first site is the client's. Its manifest comes last, and so shows that every machine has one.
  dispatcher_.apply_actions(sites.subspan(1), make_publish_request);
  if (manifest.contains(kPublicationNumberMember))
    dispatcher_.report_missed_publication(target_.directory, manifest, sites[0].absent_machines);
  evaluate_failpoint("export.before_client_manifest");
  dispatcher_.apply_actions(sites.first(1), make_publish_request);
  return manifest;
}

std::vector<DirectorySite> JobExport::lock_directories() {
  if (!lock_) {
    // Only root can change a file's owner.
    if (geteuid() == 0) target_.exporter_user_ids = list_exporter_user_ids(dispatcher_, target_);
    lock_ = open_export_store(target_)->acquire_lock();
    target_.owner_id = lock_->get_owner_id();
  }
  evaluate_failpoint("export.before_lease");
  std::vector<DirectorySite> sites = dispatcher_.lock_sites(target_);
  is_locked_ = true;
  return sites;
}

void JobExport::open_directory(const PartListing& job) {
  create_record_writer(target_.format, get_file_schema(*job.layout), job.layout->has_sign);  // Validates the format.
  const std::vector<DirectorySite> sites = lock_directories();
  if (const auto job_id = kind_ == ExportKind::kRepair ? find_replacing_job(job, sites) : std::nullopt)
    throw_error(ErrorCode::kInvalidInput, "{} now holds the export of job {:?}", target_.directory, *job_id);
  may_be_committed_ = std::ranges::any_of(sites, &DirectoryInventory::has_assembly, &DirectorySite::inventory);
  const std::unique_ptr<ExportStore> store = open_export_store(target_);
  store->remove_abandoned_files();
  directory_id_ = store->prepare_staging();
  // The workers no longer have the streamed parts that an earlier client acknowledged.
  if (kind_ == ExportKind::kStored) return;
  for (const auto& [index, files] : sites[0].inventory.parts) {
    if (index < part_count_) parts_.add_staged_part(index, sum_part_files(files, &PartFile::record_count));
  }
}

void JobExport::update_job(const PartListing& job) {
  if (output_error_) throw Error(*output_error_);
  part_count_ = job.part_count;
  check_input(part_count_ <= kMaxPartCount, "part_count={} exceeds the limit of {}", part_count_, kMaxPartCount);
  if (!is_locked_) open_directory(job);
  if (job.reuse && !merges_)
    merges_.emplace(evaluate_failpoint("export.expire_absence") ? 0s : get_export_stall_timeout() / 2);
  if (merges_) merges_->start_merges(dispatcher_, job, target_, stop_source_.get_token());
  const std::vector<const ReadyPart*> startable_parts = parts_.update_listing(job, Clock::now());
  dispatcher_.cancel_obsolete_reads(target_.export_id, job.parts);
  // While the cluster computes the remaining parts, the leader's stall timeout bounds the wait.
  if (job.state == ExportState::kRunning && job.parts.empty()) stall_time_.reset();
  // After the timeout no part starts, but a long one that is running can still end the stall.
  if (stall_time_ && failure_time_ - *stall_time_ >= get_export_stall_timeout()) {
    if (parts_.has_tasks() || is_publishing()) return;
    throw_export_stall(stall_reason_);
  }
  for (const ReadyPart* part : startable_parts) {
    if (part->replicas.empty())
      record_stall(format_text("part {}: every replica of segment {} is down", part->index, part->segment_id));
    PartTask task = make_part_task(*job.layout, *part, kind_ == ExportKind::kStored);
    task.target = target_;
    task.relay_address = job.relay_address;
    task.reuse = job.reuse;
    if (dispatcher_.try_submit_task(task, part->replicas, stop_source_.get_token()))
      parts_.start_task(part->index, task.task_id);
  }
}

void JobExport::handle_outcome(const PartOutcome& outcome) {
  if (merges_ && merges_->try_take_outcome(outcome)) return;
  const std::optional<uint32_t> index = parts_.take_task(outcome.task_id);
  if (!index) return;
  if (outcome.status == PartStatus::kStaged) {
    parts_.record_success(*index);
    has_remote_parts_ |= !outcome.directory_id.empty() && outcome.directory_id != directory_id_;
    stall_time_.reset();
  } else if (outcome.status == PartStatus::kSourceFailed && kind_ != ExportKind::kStored) {
    // From here the leader's retry budget bounds the wait.
    parts_.record_source_failure(*index, outcome.error_code != ErrorCode::kUnavailable, Clock::now());
  } else {
    parts_.record_failure(*index, Clock::now());
    record_stall(format_text("part {}: {}", *index, outcome.error_message));
    if (outcome.status == PartStatus::kOutputFailed) output_error_.emplace(outcome.error_code, stall_reason_);
  }
}

void JobExport::record_stall(std::string reason) {
  failure_time_ = Clock::now();
  stall_time_ = stall_time_.value_or(failure_time_);
  stall_reason_ = std::move(reason);
}

std::vector<DirectorySite> JobExport::verify_staged_parts() {
  std::vector<DirectorySite> sites = dispatcher_.prepare_sites(target_);
  composed_manifest_ = sites[0].inventory.generations.contains(target_.export_id)
                           ? open_export_store(target_)->read_own_manifest()
                           : Json();
  if (!composed_manifest_.contains(kIncrementalMember) || !try_locate_manifest_parts(composed_manifest_, sites)) {
    composed_manifest_ = nullptr;
    if (merges_) std::ranges::for_each(sites, remove_unstaged_parts, &DirectorySite::inventory);
  }
  const std::map<uint32_t, size_t> site_indexes = locate_parts(sites);
  for (uint32_t index = 0; index < part_count_; ++index) {
    if (site_indexes.contains(index)) {
      const PartFiles& files = sites[site_indexes.at(index)].inventory.parts.at(index);
      parts_.add_staged_part(index, sum_part_files(files, &PartFile::record_count));
    } else {
      parts_.record_missing_file(index);
    }
  }
  return sites;
}

void JobExport::append_reports(const std::string& job_id, uint64_t epoch, PartExchangeRequest& request) {
  // The last acknowledgement lets the workers delete the shuffle, after which a lost part costs another scan.
  if (has_remote_parts_ && !is_publishing() && are_all_parts_staged() && parts_.has_unacknowledged_parts())
    verify_staged_parts();
  parts_.append_reports(job_id, epoch, request);
  if (merges_ && !merges_->get_lost_days().empty())
    request.lost_days.push_back({job_id, target_.export_id, {std::from_range, merges_->get_lost_days()}});
}

void JobExport::try_start_publication(const PartListing& job) {
  if (merges_ && !merges_->can_compose_export()) return;
  evaluate_failpoint("export.before_publish");
  std::vector<DirectorySite> sites = verify_staged_parts();
  if (!are_all_parts_staged()) return;
  Json manifest = std::exchange(composed_manifest_, nullptr);
  std::vector<ExportFile> linked_files;
  if (manifest.is_null()) {
    check_report_digest(job, sites);
    std::optional<ExportContent> content =
        merges_ ? merges_->try_compose_export(job, sites, open_export_store(target_)->read_reusable_manifest())
                : collect_parts(job, sites);
    if (!content) return;
    manifest = build_manifest(job, target_, sites, *content, kind_ == ExportKind::kRepair);
    const size_t part_count = content->result.at("part_count");
    check_input(part_count <= kMaxPartCount, "part_count={} exceeds the limit of {}", part_count, kMaxPartCount);
    if (merges_) linked_files = std::move(content->files);
  }
  if (!is_object_url(target_.directory) && get_cluster_feature_version() >= MissedPublication::kSinceVersion)
    set_publication_number(manifest, sites);
  evaluate_failpoint("export.before_assemble");
  publication_ = std::async(std::launch::async, &JobExport::publish_on_sites, this, std::move(sites),
                            std::move(manifest), std::move(linked_files));
}

Json JobExport::publish_manifest(const PartListing& job, Duration timeout) {
  if (!is_publishing()) try_start_publication(job);
  if (!is_publishing()) {
    if (merges_) std::this_thread::sleep_for(timeout);
    return nullptr;
  }
  if (publication_.wait_for(timeout) == std::future_status::timeout) return nullptr;
  try {
    Json manifest = publication_.get();
    has_remote_parts_ = false;
    return manifest;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable) throw;
    record_stall(error.what());
    if (merges_) merges_->discard_results();
    return nullptr;
  }
}

void JobExport::abandon_export() {
  stop_tasks();
  if (!may_be_committed_) discard_parts();
}

void JobExport::discard_parts() {
  stop_tasks();
  const auto remove_files = [&](const DirectorySite& site) {
    // Each site is tried alone, so that one which fails does not keep the others' parts.
    try_clean_up([&] {
      dispatcher_.apply_actions({&site, 1}, [&](const DirectorySite&) {
        return ExportDirectoryRequest{target_, DirectoryAction::kRemoveStaging};
      });
    });
  };
  try_clean_up([&] {
    if (!is_locked_ && std::ranges::any_of(dispatcher_.list_sites(target_), &DirectoryInventory::has_temporary_files,
                                           &DirectorySite::inventory))
      lock_directories();
    if (!is_locked_) return;
    remove_files({.is_on_client = true});
    const std::vector<DirectorySite> sites = dispatcher_.list_sites(target_);
    std::ranges::for_each(std::span(sites).subspan(1), remove_files);
  });
}

}  // namespace tercet
