#include "jobs/sort/result.h"

#include "base/failpoint.h"
#include "protocol/export_protocol.h"
#include "record/value.h"

namespace tercet {
namespace {

RecordTotals sum_input_totals(std::span<const PartReport> parts) {
  RecordTotals input;
  for (const PartReport& part : parts) input.add_totals(part.input);
  return input;
}

// Returns the violated invariant, or an empty string.
std::string find_violation(std::span<const PartReport> parts) {
  RecordTotals accounted;
  const std::vector<Word>* previous_record = nullptr;
  for (size_t index = 0; index < parts.size(); ++index) {
    const PartReport& part = parts[index];
    accounted.add_totals(part.output);
    accounted.add_totals(part.removed);
    if (part.first_record.empty()) continue;
    if (previous_record != nullptr && part.first_record < *previous_record) {
      return format_text("part {} starts below the end of the part before it", index);
    }
    previous_record = &part.last_record;
  }
  const RecordTotals input = sum_input_totals(parts);
  if (accounted == input) return {};
  return format_text("the input has record_count={} and checksum={:016x}, but the parts account for {} and {:016x}",
                     input.record_count, input.checksum, accounted.record_count, accounted.checksum);
}

std::vector<RankOffsets> compute_rank_offsets(const SortSpec& spec, std::span<const PartReport> parts) {
  std::vector<RankOffsets> offsets;
  uint64_t record_count = 0;
  std::span<const Word> last_key;
  uint64_t last_rank = 0;
  for (const PartReport& part : parts) {
    RankOffsets& part_offsets = offsets.emplace_back(record_count + 1, record_count);
    if (part.first_record.empty()) continue;
    if (std::ranges::equal(last_key, std::span(part.first_record).first(spec.key_word_count))) {
      part_offsets.first_rank = last_rank;
    }
    last_key = std::span(part.last_record).first(spec.key_word_count);
    last_rank = part.last_rank == 1 ? part_offsets.first_rank : record_count + part.last_rank;
    record_count += part.output.record_count;
  }
  return offsets;
}

uint64_t count_partitions(const SortSpec& spec, std::span<const PartReport> parts) {
  const size_t word_count = spec.get_partition_word_count();
  uint64_t count = 0;
  std::span<const Word> last_value;
  for (const PartReport& part : parts) {
    if (part.partition_count == 0) continue;
    count +=
        part.partition_count - (std::ranges::equal(last_value, std::span(part.first_record).first(word_count)) ? 1 : 0);
    last_value = std::span(part.last_record).first(word_count);
  }
  return count;
}

Json format_record(const SortSpec& spec, const Schema& schema, std::span<const Word> sort_record) {
  std::vector<Word> record(std::ranges::max(spec.source_words) + 1);
  for (size_t word = 0; word < sort_record.size(); ++word) record[spec.source_words[word]] = sort_record[word];
  Json object = Json::object();
  for (size_t index = 0; index < schema.columns.size(); ++index) {
    if (!std::ranges::contains(spec.source_words, schema.get_first_word(index))) continue;  // The sort did not read it.
    const auto& [name, type] = schema.columns[index];
    object[name] =
        format_json_value(type, std::span(record).subspan(schema.get_first_word(index), type.get_word_count()));
  }
  return object;
}

}  // namespace

void finish_sort_job(PlanContext& context, const SortSpec& spec, const SortOutput& sort_output, const Schema& schema,
                     StageId round, std::span<const PartReport> parts) {
  // The planted bug lets the fault harness prove that its own checks detect wrong output.
  const std::string violation = evaluate_failpoint("bug.skip_sort_verification") ? "" : find_violation(parts);
  if (!violation.empty()) {
    return context.fail_job(sort_output.job, "the sorted output failed verification: " + violation);
  }
  const RecordTotals input = sum_input_totals(parts);
  context.record_selected_count(sort_output.job, static_cast<int64_t>(input.record_count - 2 * input.retraction_count));
  if (const uint64_t count = count_partitions(spec, parts); count > kMaxPartitionCount) {
    return context.fail_job(sort_output.job, format_text("\"partition_by\" gives {} directories, above the limit of {}",
                                                         count, kMaxPartitionCount));
  }
  RecordTotals output;
  uint64_t unmatched_count = 0;
  Json examples = Json::array();
  for (const PartReport& part : parts) {
    output.add_totals(part.output);
    unmatched_count += part.unmatched.count;
    for (const std::vector<Word>& record : part.unmatched.examples) {
      if (examples.size() == kMaxUnmatchedExampleCount) break;
      // Several parts can share the copies of a frequent record.
      Json example = format_record(spec, schema, record);
      if (examples.empty() || examples.back() != example) examples.push_back(std::move(example));
    }
  }
  if (unmatched_count > 0 && sort_output.unmatched_policy == UnmatchedPolicy::kFail) {
    return context.fail_job(sort_output.job, describe_unmatched_retractions(unmatched_count, examples));
  }
  Json result = {{"record_count", output.record_count},
                 {"retraction_count", output.retraction_count},
                 {"part_count", parts.size()},
                 {"checksum", format_text("{:016x}", output.checksum)}};
  if (sort_output.unmatched_policy != UnmatchedPolicy::kFail) {
    result["unmatched_count"] = unmatched_count;
    result["unmatched_examples"] = examples;
  }
  context.finish_job_with_parts(sort_output.job, std::move(result), round,
                                sort_output.has_rank ? compute_rank_offsets(spec, parts) : std::vector<RankOffsets>{});
}

}  // namespace tercet
