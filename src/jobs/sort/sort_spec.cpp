#include "jobs/sort/sort_spec.h"

#include <numeric>
#include <ranges>

#include "base/message.h"
#include "jobs/word_bounds.h"
#include "planning/job_kind.h"
#include "record/filter_graph.h"

namespace tercet {
namespace {

constexpr std::string_view kRankColumnName = "rank";

std::vector<size_t> read_columns(FieldReader& reader, const std::string& field, const Schema& schema) {
  const std::vector<std::string> names = reader.read_strings(field);
  return reader.read_field(field, [&](const Json&) {
    std::vector<size_t> columns;
    for (const std::string& name : names) {
      const size_t column = schema.get_column_index(name);
      check_input(!std::ranges::contains(columns, column), "column \"{}\" is listed twice", name);
      columns.push_back(column);
    }
    return columns;
  });
}

UnmatchedPolicy read_unmatched_policy(FieldReader& reader, bool is_net) {
  check_input(is_net || !reader.has_field("on_unmatched"), "field \"on_unmatched\" requires \"net\": true");
  const std::string name = reader.read_string("on_unmatched", "fail");
  if (name == "drop") return UnmatchedPolicy::kDrop;
  if (name == "keep") return UnmatchedPolicy::kKeep;
  check_input(name == "fail", "field \"on_unmatched\": \"{:.80}\" is not one of fail, drop, keep", name);
  return UnmatchedPolicy::kFail;
}

// Returns whether a retraction cancels a record that is equal in the output columns, whatever the other columns are.
bool read_net_by_columns(FieldReader& reader, bool is_net) {
  check_input(is_net || !reader.has_field("net_by"), "field \"net_by\" requires \"net\": true");
  const std::string name = reader.read_string("net_by", "record");
  check_input(name == "record" || name == "columns", "field \"net_by\": \"{:.80}\" is not one of record, columns",
              name);
  return name == "columns";
}

void append_column(SortSpec& spec, const DatasetProfile& dataset, size_t column) {
  if (std::ranges::contains(spec.source_words, dataset.schema.get_first_word(column))) return;
  spec.source_words.append_range(dataset.schema.list_words(column));
  spec.bounds.append_range(get_column_bounds(dataset, column));
}

// Returns at least one word of each column that `filters` read.
std::vector<uint32_t> list_filter_words(const Schema& schema, std::span<const std::string> filters) {
  FilterGraph graph;
  for (const std::string& where : filters) parse_filter(schema, where, graph);
  std::vector<uint32_t> words;
  for (FilterNodeIndex index = 0; index < graph.get_node_count(); ++index)
    words.append_range(graph.get_node(index).list_words());
  return words;
}

// Returns the indexes of `source_words` in the sort record.
std::vector<uint32_t> find_words(const SortSpec& spec, std::vector<uint32_t> source_words) {
  for (uint32_t& word : source_words) word = std::ranges::find(spec.source_words, word) - spec.source_words.begin();
  return source_words;
}

// The name differs from the column's, which the files can have too.
std::string get_partition_name(const Schema& schema, const ColumnTerm& term) {
  const std::map<TermKind, std::string> suffixes = {
      {TermKind::kColumn, "_value"},
      {TermKind::kMaskedAddress, "_prefix"},
      {TermKind::kTimeBin, "_bin"},
      {TermKind::kLookup, ""},
      {TermKind::kEndTime, term.bin_milliseconds > 0 ? "_bin" : "_value"}};
  return get_term_column(schema, term).name + suffixes.at(term.kind);
}

// `field` is the one that can make the output's columns invalid.
void append_output_column(PartLayout& layout, Column column, std::string_view field) {
  check_input(!layout.schema.find_column(column.name),
              "field \"{}\": the output would have two columns \"{}\"; \"columns\" can omit the dataset's", field,
              column.name);
  layout.schema.columns.push_back(std::move(column));
  check_input(layout.schema.get_word_count() <= kMaxRecordWordCount,
              "field \"{}\": the output would have {} words, above the limit of {}", field,
              layout.schema.get_word_count(), kMaxRecordWordCount);
}

// Starts the sort record and the part's row with the terms of `partition_by`, which can use `allowed_columns`.
void read_partition_terms(FieldReader& reader, const PrefixTables& tables, const DatasetProfile& dataset,
                          std::span<const size_t> allowed_columns, SortSpec& spec, PartLayout& layout) {
  if (!reader.has_field("partition_by")) return;
  const Schema& schema = dataset.schema;
  for (const std::string& text : reader.read_strings("partition_by")) {
    ColumnTerm term = reader.read_field("partition_by", [&](const Json&) { return parse_term(schema, tables, text); });
    for (const size_t column : term.list_columns()) {
      check_input(std::ranges::contains(allowed_columns, column),
                  "field \"net_by\": the column of the term \"{:.80}\" is not in \"columns\"", text);
    }
    const std::vector<uint32_t> words = spec.terms.add_term(schema, tables, term);
    if (!std::ranges::contains(spec.source_words, words[0])) {
      spec.source_words.append_range(words);
      spec.bounds.append_range(compute_term_bounds(term, tables, get_column_bounds(dataset, term.column_index)));
    }
    spec.partition_words.append_range(find_words(spec, words));
    append_output_column(layout, {get_partition_name(schema, term), get_term_type(schema, term)}, "partition_by");
    term.column_index = layout.partition_levels.size();
    PartitionLevel& level = layout.partition_levels.emplace_back(term);
    if (term.kind == TermKind::kLookup) level.labels = tables.at(term.table_name)->list_labels();
  }
}

}  // namespace

std::vector<JobIndex> SortSpec::list_jobs() const {
  return {std::from_range, outputs | std::views::transform(&SortOutput::job)};
}

std::vector<std::string> SortSpec::list_filters() const {
  return {std::from_range, outputs | std::views::transform(&SortOutput::where)};
}

bool SortSpec::has_different_filters() const {
  return std::ranges::adjacent_find(outputs, std::not_equal_to(), &SortOutput::where) != outputs.end();
}

Bytes SortSpec::encode_order() const {
  Bytes bytes;
  MessageWriter{bytes}(source_words, key_word_count, output_words, is_net, partition_words, terms.computed_terms);
  return bytes;
}

std::vector<WordBounds> SortSpec::list_routing_bounds() const {
  std::vector<WordBounds> routing_bounds = bounds;
  if (!is_net) routing_bounds.push_back({0, kMaxPosition});
  return routing_bounds;
}

SortJob parse_sort_job(const JobSpec& job, const DatasetProfile& dataset) {
  const Schema& schema = dataset.schema;
  std::vector<size_t> all_columns(schema.columns.size());
  std::iota(all_columns.begin(), all_columns.end(), 0);

  FieldReader reader(job.fields);
  const std::vector<size_t> key_columns = read_columns(reader, "key", schema);
  const std::vector<size_t> output_columns =
      reader.has_field("columns") ? read_columns(reader, "columns", schema) : all_columns;
  SortSpec spec{.is_net = reader.read_boolean("net", false)};
  const bool is_net_by_columns = read_net_by_columns(reader, spec.is_net);
  const SortOutput output{.job = job.index,
                          .where = job.where,
                          .unmatched_policy = read_unmatched_policy(reader, spec.is_net),
                          .keeps_last_pair = job.replaces_records && is_net_by_columns,
                          .has_rank = reader.read_boolean("rank_column", false)};
  spec.outputs = {output};
  PartLayout layout{.has_rank = output.has_rank};
  read_partition_terms(reader, job.tables, dataset, is_net_by_columns ? output_columns : all_columns, spec, layout);
  check_input(!output.has_rank || spec.partition_words.empty(),
              "field \"rank_column\" cannot be combined with \"partition_by\"");
  // A sort for which one of these holds is planned in jobs/top.
  check_input(!reader.has_field("limit") && !reader.read_boolean(kPreviewField, false) &&
                  !reader.read_boolean("descending", false),
              "field \"descending\" requires \"limit\"");
  reader.reject_unread_fields();

  for (const size_t column : key_columns) {
    check_input(!is_net_by_columns || std::ranges::contains(output_columns, column),
                "field \"net_by\": the key column \"{}\" is not in \"columns\"", schema.columns[column].name);
    append_column(spec, dataset, column);
  }
  spec.key_word_count = spec.source_words.size();
  for (const size_t column : all_columns) {
    if (std::ranges::contains(output_columns, column)) append_column(spec, dataset, column);
  }
  if (spec.is_net && !is_net_by_columns) {
    for (const size_t column : all_columns) append_column(spec, dataset, column);
  }
  spec.source_words.push_back(schema.get_sign_word());
  // `net` compares records that differ only in this bit.
  spec.bounds.push_back({spec.is_net || dataset.retraction_count > 0 ? Word{0} : Word{1}, 1});

  for (const size_t column : output_columns) {
    append_output_column(layout, schema.columns[column], "partition_by");
    spec.output_words.append_range(find_words(spec, schema.list_words(column)));
  }
  spec.output_words.push_back(spec.get_word_count() - 1);
  if (output.has_rank) append_output_column(layout, {std::string(kRankColumnName), {TypeKind::kU64}}, "rank_column");
  spec.extends_export = job.kept_rows != nullptr;
  // Without gaps, the scan's slice excludes the kept rows.
  const bool has_gaps = job.kept_rows && !job.kept_rows->gap_bounds.empty();
  if (has_gaps) spec.kept_rows = *job.kept_rows;
  return {.spec = std::move(spec),
          .layout = std::move(layout),
          .has_filter = job.has_filter() || has_gaps,
          .has_spare_round = job.round_budget > kSortRoundCount,
          .scanned_share = job.scanned_share};
}

JobInput describe_sort_input(const JobSpec& job, const DatasetProfile& dataset) {
  const SortSpec spec = parse_sort_job(job, dataset).spec;
  // A sort derives only partitions and ranks from its columns. It outputs the records as they are stored.
  const size_t word_count = spec.outputs.front().has_rank ? spec.key_word_count : spec.get_partition_word_count();
  const std::vector<uint32_t> words(std::from_range, spec.source_words | std::views::take(word_count));
  return {.where = job.where, .words = spec.terms.list_source_words(dataset.schema, words)};
}

std::optional<SortSpec> merge_sort_jobs(std::span<const SortJob> jobs, const SortJob& added_job,
                                        const DatasetProfile& dataset) {
  SortSpec spec = jobs.front().spec;
  if (spec.kept_rows || added_job.spec.kept_rows) return std::nullopt;
  for (const SortJob& job : jobs.subspan(1)) spec.outputs.append_range(job.spec.outputs);
  spec.outputs.append_range(added_job.spec.outputs);
  if (!spec.has_different_filters()) return spec;
  const size_t word_count = spec.get_word_count();
  const std::vector<uint32_t> filter_words = list_filter_words(dataset.schema, spec.list_filters());
  for (size_t column = 0; column < dataset.schema.columns.size(); ++column) {
    const auto is_filtered = [&](uint32_t word) { return std::ranges::contains(filter_words, word); };
    if (std::ranges::any_of(dataset.schema.list_words(column), is_filtered)) append_column(spec, dataset, column);
  }
  // A further word would separate records that cancel.
  if (spec.is_net && spec.get_word_count() > word_count) return std::nullopt;
  return spec;
}

}  // namespace tercet
