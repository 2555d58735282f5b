#include "base/spill_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>

#include "base/error.h"

namespace tercet {
namespace {

TEST(SpillFileTest, ReadsReturnTheWrittenBytesOrReportDamage) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    File raw_file = File::create_temporary(testing::TempDir());
    SpillFile file([&] { return File(format_text("/proc/self/fd/{}", raw_file.get_descriptor()), O_RDWR); });
    Bytes expected;
    for (int step = 0; step < 20; ++step) {
      Bytes bytes(1 + random() % (size_t{1} << (random() % 18)));
      std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
      const size_t offset = random() % 2 == 0 ? expected.size() : random() % (expected.size() + 1);
      file.write_at(offset, bytes);
      expected.resize(std::max(expected.size(), offset + bytes.size()));
      std::ranges::copy(bytes, &expected[offset]);

      const size_t read_offset = random() % expected.size();
      Bytes actual(1 + random() % (expected.size() - read_offset));
      file.read_at(read_offset, actual);
      ASSERT_TRUE(std::ranges::equal(actual, ByteSpan(expected).subspan(read_offset, actual.size()))) << seed;
    }

    Bytes actual(expected.size());
    file.read_at(0, actual);
    ASSERT_EQ(actual, expected) << seed;
    const uint64_t damaged_offset = random() % raw_file.get_size();
    Bytes byte(1);
    raw_file.read_at(damaged_offset, byte);
    byte[0] ^= 1U << (random() % 8);
    raw_file.write_at(damaged_offset, byte);
    EXPECT_THROW(file.read_at(0, actual), Error) << seed;
  }
}

TEST(SpillFileTest, ExtentsAreDividedAmongFileSystems) {
  constexpr size_t kSize = 8 * kMiB;
  for (uint64_t seed = 0; seed < 5; ++seed) {
    std::mt19937_64 random(seed);
    const int descriptor = memfd_create("spill", 0);  // It has a device of its own.
    const std::array raw_files = {File::create_temporary(testing::TempDir()),
                                  File(format_text("/proc/self/fd/{}", descriptor), O_RDWR)};
    close(descriptor);
    size_t file_count = 0;
    SpillFile file(
        [&] { return File(format_text("/proc/self/fd/{}", raw_files[file_count++ % 2].get_descriptor()), O_RDWR); });
    Bytes expected;
    while (expected.size() < kSize) {
      Bytes bytes(1 + random() % (300 * kKiB));
      std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(random()); });
      const size_t offset = random() % 2 == 0 ? expected.size() : random() % (expected.size() + 1);
      file.write_at(offset, bytes);
      expected.resize(std::max(expected.size(), offset + bytes.size()));
      std::ranges::copy(bytes, &expected[offset]);
    }
    Bytes actual(expected.size());
    file.read_at(0, actual);
    ASSERT_EQ(actual, expected) << seed;
    for (const File& raw_file : raw_files) EXPECT_NEAR(raw_file.get_size(), kSize / 2.0, kMiB) << seed;
  }
}

}  // namespace
}  // namespace tercet
