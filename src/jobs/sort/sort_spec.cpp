#include "jobs/sort/sort_spec.h"

#include <numeric>

#include "jobs/word_bounds.h"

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

}  // namespace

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
  SortSpec spec{.job = job.index, .where = job.where, .is_net = reader.read_boolean("net", false)};
  spec.unmatched_policy = read_unmatched_policy(reader, spec.is_net);
  spec.has_rank = reader.read_boolean("rank_column", false);
  reader.reject_unread_fields();

  const auto append_column = [&](size_t column) {
    if (!std::ranges::contains(spec.source_words, schema.get_first_word(column))) {
      spec.source_words.append_range(schema.list_words(column));
      spec.bounds.append_range(get_column_bounds(dataset, column));
    }
  };
  std::ranges::for_each(key_columns, append_column);
  spec.key_word_count = spec.source_words.size();
  for (const size_t column : all_columns) {
    if (std::ranges::contains(output_columns, column)) append_column(column);
  }
  if (spec.is_net) std::ranges::for_each(all_columns, append_column);
  spec.source_words.push_back(schema.get_sign_word());
  // `net` compares records that differ only in this bit.
  spec.bounds.push_back({spec.is_net || dataset.retraction_count > 0 ? Word{0} : Word{1}, 1});

  PartLayout layout{.has_rank = spec.has_rank};
  for (const size_t column : output_columns) {
    layout.schema.columns.push_back(schema.columns[column]);
    for (const uint32_t word : schema.list_words(column)) {
      spec.output_words.push_back(std::ranges::find(spec.source_words, word) - spec.source_words.begin());
    }
  }
  spec.output_words.push_back(spec.get_word_count() - 1);
  if (spec.has_rank) {
    check_input(!layout.schema.find_column(kRankColumnName),
                "field \"rank_column\": the output already has a column \"{}\"; omit it with \"columns\"",
                kRankColumnName);
    layout.schema.columns.push_back({std::string(kRankColumnName), {TypeKind::kU64}});
    check_input(layout.schema.get_word_count() <= kMaxRecordWordCount,
                "field \"rank_column\": the output would have {} words, above the limit of {}",
                layout.schema.get_word_count(), kMaxRecordWordCount);
  }
  return {std::move(spec), std::move(layout)};
}

}  // namespace tercet
