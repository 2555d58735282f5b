#include "coordinator/scheduling/unit_table.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

class UnitTableTest : public testing::Test {
 protected:
  UnitTableTest() { table_.set_outputs_required(true); }
  void start_attempt(AttemptId id, std::vector<uint32_t> units) {
    table_.add_running_attempt(id, id, std::move(units));
  }
  UnitTable::Acceptance run_attempt(AttemptId id, std::vector<uint32_t> units) {
    start_attempt(id, std::move(units));
    return table_.accept_attempt(id, 1);
  }
  // Makes attempts 1 and 2 sources of three units each, and loses both.
  void lose_two_sources() {
    run_attempt(1, {0, 1, 2});
    run_attempt(2, {3, 4, 5});
    table_.remove_attempt(1);
    table_.remove_attempt(2);
  }

  UnitTable table_{6};
};

TEST_F(UnitTableTest, UnitsThatAScanGivesUpBecomePending) {
  start_attempt(1, {0, 1, 2, 3, 4, 5});
  EXPECT_THAT(table_.get_pending_units(), IsEmpty());
  table_.set_running_units(1, {0, 1, 2, 4});
  EXPECT_THAT(table_.get_pending_units(), ElementsAre(Pair(0, ElementsAre(3, 5))));
}

TEST_F(UnitTableTest, StragglerThatFinishesFirstReplacesItsBackups) {
  start_attempt(1, {0, 1, 2});
  start_attempt(2, {1, 2});
  ASSERT_TRUE(run_attempt(3, {0}).is_accepted);
  const UnitTable::Acceptance acceptance = table_.accept_attempt(1, 1);
  EXPECT_THAT(acceptance.displaced_outputs, ElementsAre(Key(3)));
  EXPECT_THAT(acceptance.redundant_attempts, ElementsAre(2));
  EXPECT_FALSE(table_.accept_attempt(2, 1).is_accepted);
  EXPECT_EQ(table_.get_covered_count(), 3);
}

TEST_F(UnitTableTest, ReplacementIsPublishedOnlyWhenItCoversTheWholeSource) {
  lose_two_sources();
  EXPECT_EQ(run_attempt(3, {0}).replaced_source, 0);
  table_.remove_attempt(3);
  EXPECT_THAT(table_.get_pending_units(), ElementsAre(Pair(1, ElementsAre(0, 1, 2)), Pair(2, ElementsAre(3, 4, 5))));
  EXPECT_EQ(run_attempt(4, {0, 2}).replaced_source, 0);
  const UnitTable::Acceptance acceptance = run_attempt(5, {1});
  EXPECT_EQ(acceptance.replaced_source, 1);
  EXPECT_THAT(acceptance.replacements, ElementsAre(4, 5));
}

TEST_F(UnitTableTest, AttemptThatMixesTwoLostSourcesIsRejected) {
  lose_two_sources();
  EXPECT_FALSE(table_.can_adopt(std::vector<uint32_t>{2, 3}, true));
  EXPECT_FALSE(run_attempt(3, {2, 3}).is_accepted);
}

TEST_F(UnitTableTest, ReturningSourceIsAdoptedUntilItIsReplaced) {
  lose_two_sources();
  start_attempt(3, {0, 1});
  ASSERT_TRUE(table_.can_adopt(std::vector<uint32_t>{0, 1, 2}, true));
  const UnitTable::Acceptance acceptance = run_attempt(1, {0, 1, 2});
  EXPECT_EQ(acceptance.replaced_source, 0);
  EXPECT_THAT(acceptance.redundant_attempts, ElementsAre(3));
  run_attempt(4, {3, 4, 5});
  EXPECT_FALSE(table_.can_adopt(std::vector<uint32_t>{3, 4, 5}, true));
}

}  // namespace
}  // namespace tercet
