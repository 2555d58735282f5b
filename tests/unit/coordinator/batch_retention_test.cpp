#include "coordinator/jobs/batch_retention.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

BatchSummary make_summary(std::string id, bool is_evictable) {
  return {.id = std::move(id),
          .end_unix_ms = 1000,
          .retention_seconds = 10,
          .is_evictable = is_evictable,
          .stored_bytes = kMaxKeptResultBytes,
          .end_retention_time = 1000};
}

std::generator<const BatchSummary&> generate_summaries(std::vector<BatchSummary> summaries) {
  for (const BatchSummary& summary : summaries) co_yield summary;
}

TEST(BatchRetentionTest, OnlyQueriesExpireBeyondTheMemoryLimit) {
  std::vector summaries = {make_summary("new", true), make_summary("old", true), make_summary("second", false),
                           make_summary("first", false)};
  for (BatchSummary& summary : summaries) summary.stored_bytes = 0;
  const RetentionDecision decision = apply_retention(generate_summaries(summaries), 2000, 500);
  EXPECT_THAT(decision.expired_ids, testing::ElementsAre("old"));
  EXPECT_LE(decision.evictable_memory_bytes, 500);
  EXPECT_GT(decision.retained_memory_bytes, 500);
}

TEST(BatchRetentionTest, QueriesDisplaceOnlyOtherQueries) {
  const std::vector summaries = {make_summary("new", true), make_summary("old", true), make_summary("nightly", false)};
  const RetentionDecision decision = apply_retention(generate_summaries(summaries), 2000);
  EXPECT_THAT(decision.expired_ids, testing::ElementsAre("old"));
  EXPECT_FALSE(decision.is_full);
}

TEST(BatchRetentionTest, LargeTablesDisplaceAndBlockOnlyOtherLargeTables) {
  std::vector summaries = {make_summary("new", true), make_summary("old", true), make_summary("second", false),
                           make_summary("first", false)};
  for (BatchSummary& summary : summaries) summary.table_bytes = summary.stored_bytes;
  summaries.push_back(make_summary("without_tables", true));
  const RetentionDecision decision = apply_retention(generate_summaries(summaries), 2000);
  EXPECT_THAT(decision.expired_ids, testing::ElementsAre("old"));
  EXPECT_FALSE(decision.is_full);
  EXPECT_TRUE(decision.has_too_many_tables);
}

TEST(BatchRetentionTest, NamedBatchesLastTheirWholeRetentionBeyondTheLimit) {
  const std::vector summaries = {make_summary("second", false), make_summary("first", false)};
  EXPECT_THAT(apply_retention(generate_summaries(summaries), 11'000).expired_ids, testing::IsEmpty());
  EXPECT_TRUE(apply_retention(generate_summaries(summaries), 11'000).is_full);
  EXPECT_THAT(apply_retention(generate_summaries(summaries), 11'001).expired_ids, testing::SizeIs(2));
  EXPECT_FALSE(apply_retention(generate_summaries(summaries), 11'001).is_full);
}

}  // namespace
}  // namespace tercet
