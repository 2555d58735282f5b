#include "storage/scratch_file_pool.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "storage/file_location.h"

namespace tercet {
namespace {

class ScratchFilePoolTest : public testing::Test {
 protected:
  ScratchFilePoolTest() { std::filesystem::create_directory(directory); }
  ~ScratchFilePoolTest() override { std::filesystem::remove_all(directory); }

  void write_and_release(size_t size) {
    pool.create_file(directory / "old")->write_at(0, Bytes(size, 1));
    EXPECT_FALSE(std::filesystem::exists(directory / "old"));
  }

  Path directory = Path(testing::TempDir()) / std::format("scratch-{:x}", generate_random_bits());
  ScratchFilePool pool;
};

TEST_F(ScratchFilePoolTest, ReusesAFileOnce) {
  write_and_release(kMiB);
  const auto reused = pool.create_file(directory / "first");
  EXPECT_EQ(reused->get_size(), kMiB);
  EXPECT_EQ(pool.create_file(directory / "second")->get_size(), 0U);
}

TEST_F(ScratchFilePoolTest, DeletesSmallAndExpiredFiles) {
  write_and_release(100);
  EXPECT_TRUE(std::filesystem::is_empty(directory));
  write_and_release(kMiB);
  EXPECT_FALSE(std::filesystem::is_empty(directory));
  pool.delete_expired_files(Clock::now() + 1min);
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

TEST_F(ScratchFilePoolTest, ALocationOpensOnlyItsOwnFile) {
  const auto file = pool.create_file(directory / "part");
  const FileLocation location = get_file_location(*file);
  EXPECT_TRUE(try_open_location(location));
  std::filesystem::remove(location.path);
  EXPECT_FALSE(try_open_location(location));
  File::create_file(location.path);
  EXPECT_FALSE(try_open_location(location));
}

}  // namespace
}  // namespace tercet
