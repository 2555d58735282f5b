#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cstring>
#include <random>

#include "record/filter_kernels.h"
#include "record/value.h"
#include "sketch/counter_table.h"
#include "sketch/f2_estimator.h"
#include "sketch/net_table.h"
#include "sketch/sampled_count_min.h"

namespace tercet {
namespace {

TEST(KeyHashTest, MatchesTheAesExampleOfFips197OnEveryTarget) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const CipherKey key = expand_cipher_key(0x0706050403020100, 0x0F0E0D0C0B0A0908);
    const std::vector<Word> first_words(64, 0x7766554433221100);
    const std::vector<Word> second_words(64, 0xFFEEDDCCBBAA9988);
    std::vector<uint64_t> first_halves(64);
    std::vector<uint64_t> second_halves(64);
    const std::vector<Word> signs(64, 0);
    std::vector<uint32_t> codes(64);
    std::vector<uint16_t> prefixes(64);
    compute_macs(key, std::array{KeyPart{first_words.data()}, KeyPart{second_words.data()}}, signs.data(), 64,
                 {HashArrays{first_halves.data(), nullptr, prefixes.data()}, {second_halves.data(), codes.data()}});
    EXPECT_EQ(prefixes, std::vector<uint16_t>(64, 0x3004)) << hwy::TargetName(target);
    EXPECT_EQ(codes, std::vector<uint32_t>(64, 0x5AC5B470)) << hwy::TargetName(target);
    EXPECT_EQ(first_halves, std::vector<uint64_t>(64, 0x30047B6AD8E0C469 | 1)) << hwy::TargetName(target);
    EXPECT_EQ(second_halves, std::vector<uint64_t>(64, 0x5AC5B47080B7CDD8 | 1)) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(KeyHashTest, MasksAndPacksFieldsOnEveryTarget) {
  const Schema schema{{{"port", {TypeKind::kU16}}, {"old", {TypeKind::kIpv4}}, {"address", {TypeKind::kIp}}}};
  const auto format_key = [&](const std::string& field, std::string_view address) {
    Block block(get_unlimited_budget(), schema.get_word_count());
    block.set_row_count(1);
    std::array<Word, 4> words{443, 0x0A0102FF};
    parse_value({TypeKind::kIp}, address, std::span(words).subspan(2));
    for (size_t word = 0; word < words.size(); ++word) block.get_mutable_words(word)[0] = words[word];
    const KeyLayout layout(schema, std::array{parse_term(schema, {}, "port"), parse_term(schema, {}, field)});
    KeyHasher hasher(get_unlimited_budget(), schema.get_word_count(), 0);
    hasher.start_block(block, nullptr);
    const auto key_words = field.starts_with("old") ? std::vector<uint32_t>{0, 1} : std::vector<uint32_t>{0, 2, 3};
    const HashedKeys keys = hasher.hash_keys(hasher.register_key(layout, key_words, {}), {});
    std::vector<Word> packed_key(layout.get_packed_word_count());
    for (size_t index = 0; index < packed_key.size(); ++index) packed_key[index] = keys.pack_word(index, 0);
    return layout.format_key(schema, {}, layout.unpack_key(packed_key)).dump();
  };
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(format_key("old/23", "::"), R"([443,"10.1.2.0/23"])");
    EXPECT_EQ(format_key("old/0", "::"), R"([443,"0.0.0.0/0"])");
    EXPECT_EQ(format_key("address", "10.1.2.3"), R"([443,"10.1.2.3"])");
    EXPECT_EQ(format_key("address/24/48", "10.1.2.3"), R"([443,"10.1.2.0/24"])");
    EXPECT_EQ(format_key("address/0/0", "10.1.2.3"), R"([443,"0.0.0.0/0"])");
    EXPECT_EQ(format_key("address/0/0", "2001:db8::1"), R"([443,"::/0"])");
    EXPECT_EQ(format_key("address/24/48", "2001:db8:1:2::ffff:a01:203"), R"([443,"2001:db8:1::/48"])");
    EXPECT_EQ(format_key("address/8/127", "2001:db8::3"), R"([443,"2001:db8::2/127"])");
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(KeyLayoutTest, RejectsMalformedFields) {
  const Schema schema = *find_builtin_schema("flow");
  for (const char* text : {"", "/", "sign", "bytes/8", "src_addr/24", "src_addr/33/48", "src_addr/24/129",
                           "src_addr/24/", "src_addr/-1/48", "src_addr/24/48/64", "src_addr/24x/48"}) {
    EXPECT_THROW(parse_term(schema, {}, text), Error) << text;
  }
}

struct TableMemory {
  TableArena arena{get_unlimited_budget(), kMiB};
  UpdateLog log{get_unlimited_budget(), 64 * kKiB};
};

TEST(CounterTableTest, SlicesHoldExactSumsPast64Bits) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> hashes(4096);
  std::vector<Word> signs(hashes.size());
  std::vector<Word> weights(hashes.size());
  std::vector<uint64_t> bitmap(hashes.size() / 64);
  std::ranges::generate(bitmap, std::ref(random));
  std::vector<Uint128> expected(2000);
  for (size_t row = 0; row < hashes.size(); ++row) {
    hashes[row] = random();
    signs[row] = random() % 2;
    weights[row] = UINT64_MAX >> random() % 64;
    const size_t counter = 2 * reduce_hash(hashes[row] >> 34 << 34, 1000) + ((hashes[row] >> 33 & 1) ^ signs[row]);
    if (bitmap[row / 64] >> row % 64 & 1) expected[counter] += 3 * Uint128{weights[row]};
  }
  std::vector<uint32_t> codes(hashes.size());
  std::vector<uint32_t> low_halves(hashes.size());
  std::vector<uint32_t> high_halves(hashes.size());
  for (size_t row = 0; row < hashes.size(); ++row) codes[row] = hashes[row] >> 33 << 1 | signs[row];
  EXPECT_TRUE(narrow_words(weights.data(), 0, weights.size(), low_halves.data()));
  EXPECT_FALSE(narrow_words(weights.data(), 32, weights.size(), high_halves.data()));
  std::vector<Uint128> merged(expected.size());
  for (const auto& [first, end] : {std::pair{0U, 256U}, std::pair{256U, 1000U}}) {
    TableMemory memory;
    CounterTable table(memory.arena, memory.log, {CounterKind::kCountSketch, 1000, first, end}, 64);
    for (int repeat = 0; repeat < 3; ++repeat) {
      table.add_records(codes.data(), {low_halves.data(), high_halves.data()}, hashes.size(),
                        {bitmap, count_set_bits(bitmap.data(), bitmap.size())});
    }
    table.drain_table(128, [&](uint32_t slice, ByteSpan partial) {
      merge_counter_partial(CounterKind::kCountSketch, partial, std::span(merged).subspan(2 * (first + 128 * slice)));
    });
  }
  EXPECT_TRUE(merged == expected);
}

TEST(CounterTableTest, SignedCountersHoldExactSumsOnEveryTarget) {
  constexpr size_t kRowCount = 1000;
  constexpr CounterRange kRange{CounterKind::kSignedCountSketch, 10, 0, 10};
  std::mt19937_64 random(1);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    TableMemory memory;
    CounterTable table(memory.arena, memory.log, kRange, 64);
    std::vector<Uint128> expected(kRange.row_bucket_count);
    for (const int bit_count : {0, 5, 31, 32, 64, 31}) {
      std::array<std::vector<uint32_t>, 3> arrays;
      for (auto& array : arrays) array.resize(1024);
      auto& [codes, low_halves, high_halves] = arrays;
      for (size_t row = 0; row < kRowCount; ++row) {
        const uint64_t weight = bit_count == 0 ? 1 : random() >> (64 - bit_count);
        codes[row] = random();
        low_halves[row] = weight;
        high_halves[row] = weight >> 32;
        expected[reduce_hash(uint64_t{codes[row]} >> 2 << 34, expected.size())] +=
            std::popcount(codes[row] & 3) == 1 ? -Uint128{weight} : weight;
      }
      table.add_records(codes.data(),
                        {bit_count > 0 ? low_halves.data() : nullptr, bit_count > 32 ? high_halves.data() : nullptr},
                        kRowCount, {.count = kRowCount});
    }
    std::vector<Uint128> merged(expected.size());
    table.drain_table(64, [&](uint32_t, ByteSpan partial) { merge_counter_partial(kRange.kind, partial, merged); });
    EXPECT_TRUE(merged == expected) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(CounterTableTest, AdjacentEqualKeysHaveExactSumsOnEveryTarget) {
  constexpr size_t kRowCount = 1003;
  constexpr uint32_t kBucketCount = 50;
  std::mt19937_64 random(1);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const CounterKind kind : {CounterKind::kCountSketch, CounterKind::kSignedCountSketch}) {
      const CounterRange range{kind, kBucketCount, 0, kBucketCount};
      TableMemory memory;
      CounterTable table(memory.arena, memory.log, range, 32);
      std::vector<Uint128> expected(range.get_counter_count());
      for (const int bit_count : {0, 5, 27, 28, 29, 31}) {
        std::vector<uint32_t> codes(1024);
        std::vector<uint32_t> weights(codes.size());
        for (size_t row = 0; row < kRowCount; ++row) {
          codes[row] = row == 0 || random() % 20 == 0 ? random() : codes[row - 1];
          weights[row] = bit_count == 0 ? 1 : (1U << bit_count) - 1 - random() % 4;
          const size_t bucket = reduce_hash(uint64_t{codes[row]} >> 2 << 34, kBucketCount);
          const bool is_negative = std::popcount(codes[row] & 3) == 1;
          if (kind == CounterKind::kCountSketch) {
            expected[2 * bucket + (is_negative ? 1 : 0)] += weights[row];
          } else {
            expected[bucket] += is_negative ? -Uint128{weights[row]} : weights[row];
          }
        }
        table.add_records(codes.data(), {bit_count > 0 ? weights.data() : nullptr}, kRowCount, {.count = kRowCount});
      }
      std::vector<Uint128> merged(expected.size());
      table.drain_table(64, [&](uint32_t, ByteSpan partial) { merge_counter_partial(kind, partial, merged); });
      EXPECT_TRUE(merged == expected) << hwy::TargetName(target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(CounterTableTest, RunsOfAnyDensityRoundTripOnEveryTarget) {
  constexpr uint32_t kBucketCount = 5000;
  std::mt19937_64 random(1);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const size_t row_count : {10, 1400, 4096}) {
      std::vector<uint32_t> codes(4096);
      std::vector<uint32_t> weights(codes.size());
      std::vector<Uint128> expected(kBucketCount);
      for (size_t row = 0; row < row_count; ++row) {
        codes[row] = random();
        weights[row] = row == 0 ? UINT32_MAX : random() >> (36 + random() % 28);
        expected[reduce_hash(uint64_t{codes[row]} >> 2 << 34, kBucketCount)] +=
            std::popcount(codes[row] & 3) == 1 ? -Uint128{weights[row]} : weights[row];
      }
      TableMemory memory;
      CounterTable table(memory.arena, memory.log, {CounterKind::kSignedCountSketch, kBucketCount, 0, kBucketCount},
                         32);
      table.add_records(codes.data(), {weights.data()}, row_count, {.count = row_count});
      std::vector<Uint128> merged(kBucketCount);
      table.drain_table(2048, [&](uint32_t slice, ByteSpan partial) {
        merge_counter_partial(CounterKind::kSignedCountSketch, partial, std::span(merged).subspan(2048 * slice));
      });
      EXPECT_TRUE(merged == expected) << hwy::TargetName(target) << " row_count=" << row_count;
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(CounterTableTest, IsFullBeforeItsCarriesOverflow) {
  constexpr size_t kWeightBitCount = 12;
  constexpr uint32_t kWeight = (1U << kWeightBitCount) - 1;
  for (const CounterKind kind : {CounterKind::kCountSketch, CounterKind::kSignedCountSketch}) {
    TableMemory memory;
    CounterTable table(memory.arena, memory.log, {kind, 64, 0, 64}, kWeightBitCount);
    const std::vector<uint32_t> codes(kMaxBlockRowCount);
    const std::vector<uint32_t> weights(codes.size(), kWeight);
    Uint128 expected = 0;
    for (; !table.is_full(); expected += kWeight * codes.size())
      table.add_records(codes.data(), {weights.data()}, codes.size(), {.count = codes.size()});
    std::vector<Uint128> merged(128);
    table.drain_table(64, [&](uint32_t, ByteSpan partial) { merge_counter_partial(kind, partial, merged); });
    EXPECT_TRUE(merged[0] == expected);
  }
}

TEST(SampledCountMinTest, RowsAreSampledInProportionToTheirWeightOnEveryTarget) {
  // These values are evenly spread, so the counts are exact.
  std::vector<uint32_t> random_values(kMaxBlockRowCount);
  for (size_t row = 0; row < random_values.size(); ++row) random_values[row] = row << 20;
  const std::vector<uint64_t> all_rows(kMaxBlockRowCount / 64, ~uint64_t{0});
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const uint64_t weight : {uint64_t{1}, uint64_t{777}, uint64_t{UINT32_MAX}, uint64_t{5} << 40, UINT64_MAX}) {
      const std::vector<uint32_t> low(kMaxBlockRowCount, weight);
      const std::vector<uint32_t> high(kMaxBlockRowCount, weight >> 32);
      std::vector<uint8_t> rarities(kMaxBlockRowCount);
      compute_rarities(random_values.data(), {low.data(), high.data()}, all_rows, rarities.data());
      for (int exponent = 0; exponent < 80; ++exponent) {
        RowBitmap sample;
        const double count = match_bytes_at_most(rarities.data(), kUnitRarity - exponent, all_rows, sample.data());
        const double expected = kMaxBlockRowCount * std::min(1.0, std::ldexp(weight, -exponent));
        EXPECT_TRUE(count >= expected && count <= expected + 1.01)
            << format_text("weight={} exponent={} count={} {}", weight, exponent, count, hwy::TargetName(target));
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(EntryPartitionerTest, EveryEntryReachesOnePartitionWithAnyBufferSize) {
  constexpr NetLayout kLayout{true, 3};
  for (const size_t buffer_bytes : {0, 300, 413, 5000, 1'000'000}) {
    std::map<Word, Int128> weights;
    std::map<Word, uint32_t> partitions;
    EntryPartitioner partitioner(
        get_unlimited_budget(), kLayout, 7, buffer_bytes, 0, [&](uint32_t partition, ByteSpan partial) {
          EXPECT_LE(partial.size(), kMaxPartialBytes);
          while (!partial.empty()) {
            const EncodedNetEntry entry = read_net_entry(kLayout, partial);
            EXPECT_EQ(entry.get_word(4), entry.get_word(0) + 2);
            EXPECT_EQ(partitions.try_emplace(entry.get_word(0), partition).first->second, partition);
            weights[entry.get_word(0)] += entry.weight;
          }
        });
    std::mt19937_64 random(1);
    std::map<Word, Int128> expected;
    for (size_t index = 0; index < 20'000; ++index) {
      const Word hash = 1 + random() % 500;
      const Int128 weight = Int128{static_cast<int64_t>(random())} * (Int128{1} << 40) >> random() % 104;
      partitioner.add_entry(hash, ~hash, [&](size_t word) { return hash + word; }, weight);
      expected[hash] += weight;
    }
    partitioner.send_partials();
    EXPECT_TRUE(weights == expected) << "buffer_bytes=" << buffer_bytes;
  }
}

TEST(PartialTest, VarintsOfEveryLengthRoundTrip) {
  std::mt19937_64 random(1);
  for (size_t trial = 0; trial < 2000; ++trial) {
    const Uint128 value = (Uint128{random()} << 64 | random()) >> trial % 128;
    Bytes bytes(kMaxVarintBytes + 10, 0xFF);
    const size_t trailing_size = random() % 10;
    ByteSpan input(bytes.data(), write_varint(value, bytes.data()) + trailing_size);
    EXPECT_TRUE(read_varint(input) == value);
    EXPECT_EQ(input.size(), trailing_size);
  }
}

TEST(PartialTest, MalformedInputIsRejected) {
  std::vector<Uint128> counters(64);
  EXPECT_THROW(merge_counter_partial(CounterKind::kCountSketch, Bytes{0, 1, 0, 0}, counters), Error);
  EXPECT_THROW(merge_counter_partial(CounterKind::kCountSketch, Bytes{126, 2, 0, 0, 0, 0, 0, 0, 0, 5}, counters),
               Error);
  EXPECT_THROW(merge_counter_partial(CounterKind::kCountSketch, Bytes{3, 64}, counters), Error);
  EXPECT_THROW(merge_counter_partial(CounterKind::kCountSketch, Bytes{0, 1, 0, 0, 0, 0, 0, 0, 0, 200}, counters),
               Error);
  EXPECT_THROW(merge_sampled_partial(Bytes{0, 1, 64}, counters), Error);
  TableMemory memory;
  NetTable table(memory.arena, {.is_wide = true}, {.max_entry_count = 8, .slot_count = 16});
  EXPECT_THROW(table.merge_partial(Bytes(16, 1)), Error);
  EXPECT_THROW(table.merge_partial(Bytes(17, 0)), Error);
}

TEST(BoundsTest, LogarithmIsATightUpperBound) {
  for (int step = 0; step < 5000; ++step) {
    const double logarithm = step / 100.0;
    EXPECT_GE(bound_logarithm(std::exp(logarithm)), logarithm);
    EXPECT_LE(bound_logarithm(std::exp(logarithm)), logarithm + 0.08);
  }
}

TEST(BoundsTest, MedianShapesMatchTheBinomialTail) {
  // Computed independently, from the exact binomial distribution.
  for (const auto& [delta, row_count, factor] : {std::tuple{1e-2, 3U, 34U}, {1e-4, 5U, 92U}, {1e-6, 9U, 83U}}) {
    const SketchShape shape = choose_median_shape(0.5, delta);
    EXPECT_EQ(shape.row_count, row_count);
    EXPECT_NEAR(shape.bucket_count, 4 * factor + 0.5, 0.5);
  }
}

TEST(BoundsTest, SomeAgreementRowIsAccurateWithProbabilityOneMinusDelta) {
  for (const double epsilon : {0.001, 0.02, 0.9}) {
    for (const double delta : {0.3, 1e-3, 3e-7, 1e-19}) {
      const AgreementShape shape = choose_agreement_shape(epsilon, delta);
      const double row_miss_probability = 2 / (shape.bucket_count * shape.row_epsilon * shape.row_epsilon);
      EXPECT_LE(std::pow(row_miss_probability, shape.row_count), delta) << epsilon;
      EXPECT_LT(shape.row_epsilon, epsilon);
    }
  }
}

TEST(BoundsTest, AnAgreedEstimateIsWithinEpsilonWhicheverRowIsAccurate) {
  constexpr double kRowEpsilon = 0.07;
  constexpr double kEpsilon = 0.1;
  std::mt19937_64 random(1);
  size_t accepted_count = 0;
  for (size_t trial = 0; trial < 2000; ++trial) {
    std::vector<SquareSum> rows(3);
    const uint64_t scale = 1 + random() % 3000;
    for (SquareSum& row : rows) row.low = scale + random() % (scale / 8 + 1);
    const auto estimate = estimate_from_agreement(rows, kRowEpsilon, kEpsilon);
    if (!estimate) continue;
    ++accepted_count;
    for (uint64_t truth = 1; truth < 2 * scale + 2; ++truth) {
      const auto is_within = [&](double value, double error) { return std::abs(value - truth) < error * truth; };
      if (std::ranges::none_of(rows, [&](SquareSum row) { return is_within(row.low, kRowEpsilon - 1e-9); })) continue;
      ASSERT_TRUE(is_within(estimate->value.convert_to<double>(), kEpsilon + 1e-9)) << truth;
      ASSERT_TRUE(estimate->lower_bound <= truth && truth <= estimate->upper_bound) << truth;
    }
  }
  EXPECT_GT(accepted_count, 200U);
  EXPECT_LT(accepted_count, 1800U);
}

TEST(BucketSummaryTest, BoundsEveryGrossWeight) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 10'000; ++trial) {
    const std::array<Uint128, 2> counters{(Uint128{random()} << 45 >> random() % 109) + 1, random() % 3};
    const BucketSummary summary = summarize_buckets(counters, 0, 1);
    const auto& [index, weight_class] = *summary.classes.begin();
    const auto gross_weight = static_cast<double>(counters[0] + counters[1]);
    EXPECT_GE(bound_gross_weight(index), gross_weight);
    EXPECT_LE(bound_gross_weight(index), 1.25 * gross_weight);
    EXPECT_NEAR(bound_fourth_power_sum(index, weight_class) / std::pow(gross_weight, 4), 1.016, 0.016001);
    const Uint256 difference = std::max(counters[0], counters[1]) - std::min(counters[0], counters[1]);
    EXPECT_EQ(convert_square_sum(weight_class.square_sum), difference * difference);
  }
}

}  // namespace
}  // namespace tercet
