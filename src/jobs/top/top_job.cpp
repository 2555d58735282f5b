#include "jobs/top/top_job.h"

#include <ranges>

#include "jobs/top/top_plan.h"
#include "planning/row_formatter.h"

namespace tercet {
namespace {

uint64_t count_records(std::span<const Word> row) { return std::abs(decode_i64(row.back())); }

std::vector<Word> get_sort_record(const TopJob& job, std::span<const Word> row) {
  std::vector<Word> record(row.begin(), row.end() - 1);
  for (Word& word : record) word ^= job.get_inversion_mask();
  if (job.sort.spec.is_net) record.push_back(decode_i64(row.back()) > 0 ? 1 : 0);
  return record;
}

}  // namespace

bool has_sort_parts(const Json& fields) {
  return !FieldReader(fields).has_field("limit") && fields.value(kPreviewField, Json()) != true;
}

TopJob parse_top_job(JobSpec job, const DatasetProfile& dataset) {
  FieldReader reader(job.fields);
  TopJob top{.schema = dataset.schema,
             .limit = kMaxResultRowCount + 1,
             .is_descending = reader.read_boolean("descending", false),
             .is_preview = reader.read_boolean(kPreviewField, false) && !reader.has_field("limit")};
  if (!top.is_preview) top.limit = read_row_limit(reader);
  check_input(!top.is_preview || !top.is_descending, "field \"descending\" requires \"limit\"");
  check_input(!reader.has_field("partition_by"), "field \"{}\" cannot be combined with \"partition_by\"",
              top.is_preview ? kPreviewField : "limit");
  job.fields = reader.get_unread_fields();
  top.sort = parse_sort_job(job, dataset);
  return top;
}

JobInput describe_top_input(const JobSpec& job, const DatasetProfile& dataset) {
  const TopJob top = parse_top_job(job, dataset);
  const size_t word_count = top.get_output().has_rank ? top.sort.spec.key_word_count : 0;
  return {.where = job.where, .words = {std::from_range, top.sort.spec.source_words | std::views::take(word_count)}};
}

void finish_top_job(PlanContext& context, const TopJob& job, const TopReport& report) {
  const SortSpec& spec = job.sort.spec;
  const SortOutput& output = job.get_output();
  const RowFormatter formatter(job.sort.layout);
  const auto have_equal_rank = [&](std::span<const Word> left, std::span<const Word> right) {
    return std::ranges::equal(left.first(spec.key_word_count), right.first(spec.key_word_count));
  };
  Json rows = Json::array();
  for (const auto tied_rows :
       report.rows | std::views::chunk(job.get_key_word_count() + 1) | std::views::chunk_by(have_equal_rank)) {
    uint64_t rank = rows.size() + 1;
    if (job.is_descending) {
      rank = report.output_record_count - rows.size() + 1;
      for (const std::span<const Word> row : tied_rows) rank -= count_records(row);
    }
    for (const std::span<const Word> row : tied_rows) {
      if (rows.size() == job.limit) break;
      const std::vector<Word> record = get_sort_record(job, row);
      std::vector<Word> words(std::from_range,
                              spec.output_words | std::views::transform([&](uint32_t word) { return record[word]; }));
      if (output.has_rank) words.insert(words.end() - 1, rank);
      Json object = formatter.format_row(words);
      if (spec.is_net && record.back() == 0 && output.unmatched_policy == UnmatchedPolicy::kFail) {
        return context.fail_job(
            output.job,
            format_text(
                "the retraction {} has no equal record; set \"on_unmatched\" to \"drop\" or \"keep\" to accept it",
                format_json(object)));
      }
      rows.insert(rows.end(), std::min<uint64_t>(count_records(row), job.limit - rows.size()) - 1, object);
      rows.push_back(std::move(object));
    }
  }
  context.finish_job(output.job, build_row_result(std::move(rows), job.is_preview));
}

}  // namespace tercet
