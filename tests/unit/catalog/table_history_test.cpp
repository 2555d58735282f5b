#include <gtest/gtest.h>

#include "catalog/dataset_catalog.h"

namespace tercet {
namespace {

TEST(TableHistoryTest, KeepsADroppedTableForADayAndWhileASnapshotSeesIt) {
  constexpr int64_t kDay = Duration(24h).count();
  DatasetCatalog catalog;
  uint32_t replica_count = 0;
  const auto apply_change = [&](const CatalogChange& change) {
    catalog.apply_change(change, {}, [&](const GroupInfo&, const GroupPlacement& placement) {
      replica_count = placement.replica_count;
    });
  };
  apply_change(SetTable{"names", TableVersion{.file = {.placement = {.replica_count = 3}}}});
  apply_change(SetTable{.name = "names", .time = 1});
  EXPECT_EQ(catalog.find_table("names"), nullptr);
  for (const PurgeHistory& purge :
       {PurgeHistory{2, kDay}, PurgeHistory{1, kDay + 1}, PurgeHistory{2, kDay + 1, {{"flows", {1}}}}}) {
    EXPECT_FALSE(catalog.is_purge_effective(purge));
    apply_change(purge);
    EXPECT_NE(catalog.find_table("names", 1), nullptr);
    EXPECT_EQ(replica_count, 3);
  }
  const PurgeHistory purge{2, kDay + 1, {{"flows", {2}}}};
  EXPECT_TRUE(catalog.is_purge_effective(purge));
  apply_change(purge);
  EXPECT_TRUE(catalog.tables.empty());
  EXPECT_EQ(replica_count, 0);
}

}  // namespace
}  // namespace tercet
