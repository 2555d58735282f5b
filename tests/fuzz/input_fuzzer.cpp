// Reads a text file with format detection and schema inference.
#include "formats/input/input_reader.h"
#include "fuzz_target.h"

void tercet::run_input(FuzzedDataProvider& input) {
  const std::string content = input.ConsumeRemainingBytesAsString();
  // Arrow decodes the binary formats, and is fuzzed by its own project.
  if (content.starts_with("PAR1") || content.starts_with("ARROW1") || content.starts_with('\xff')) return;
  InputReader reader(
      {.paths = {write_input_file(view_bytes(content))}, .values = {.timezone = "Europe/Paris", .year = 2024}});
  try {
    reader.read_blocks(1, [](Block&, size_t) {});
  } catch (const Error& error) {
    check_invariant(std::string_view(error.what()).starts_with("/proc/"), "the error does not name the file: {}",
                    error.what());
  }
}
