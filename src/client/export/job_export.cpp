#include "client/export/job_export.h"

#include <print>

#include "base/failpoint.h"
#include "base/hash.h"
#include "client/export/partition_writer.h"

namespace tercet {
namespace {

// The export fails after this long with failures and without a staged part.
constexpr Duration kStallTimeout = 60s;
// Six digits keep the order of names equal to the order of indexes.
constexpr size_t kMaxPartCount = 1'000'000;

// A failed clean-up must not hide the error that caused it.
void try_clean_up(const std::function<void()>& clean_up) {
  try {
    clean_up();
  } catch (const std::exception& exception) {
    std::println(stderr, "tercet: warning: cannot remove an unfinished export: {:?}",
                 std::string_view(exception.what()));
  }
}

// Returns, for each part that a site has, the index of the first such site.
std::map<uint32_t, size_t> locate_parts(const std::vector<DirectorySite>& sites) {
  std::map<uint32_t, size_t> site_indexes;
  for (size_t site_index = 0; site_index < sites.size(); ++site_index) {
    for (const auto& [index, file] : sites[site_index].inventory.parts) site_indexes.try_emplace(index, site_index);
  }
  return site_indexes;
}

Json build_manifest(const PartListing& job, OutputFormat format, const std::vector<DirectorySite>& sites) {
  Json parts = Json::array();
  uint64_t record_count = 0;
  std::set<std::string_view> partitions;
  const std::map<uint32_t, size_t> site_indexes = locate_parts(sites);
  for (const auto& [index, site_index] : site_indexes) {
    const DirectorySite& site = sites[site_index];
    for (const PartFile& file : site.inventory.parts.at(index)) {
      parts.push_back({{"file", file.partition + format_part_name(index, format)},
                       {"record_count", file.record_count},
                       {"size_bytes", file.size}});
      if (!site.machine.empty()) parts.back()["machine"] = site.machine;
      record_count += file.record_count;
      partitions.insert(file.partition);
    }
  }
  check_input(partitions.size() <= kMaxPartitionCount, "partition_by needs more than {} directories",
              kMaxPartitionCount);
  check_invariant(
      job.result.value("record_count", record_count) == record_count && site_indexes.size() == job.part_count,
      "the {} exported parts hold {} records, but the job's result is {}", parts.size(), record_count,
      format_json(job.result));
  Json manifest = {{"format_version", kExportManifestVersion}, {"export_id", job.export_id}};
  manifest.update(job.provenance);
  if (!job.layout->partition_levels.empty()) manifest["range_count"] = job.part_count;
  manifest.update({{"format", get_format_name(format)},
                   {"schema", format_schema(get_file_schema(*job.layout))},
                   {"has_sign", job.layout->has_sign},
                   {"record_count", record_count},
                   {"retraction_count", job.layout->has_sign ? job.result.value("retraction_count", Json()) : Json(0)},
                   {"part_count", parts.size()},
                   {"checksum", job.result.value("checksum", Json())},
                   {"parts", std::move(parts)}});
  return manifest;
}

Json publish_on_sites(ExportDispatcher& dispatcher, const ExportTarget& target, std::span<const DirectorySite> sites,
                      Json manifest) {
  const std::string manifest_text = format_json(manifest);
  std::map<std::string, std::vector<uint32_t>> indexes;
  for (const DirectorySite& site : sites) indexes.try_emplace(site.machine);
  for (const Json& part : manifest["parts"]) indexes[part.value("machine", "")].push_back(get_part_index(part));
  const auto make_publish_request = [&](const DirectorySite& site) {
    return ExportDirectoryRequest{
        .target = target, .action = DirectoryAction::kPublish, .indexes = indexes.at(site.machine)};
  };
  dispatcher.apply_actions(sites, [&](const DirectorySite& site) {
    return ExportDirectoryRequest{target, DirectoryAction::kAssemble, manifest_text, indexes.at(site.machine)};
  });
  // The first site is the client's. Its manifest comes last, and so shows that every machine has one.
  dispatcher.apply_actions(sites.subspan(1), make_publish_request);
  dispatcher.apply_actions(sites.first(1), make_publish_request);
  return manifest;
}

}  // namespace

JobExport::JobExport(ExportDispatcher& dispatcher, ExportTarget target, bool is_stored)
    : dispatcher_(dispatcher), target_(std::move(target)), is_stored_(is_stored) {}

void JobExport::open_directory(const PartLayout& layout) {
  create_record_writer(target_.format, get_file_schema(layout), layout.has_sign);  // Validates the format.
  const ExportDirectory directory(target_);
  lock_.emplace(target_.directory);
  directory.remove_other_staging();
  const DirectoryInventory inventory = directory.read_inventory();
  directory_id_ = inventory.directory_id;
  // The workers no longer have the streamed parts that an earlier client acknowledged.
  if (is_stored_) return;
  for (const auto& [index, files] : inventory.parts)
    parts_.add_staged_part(index, sum_part_files(files, &PartFile::record_count));
}

void JobExport::update_job(const PartListing& job) {
  if (output_error_) throw Error(*output_error_);
  part_count_ = job.part_count;
  check_input(part_count_ <= kMaxPartCount, "part_count={} exceeds the limit of {}", part_count_, kMaxPartCount);
  if (!lock_) open_directory(*job.layout);
  const std::vector<const ReadyPart*> startable_parts = parts_.update_listing(job, Clock::now());
  // After the timeout no part starts, but a long one that is running can still end the stall.
  if (stall_time_ && Clock::now() - *stall_time_ >= kStallTimeout) {
    if (parts_.has_tasks() || is_publishing()) return;
    throw_error(ErrorCode::kUnavailable, "the export made no progress for {} s; {}", kStallTimeout / 1s, stall_reason_);
  }
  for (const ReadyPart* part : startable_parts) {
    if (part->replicas.empty())
      record_stall(std::format("part {}: every replica of segment {} is down", part->index, part->segment_id));
    PartTask task{.task_id = generate_random_bits(),
                  .target = target_,
                  .layout = *job.layout,
                  .index = part->index,
                  .record_count = part->record_count,
                  .rank_offsets = {part->first_rank, part->record_offset},
                  .is_stored = is_stored_,
                  .source_id = is_stored_ ? part->segment_id : part->attempt_id,
                  .output_index = part->output_index};
    if (dispatcher_.try_submit_task(task, part->replicas, stop_source_.get_token()))
      parts_.start_task(part->index, task.task_id);
  }
}

void JobExport::handle_outcome(const PartOutcome& outcome) {
  const std::optional<uint32_t> index = parts_.take_task(outcome.task_id);
  if (!index) return;
  if (outcome.status == PartStatus::kStaged) {
    parts_.record_success(*index);
    has_remote_parts_ |= !outcome.directory_id.empty() && outcome.directory_id != directory_id_;
    stall_time_.reset();
  } else if (outcome.status == PartStatus::kSourceFailed && !is_stored_) {
    // From here the leader's retry budget bounds the wait.
    parts_.record_source_failure(*index, outcome.error_code != ErrorCode::kUnavailable, Clock::now());
  } else {
    parts_.record_failure(*index, Clock::now());
    record_stall(std::format("part {}: {}", *index, outcome.error_message));
    if (outcome.status == PartStatus::kOutputFailed) output_error_.emplace(outcome.error_code, stall_reason_);
  }
}

void JobExport::record_stall(std::string reason) {
  stall_time_ = stall_time_.value_or(Clock::now());
  stall_reason_ = std::move(reason);
}

std::vector<DirectorySite> JobExport::verify_staged_parts() {
  std::vector<DirectorySite> sites = dispatcher_.list_sites(target_);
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
}

Json JobExport::publish_manifest(const PartListing& job, Duration timeout) {
  if (!is_publishing()) {
    evaluate_failpoint("export.before_publish");
    std::vector<DirectorySite> sites = verify_staged_parts();
    if (!are_all_parts_staged()) return nullptr;
    Json manifest = build_manifest(job, target_.format, sites);
    publication_ = std::async(std::launch::async, publish_on_sites, std::ref(dispatcher_), target_, std::move(sites),
                              std::move(manifest));
  }
  if (publication_.wait_for(timeout) == std::future_status::timeout) return nullptr;
  try {
    Json manifest = publication_.get();
    has_remote_parts_ = false;
    return manifest;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable) throw;
    record_stall(error.what());
    return nullptr;
  }
}

void JobExport::discard_parts(bool withdraws) {
  stop_source_.request_stop();
  if (is_publishing()) publication_.wait();
  const auto remove_files = [&](const DirectorySite& site) {
    // Each site is tried alone, so that one which fails does not keep the others' manifests.
    try_clean_up([&] {
      dispatcher_.apply_actions({&site, 1}, [&](const DirectorySite&) {
        return ExportDirectoryRequest{target_,
                                      withdraws ? DirectoryAction::kWithdraw : DirectoryAction::kRemoveStaging};
      });
    });
  };
  try_clean_up([&] {
    if (!lock_ && withdraws && ExportDirectory(target_).has_own_files()) lock_.emplace(target_.directory);
    if (!lock_) return;
    remove_files({});
    const std::vector<DirectorySite> sites = dispatcher_.list_sites(target_, DirectoryAction::kListPublishedParts);
    std::ranges::for_each(std::span(sites).subspan(1), remove_files);
  });
}

}  // namespace tercet
