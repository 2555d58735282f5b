#include "cli/file_support.h"

#include <unistd.h>

#include <system_error>

namespace tercet {

const FileSupport& load_file_support() {
  const Path program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("tercet-files");
  std::string command_line = read_file("/proc/self/cmdline");
  std::vector<char*> arguments;
  for (size_t offset = 0; offset < command_line.size(); offset = command_line.find('\0', offset) + 1) {
    arguments.push_back(&command_line[offset]);
  }
  arguments.push_back(nullptr);
  execv(program.c_str(), arguments.data());
  throw_error(ErrorCode::kIo, "cannot run {}: {}", program.string(), std::generic_category().message(errno));
}

}  // namespace tercet
