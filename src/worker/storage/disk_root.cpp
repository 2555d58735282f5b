#include "worker/storage/disk_root.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/disk_full_error.h"
#include "base/failpoint.h"

namespace tercet {
namespace {

// Calls `create` with a descriptor of `root`. An existing `name` is no error.
void create_name(const File& root, const Path& name, const std::function<int(int)>& create) {
  // The descriptor of `root` can belong to a read-only mount that a writable one has since covered.
  const File directory(root.get_path(), O_PATH | O_DIRECTORY);
  struct stat expected{};
  struct stat actual{};
  if (fstat(root.get_descriptor(), &expected) != 0 || fstat(directory.get_descriptor(), &actual) != 0 ||
      actual.st_dev != expected.st_dev || actual.st_ino != expected.st_ino)
    throw_error(ErrorCode::kIo, "{} was unmounted or replaced", root.get_path().string());
  evaluate_failpoint(format_text("disk.before_create.{}", name.string()));
  if (create(directory.get_descriptor()) == 0 || errno == EEXIST) return;
  const int number = errno;
  const std::string message =
      format_text("cannot create {}: {}", (root.get_path() / name).string(), std::generic_category().message(number));
  if (number == ENOSPC || number == EDQUOT) throw DiskFullError(message);
  throw Error(ErrorCode::kIo, message);
}

}  // namespace

File create_root_file(const File& root, const Path& name, int flags) {
  create_name(root, name, [&](int directory) {
    const int descriptor = openat(directory, name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    return descriptor < 0 ? -1 : close(descriptor);
  });
  return {root.get_path() / name, flags};
}

void create_root_directory(const File& root, const Path& name) {
  create_name(root, name, [&](int directory) { return mkdirat(directory, name.c_str(), 0777); });
}

void replace_root_file(const File& root, const Path& name, bool is_durable, const std::function<void(File&)>& write) {
  File file = create_root_file(root, format_text(".{}.tmp", name.string()), O_RDWR | O_TRUNC);
  write(file);
  if (is_durable) file.sync_data();
  std::filesystem::rename(file.get_path(), root.get_path() / name);
  if (is_durable) sync_directory(root.get_path());
}

}  // namespace tercet
