#include "formats/input/connection_registry.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace tercet {
namespace {

void add_row(ConnectionRegistry& registry, uint64_t hash, uint32_t duration) {
  const ConnectionRegistry::Row row{.connection_hash = hash, .duration_bits = duration & INT32_MAX};
  registry.add_rows(std::array{ConnectionRegistry::DatedRow{.row = row}});
}

TEST(ConnectionRegistryTest, ComparesSpilledRows) {
  const auto check_rows = [](uint32_t last_duration) {
    ConnectionRegistry registry;
    // All hashes fall into one partition, which spills several pages.
    for (uint64_t index = 0; index < 10'000; ++index) add_row(registry, index << 32, 1);
    add_row(registry, uint64_t{3000} << 32, last_duration);
    registry.check_rows();
  };
  EXPECT_NO_THROW(check_rows(1));
  EXPECT_THROW(check_rows(2), Error);
}

}  // namespace
}  // namespace tercet
