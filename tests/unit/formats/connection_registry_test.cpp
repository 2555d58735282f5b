#include "formats/input/connection_registry.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace tercet {
namespace {

TEST(ConnectionRegistryTest, ComparesSpilledRows) {
  const auto check_rows = [](uint32_t last_duration) {
    ConnectionRegistry registry;
    // All hashes fall into one partition, which spills several pages.
    for (uint64_t index = 0; index < 10'000; ++index)
      registry.add_rows(std::array{ConnectionRegistry::Row{.connection_hash = index << 32, .duration_bits = 1}});
    registry.add_rows(std::array{
        ConnectionRegistry::Row{.connection_hash = uint64_t{3000} << 32, .duration_bits = last_duration & INT32_MAX}});
    registry.check_rows();
  };
  EXPECT_NO_THROW(check_rows(1));
  EXPECT_THROW(check_rows(2), Error);
}

}  // namespace
}  // namespace tercet
