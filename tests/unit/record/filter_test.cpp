#include "record/filter.h"

#include <gmock/gmock.h>
#include <hwy/highway.h>

#include <functional>
#include <random>

#include "base/error.h"
#include "record/codec.h"
#include "record/filter_bounds.h"
#include "record/filter_lookups.h"
#include "record/value.h"

namespace tercet {
namespace {

using Rows = std::vector<uint16_t>;

// A block with tight bounds that counts accesses to its words.
struct CountingBlock : BlockView {
  explicit CountingBlock(size_t word_count) : block(get_unlimited_budget(), word_count) {}
  size_t get_row_count() const override { return block.get_row_count(); }
  const Word* get_words(size_t word) override {
    ++access_count;
    return block.get_words(word);
  }
  WordBounds get_bounds(size_t word) const override { return compute_bounds({block.get_words(word), get_row_count()}); }

  mutable Block block;
  size_t access_count = 0;
};

Rows select_rows(const Schema& schema, BlockView& block, const std::string& where) {
  FilterSet filters(get_unlimited_budget(), schema, {&where, 1});
  filters.start_block(block);
  const auto rows = filters.select_rows(0);
  EXPECT_EQ(filters.count_rows(0), rows.size());
  return {rows.begin(), rows.end()};
}

// Filters one column that holds `values`.
Rows select_values(std::string_view type_name, const std::vector<std::string>& values, const std::string& where,
                   const std::string& column_name = "x") {
  const ColumnType type = parse_column_type(type_name);
  const Schema schema{{{column_name, type}}};
  CountingBlock block(schema.get_word_count());
  std::vector<Word> words(type.get_word_count());
  for (size_t row = 0; row < values.size(); ++row) {
    parse_value(type, values[row], words);
    for (size_t word = 0; word < words.size(); ++word) block.block.get_mutable_words(word)[row] = words[word];
  }
  block.block.set_row_count(values.size());
  return select_rows(schema, block, where);
}

TEST(FilterTest, ComparesLiteralsOutsideTheColumnRange) {
  const std::vector<std::string> ports = {"0", "1", "2", "65535"};
  EXPECT_EQ(select_values("u16", ports, "x < 70000"), (Rows{0, 1, 2, 3}));
  EXPECT_EQ(select_values("u16", ports, "x = 65536 or x <= -1"), Rows{});
  EXPECT_EQ(select_values("u16", ports, "x != 65536 and x > -0.5"), (Rows{0, 1, 2, 3}));
  EXPECT_EQ(select_values("u16", ports, "x between 0.5 and 2.5"), (Rows{1, 2}));
  EXPECT_EQ(select_values("u16", ports, "1.5 < x"), (Rows{2, 3}));
  EXPECT_EQ(select_values("u16", ports, "x not between 2 and 1"), (Rows{0, 1, 2, 3}));
  const std::vector<std::string> large = {"18446744073709551614", "18446744073709551615"};
  EXPECT_EQ(select_values("u64", large, "x >= 18446744073709551615"), Rows{1});
  EXPECT_EQ(select_values("u64", large, "x > 18446744073709551615 or x >= 1e300"), Rows{});
  EXPECT_EQ(select_values("i32", {"-2147483648", "-2", "-1", "0"}, "x < -1.5 and x > -3000000000"), (Rows{0, 1}));
  EXPECT_EQ(select_values("i64", {"-1", "9223372036854775807"}, "x < 18446744073709551615"), (Rows{0, 1}));
}

TEST(FilterTest, ComparesEveryType) {
  EXPECT_EQ(select_values("f64", {"-1.5", "-0", "inf", "nan"}, "x >= 0 and x != 'inf'"), (Rows{1, 3}));
  const std::vector<std::string> times = {"2026-01-05T00:00:00.001Z", "2026-01-05T00:00:00.002Z"};
  EXPECT_EQ(select_values("timestamp", times, "x >= '2026-01-05T01:00:00.0011+01:00'"), Rows{1});
  const std::vector<std::string> names = {"", "abc", "abcdefghi", "abd", "it's"};
  EXPECT_EQ(select_values("string(9)", names, "x > 'abc' and x < 'abcdefghij'"), Rows{2});
  EXPECT_EQ(select_values("string(9)", names, "\"x\" in ('it''s', '', 'abcdefghij')"), (Rows{0, 4}));
  EXPECT_EQ(select_values("bytes(2)", {"00ff", "0100"}, "x > '00ff'"), Rows{1});
  EXPECT_EQ(select_values("u8", {"1", "6", "17"}, "protocol in ('TCP', udp)", "protocol"), (Rows{1, 2}));
}

TEST(FilterTest, TestsMaskedBits) {
  const std::vector<std::string> flags = {"0", "2", "18", "19", "194"};
  EXPECT_EQ(select_values("u8", flags, "x & 0x12 = 0x02"), (Rows{1, 4}));
  EXPECT_EQ(select_values("u8", flags, "x&16!=0 and not x = 0X13"), Rows{2});
  EXPECT_EQ(select_values("u8", flags, "x & 2 = 3"), Rows{});
}

TEST(FilterTest, DerivesBoundsOfOneWord) {
  constexpr Word kMax = ~Word{0};
  const std::vector<std::tuple<std::string, Word, Word>> cases = {
      {"", 0, kMax},
      {"src_device >= 5 and dst_device = 1 and src_device < 9", 5, 8},
      {"src_device >= 5 or dst_device = 1", 0, kMax},
      {"not (src_device < 5 or dst_device = 1)", 5, kMax},
      {"not (src_device < 5 and dst_device = 1)", 0, kMax},
      {"src_device in (3, 7) or src_device = 20 and dst_device < src_device", 3, 20},
      {"src_device < 5 and src_device > 7", kMax, 0}};
  for (const auto& [where, minimum, maximum] : cases) {
    const WordBounds bounds = compute_selected_ranges(*find_builtin_schema("edge"), where, 0).get_bounds();
    EXPECT_EQ(std::pair(bounds.minimum, bounds.maximum), std::pair(minimum, maximum)) << where;
  }
}

TEST(FilterTest, PrefixMatchesOnlyItsFamily) {
  const std::vector<std::string> addresses = {"::", "0.0.0.0", "10.255.255.255", "11.0.0.0", "::1:0:0:0", "ffff::1"};
  EXPECT_EQ(select_values("ip", addresses, "x <<= '::/0'"), (Rows{0, 4, 5}));
  EXPECT_EQ(select_values("ip", addresses, "x <<= '0.0.0.0/0'"), (Rows{1, 2, 3}));
  EXPECT_EQ(select_values("ip", addresses, "x <<= ('10.1.0.0/8', 'ff00::/8')"), (Rows{2, 5}));
  EXPECT_EQ(select_values("ip", addresses, "x not in ('10.0.0.0/7', '::')"), (Rows{1, 4, 5}));
  EXPECT_EQ(select_values("ipv4", {"9.0.0.1", "255.0.0.1"}, "x <<= '255.0.0.0/8' or x <<= '::/0'"), Rows{1});
}

const PrefixTables& get_tables() {
  static const PrefixTables kTables = {
      {"customer", std::make_shared<PrefixTable>(parse_prefix_table(
                       "prefix,label\n10.0.0.0/8,a\n10.1.0.0/16,it's\n255.0.0.0/8,v6\n::/0,v6\n2001:db8::1/128,a\n"))}};
  return kTables;
}

TEST(FilterTest, LooksUpTheLongestPrefixOfTheAddressFamily) {
  LookupExpander expander(get_tables());
  const std::vector<std::string> addresses = {"0.0.0.0", "10.0.255.255", "10.1.0.0",    "10.2.0.0",   "255.255.255.255",
                                              "::",      "::1:0:0:0",    "2001:db8::1", "2001:db8::2"};
  constexpr size_t kIpv4Count = 5;
  const std::vector<std::pair<std::string, Rows>> cases = {
      {"customer(x) = 'a'", {1, 3, 7}},
      {"customer(x)='v6'", {4, 5, 6, 8}},
      {"customer(x) = ''", {0}},
      {"customer(x) = 'absent'", {}},
      {"not(customer ( \"x\" ) != 'it''s')or customer(x) in ('', 'a')", {0, 1, 2, 3, 7}},
      {"customer(x) not in ('a', 'v6') and x in ('10.0.0.0/8')", {2}}};
  for (auto [where, expected] : cases) {
    EXPECT_EQ(select_values("ip", addresses, expander.expand_filter(where)), expected) << where;
    std::erase_if(expected, [](size_t row) { return row >= kIpv4Count; });
    EXPECT_EQ(select_values("ipv4", {addresses.begin(), addresses.begin() + kIpv4Count}, expander.expand_filter(where)),
              expected)
        << where;
  }
}

TEST(FilterTest, RejectsInvalidExpressionsWithPositionAndCause) {
  const Schema schema = *find_builtin_schema("flow");
  std::string many_predicates = "bytes = 0";
  for (size_t index = 0; index < kMaxFilterPredicateCount; ++index) many_predicates += " or bytes = 1";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"byte > 1", "position 1: unknown column \"byte\""},
      {"sign = 1", "cannot name \"sign\""},
      {"bytes > 1 and", "position 14: expected a column name, found the end"},
      {"bytes == 1", "found \"==\""},
      {"(bytes = 1", "expected \")\""},
      {"bytes in ()", "expected a number"},
      {"bytes = 1 packets", "position 11"},
      {"src_addr = 10.0.0.1", "single quotes"},
      {"src_addr <<= '10.0.0.0/33'", "length from 0 to 32"},
      {"bytes <<= '10.0.0.0/8'", "ip or ipv4"},
      {"start_time > 'noon'", "noon"},
      {"start_time >= 1767571200", "1767571200 looks like Unix seconds"},
      {"start_time between 0 and '1.7675712005e9'", "looks like Unix seconds"},
      {"20260105 < start_time", "looks like YYYYMMDD"},
      {"start_time in (1767571200000000)", "looks like Unix microseconds"},
      {"start_time & 1 = 1", "needs an unsigned column"},
      {"tcp_flags & 2 > 0", "= or != after a mask"},
      {"tcp_flags & 2", "found the end"},
      {"tcp_flags & -2 = 0", "an unsigned integer"},
      {"bytes & 0x10000000000000000 = 0", "below 2^64"},
      {"owner(src_addr) = 'a'", "no table \"owner\""},
      {"customer(bytes) = 'a'", "a lookup needs a column of type ip"},
      {"customer(src_addr) < 'a'", "position 20: expected =, != or"},
      {"customer(src_addr) = 5", "a label in single quotes"},
      {"src_addr <<= @'AAEAAA=='", "malformed"},
      {"src_addr = 'x", "closing '"},
      {"src_addr = bytes", "cannot compare"},
      {std::string(10000, '('), "nested deeper"},
      {std::string(kMaxFilterBytes + 1, ' '), "the limit is"},
      {many_predicates, "more than 1024 comparisons"}};
  for (const auto& [where, message] : cases) {
    EXPECT_THAT(
        [&] { validate_filter(schema, resolve_stored_lookups(LookupExpander(get_tables()).expand_filter(where), {})); },
        testing::ThrowsMessage<Error>(testing::HasSubstr(message)));
  }
}

TEST(FilterTest, SkipsBlocksByBoundsAndSharesSubexpressions) {
  const Schema schema = *find_builtin_schema("edge");
  CountingBlock block(schema.get_word_count());
  for (size_t row = 0; row < 100; ++row) block.block.get_mutable_words(0)[row] = row;
  block.block.set_row_count(100);
  EXPECT_EQ(select_rows(schema, block, "src_device > 5 and dst_device = 1").size(), 0);
  EXPECT_EQ(select_rows(schema, block, "src_device > 5 or dst_device < 1").size(), 100);
  EXPECT_EQ(block.access_count, 0);
  EXPECT_EQ(select_rows(schema, block, "src_device > 5 and not src_device <= 5 and 6 <= src_device").size(), 94);
  EXPECT_EQ(block.access_count, 1);
}

// Random expressions over two u64 columns and one ip column, with a row-at-a-time reference.
class RandomFilter {
 public:
  using Record = std::array<Uint128, 3>;
  struct Expression {
    std::string text;
    std::function<bool(const Record&)> is_match;
  };

  Uint128 generate_value(size_t column) {
    const auto generate_word = [&] {
      return has_extremes_ && random_() % 8 == 0 ? ~(random_() % 2) : value_base_ + random_() % value_limit_;
    };
    return column == 2 ? Uint128{generate_word()} << 64 | generate_word() : generate_word();
  }

  Expression generate_expression(size_t depth) {
    if (depth > 0 && random_() % 4 != 0) {
      const Expression left = generate_expression(depth - 1);
      const Expression right = generate_expression(depth - 1);
      const Expression last = generate_predicate();
      return {format_text("not ({}) and ({}) or {}", left.text, right.text, last.text), [=](const Record& record) {
                return (!left.is_match(record) && right.is_match(record)) || last.is_match(record);
              }};
    }
    return generate_predicate();
  }

  // Without extremes, a block can span few enough values for the 8-bit and 16-bit kernels.
  void choose_value_range() {
    value_limit_ = 2 << random_() % 11;
    has_extremes_ = random_() % 2 == 0;
    value_base_ = has_extremes_ ? 0 : random_() >> 1 >> random_() % 64;
  }

 private:
  static std::string format_literal(size_t column, Uint128 value) {
    if (column < 2) return std::to_string(static_cast<Word>(value));
    std::string text = "'";
    append_value_text({TypeKind::kIp}, std::array{static_cast<Word>(value >> 64), static_cast<Word>(value)}, text);
    return text + "'";
  }

  Expression generate_predicate() {
    const size_t column = random_() % 3;
    const char name = "abc"[column];
    if (column < 2 && random_() % 6 == 0) {
      const auto mask = static_cast<Word>(generate_value(column));
      const auto value = static_cast<Word>(generate_value(column) & mask);
      return {format_text("{} & {:#x} = {}", name, mask, value),
              [=](const Record& record) { return (record[column] & mask) == value; }};
    }
    if (random_() % 3 == 0) {
      std::vector<Uint128> values(size_t{1} << random_() % 9);
      std::string list;
      for (Uint128& value : values) {
        value = generate_value(column);
        list += "," + format_literal(column, value);
      }
      return {format_text("{} in ({})", name, list.substr(1)),
              [=](const Record& record) { return std::ranges::contains(values, record[column]); }};
    }
    const size_t outcomes = 1 + random_() % 6;  // Bits 0, 1 and 2 accept less, equal and greater.
    const bool compares_columns = column == 0 && random_() % 2 == 0;
    const Uint128 literal = generate_value(column);
    return {format_text("{} {} {}", name, std::array{"", "<", "=", "<=", ">", "!=", ">="}[outcomes],
                        compares_columns ? "b" : format_literal(column, literal)),
            [=](const Record& record) {
              const Uint128 other = compares_columns ? record[1] : literal;
              return (outcomes >> ((record[column] >= other) + (record[column] > other)) & 1) != 0;
            }};
  }

  std::mt19937_64 random_{1};
  uint64_t value_base_ = 0;
  uint64_t value_limit_ = 2;
  bool has_extremes_ = true;
};

TEST(FilterTest, MatchesReferenceOnEveryTarget) {
  const Schema schema{{{"a", {TypeKind::kU64}}, {"b", {TypeKind::kU64}}, {"c", {TypeKind::kIp}}}};
  RandomFilter generator;
  CountingBlock block(schema.get_word_count());
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (size_t trial = 0; trial < 400; ++trial) {
      generator.choose_value_range();
      const auto expression = generator.generate_expression(trial % 3);
      block.block.set_row_count(std::array<size_t, 5>{1, 3, 64, 333, kMaxBlockRowCount}[trial % 5]);
      Rows expected_rows;
      for (size_t row = 0; row < block.get_row_count(); ++row) {
        const RandomFilter::Record record = {generator.generate_value(0), generator.generate_value(1),
                                             generator.generate_value(2)};
        const std::array<Uint128, 4> words = {record[0], record[1], record[2] >> 64, record[2]};
        for (size_t word = 0; word < words.size(); ++word) block.block.get_mutable_words(word)[row] = words[word];
        if (expression.is_match(record)) expected_rows.push_back(row);
      }
      ASSERT_EQ(select_rows(schema, block, expression.text), expected_rows) << expression.text;
      const auto [minimum, maximum] = compute_selected_ranges(schema, expression.text, 0).get_bounds();
      for (const uint16_t row : expected_rows) {
        const Word value = block.get_words(0)[row];
        ASSERT_TRUE(value >= minimum && value <= maximum) << expression.text;
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace tercet
