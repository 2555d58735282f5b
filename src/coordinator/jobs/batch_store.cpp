#include "coordinator/jobs/batch_store.h"

#include "base/message.h"

namespace tercet {
namespace {

std::string get_index_key(const std::string& id) { return "batches/v2/index/" + id; }
std::string get_data_prefix(const std::string& id) { return std::format("batches/v2/data/{}/", id); }

}  // namespace

std::string get_job_id(const std::string& batch_id, JobIndex index) { return std::format("{}.{}", batch_id, index); }
std::string get_ledger_prefix(const std::string& batch_id) { return get_data_prefix(batch_id) + "ledger/"; }

std::vector<BatchSummary> BatchStore::read_summaries() {
  std::vector<BatchSummary> summaries;
  store_.read_prefix(get_index_key(""), [&](const std::string&, const Bytes& value) {
    summaries.push_back(decode_message<BatchSummary>(value));
  });
  return summaries;
}

BatchSubmission BatchStore::read_batch(const std::string& id) {
  const std::optional<Bytes> value = store_.read_value(get_data_prefix(id) + "spec");
  if (!value) throw_error(ErrorCode::kNotFound, "batch \"{}\" does not exist or has expired", id);
  return decode_message<BatchSubmission>(*value);
}

std::vector<JobRecord> BatchStore::read_jobs(const std::string& id) {
  std::vector<JobRecord> jobs;
  store_.read_prefix(get_data_prefix(id) + "results/", [&](const std::string&, const Bytes& value) {
    jobs.append_range(decode_message<std::vector<JobRecord>>(value));
  });
  return jobs;
}

void BatchStore::write_batch(const BatchSubmission& record, const BatchSummary& summary) {
  store_.commit_writes({.puts = {{get_data_prefix(record.id) + "spec", encode_message(record)},
                                 {get_index_key(record.id), encode_message(summary)}}});
}

void BatchStore::write_jobs(const std::vector<JobRecord>& jobs, const BatchSummary& summary) {
  WriteBatch batch{.puts = {{get_index_key(summary.id), encode_message(summary)}}};
  if (!jobs.empty()) {
    batch.puts.emplace_back(std::format("{}results/{}", get_data_prefix(summary.id), jobs[0].index),
                            encode_message(jobs));
  }
  if (summary.end_unix_ms != 0) batch.deleted_prefixes.push_back(get_ledger_prefix(summary.id));
  store_.commit_writes(batch);
}

void BatchStore::delete_batch(const std::string& id) {
  store_.commit_writes({.deleted_keys = {get_index_key(id)}, .deleted_prefixes = {get_data_prefix(id)}});
}

}  // namespace tercet
