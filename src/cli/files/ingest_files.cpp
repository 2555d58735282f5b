#include "cli/files/ingest_files.h"

#include <boost/algorithm/string/join.hpp>
#include <ranges>

#include "base/failpoint.h"
#include "base/hash.h"
#include "cli/files/repeated_traffic.h"
#include "cli/files/replacement.h"
#include "cli/files/retractions.h"
#include "cli/files/stored_devices.h"
#include "cli/files/table_sources.h"
#include "cli/files/version_history.h"
#include "cli/terminal.h"

namespace tercet {
namespace {

constexpr size_t kMaxAttemptCount = 100;
// Limits on the exporters that the leader compares with those of earlier ingests.
constexpr size_t kMaxReportedExporterCount = 4096;
constexpr size_t kMaxReportedExporterSize = 64;

std::vector<EarlierChecksums> list_earlier_checksums(std::span<const TrackedFile> files) {
  std::vector<EarlierChecksums> earlier_checksums(files.front().earlier_records.size());
  for (const auto& [added_column_count, checksums] : std::views::enumerate(earlier_checksums)) {
    std::vector<TrackedFile> views;
    for (const TrackedFile& file : files) {
      const FileRecords& records = views.emplace_back(file.make_view(added_column_count)).records;
      checksums.keyed_checksum += records.checksum;
      checksums.input_checksum += records.ingest_checksum;
      checksums.legacy_input_checksum += records.multiset_checksum;
    }
    checksums.files = list_digests(views);
  }
  return earlier_checksums;
}

// Returns the entries that separate the versions of a new ingest from those of forgotten ones with its ID.
std::vector<RegistryEntry> list_reuse_entries(const std::string& ingest_id, RegistryView& registry) {
  constexpr size_t kMaxReuseCount = 256;  // An entry must fit a page of the index.
  const RegistryKey undo_key = make_undo_key(ingest_id), reuse_key = make_reuse_key(ingest_id);
  registry.fetch_entries(std::array{undo_key, reuse_key});
  const RegistryMatch *undo = registry.find_entry(undo_key), *reuse = registry.find_entry(reuse_key);
  FileVersion version = reuse == nullptr ? FileVersion() : reuse->version.value();
  std::vector<uint64_t>& words = version.scattered_checksums;
  const uint64_t is_undone = undo != nullptr && !undo->version ? 1 : 0;
  if (!words.empty() && words.back() == is_undone) words.resize(words.size() - 2);  // One pair covers both.
  check_input(words.size() < 2 * kMaxReuseCount, "batch ID \"{}\" was reused and undone too often; use another",
              ingest_id);
  words.append_range(std::array{registry.get_position().change_index, is_undone});
  std::vector<RegistryEntry> entries = {{reuse_key, std::move(version)}};
  if (is_undone != 0) entries.push_back({undo_key, FileVersion()});  // The version limits the undo to earlier entries.
  return entries;
}

// Stores one selection of files.
class IngestAttempt {
 public:
  IngestAttempt(ClusterClient& cluster, const IngestRequest& request)
      : cluster_(cluster),
        request_(request),
        registry_(cluster, request.dataset),
        outcome_{.batch_id = has_batch_id() ? request.batch_id : generate_random_id()} {}

  // Returns nullopt, and stores nothing, if the selection is outdated.
  std::optional<IngestOutcome> store_files(InputOptions options) {
    // A follower's files at unknown paths are nearly always new, so their first read also uploads them.
    const FileReader read_new_files = [this](DigestingReader& reader) { upload_records(reader); };
    selection_ = select_files(std::move(options), request_.skips_stored_files ? &registry_ : nullptr, request_,
                              request_.listed_files ? read_new_files : nullptr);
    outcome_.skipped_file_count = selection_.skipped_file_count;
    std::vector<TrackedFile>& files = selection_.files;
    registry_.write_entries(std::exchange(selection_.skipped_files.entries, {}));
    if (files.empty()) return finish_outcome();
    evaluate_failpoint("ingest.after_selection");
    uint64_t new_record_count = 0;
    for (const TrackedFile& file : files) new_record_count += file.records.count - file.stored_record_count;
    if (!session_ || outcome_.report.record_count != new_record_count) {
      const std::vector<FileRecords> selected_records(std::from_range,
                                                      files | std::views::transform(&TrackedFile::records));
      DigestingReader reader(selection_.options, files, selection_.listing);
      upload_records(reader);
      if (request_.skips_stored_files) check_selection_current(selected_records);
    }
    outcome_.receipt = commit_files(*session_);
    return outcome_.receipt ? std::optional(finish_outcome()) : std::nullopt;
  }

  // A pipe cannot be read again.
  bool is_repeatable() const {
    return std::ranges::all_of(selection_.files, [](const TrackedFile& file) { return file.status.has_value(); });
  }

 private:
  bool has_batch_id() const { return !request_.batch_id.empty(); }
  bool has_device_names() const { return !outcome_.report.device_names.empty(); }
  bool stores_whole_files() const { return has_batch_id() && !request_.skips_stored_files; }

  IngestOutcome finish_outcome() {
    const InputOptions& options = selection_.options;
    outcome_.report.notes.merge(selection_.skipped_files.notes);
    if (outcome_.receipt && !options.values.timezone.empty() && options.values.timezone != options.dataset_timezone) {
      const std::optional<DatasetDefaults> defaults = describe_ingest_target(cluster_, request_.dataset).defaults;
      if (defaults && defaults->timezone != options.values.timezone)
        outcome_.report.notes.insert(format_text(
            "--timezone {} applies only to this ingest, since the dataset has other records; it remembers {}",
            options.values.timezone, defaults->timezone.empty() ? "no zone" : defaults->timezone));
    }
    return std::move(outcome_);
  }

  // Discards any earlier upload.
  void upload_records(DigestingReader& reader) {
    session_.reset();
    if (reader.is_schema_inferred())
      print_diagnostic("note: inferred the schema " + describe_columns(reader.get_schema()));
    if (!has_batch_id() && !request_.listed_files) print_diagnostic("batch_id: " + outcome_.batch_id);
    session_ = std::make_unique<IngestSession>(cluster_,
                                               IngestOptions{.dataset = request_.dataset,
                                                             .batch_id = outcome_.batch_id,
                                                             .schema = reader.get_schema(),
                                                             .replica_count = request_.replica_count,
                                                             .estimated_record_count = reader.estimate_record_count(),
                                                             .has_explicit_batch_id = has_batch_id(),
                                                             .open_segment_bytes = reader.choose_open_segment_bytes(),
                                                             .sort_key = request_.sort_key,
                                                             .checksum_key = reader.get_checksum_key()});
    fixed_options_ = reader.fix_schema(selection_.options);
    reader.set_registry(registry_);
    outcome_.report =
        reader.read_new_records(request_.thread_count, [&](Block& block) { return session_->append_block(block); });
  }

  // A file may have grown since its selection, unless it has become a stored one.
  void check_selection_current(std::span<const FileRecords> selected_records) {
    for (const auto& [file, selected] : std::views::zip(selection_.files, selected_records)) {
      if (file.records == selected) continue;
      const RegistryKey key = file.make_content_key();
      registry_.fetch_entries({&key, 1});
      if (file.records.first_checksum != selected.first_checksum || file.records.count <= selected.count ||
          registry_.find_entry(key) != nullptr)
        throw FileChangedError(file.input.path);
    }
  }

  IngestProvenance describe_provenance(RegistryView& registry) {
    IngestProvenance provenance{.files = list_digests(selection_.files),
                                .timezone = selection_.options.values.timezone};
    for (const auto& [id, name] : outcome_.report.exporter_names | std::views::take(kMaxReportedExporterCount))
      provenance.exporter_names.emplace(id, name.substr(0, kMaxReportedExporterSize));
    const bool may_reuse_id = has_batch_id() && registry.has_forgotten_ingests();
    if (may_reuse_id) registry.release_ingest_id(outcome_.batch_id);
    provenance.registry_entries =
        list_new_entries(selection_.files, registry, outcome_.batch_id,
                         request_.skips_stored_files || has_selection_entry(request_.replaced_id, registry));
    if (has_device_names()) provenance.registry_entries->push_back({.key = make_device_names_key()});
    if (may_reuse_id) provenance.registry_entries->append_range(list_reuse_entries(outcome_.batch_id, registry));
    return provenance;
  }

  // Any ingest that stores records of the files changes one of the guard's keys.
  RegistryGuard make_guard(const RegistryView& registry, std::span<const RegistryEntry> entries) const {
    RegistryGuard guard{.position = registry.get_position()};
    if (has_device_names()) guard.keys.push_back(make_device_names_key());
    if (const RegistryKey key = make_retraction_count_key(); std::ranges::contains(entries, key, &RegistryEntry::key))
      guard.keys.push_back(key);
    for (const TrackedFile& file : selection_.files) {
      guard.keys.append_range(list_guard_keys(file, registry));
      if (!file.unterminated_text.empty()) guard.keys.push_back(make_text_sizes_key());
    }
    guard.keys.append_range(list_table_guard_keys(selection_.files, registry));
    return guard;
  }

  // The reader's comparison preceded the position of `registry`, so the guard does not cover it.
  void check_device_names(const RegistryView& registry) {
    if (!has_device_names() || registry.get_position().created_sequence == 0) return;
    InputOptions options = selection_.options;
    options.list_stored_devices = [&] {
      return list_stored_devices(cluster_, request_.dataset, fixed_options_.schema.value());
    };
    DeviceNameRegistry::check_names(outcome_.report.device_names, options);
  }

  TrafficComparison check_traffic(RegistryView& registry, std::span<const InputFileDigest> digests) const {
    TrafficComparison comparison = compare_traffic(*outcome_.report.connections, registry, outcome_.batch_id,
                                                   request_.replaced_id, selection_.options.is_retraction);
    // The repeat of a stored batch gets its receipt.
    const auto is_in_batch = [&](const auto& entry) { return entry.second.ingest_id == outcome_.batch_id; };
    check_input(comparison.refusal.empty() || std::ranges::any_of(registry.fetch_ingested_files(digests), is_in_batch),
                "{}", comparison.refusal);
    return comparison;
  }

  std::optional<IngestReceipt> commit_files(IngestSession& session) {
    CommitConditions conditions{.skips_stored_files = request_.skips_stored_files,
                                .replaced_ingest_id = request_.replaced_id};
    conditions.modification_time =
        std::ranges::max(selection_.files | std::views::transform([](const TrackedFile& file) {
                           return file.status ? file.status->modification_time : INT64_MAX;
                         }));
    conditions.earlier_checksums = list_earlier_checksums(selection_.files);
    conditions.requires_dataset = selection_.options.needs_existing_dataset && get_cluster_feature_version() >= 7;
    // The guard covers the traffic samples only if they are read through `registry`.
    const auto commit_batch = [&](RegistryView& registry,
                                  RegistryView& traffic_registry) -> std::optional<IngestReceipt> {
      IngestProvenance provenance = describe_provenance(registry);
      const TrafficComparison traffic = check_traffic(traffic_registry, provenance.files);
      conditions.guard = make_guard(registry, provenance.registry_entries.value());
      if (&traffic_registry == &registry) conditions.guard.keys.append_range(traffic.keys);
      // Only the selection's view is older than the upload. A later restore closes the upload, which fails the commit.
      if (request_.skips_stored_files && registry.is_outdated(conditions.guard.keys)) return std::nullopt;
      provenance.registry_entries->append_range(traffic.entries);
      return session.commit_batch(std::move(provenance), conditions);
    };
    if (request_.skips_stored_files) {
      const auto receipt = commit_batch(registry_, registry_);
      if (receipt || outcome_.report.connections->get_samples().empty()) return receipt;
      // Frequent ingests of other files would otherwise make a long one repeat its upload without end.
      RegistryView current_registry(cluster_, request_.dataset);
      return commit_batch(registry_, current_registry);
    }
    if (!has_batch_id()) check_files_differ(selection_.files);
    // The input may include a pipe, so only the check is repeated. Each repetition follows another ingest's commit.
    while (true) {
      RegistryView registry(cluster_, request_.dataset, request_.replaced_id);
      if (stores_whole_files()) {
        check_batch_not_forgotten(selection_.files, registry, request_.batch_id);
        find_repeated_versions(selection_.files, registry, fixed_options_);
      } else {
        check_files_not_grown(selection_.files, registry, fixed_options_, request_.thread_count);
      }
      if (!request_.replaced_id.empty())
        check_replaced_files(selection_.files, registry, request_.dataset, request_.replaced_id, fixed_options_);
      check_device_names(registry);
      if (const auto receipt = commit_batch(registry, registry)) return receipt;
      const std::optional<DatasetDefaults> defaults = describe_ingest_target(cluster_, request_.dataset).defaults;
      if (!defaults || defaults->schema.default_values.size() == conditions.earlier_checksums.size()) continue;
      if (is_repeatable()) return std::nullopt;
      throw_error(ErrorCode::kConflict,
                  "dataset \"{}\" gained a column during this ingest, so nothing is stored; repeat it",
                  request_.dataset);
    }
  }

  ClusterClient& cluster_;
  const IngestRequest& request_;
  RegistryView registry_;
  FileSelection selection_;
  IngestOutcome outcome_;
  InputOptions fixed_options_;  // With the schema of the upload.
  std::unique_ptr<IngestSession> session_;
};

}  // namespace

std::string describe_columns(const Schema& schema) {
  std::vector<std::string> columns;
  columns.reserve(schema.columns.size());
  for (const Column& column : schema.columns) columns.push_back(column.name + ' ' + format_column_type(column.type));
  return boost::join(columns, ", ");
}

FileSelection select_files(InputOptions options, RegistryView* registry, const IngestRequest& request,
                           const FileReader& read_new_files) {
  FileSelection selection{.options = std::move(options)};
  const auto listed_inputs = request.listed_files.transform([](const std::vector<TrackedFile>& files) {
    return std::vector(std::from_range, files | std::views::transform(&TrackedFile::input));
  });
  selection.listing = list_input(selection.options, /*allows_empty_input=*/registry != nullptr, listed_inputs);
  std::vector<InputFile> inputs = std::exchange(selection.listing.files, {});
  if (request.listed_files) {
    selection.files = *request.listed_files;
  } else {
    for (InputFile& input : inputs) {
      const TrackedFile& file = selection.files.emplace_back(std::move(input), selection.options.is_retraction);
      if (!file.status && !file.input.canonical_path.empty()) throw FileChangedError(file.input.path);
    }
  }
  const size_t file_count = selection.files.size();
  if (registry == nullptr) {
    sample_files(selection.files);
  } else {
    selection.skipped_files =
        remove_stored_files(selection.files, *registry, selection.options, request.thread_count, read_new_files);
  }
  selection.skipped_file_count = file_count - selection.files.size();
  return selection;
}

IngestOutcome ingest_files(ClusterClient& cluster, const IngestRequest& request,
                           const std::function<InputOptions()>& resolve_options) {
  for (size_t attempt_count = 1; attempt_count <= kMaxAttemptCount; ++attempt_count) {
    IngestAttempt attempt(cluster, request);
    try {
      if (auto outcome = attempt.store_files(resolve_options())) return std::move(*outcome);
    } catch (const FileChangedError&) {
      if (request.listed_files || !attempt.is_repeatable() || attempt_count == kMaxAttemptCount) throw;
    }
  }
  throw_error(ErrorCode::kConflict,
              "nothing is stored, because others ingested the files during each of {} attempts; repeat the ingest",
              kMaxAttemptCount);
}

}  // namespace tercet
