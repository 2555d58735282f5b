#include "storage/time_bucket.h"

#include <numeric>

#include "record/codec.h"
#include "record/filter.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr Word kHourMilliseconds = 3'600'000;
constexpr int kLevelBitCount = 6;
constexpr size_t kTimeSampleCount = 15;
// An hour gets a run of its own only if it fills a few blocks: if half of a block lies within this span.
constexpr Word kMaxDenseSpan = kHourMilliseconds / 4;
constexpr size_t kMinSplitRowCount = 128;

Word get_hour(Word time) { return (time - std::min(time, encode_i64(0) % kHourMilliseconds)) / kHourMilliseconds; }

// Level 0 is an hour. A higher level takes the spans of one binary order of magnitude, by their start.
TimeBucket get_bucket(WordBounds times) {
  const Word hour = get_hour(times.minimum);
  if (hour == get_hour(times.maximum)) return hour << kLevelBitCount;
  const int shift = std::bit_width((times.maximum - times.minimum) / (4 * kHourMilliseconds));
  return hour >> shift << shift << kLevelBitCount | (shift + 1);
}

// Returns the hours that have many of `times`.
std::vector<Word> find_dense_hours(std::span<const Word> times) {
  std::array<Word, kTimeSampleCount> sample{};
  for (size_t index = 0; index < sample.size(); ++index) sample[index] = times[index * times.size() / sample.size()];
  std::ranges::sort(sample);
  const Word first = sample[sample.size() / 4];
  const Word last = sample[sample.size() * 3 / 4];
  if (times.size() < kMinSplitRowCount) return {};
  if (get_hour(first) == get_hour(last) && last - first <= 3 * kMaxDenseSpan / 2) return {get_hour(first)};
  return last - first <= kMaxDenseSpan ? std::vector{get_hour(first), get_hour(last)} : std::vector<Word>();
}

}  // namespace

void BucketSplitter::split_block(BlockView& block, const Sink& sink) {
  if (!time_word_) return sink(0, block);
  const std::span times(block.get_words(*time_word_), block.get_row_count());
  std::array<uint16_t, kMaxBlockRowCount> remaining_rows;
  size_t remaining_count = times.size();
  std::ranges::iota(remaining_rows, 0);
  const auto pass_rows = [&](std::span<const uint16_t> rows) {
    if (rows.empty()) return;
    if (rows.size() == times.size()) return sink(get_bucket(compute_bounds(times)), block);
    for (size_t word = 0; word < part_.get_word_count(); ++word) {
      gather_words(block.get_words(word), rows, part_.get_mutable_words(word));
    }
    part_.set_row_count(rows.size());
    sink(get_bucket(compute_bounds({part_.get_words(*time_word_), rows.size()})), part_);
  };
  for (const Word hour : find_dense_hours(times)) {
    std::array<uint16_t, kMaxBlockRowCount> rows;
    size_t count = 0;
    for (const uint16_t row : std::span(remaining_rows).first(std::exchange(remaining_count, 0))) {
      const size_t is_in_hour = get_hour(times[row]) == hour ? 1 : 0;
      rows[count] = remaining_rows[remaining_count] = row;
      count += is_in_hour;
      remaining_count += 1 - is_in_hour;
    }
    pass_rows(std::span(rows).first(count));
  }
  pass_rows(std::span(remaining_rows).first(remaining_count));
}

}  // namespace tercet
