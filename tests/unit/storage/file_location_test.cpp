#include "storage/file_location.h"

#include <gtest/gtest.h>

#include "base/format.h"
#include "base/hash.h"

namespace tercet {
namespace {

TEST(FileLocationTest, OpensOnlyItsOwnFile) {
  const Path path = Path(testing::TempDir()) / format_text("location-{:x}", generate_random_bits());
  const File file = File::create_file(path);
  const FileLocation location = get_file_location(file);
  EXPECT_TRUE(try_open_location(location));
  std::filesystem::remove(path);
  EXPECT_FALSE(try_open_location(location));
  File::create_file(path);
  EXPECT_FALSE(try_open_location(location));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace tercet
