#include "planning/manifest.h"
#include "record/filter_lookups.h"

namespace tercet {
namespace {

constexpr size_t kMaxJobNameBytes = 200;
constexpr size_t kMaxTableCount = 64;
constexpr uint64_t kMaxRoundBudget = 1000;
constexpr double kDefaultStallTimeoutSeconds = 60;
constexpr double kDefaultRetentionSeconds = 3 * 24 * 3600;
// Marks a job that repeated a name in the manifest that it was selected from. The name's export is another job's.
constexpr const char* kRepeatedNameField = "has_repeated_name";

struct BatchDefaults {
  uint64_t seed = 0;
  double deadline_seconds = 0;
  uint64_t min_record_count = 0;
  bool allows_expired = false;
  bool is_incremental = false;
  Json where;  // Null, a filter for every job, or an object with a filter per dataset.
  PrefixTables tables;
};

double read_seconds(FieldReader& reader, const std::string& name, double default_seconds = 0) {
  if (!reader.has_field(name)) return default_seconds;
  const double seconds = reader.read_number(name);
  check_input(seconds > 0, "field \"{}\": {} is not positive", name, seconds);
  return seconds;
}

std::string get_batch_filter(const Json& batch_where, const std::string& dataset) {
  const Json filter = batch_where.is_object() ? batch_where.value(dataset, Json()) : batch_where;
  return filter.is_null() ? "" : filter.get<std::string>();
}

PrefixTables parse_tables(const Json& document) {
  check_input(document.is_object() && document.size() <= kMaxTableCount, "expected an object with at most {} tables",
              kMaxTableCount);
  PrefixTables tables;
  FieldReader tables_reader(document);
  for (const auto& [name, ignored] : document.items()) {
    validate_table_name(name);
    tables[name] = tables_reader.read_field(name, [](const Json& table) {
      check_input(table.is_object() && !table.contains("file"),
                  "expected an object with the CSV text as \"content\"; only a client reads a \"file\"");
      FieldReader reader(table);
      const std::string content = reader.read_string("content");
      reader.reject_unread_fields();
      return std::make_shared<const PrefixTable>(parse_prefix_table(content));
    });
  }
  return tables;
}

std::string expand_lookups(LookupExpander& lookups, std::string_view where, size_t max_size, std::string_view field) {
  try {
    return lookups.expand_filter(where, max_size);
  } catch (const Error& error) {
    throw_error(error.get_code(), "{}: {}", field, error.what());
  }
}

// Fills `job` field by field, so that a job which turns out invalid keeps its name and kind.
void parse_job(const Json& document, std::span<const JobKind> kinds, const BatchDefaults& defaults,
               LookupExpander& lookups, JobSpec& job) {
  check_input(document.is_object(), "a job must be an object");
  FieldReader reader(document);
  const std::string name = reader.read_string("name");
  check_input(!name.empty() && name.size() <= kMaxJobNameBytes, "field \"name\" must have 1 to {} bytes",
              kMaxJobNameBytes);
  job.name = name;
  job.kind = reader.read_string("kind");
  job.dataset = reader.read_string("dataset");
  const uint64_t round_budget = reader.read_unsigned("rounds", job.round_budget);
  check_input(round_budget <= kMaxRoundBudget, "field \"rounds\": {} is above {}", round_budget, kMaxRoundBudget);
  job.round_budget = round_budget;
  job.tables = defaults.tables;
  job.where = expand_lookups(lookups, reader.read_string("where", ""), kMaxExpandedFilterBytes, "field \"where\"");
  job.batch_where = expand_lookups(lookups, get_batch_filter(defaults.where, job.dataset), kMaxExpandedBatchFilterBytes,
                                   "the batch's field \"where\"");
  job.min_record_count = reader.read_unsigned("min_record_count", defaults.min_record_count);
  job.allows_expired = reader.read_boolean("allow_expired", defaults.allows_expired);
  job.is_incremental = reader.read_boolean("incremental", defaults.is_incremental);
  job.seed = reader.read_unsigned("seed", defaults.seed);
  job.deadline_seconds = read_seconds(reader, "deadline_seconds");
  if (job.deadline_seconds == 0 ||
      (defaults.deadline_seconds > 0 && defaults.deadline_seconds < job.deadline_seconds)) {
    job.deadline_seconds = defaults.deadline_seconds;
  }
  const double priority = reader.read_number("priority", 0);
  check_input(std::abs(priority) <= 1000 && priority == std::trunc(priority),
              "field \"priority\": {} is not an integer from -1000 to 1000", priority);
  job.priority = static_cast<int>(priority);
  job.fields = reader.get_unread_fields();

  if (const JobKind& kind = get_job_kind(kinds, job.kind); kind.has_parts != nullptr && kind.has_parts(job.fields)) {
    const auto is_forbidden = [](unsigned char character) { return character == '/' || character < 0x20; };
    check_input(name != "." && name != ".." && std::ranges::none_of(name, is_forbidden),
                "field \"name\" names the output directory, so it cannot be . or .. or hold / or a control character");
    job.has_parts = true;
  }
}

bool has_job_on_dataset(const Json& manifest, const std::string& dataset) {
  return std::ranges::any_of(manifest["jobs"],
                             [&](const Json& job) { return job.contains("dataset") && job["dataset"] == dataset; });
}

// Removes the batch filters of datasets that no job reads, which parse_manifest rejects as misspelled.
void remove_unused_filters(Json& manifest) {
  if (!manifest.contains("where") || !manifest["where"].is_object()) return;
  Json filters = Json::object();
  for (const auto& [dataset, filter] : manifest["where"].items()) {
    if (has_job_on_dataset(manifest, dataset)) filters[dataset] = filter;
  }
  manifest["where"] = filters;
}

}  // namespace

Json select_manifest_jobs(const Json& document, const Manifest& manifest, std::span<const JobIndex> indexes) {
  Json selection = document;
  Json& jobs = selection["jobs"] = Json::array();
  for (const JobIndex index : indexes) {
    jobs.push_back(document["jobs"][index]);
    if (jobs.back().is_object() && manifest.job_indexes.at(manifest.jobs[index].name) != index)
      jobs.back()[kRepeatedNameField] = true;
  }
  remove_unused_filters(selection);
  return selection;
}

std::string get_unambiguous_job_id(const std::string& batch_id, const Manifest& manifest, JobIndex index) {
  std::string suffix = std::to_string(index);
  while (manifest.job_indexes.contains(suffix) && manifest.job_indexes.at(suffix) != index) suffix.insert(0, "0");
  return format_text("{}.{}", batch_id, suffix);
}

Manifest parse_manifest(const Json& document, std::span<const JobKind> kinds, uint64_t default_seed) {
  check_input(document.is_object(), "a manifest must be an object with an array \"jobs\"");
  FieldReader reader(document);
  BatchDefaults defaults{.seed = reader.read_unsigned("seed", default_seed),
                         .deadline_seconds = read_seconds(reader, "deadline_seconds"),
                         .min_record_count = reader.read_unsigned("min_record_count", 0),
                         .allows_expired = reader.read_boolean("allow_expired", false),
                         .is_incremental = reader.read_boolean("incremental", false)};
  if (reader.has_field("tables")) defaults.tables = reader.read_field("tables", parse_tables);
  if (reader.has_field("where")) {
    defaults.where = document["where"];
    check_input(defaults.where.is_string() ||
                    (defaults.where.is_object() && std::ranges::all_of(defaults.where, &Json::is_string)),
                "field \"where\": expected a filter, or an object with a filter per dataset");
  }
  Manifest manifest{.stall_timeout_seconds = read_seconds(reader, "stall_timeout_seconds", kDefaultStallTimeoutSeconds),
                    .retention_seconds = read_seconds(reader, "retention_seconds", kDefaultRetentionSeconds)};
  check_input(reader.has_field("jobs") && document["jobs"].is_array(), "field \"jobs\" must be an array");
  check_input(document["jobs"].size() <= kMaxBatchJobCount, "field \"jobs\": {} jobs exceed the limit of {}",
              document["jobs"].size(), kMaxBatchJobCount);
  reader.reject_unread_fields();

  if (defaults.where.is_object()) {
    for (const auto& [dataset, filter] : defaults.where.items()) {
      check_input(has_job_on_dataset(document, dataset), "field \"where\": no job reads the dataset {:?}", dataset);
    }
  }

  for (const auto& [name, table] : defaults.tables)
    manifest.table_bytes += document["tables"][name]["content"].get_ref<const std::string&>().size();
  LookupExpander lookups(defaults.tables);
  for (const Json& job_document : document["jobs"]) {
    const auto index = static_cast<JobIndex>(manifest.jobs.size());
    JobSpec& job = manifest.jobs.emplace_back(index, format_text("jobs[{}]", index));
    try {
      parse_job(job_document, kinds, defaults, lookups, job);
      check_input(!job_document.contains(kRepeatedNameField) && manifest.job_indexes.emplace(job.name, index).second,
                  "field \"name\" repeats the name of an earlier job");
    } catch (const Error& error) {
      manifest.invalid_reasons[index] = error.what();
      job.has_parts = false;
    }
  }
  for (const auto& [index, reason] : manifest.invalid_reasons)
    manifest.job_indexes.emplace(manifest.jobs[index].name, index);
  return manifest;
}

}  // namespace tercet
