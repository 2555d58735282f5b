#include "jobs/sort/sort_spec.h"

#include <numeric>
#include <ranges>

#include "jobs/word_bounds.h"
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
  for (FilterNodeIndex index = 0; index < graph.get_node_count(); ++index) {
    const FilterNode& node = graph.get_node(index);
    if (node.word_count > 0) words.push_back(node.word);
    if (node.operation == FilterNode::Operation::kLess) words.push_back(node.other_word);
  }
  return words;
}

bool has_same_order(const SortSpec& left, const SortSpec& right) {
  return left.source_words == right.source_words && left.key_word_count == right.key_word_count &&
         left.output_words == right.output_words && left.is_net == right.is_net;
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
  const SortOutput output{.job = job.index,
                          .where = job.where,
                          .unmatched_policy = read_unmatched_policy(reader, spec.is_net),
                          .has_rank = reader.read_boolean("rank_column", false)};
  spec.outputs = {output};
  const bool is_net_by_columns = read_net_by_columns(reader, spec.is_net);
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

  PartLayout layout{.has_rank = output.has_rank};
  for (const size_t column : output_columns) {
    layout.schema.columns.push_back(schema.columns[column]);
    for (const uint32_t word : schema.list_words(column)) {
      spec.output_words.push_back(std::ranges::find(spec.source_words, word) - spec.source_words.begin());
    }
  }
  spec.output_words.push_back(spec.get_word_count() - 1);
  if (output.has_rank) {
    check_input(!layout.schema.find_column(kRankColumnName),
                "field \"rank_column\": the output already has a column \"{}\"; omit it with \"columns\"",
                kRankColumnName);
    layout.schema.columns.push_back({std::string(kRankColumnName), {TypeKind::kU64}});
    check_input(layout.schema.get_word_count() <= kMaxRecordWordCount,
                "field \"rank_column\": the output would have {} words, above the limit of {}",
                layout.schema.get_word_count(), kMaxRecordWordCount);
  }
  return {.spec = std::move(spec),
          .layout = std::move(layout),
          .has_filter = job.has_filter(),
          .has_spare_round = job.round_budget > kSortRoundCount,
          .scanned_share = job.scanned_share};
}

std::optional<SortSpec> merge_sort_jobs(std::span<const SortJob> jobs, const SortJob& added_job,
                                        const DatasetProfile& dataset) {
  if (!has_same_order(jobs.front().spec, added_job.spec)) return std::nullopt;
  SortSpec spec = jobs.front().spec;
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
