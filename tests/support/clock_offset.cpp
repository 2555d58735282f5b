// An LD_PRELOAD library that shifts CLOCK_REALTIME by the 64-bit number of seconds in the file $CLOCK_OFFSET_PATH.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  static const auto* offset_seconds = static_cast<const volatile int64_t*>(mmap(
      nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY | O_CLOEXEC), 0));
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (clock_id == CLOCK_REALTIME) time->tv_sec += *offset_seconds;
  return status;
}
