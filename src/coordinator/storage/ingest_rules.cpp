#include "coordinator/storage/ingest_rules.h"

#include <set>

#include "catalog/digest_name.h"

namespace tercet {
namespace {

constexpr size_t kMaxNameLength = 128;
constexpr size_t kMaxIngestIdLength = 256;
// Without a batch ID, an ingest refuses the files that a replacement has stored.
constexpr std::string_view kUndoneBatchRemedy =
    "If it was replaced, the dataset has the replacement's records, and another batch ID would store them twice; "
    "otherwise, repeat the ingest without --batch-id and --replace";

void check_length(std::string_view field, const std::string& text, size_t limit) {
  check_input(text.size() <= limit, "{} has {} bytes; the limit is {}", field, text.size(), limit);
}

}  // namespace

void validate_dataset_name(const std::string& name) {
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_' || character == '-' || character == '.';
  };
  check_input(!name.empty() && name.size() <= kMaxNameLength && !name.starts_with('.') &&
                  std::ranges::all_of(name, is_name_character),
              "dataset name \"{}\" must have 1 to {} letters, digits, '_', '-' or '.', and not start with '.'",
              name.substr(0, kMaxNameLength), kMaxNameLength);
}

void validate_ingest(const OpenUploadRequest& request) {
  validate_dataset_name(request.dataset);
  check_input(!request.ingest_id.empty() && request.ingest_id.size() <= kMaxIngestIdLength,
              "a batch ID must have 1 to {} bytes, not {}", kMaxIngestIdLength, request.ingest_id.size());
  check_input(request.replica_count == 0 ||
                  (request.replica_count >= kAcknowledgedCopyCount && request.replica_count <= kMaxReplicaCount),
              "replicas={} must be from {} to {}", request.replica_count, kAcknowledgedCopyCount, kMaxReplicaCount);
  parse_schema(format_schema(request.schema));
}

SortKey resolve_sort_key(const Dataset* dataset, const OpenUploadRequest& request) {
  SortKey default_key = dataset == nullptr ? get_default_sort_key(request.schema) : dataset->get_sort_key();
  if (!request.sort_key) return default_key;
  SortKey key = parse_sort_key(request.schema, *request.sort_key);
  check_input(dataset == nullptr || key == default_key,
              "dataset \"{}\" has the sort key {}, not {}; omit --sort-key, or first run `tercet dataset set-sort-key`",
              request.dataset, format_json(list_sort_key_names(request.schema, default_key)),
              format_json(*request.sort_key));
  return key;
}

void validate_commit(const CommitUploadRequest& request) {
  validate_ingest(request.ingest);
  std::set<GroupId> ids;
  uint64_t record_count = 0;
  for (const auto& [info, placement, receipts] : request.groups) {
    check_input(get_upload_id(info.id) == request.upload && ids.insert(info.id).second && info.record_count > 0 &&
                    info.member_count > 0 && placement.copyset_index < placement.copyset_count,
                "segment {} is empty, repeated, misplaced or not of upload {}", info.id, request.upload);
    record_count += info.record_count;
  }
  check_input(record_count <= request.input_record_count &&
                  (record_count == 0 || request.summary.bounds.size() == request.ingest.schema.get_word_count()),
              "the segments of upload {} do not match its record count or summary", request.upload);
  const IngestProvenance& provenance = request.provenance;
  check_length("the time zone", provenance.timezone, kMaxNameLength);
  for (const InputFileDigest& file : provenance.files) check_length("a file name", file.name, kMaxInputFileNameBytes);
  for (const auto& [id, name] : provenance.exporter_names)
    check_length("an exporter name", name, kMaxExporterNameBytes);
  if (provenance.registry_entries) validate_registry_entries(*provenance.registry_entries);
}

void validate_registry_entries(std::span<const RegistryEntry> entries) {
  for (const auto& [key, version] : entries) {
    if (!version) continue;
    check_length("a path", version->path, kMaxRegistryPathBytes);
    check_length("a batch ID", version->ingest_id, kMaxIngestIdLength);
  }
}

void check_digests_complete(const Dataset& dataset, const CommitUploadRequest& request) {
  check_input(
      !dataset.has_single_digests() || (request.ingest.has_explicit_id && !request.conditions.skips_stored_files),
      "cannot verify that the input is new, since dataset \"{}\" still remembers batches of release 0.1.0, which "
      "kept no file digests; name only files that are not stored, with a new --batch-id and without --skip-stored",
      request.ingest.dataset);
}

void check_exporter_names(const Dataset& dataset, const IngestProvenance& provenance) {
  for (const auto& [id, name] : provenance.exporter_names) {
    const auto known = dataset.exporter_names.find(id);
    if (known == dataset.exporter_names.end() || known->second == name) continue;
    throw_error(ErrorCode::kInvalidInput,
                "exporters \"{}\" and \"{}\" both have exporter_id {}; pass --set exporter_id=NUMBER or --map "
                "exporter_id=FIELD",
                known->second, name, id);
  }
}

void check_repeat(const CommitUploadRequest& request, const IngestRecord& ingest) {
  bool has_same_checksum = ingest.input_checksum == request.input_checksum;
  bool has_same_legacy_checksum = ingest.input_checksum == request.legacy_input_checksum;
  bool has_same_keyed_checksum = !ingest.keyed_checksum || ingest.keyed_checksum == request.keyed_checksum;
  for (const EarlierChecksums& earlier : request.conditions.earlier_checksums) {
    has_same_keyed_checksum |= ingest.keyed_checksum == earlier.keyed_checksum;
    has_same_checksum |= ingest.input_checksum == earlier.input_checksum;
    has_same_legacy_checksum |= ingest.input_checksum == earlier.legacy_input_checksum;
  }
  check_input(
      ingest.input_record_count == request.input_record_count && (has_same_checksum || has_same_legacy_checksum),
      "batch ID \"{}\" was already used for other records: {} with checksum {:016x}, not {} with {:016x}{}", ingest.id,
      ingest.input_record_count, ingest.input_checksum, request.input_record_count, request.input_checksum,
      ingest.is_undone
          ? format_text("; that batch was undone or replaced, and its ID stays reserved. {}", kUndoneBatchRemedy)
          : "; to store only the files that were added, pass --skip-stored instead of --batch-id, and to "
            "correct that batch, pass its ID to --replace instead");
  check_input(has_same_keyed_checksum,
              "batch ID \"{}\" was already used for other records with the same count and checksum; use another",
              ingest.id);
  // The older checksum can collide, so it confirms only files that have not been modified since the ingest.
  check_input(has_same_checksum || request.conditions.modification_time <= ingest.commit_time,
              "cannot verify that the input repeats batch \"{}\", which is older than the input and kept only a weaker "
              "checksum, so nothing is stored; if the input has other records, use another batch ID",
              ingest.id);
  check_input(ingest.upload == request.upload || !ingest.is_undone, "batch \"{}\" was undone or replaced. {}",
              ingest.id, kUndoneBatchRemedy);
}

void check_restoration(const Dataset& dataset, const CommitUploadRequest& request, const IngestRecord& ingest) {
  const bool has_same_schema =
      ingest.input_checksum == request.input_checksum || ingest.input_checksum == request.legacy_input_checksum;
  if (has_same_schema && ingest.sequence > dataset.filtered_sequence) return;
  throw_error(
      ErrorCode::kConflict,
      "no worker that is up holds some records of batch \"{0}\", and a repeat cannot restore them after `dataset {1}`; "
      "start the workers that are down, or to store all its rows again, pass a new --batch-id and --replace \"{0}\"",
      ingest.id, has_same_schema ? "delete" : "add-column");
}

void check_replacement(const CommitUploadRequest& request, bool is_committed, const IngestRecord* replaced) {
  const std::string& id = request.conditions.replaced_ingest_id;
  const bool is_live = replaced != nullptr && !replaced->is_undone;
  check_input(!is_committed || !is_live,
              "batch ID \"{0}\" was already used without --replace \"{1}\", so nothing is stored; if batch \"{0}\" has "
              "the corrected records, run `tercet dataset undo {2} {1}`, and otherwise use a new --batch-id",
              request.ingest.ingest_id, id, request.ingest.dataset);
  if (is_committed) return;
  check_input(replaced != nullptr,
              "--replace: dataset \"{}\" has no batch \"{}\" within the retention limits, so nothing is stored",
              request.ingest.dataset, id);
  check_input(is_live, "--replace: batch \"{}\" was already undone or replaced, so nothing is stored. {}", id,
              kUndoneBatchRemedy);
}

void refuse_duplicate_file(const RepeatedFile& repeat) {
  const auto& [file, earlier_file] = repeat;
  const std::string path = parse_digest_name(file.name).path;
  if (!earlier_file) {
    throw_error(ErrorCode::kInvalidInput,
                "{} has the same {} records as more batches than the index tracks, and not all of them may be undone, "
                "so nothing is stored; pass --skip-stored to store only the other files",
                path, file.record_count);
  }
  const DigestName earlier_name = parse_digest_name(earlier_file->digest.name);
  if (!earlier_name.ingest_checksum) refuse_unverified_repeat(file, earlier_file->ingest_id);
  throw_error(ErrorCode::kInvalidInput, "{} has the same {} records as {} of batch \"{}\", so nothing is stored; {}",
              path, file.record_count, earlier_name.path, earlier_file->ingest_id,
              path == "stdin" ? "if the dataset should have them twice, give the ingest a new batch ID"
                              : "pass --skip-stored to store only the files that are not stored yet. If later records "
                                "cancelled those of this file, first ingest it alone under a new batch ID");
}

}  // namespace tercet
