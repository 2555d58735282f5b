#include "storage/secondary_times.h"

#include "record/term.h"
#include "storage/block_packer.h"

namespace tercet {
namespace {

Word compute_lag(Word secondary_time, Word time) { return secondary_time - std::min(secondary_time, time); }

void raise_maximum(Word& maximum, Word value) { maximum = std::max(maximum, value); }

std::vector<uint32_t> list_timestamp_words(const Schema& schema) {
  std::vector<uint32_t> words;
  for (size_t column = 0; column < schema.columns.size(); ++column) {
    if (schema.columns[column].type.kind == TypeKind::kTimestamp) words.push_back(schema.get_first_word(column));
  }
  return words;
}

}  // namespace

std::vector<uint32_t> list_time_source_words(const Schema& schema) {
  std::vector<uint32_t> words = list_timestamp_words(schema);
  if (const std::optional<ColumnTerm> term = find_end_time_term(schema))
    words.append_range(term->list_source_words(schema));
  return words;
}

bool has_second_timestamp(const Schema& schema) { return list_timestamp_words(schema).size() > 1; }

void add_secondary_times(RecordSummary& summary, const Schema& schema, BlockView& block, Word watermark) {
  const std::vector<uint32_t> words = list_timestamp_words(schema);
  if (words.empty()) return;
  const std::span times(block.get_words(words.front()), block.get_row_count());
  for (const uint32_t word : std::span(words).subspan(1)) {
    const Word* values = block.get_words(word);
    Word& max_lag = summary.max_lags[word];
    for (size_t row = 0; row < times.size(); ++row) {
      if (times[row] < watermark) {
        raise_maximum(summary.skipped_times[word], values[row]);
      } else {
        raise_maximum(max_lag, compute_lag(values[row], times[row]));
      }
    }
  }
  const std::optional<ColumnTerm> term = find_end_time_term(schema);
  if (!term || watermark == 0) return;
  const std::vector<uint32_t> source_words = term->list_source_words(schema);
  const Word* start_times = block.get_words(source_words[0]);
  const Word* durations = block.get_words(source_words[1]);
  for (size_t row = 0; row < times.size(); ++row) {
    if (times[row] < watermark)
      raise_maximum(summary.skipped_times[kEndTimeWord], compute_end_time(*term, start_times[row], durations[row]));
  }
}

TimeMaxima compute_expired_times(const Schema& schema, const RecordSummary& summary, Word watermark) {
  const std::vector<uint32_t> words = list_timestamp_words(schema);
  const WordBounds times = summary.bounds[words.front()];
  const Word last_time = std::min(times.maximum, watermark - 1);
  TimeMaxima maxima;
  for (const uint32_t word : words) {
    const WordBounds bounds = summary.bounds[word];
    Word lag = std::max(compute_lag(bounds.minimum, times.minimum), compute_lag(bounds.maximum, times.maximum));
    if (word != words.front())
      raise_maximum(lag, summary.max_lags.contains(word) ? summary.max_lags.at(word) : UINT64_MAX);
    maxima[word] = lag < compute_lag(bounds.maximum, last_time) ? last_time + lag : bounds.maximum;
  }
  if (const std::optional<ColumnTerm> term = find_end_time_term(schema)) {
    const std::vector<uint32_t> source_words = term->list_source_words(schema);
    maxima[kEndTimeWord] = compute_end_time(*term, maxima[source_words[0]], summary.bounds[source_words[1]].maximum);
  }
  maxima.erase(words.front());
  return maxima;
}

TimeMaxima extend_expired_times(const Schema& schema, TimeMaxima times, Word watermark) {
  const size_t column = schema.columns.size() - 1;
  const Word default_value = schema.default_values.back().front();
  if (schema.columns[column].type.kind == TypeKind::kTimestamp) times[schema.get_first_word(column)] = default_value;
  if (const auto term = find_end_time_term(schema); term && term->second_column_index == column) {
    const auto start = times.find(term->list_source_words(schema)[0]);
    times[kEndTimeWord] = compute_end_time(*term, start == times.end() ? watermark - 1 : start->second, default_value);
  }
  return times;
}

TimeMaxima estimate_expired_times(const Schema& schema, RecordSummary summary, Word watermark) {
  for (const uint32_t word : list_timestamp_words(schema)) summary.max_lags.try_emplace(word);
  return compute_expired_times(schema, summary, watermark);
}

}  // namespace tercet
