#include "coordinator/output/export_session.h"

#include "base/failpoint.h"
#include "coordinator/jobs/batch_archiving.h"
#include "coordinator/jobs/stored_outputs.h"
#include "coordinator/storage_service.h"

namespace tercet {
namespace {

constexpr Duration kMaxExchangeWait = 30s;
constexpr Duration kPublicationTimeout = 2s;
// A new leader regards each worker as down until its first heartbeat.
constexpr double kMinLostSeconds = 3;
constexpr std::array<std::string_view, 3> kOutputFormats = {"parquet", "csv", "raw"};
constexpr std::array<std::string_view, 2> kAddressEncodings = {"binary", "text"};

ExportState get_export_state(const JobLifecycle& lifecycle) {
  if (lifecycle.get_state() == JobState::kPublishing) return ExportState::kPublishing;
  if (!lifecycle.has_ended()) return ExportState::kRunning;
  switch (lifecycle.get_outcome().kind) {
    case OutcomeKind::kSucceeded:
      return ExportState::kSucceeded;
    case OutcomeKind::kFailed:
      return ExportState::kFailed;
    case OutcomeKind::kRefused:
      return ExportState::kRefused;
    case OutcomeKind::kAborted:
      return ExportState::kAborted;
  }
  std::unreachable();
}

// The report of `commit` has only the result and the export's members. The caller holds the table's lock.
void apply_commit(JobEntry& job, const JobRecord& commit) {
  Json report = Json::parse(commit.report_text);
  job.lifecycle.commit_result(report.at("result"));
  report.erase("result");
  job.report_fields.update(report);
  job.report_fields[kUnconfirmedPublicationField] = true;
  job.committed_output = commit.output;
}

void check_export_id(const std::string& export_id, const PublishRequest& request) {
  if (request.export_id.empty() || request.export_id == export_id) return;
  throw_error(ErrorCode::kNotFound,
              "the job of export_id={:?} was planned again, or was deleted, and its ID was used again",
              request.export_id);
}

// Returns for how long all workers of each machine have been down, or 0.
std::map<std::string, double> measure_down_seconds(const Membership& membership) {
  std::map<std::string, double> machines;
  for (const WorkerInfo& worker : membership.list_workers()) {
    const double seconds = worker.state == WorkerState::kDown ? get_seconds_since(worker.state_time) : 0;
    double& min_seconds = machines.try_emplace(worker.description.machine, seconds).first->second;
    min_seconds = std::min(min_seconds, seconds);
  }
  return machines;
}

}  // namespace

const std::string& ExportSession::get_exported_batch_id() const {
  const BatchSubmission& submission = table_.get_submission();
  return submission.repair ? submission.repair->batch_id : submission.id;
}

Json ExportSession::describe_provenance(const JobSpec& job) const {
  const BatchSubmission& submission = table_.get_submission();
  // In job.batch_where, the lookups are expanded.
  const Json where = job.batch_where.empty() ? Json() : table_.get_manifest_document()["where"];
  return {{"job_id", get_unambiguous_job_id(get_exported_batch_id(), table_.get_manifest(), job.index)},
          {"name", job.name},
          {"batch_id", get_exported_batch_id()},
          {"submit_unix_ms", submission.get_export_submit_unix_ms()},
          {"sequence", submission.sequence},
          {"parameters", table_.get_manifest_document()["jobs"][job.index]},
          {"batch_where", where.is_object() ? where[job.dataset] : where}};
}

PartListing ExportSession::describe_job(const JobEntry& job, const std::set<std::string>& client_tags) const {
  const BatchSubmission& submission = table_.get_submission();
  PartListing listing{.job_id = get_unambiguous_job_id(submission.id, table_.get_manifest(), job.spec.index),
                      .name = job.spec.name,
                      .export_id = table_.get_export_id(job),
                      .state = get_export_state(job.lifecycle),
                      .is_publication_unconfirmed = job.report.contains(kUnconfirmedPublicationField)};
  if (!job.parts) return listing;
  listing.relay_address = services_.rpc_address;
  listing.part_count = job.parts->get_part_count();
  listing.scheduled_part_count = job.parts->count_scheduled_parts();
  if (listing.state == ExportState::kPublishing)
    listing.report_digest = compute_report_digest(job.parts->get_report_hashes());
  if (listing.part_count > 0 && client_tags.contains(get_listing_tag(listing))) return listing;
  listing.layout = job.parts->get_layout();
  if (job.reuse) listing.reuse = job.reuse->rules;
  if (listing.reuse && listing.state == ExportState::kRunning) listing.reuse->origin.clear();
  listing.result = job.parts->get_result();
  if (listing.state != ExportState::kRunning || submission.is_repair())
    listing.provenance = describe_provenance(job.spec);
  return listing;
}

void ExportSession::record_lost_days(const LostDays& lost) {
  JobEntry& job = table_.get_job(parse_job_id(lost.job_id).second);
  if (!job.reuse || lost.days.empty() || lost.export_id != table_.get_export_id(job)) return;
  // Only a repair can complete a committed export.
  if (job.committed_output) return job.lifecycle.end_job({});
  job.lost_days = lost.days;
  job.needs_revision = true;
}

OutputEncoding ExportSession::read_encoding() {
  const BatchSubmission& submission = table_.get_submission();
  if (!submission.is_streaming || submission.is_query()) return {};
  const std::scoped_lock lock(encoding_mutex_);
  if (!encoding_) encoding_ = BatchStore(services_.store).read_encoding(submission);
  return *encoding_;
}

void ExportSession::record_encoding(const OutputEncoding& encoding) {
  const BatchSubmission& submission = table_.get_submission();
  if (encoding.format.empty() || submission.is_query() || get_cluster_feature_version() < EncodingRecord::kSinceVersion)
    return;
  check_input(std::ranges::contains(kOutputFormats, encoding.format) &&
                  std::ranges::contains(kAddressEncodings, encoding.addresses),
              "field \"encoding\" has format={:.20?} and addresses={:.20?}, which no export has", encoding.format,
              encoding.addresses);
  const OutputEncoding stored_encoding = read_encoding();
  if (stored_encoding == encoding) return;
  const auto has_outcome = [](const JobEntry& job) { return job.lifecycle.has_outcome(); };
  if (const auto lock = table_.lock_jobs();
      !stored_encoding.format.empty() && std::ranges::all_of(table_.list_jobs(), has_outcome))
    return;
  const std::scoped_lock lock(encoding_mutex_);
  BatchStore(services_.store).write_encoding(submission, encoding);
  encoding_ = encoding;
}

PartExchangeResponse ExportSession::exchange_parts(const PartExchangeRequest& request) {
  const BatchSubmission& submission = table_.get_submission();
  check_input(submission.is_streaming, "batch \"{}\" stores its output; use `tercet export`", submission.id);
  request_time_ = Clock::now();
  record_encoding(request.encoding);
  const auto find_job = [&](const PartReference& part) {
    JobEntry& job = table_.get_job(parse_job_id(part.job_id).second);
    const bool is_current = part.export_id.empty() || part.export_id == table_.get_export_id(job);
    return is_current && job.parts && !job.lifecycle.has_outcome() ? &job : nullptr;
  };
  if (const auto lock = table_.lock_jobs();
      !request.unreadable.empty() || !request.exported.empty() || !request.lost_days.empty()) {
    for (const LostDays& lost : request.lost_days) record_lost_days(lost);
    // Lost parts come first, since the last acknowledgement of a stage lets the workers delete its input.
    for (const PartReference& part : request.unreadable) {
      if (JobEntry* job = find_job(part)) {
        job->parts->invalidate_part(services_.scheduler, part.index, part.attempt_id);
        job->lifecycle.apply_event(JobEvent::kPartLost);
      }
    }
    for (const PartReference& part : request.exported) {
      if (const JobEntry* job = find_job(part)) job->parts->acknowledge_part(services_.scheduler, part.index);
    }
    table_.get_signal()->notify_change();
  }
  table_.get_signal()->wait_for_change(request.version, std::min(Duration(request.wait_ms), kMaxExchangeWait));

  PartExchangeResponse response{.version = table_.get_signal()->get_version(),
                                .epoch = services_.store.get_epoch(),
                                .is_repair = submission.is_repair()};
  for (const auto lock = table_.lock_jobs(); const JobEntry& job : table_.list_jobs()) {
    if (!job.spec.has_parts) continue;
    PartListing& listing = response.jobs.emplace_back(describe_job(job, request.listing_tags));
    if (job.parts && !job.lifecycle.has_outcome())
      listing.parts = job.parts->list_ready_parts(services_.scheduler, services_.membership);
  }
  if (std::ranges::all_of(response.jobs, [](const PartListing& job) { return job.state > ExportState::kPublishing; }))
    response.down_seconds = measure_down_seconds(services_.membership);
  return response;
}

void ExportSession::restore_commits() {
  for (const JobRecord& commit : BatchStore(services_.store).read_export_commits(table_.get_submission().id)) {
    const auto lock = table_.lock_jobs();
    if (JobEntry* job = table_.find_active_job(commit.index)) apply_commit(*job, commit);
  }
}

void ExportSession::commit_export(JobEntry& job, const PublishRequest& request) {
  evaluate_failpoint("job.before_commit_export");
  std::optional<JobRecord> commit;
  bool has_placement = !request.placement.empty() || table_.get_submission().repair;
  {
    const auto lock = table_.lock_jobs();
    check_export_id(table_.get_export_id(job), request);
    has_placement |=
        job.report.contains(kExportMachineCountField) || job.report_fields.contains(kExportMachineCountField);
    if (!job.lifecycle.has_outcome()) {
      check_input(
          !job.reuse || (request.result.contains("part_count") && request.result["part_count"].is_number_unsigned()),
          "an incremental sort needs the \"result\" of its whole export");
      Json report = {{"result", job.reuse ? request.result : job.parts->get_result()},
                     {kExportBytesField, request.export_bytes}};
      if (!request.placement.empty()) report[kExportMachineCountField] = request.placement.size();
      commit = {.index = job.spec.index, .report_text = format_json(report), .output = job.parts->build_record()};
      apply_commit(job, *commit);
    } else if (!job.lifecycle.has_succeeded()) {
      return;
    }
  }
  BatchStore store(services_.store);
  if (has_placement) store.write_placement(get_exported_batch_id(), job.spec.index, request.placement);
  if (commit) store.write_export_commit(table_.get_submission().id, *commit);
  evaluate_failpoint("job.after_commit_export");
}

void ExportSession::confirm_publication(JobEntry& job) {
  BatchStore store(services_.store);
  auto lock = table_.lock_jobs();
  job.report_fields.erase(kUnconfirmedPublicationField);
  job.lifecycle.end_job({});
  if (!job.lifecycle.has_succeeded()) return;
  const bool is_late = job.report.contains(kUnconfirmedPublicationField);
  lock.unlock();
  if (table_.get_submission().repair) store.write_publication(get_exported_batch_id(), job.spec.index);
  if (!is_late) return;
  store.write_publication(table_.get_submission().id, job.spec.index);
  update_batch_archive(services_, table_.get_submission().id);
}

void ExportSession::publish_job(JobIndex index, const PublishRequest& request) {
  JobEntry& job = table_.get_job(index);
  check_input(table_.get_submission().is_streaming && job.spec.has_parts, "job {} streams no parts",
              get_job_id(table_.get_submission().id, index));
  {
    const auto lock = table_.lock_jobs();
    check_export_id(table_.get_export_id(job), request);
  }
  const auto wait_for_state = [&, deadline = Clock::now() + kPublicationTimeout](JobState state) {
    if (!table_.wait_until([&] { return job.lifecycle.get_state() >= state; }, deadline))
      throw Error(ErrorCode::kUnavailable, "the job is not ready to be published");
  };
  const auto is_committed = [&] {
    const auto lock = table_.lock_jobs();
    return job.committed_output.has_value();
  };
  if (request.error.empty()) {
    // After a leader change the replay must verify the parts again, but need not see them exported again.
    wait_for_state(JobState::kDelivering);
    if (request.is_pending || !is_committed()) commit_export(job, request);
    if (!request.is_pending) confirm_publication(job);
    if (const auto lock = table_.lock_jobs(); !job.lifecycle.has_outcome()) return;
  } else {
    const auto lock = table_.lock_jobs();
    job.lifecycle.end_with_error(OutcomeKind::kFailed, "export failed: " + request.error);
  }
  table_.get_signal()->notify_change();
  wait_for_state(JobState::kEnded);
}

PartListing ExportSession::list_stored_parts(JobIndex index) const {
  const JobEntry& job = table_.get_job(index);
  PartListing listing;
  {
    const auto lock = table_.lock_jobs();
    listing = describe_job(job);
    check_input(listing.state == ExportState::kSucceeded, "job {} has state={}; only a job that succeeded has output",
                listing.job_id,
                job.lifecycle.has_ended() ? get_outcome_name(job.lifecycle.get_outcome().kind) : kRunningStateName);
  }
  const std::string& job_id = listing.job_id;
  check_input(job.parts.has_value(), "job {} has no parts; its result is in its report", job_id);
  check_input(!table_.get_submission().is_streaming,
              "job {} was exported by `run --output`, which stores no second copy", job_id);
  const auto segments = services_.storage.find_output(get_output_id(table_.get_submission(), index));
  if (!segments) throw_error(ErrorCode::kNotFound, "the output of job {} was deleted or has expired", job_id);
  const auto replicas =
      services_.storage.list_replicas(std::ranges::to<std::vector>(std::views::transform(*segments, &SegmentInfo::id)));
  for (const auto [part_index, segment] : std::views::enumerate(*segments)) {
    listing.parts.push_back(job.parts->describe_part(part_index, segment, replicas[part_index], services_.membership));
    listing.parts.back().segment_id = segment.id;
  }
  return listing;
}

std::map<JobIndex, PartPlacement> ExportSession::list_lost_parts() const {
  const auto has_remote_parts = [](const JobEntry& job) { return job.report.contains(kExportMachineCountField); };
  if (const auto lock = table_.lock_jobs(); std::ranges::none_of(table_.list_jobs(), has_remote_parts)) return {};
  return read_lost_parts(services_, get_exported_batch_id());
}

std::map<JobIndex, PartPlacement> read_lost_parts(const LeaderServices& services, const std::string& batch_id) {
  std::map<std::string, double> live_machines = measure_down_seconds(services.membership);
  std::erase_if(live_machines, [](const auto& entry) { return entry.second >= kMinLostSeconds; });
  std::map<JobIndex, PartPlacement> placements = BatchStore(services.store).read_placements(batch_id);
  for (auto& [job, placement] : placements)
    std::erase_if(placement, [&](const auto& entry) { return live_machines.contains(entry.first); });
  std::erase_if(placements, [](const auto& entry) { return entry.second.empty(); });
  return placements;
}

std::set<JobIndex> ExportSession::list_late_publications() const {
  const auto is_unconfirmed = [](const JobEntry& job) { return job.report.contains(kUnconfirmedPublicationField); };
  if (const auto lock = table_.lock_jobs(); std::ranges::none_of(table_.list_jobs(), is_unconfirmed)) return {};
  return BatchStore(services_.store).read_publications(table_.get_submission().id);
}

}  // namespace tercet
