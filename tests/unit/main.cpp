#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

int main(int argc, char** argv) {
  // As in the programs, the logger exists before any thread. ThreadSanitizer cannot see libspdlog's lazy
  // initialization.
  spdlog::default_logger();
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
