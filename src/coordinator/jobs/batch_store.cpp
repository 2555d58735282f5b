#include "coordinator/jobs/batch_store.h"

#include <ranges>

#include "base/number.h"
#include "base/stored_record.h"
#include "catalog/message_compression.h"
#include "migrations/batch_migration.h"

namespace tercet {
namespace {

constexpr const char* kGenerationKey = "batches/v2/generation";
constexpr size_t kMaxPutCount = 64;  // Of one transaction, which is committed once it has kMaxPutBytes.
constexpr size_t kMaxPutBytes = kMiB;

std::string get_index_key(const std::string& id) { return "batches/v2/index/" + id; }
std::string get_data_prefix(const std::string& id) { return format_text("batches/v2/data/{}/", id); }
std::string get_encoding_key(const std::string& id) { return get_data_prefix(id) + "encoding"; }
std::string get_placement_prefix(const std::string& id) { return get_data_prefix(id) + "placements/"; }
std::string get_commit_prefix(const std::string& id) { return get_data_prefix(id) + "commits/"; }
std::string get_publication_prefix(const std::string& id) { return get_data_prefix(id) + "publications/"; }

std::vector<JobRecord> read_job_records(MetadataStore& store, const std::string& prefix) {
  std::vector<JobRecord> jobs;
  store.read_prefix(prefix, [&](const std::string&, const Bytes& value) {
    jobs.append_range(decode_record<std::vector<JobRecord>>(value) | std::views::as_rvalue);
  });
  return jobs;
}

}  // namespace

std::string get_job_id(const std::string& batch_id, JobIndex index) { return format_text("{}.{}", batch_id, index); }

std::pair<std::string, JobIndex> parse_job_id(const std::string& job_id) {
  const size_t separator = job_id.rfind('.');
  const auto index = try_parse_number<JobIndex>(job_id.substr(separator + 1));
  if (separator == std::string::npos || !index) {
    throw_error(ErrorCode::kNotFound, "\"{}\" is not a job ID of the form BATCH_ID.INDEX", job_id);
  }
  return {job_id.substr(0, separator), *index};
}

std::string get_ledger_prefix(const std::string& batch_id) { return get_data_prefix(batch_id) + "ledger/"; }

std::optional<uint64_t> BatchStore::read_generation() {
  return store_.read_value(kGenerationKey).transform([](const Bytes& value) {
    return uint64_t{std::stoull(std::string(view_text(value)))};
  });
}

void BatchStore::visit_summaries(const std::function<void(const BatchSummary&, FeatureVersion)>& visit) {
  store_.read_prefix(get_index_key(""), [&](const std::string&, const Bytes& value) {
    visit(decode_record<BatchSummary>(value), get_batch_record_version(value));
  });
}

BatchSubmission BatchStore::read_batch(const std::string& id) {
  const std::optional<Bytes> value = store_.read_value(get_data_prefix(id) + "spec");
  if (!value) throw_error(ErrorCode::kNotFound, "batch \"{}\" does not exist or has expired", id);
  return decode_record<BatchSubmission>(*value);
}

std::vector<JobRecord> BatchStore::read_jobs(const std::string& id) {
  return read_job_records(store_, get_data_prefix(id) + "results/");
}

std::vector<JobRecord> BatchStore::read_export_commits(const std::string& id) {
  return read_job_records(store_, get_commit_prefix(id));
}

std::map<JobIndex, PartPlacement> BatchStore::read_placements(const std::string& id) {
  const std::string prefix = get_placement_prefix(id);
  std::map<JobIndex, PartPlacement> placements;
  store_.read_prefix(prefix, [&](const std::string& key, const Bytes& value) {
    placements[std::stoul(key.substr(prefix.size()))] = decode_record<PartPlacement>(value);
  });
  return placements;
}

std::set<JobIndex> BatchStore::read_publications(const std::string& id) {
  const std::string prefix = get_publication_prefix(id);
  std::set<JobIndex> jobs;
  store_.read_prefix(prefix,
                     [&](const std::string& key, const Bytes&) { jobs.insert(std::stoul(key.substr(prefix.size()))); });
  return jobs;
}

OutputEncoding BatchStore::read_encoding(const BatchSubmission& batch) {
  const std::optional<Bytes> value = store_.read_value(get_encoding_key(batch.id));
  const EncodingRecord record = value ? decode_stored_record<EncodingRecord>(*value) : EncodingRecord();
  return record.instance_id == batch.instance_id ? record.encoding : OutputEncoding();
}

std::optional<Bytes> BatchStore::read_archive(const std::string& id) {
  ArchiveRecord archive{.summary = store_.read_value(get_index_key(id)).value_or(Bytes())};
  if (archive.summary.empty() || decode_record<BatchSummary>(archive.summary).end_unix_ms == 0) return {};
  const std::string prefix = get_data_prefix(id);
  store_.read_prefix(prefix, [&](const std::string& key, const Bytes& value) {
    (archive.data_values[key.substr(prefix.size())] = compress_message(value)).shrink_to_fit();
  });
  return encode_stored_record(archive, ArchiveRecord::kSinceVersion);
}

BatchSummary BatchStore::write_archive(ByteSpan content,
                                       const std::function<void(const BatchSummary&)>& check_summary) {
  const auto archive = decode_stored_record<ArchiveRecord>(content);
  auto summary = decode_record<BatchSummary>(archive.summary);
  check_summary(summary);
  const std::string prefix = get_data_prefix(summary.id);
  WriteBatch writes{.deleted_prefixes = {prefix}};
  size_t put_bytes = 0;
  for (const auto& [key, frame] : archive.data_values) {
    put_bytes += writes.puts.emplace_back(prefix + key, decompress_message(frame)).second.size();
    if (writes.puts.size() < kMaxPutCount && put_bytes < kMaxPutBytes) continue;
    store_.commit_writes(std::exchange(writes, {}));
    put_bytes = 0;
  }
  writes.puts.emplace_back(get_index_key(summary.id), archive.summary);
  store_.commit_writes(writes);
  return summary;
}

void BatchStore::write_generation(uint64_t generation) {
  store_.commit_writes({.puts = {{kGenerationKey, Bytes(std::from_range, std::to_string(generation))}}});
}

void BatchStore::write_batch(const BatchSubmission& record, const BatchSummary& summary) {
  if (record.is_query()) return;
  // An exporter's request for a deleted batch with this ID may have written after the deletion.
  store_.commit_writes({.puts = {{get_data_prefix(record.id) + "spec", encode_record(record)},
                                 {get_index_key(record.id), encode_record(summary)}},
                        .deleted_prefixes = {get_placement_prefix(record.id), get_commit_prefix(record.id),
                                             get_publication_prefix(record.id)}});
}

void BatchStore::write_submission(const BatchSubmission& record) {
  if (record.is_query()) return;
  store_.commit_writes({.puts = {{get_data_prefix(record.id) + "spec", encode_record(record)}}});
}

void BatchStore::write_jobs(const std::vector<JobRecord>& jobs, const BatchSummary& summary) {
  if (summary.is_query()) return;
  WriteBatch batch{.puts = {{get_index_key(summary.id), encode_record(summary)}}};
  if (!jobs.empty()) {
    batch.puts.emplace_back(format_text("{}results/{}", get_data_prefix(summary.id), jobs[0].index),
                            encode_record(jobs));
  }
  if (summary.end_unix_ms != 0) batch.deleted_prefixes = {get_ledger_prefix(summary.id), get_commit_prefix(summary.id)};
  store_.commit_writes(batch);
}

void BatchStore::abandon_batch(const BatchSummary& summary) {
  store_.commit_writes({.puts = {{get_index_key(summary.id), encode_record(summary)}},
                        .deleted_prefixes = {get_ledger_prefix(summary.id)}});
}

void BatchStore::write_export_commit(const std::string& id, const JobRecord& job) {
  store_.commit_writes(
      {.puts = {{get_commit_prefix(id) + std::to_string(job.index), encode_record(std::vector{job})}}});
}

void BatchStore::write_placement(const std::string& id, JobIndex job, const PartPlacement& placement) {
  store_.commit_writes({.puts = {{get_placement_prefix(id) + std::to_string(job), encode_record(placement)}}});
}

void BatchStore::write_publication(const std::string& id, JobIndex job) {
  store_.commit_writes({.puts = {{get_publication_prefix(id) + std::to_string(job), Bytes()}}});
}

void BatchStore::write_encoding(const BatchSubmission& batch, const OutputEncoding& encoding) {
  store_.commit_writes(
      {.puts = {{get_encoding_key(batch.id), encode_stored_record(EncodingRecord{batch.instance_id, encoding})}}});
}

void BatchStore::delete_batches(std::span<const std::string> ids) {
  WriteBatch writes;
  for (const std::string& id : ids) {
    writes.deleted_keys.push_back(get_index_key(id));
    writes.deleted_prefixes.push_back(get_data_prefix(id));
  }
  if (!ids.empty()) store_.commit_writes(writes);
}

}  // namespace tercet
