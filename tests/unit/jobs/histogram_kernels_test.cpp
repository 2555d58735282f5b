#include "jobs/quantiles/histogram_kernels.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "record/block.h"

namespace tercet {
namespace {

void check_random_block(std::mt19937_64& random) {
  Block block(get_unlimited_budget(), 4);
  Word* values = block.get_mutable_words(0);
  Word* signs = block.get_mutable_words(1);
  Word* weights = block.get_mutable_words(2);
  const size_t row_count = random() % 2 == 0 ? kMaxBlockRowCount : 1 + random() % 200;
  const Word base = random() >> 1;
  const auto generate_offset = [&](size_t max_bit_count) { return random() >> (63 - random() % max_bit_count); };
  // The rows past `row_count` must not count.
  for (size_t row = 0; row < kMaxBlockRowCount; ++row) {
    values[row] = base + generate_offset(40);
    signs[row] = random() % 2;
  }
  std::vector<Word> offsets(1 + random() % 30);
  std::ranges::generate(offsets, [&] { return generate_offset(30); });
  std::vector<Word> thresholds;
  std::vector<uint64_t> expected_sums;
  for (const Word offset : offsets) {
    thresholds.push_back(base + offset);
    uint64_t& sum = expected_sums.emplace_back();
    for (size_t row = 0; row < row_count; ++row) {
      if (values[row] >= base + offset) sum += signs[row] != 0 ? kInsertionWeight : kRetractionWeight;
    }
  }
  std::vector<uint64_t> sums(offsets.size());
  convert_signs_to_weights(signs, row_count, weights);
  sum_value_weights(values, weights, row_count, thresholds, sums.data());
  EXPECT_EQ(sums, expected_sums);

  Array<uint32_t> codes(get_unlimited_budget(), kMaxBlockRowCount);
  encode_rows(values, signs, row_count, base, codes.data());
  sums.assign(offsets.size(), 1);
  sum_code_weights(codes.data(), row_count, offsets, sums.data());
  EXPECT_EQ(sums, expected_sums);

  const auto [first, last] = std::minmax(offsets.front(), offsets.back());
  std::vector<std::pair<Word, uint64_t>> expected_rows;
  for (size_t row = 0; row < row_count; ++row) {
    if (values[row] >= base + first && values[row] <= base + last)
      expected_rows.emplace_back(values[row], weights[row]);
  }
  Array<uint32_t> selected_codes(get_unlimited_budget(), kMaxBlockRowCount);
  select_code_range(codes.data(), row_count, first, last, selected_codes.data());
  decode_rows(selected_codes.data(), expected_rows.size(), base, values, weights);
  for (size_t row = 0; row < expected_rows.size(); ++row) {
    ASSERT_EQ(std::pair(values[row], weights[row]), expected_rows[row]);
  }
}

TEST(HistogramKernelsTest, MatchReferenceOnEveryTarget) {
  std::mt19937_64 random(1);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    SCOPED_TRACE(hwy::TargetName(target));
    for (int trial = 0; trial < 100; ++trial) check_random_block(random);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace tercet
