#include "base/file_system_id.h"

#include <sys/statvfs.h>

#include <fstream>

#include "base/hash.h"

namespace tercet {
namespace {

std::string read_boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

}  // namespace

const std::string& get_boot_id() {
  static const std::string boot_id = read_boot_id();
  return boot_id;
}

uint64_t read_file_system_id(const Path& path) {
  // Machines that were cloned from one image have equal values of f_fsid.
  const std::string& boot_id = get_boot_id();
  struct statvfs status{};
  if (statvfs(path.c_str(), &status) != 0 || status.f_fsid == 0) return 0;
  return hash_bytes(view_bytes(boot_id), status.f_fsid) >> 11;
}

}  // namespace tercet
