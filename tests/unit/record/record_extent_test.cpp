#include "record/record_extent.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "record/value.h"

namespace tercet {
namespace {

using Points = std::multiset<std::pair<DayIndex, uint64_t>>;

Points list_points(const RecordExtent& extent) {
  Points points;
  for (const RecordCell& cell : extent) {
    for (DayIndex day = cell.days.first; day <= cell.days.last; ++day) {
      for (uint64_t sequence = cell.sequences.first; sequence <= cell.sequences.last; ++sequence)
        points.emplace(day, sequence);
    }
  }
  return points;
}

// The cells can overlap or be empty.
std::vector<RecordCell> generate_cells(std::mt19937_64& generator) {
  std::uniform_int_distribution<DayIndex> days(-3, 3);
  std::vector<RecordCell> cells(generator() % 12);
  for (RecordCell& cell : cells) cell = {{days(generator), days(generator)}, {generator() % 6, generator() % 6}};
  return cells;
}

TEST(RecordExtentTest, OperationsMatchThoseOfPointSets) {
  std::mt19937_64 generator(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const std::vector<RecordCell> cells = generate_cells(generator);
    const RecordExtent left = normalize_extent(cells);
    const RecordExtent right = normalize_extent(generate_cells(generator));
    ASSERT_EQ(list_points(left), Points(std::from_range, std::set(std::from_range, list_points(cells))));

    Points common;
    Points difference;
    for (const Points others = list_points(right); const auto& point : list_points(left))
      (others.contains(point) ? common : difference).insert(point);
    RecordExtent pieces = subtract_extent(left, right);
    ASSERT_EQ(list_points(pieces), difference);
    ASSERT_EQ(list_points(intersect_extents(left, right)), common);
    pieces.append_range(intersect_extents(left, right));
    ASSERT_EQ(normalize_extent(pieces), left);
  }
}

TEST(RecordExtentTest, DaysEndAtMidnightOverTheWholeTimeRange) {
  EXPECT_EQ(get_day_range({encode_i64(-1), encode_i64(86'399'999)}), (DayRange{-1, 0}));
  EXPECT_EQ(get_day_range({encode_i64(-86'400'000), encode_i64(86'400'000)}), (DayRange{-1, 1}));
  const WordBounds bounds = get_time_bounds(get_day_range({}));
  EXPECT_EQ(bounds.minimum, 0U);
  EXPECT_EQ(bounds.maximum, ~Word{0});
}

}  // namespace
}  // namespace tercet
