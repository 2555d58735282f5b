// Named fault injection, compiled only with the CMake option TERCET_FAILPOINTS. A test starts the processes with the
// variable TERCET_FAILPOINT_DIRECTORY, and arms one by writing the file DIRECTORY/NAME (every process) or
// DIRECTORY/NAME@PID (one process). The file holds an action:
//   crash      SIGKILL this process
//   pause      SIGSTOP this process
//   sleep MS   delay the calling thread
//   error      throw kIo
//   disk_full  throw kResourceExhausted
//   bad_alloc  throw std::bad_alloc
//   enable     make evaluate_failpoint return true
// With the prefix "once ", the first process that reaches the failpoint deletes the file.
#pragma once

#include <string_view>

namespace tercet {

#ifdef TERCET_FAILPOINTS
bool evaluate_failpoint(std::string_view name);
#else
constexpr bool evaluate_failpoint(std::string_view /*name*/) { return false; }
#endif

}  // namespace tercet
