#include <gmock/gmock.h>

#include "coordinator/jobs/batch_records.h"

namespace tercet {
namespace {

bool is_evictable_after_migration(std::string id, double retention_days) {
  Bytes bytes = encode_record(
      BatchSummary{.id = std::move(id), .retention_seconds = retention_days * 86'400, .is_evictable = true});
  bytes[sizeof(uint32_t)] = 3;     // The version.
  bytes.resize(bytes.size() - 2);  // The fields that version 4 appends.
  return decode_record<BatchSummary>(bytes).is_evictable;
}

TEST(BatchMigrationTest, OnlyQueriesOfVersion3StayEvictable) {
  EXPECT_TRUE(is_evictable_after_migration("0123456789abcdef", 3));
  EXPECT_FALSE(is_evictable_after_migration("0123456789abcdef", 30));
  EXPECT_FALSE(is_evictable_after_migration("nightly", 3));
}

}  // namespace
}  // namespace tercet
