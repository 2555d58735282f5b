#include "exchange/fetch_window.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

class FetchWindowTest : public testing::Test {
 protected:
  // Fetches `count` pieces of at most 16 MiB, one after another, and returns the next limit.
  uint64_t fetch_pieces(int count, uint64_t bytes_per_second) {
    for (int index = 0; index < count; ++index) {
      const uint64_t size = std::min<uint64_t>(window_.get_max_bytes(now_), 16 * kMiB);
      const std::chrono::microseconds duration(size * 1'000'000 / bytes_per_second);
      now_ += duration;
      window_.record_response(size, duration, now_);
    }
    return window_.get_max_bytes(now_);
  }

  FetchWindow window_;
  Clock::time_point now_ = Clock::time_point() + 1h;
};

TEST_F(FetchWindowTest, LimitFollowsTheMeasuredRate) {
  EXPECT_EQ(fetch_pieces(3, 100'000'000), UINT64_MAX);
  EXPECT_NEAR(fetch_pieces(1, 40'000), 20'000, 100);
  EXPECT_NEAR(fetch_pieces(20, 40'000), 20'000, 100);
  EXPECT_EQ(fetch_pieces(1, 100), FetchWindow::kMinBytes);
  EXPECT_EQ(fetch_pieces(3, 100'000'000), UINT64_MAX);
}

TEST_F(FetchWindowTest, MeasurementExpiresWithoutResponses) {
  ASSERT_EQ(fetch_pieces(3, 100'000'000), UINT64_MAX);
  EXPECT_EQ(window_.get_max_bytes(now_ + 1s), FetchWindow::kMinBytes);
}

}  // namespace
}  // namespace tercet
