// Each *_fuzzer.cpp defines run_input. tests/fuzz/run.sh builds and runs them.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"
#include "record/schema.h"

namespace tercet {

// May throw kInvalidInput or kCorrupt. Any other exception is a finding.
void run_input(FuzzedDataProvider& input);

// Returns one column of each type, named a, b, c...
inline const Schema& get_all_types_schema() {
  static const Schema kSchema = [] {
    Schema schema;
    for (const char* type :
         {"u8", "u16", "u32", "u64", "i32", "i64", "f64", "timestamp", "ipv4", "ip", "bytes(9)", "string(10)"}) {
      schema.columns.push_back(
          {std::string(1, static_cast<char>('a' + schema.columns.size())), parse_column_type(type)});
    }
    return schema;
  }();
  return kSchema;
}

// Replaces the content of a file in memory, and returns its path.
inline std::string write_input_file(ByteSpan content) {
  static const int kDescriptor = ::memfd_create("input", 0);
  check_invariant(::ftruncate(kDescriptor, 0) == 0 &&
                      ::pwrite(kDescriptor, content.data(), content.size(), 0) == std::ssize(content),
                  "cannot write the input file");
  return format_text("/proc/self/fd/{}", kDescriptor);
}

}  // namespace tercet

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {  // NOLINT(misc-definitions-in-headers)
  FuzzedDataProvider input(data, size);
  try {
    tercet::run_input(input);
  } catch (const tercet::Error& error) {
    if (error.get_code() != tercet::ErrorCode::kInvalidInput && error.get_code() != tercet::ErrorCode::kCorrupt) throw;
  }
  return 0;
}
