#include "planning/manifest_resolution.h"

#include "record/filter_graph.h"
#include "record/filter_lookups.h"
#include "record/timestamp.h"
#include "record/value.h"

namespace tercet {
namespace {

// Makes the relative times in the `values` of a timestamp column absolute. The planner rejects invalid fields.
void resolve_rank_values(JobSpec& job, const Schema& schema, int64_t now_unix_ms) {
  if (job.kind != "ranks" || !job.fields.contains("values") || !job.fields["values"].is_array()) return;
  const Json name = job.fields.value("column", Json());
  const auto column = name.is_string() ? schema.find_column(name.get<std::string>()) : std::nullopt;
  if (!column || schema.columns[*column].type.kind != TypeKind::kTimestamp) return;
  for (Json& value : job.fields["values"]) {
    if (!value.is_string()) continue;
    if (const std::optional<int64_t> time = parse_relative_time(value.get<std::string>(), now_unix_ms))
      value = format_json_value(schema.columns[*column].type, std::array{encode_i64(*time)});
  }
}

}  // namespace

TableReferences select_named_tables(const Manifest& manifest, TableReferences tables) {
  TableReferences named_tables;
  for (const JobSpec& job : manifest.jobs) {
    if (tables.empty()) break;
    const std::string fields = format_json(job.fields);
    std::erase_if(tables, [&](const auto& entry) {
      const std::string& name = entry.first;
      return !job.tables.contains(name) &&
             (fields.contains(name + '(') || job.where.contains(name) || job.batch_where.contains(name)) &&
             named_tables.insert(entry).second;
    });
  }
  return named_tables;
}

std::vector<std::string> list_stored_table_names(const JobSpec& job) {
  const std::string fields = format_json(job.fields);
  const auto has_lookup_term = [&](const std::string& name) {
    // The fields start with a brace, so a name has a preceding character.
    for (size_t offset = 0; (offset = fields.find(name + '(', offset + 1)) != std::string::npos;) {
      if (std::isalnum(static_cast<unsigned char>(fields[offset - 1])) == 0 && fields[offset - 1] != '_') return true;
    }
    return false;
  };
  std::vector<std::string> names;
  for (const auto& [name, table] : job.tables) {
    if (table->prefixes.stored_table && (job.where.contains("@'" + name + ' ') || has_lookup_term(name)))
      names.push_back(name);
  }
  return names;
}

Manifest resolve_manifest(Manifest manifest, const DatasetProfiles& datasets, int64_t now_unix_ms,
                          const TableReferences& stored_tables) {
  PrefixTables tables;
  for (const auto& [name, reference] : stored_tables)
    tables[name] = std::make_shared<const PrefixTable>(PrefixTable{.prefixes = {.stored_table = reference}});
  std::map<std::string, std::string> batch_filters;  // By dataset.
  for (JobSpec& job : manifest.jobs) {
    if (manifest.invalid_reasons.contains(job.index) || !datasets.contains(job.dataset)) continue;
    job.tables.insert_range(tables);  // This keeps the batch's own table of the same name.
    const auto resolve_filter = [&](const std::string& where) {
      return resolve_time_literals(datasets.at(job.dataset).schema, resolve_stored_lookups(where, stored_tables),
                                   now_unix_ms);
    };
    std::string_view field = "field \"where\"";
    try {
      job.where = resolve_filter(job.where);
      field = "the batch's field \"where\"";
      if (!batch_filters.contains(job.dataset)) batch_filters.emplace(job.dataset, resolve_filter(job.batch_where));
      job.batch_where = batch_filters.at(job.dataset);
      field = "field \"values\"";
      resolve_rank_values(job, datasets.at(job.dataset).schema, now_unix_ms);
    } catch (const Error& error) {
      manifest.invalid_reasons[job.index] = format_text("{}: {}", field, error.what());
    }
  }
  return manifest;
}

}  // namespace tercet
