// `tercet` itself. It links only the C library, so that a command loads no libraries before those that it needs.
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string_view>

int main(int argument_count, char** arguments) {
  // A wrong guess only costs time: each of the two programs can run, or pass on, every command.
  const bool needs_files = std::ranges::any_of(std::span(arguments, argument_count), [](std::string_view argument) {
    return argument == "ingest" || argument == "export";
  });
  const char* const name = needs_files ? "tercet-files" : "tercet-core";

  std::array<char, PATH_MAX> path{};
  if (readlink("/proc/self/exe", path.data(), path.size() - std::strlen(name) - 1) > 0) {
    const size_t offset = std::string_view(path.data()).rfind('/') + 1;
    std::memcpy(&path[offset], name, std::strlen(name) + 1);
    // Arrow's own allocators would cost every start a background thread and a cleared huge page.
    setenv("ARROW_DEFAULT_MEMORY_POOL", "system", 0);
    setenv("JE_ARROW_MALLOC_CONF", "background_thread:false", 0);
    execv(path.data(), arguments);
  }
  std::fprintf(stderr, "tercet: cannot run %s: %m\n", name);
  return EXIT_FAILURE;
}
