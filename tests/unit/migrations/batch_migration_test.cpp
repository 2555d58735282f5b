#include <gmock/gmock.h>

#include "migrations/batch_migration.h"

namespace tercet {
namespace {

using namespace std::string_literals;

bool is_evictable_after_migration(std::string id, double retention_days) {
  const BatchSummary summary{.id = std::move(id), .retention_seconds = retention_days * 86'400, .is_evictable = true};
  return decode_batch_record<BatchSummary>(encode_stored_record(summary, 3)).is_evictable;
}

TEST(BatchMigrationTest, OnlyQueriesOfVersion3StayEvictable) {
  EXPECT_TRUE(is_evictable_after_migration("0123456789abcdef", 3));
  EXPECT_FALSE(is_evictable_after_migration("0123456789abcdef", 30));
  EXPECT_FALSE(is_evictable_after_migration("nightly", 3));
}

TEST(BatchMigrationTest, MigratesTheRankedOutputOfVersion2) {
  Bytes bytes;
  MessageWriter writer(bytes);
  writer(1U, 7U, "{}"s, false);                      // One job: its index, its report, and a layout that is present.
  writer(1U, "text"s, uint8_t{11}, 9U, true, true);  // One column, has_sign and has_rank.
  writer(1U, uint64_t{5}, uint64_t{6});
  const auto records = decode_batch_record<std::vector<JobRecord>>(bytes);
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].index, 7);
  EXPECT_EQ(records[0].output.value().layout_text,
            R"json({"schema":{"columns":[{"name":"text","type":"string(9)"}]},"has_sign":true,"has_rank":true})json");
  EXPECT_EQ(records[0].output.value().rank_offsets.at(0), (std::array<uint64_t, 2>{5, 6}));
}

TEST(BatchMigrationTest, MigratesARepairOfVersion3) {
  Bytes bytes;
  MessageWriter writer(bytes);
  writer(UINT32_MAX, 3U, "repair"s, "{}"s, true, uint64_t{1}, int64_t{2}, "request"s, "instance"s, uint64_t{3},
         Bytes(4));
  writer(false, "original"s, int64_t{5}, 1U, JobIndex{7});  // A repair that is present, with one job.
  writer(JobIndex{7}, "{}"s, false, "layout"s, 0U, std::vector<uint64_t>{8});
  const auto submission = decode_batch_record<BatchSubmission>(bytes);
  EXPECT_EQ(submission.instance_id, "instance");
  EXPECT_EQ(submission.repair.value().batch_id, "original");
  EXPECT_EQ(submission.repair.value().jobs.at(7).output.value().stage_hashes, std::vector<uint64_t>{8});
}

TEST(BatchMigrationTest, RefusesANewerVersion) {
  const Bytes bytes = encode_stored_record(BatchSummary(), kNewestFeatureVersion + 1);
  EXPECT_THROW(decode_batch_record<BatchSummary>(bytes), Error);
}

}  // namespace
}  // namespace tercet
