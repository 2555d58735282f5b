#include "client/export/attributes.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <optional>

namespace tercet {
namespace {

using ExtendedAttributes = std::map<std::string, std::string>;

std::optional<ExtendedAttributes> try_read_extended_attributes(const Path& path) {
  std::string buffer(XATTR_SIZE_MAX, '\0');
  const ssize_t list_size = listxattr(path.c_str(), buffer.data(), buffer.size());
  if (list_size < 0) return errno == ENOTSUP ? std::optional(ExtendedAttributes()) : std::nullopt;
  const std::string names = buffer.substr(0, list_size);
  ExtendedAttributes attributes;
  for (size_t offset = 0; offset < names.size(); offset = names.find('\0', offset) + 1) {
    const ssize_t size = getxattr(path.c_str(), &names[offset], buffer.data(), buffer.size());
    if (size < 0) return std::nullopt;
    attributes[&names[offset]] = buffer.substr(0, size);
  }
  return attributes;
}

bool try_copy_extended_attributes(const Path& source, const Path& destination) {
  const auto expected = try_read_extended_attributes(source);
  const auto actual = try_read_extended_attributes(destination);
  if (!expected || !actual) return false;
  for (const auto& [name, value] : *actual) {
    if (!expected->contains(name) && removexattr(destination.c_str(), name.c_str()) != 0) return false;
  }
  // Setting a security label needs a privilege even if its value stays the same.
  return std::ranges::all_of(*expected, [&](const auto& attribute) {
    const auto& [name, value] = attribute;
    return (actual->contains(name) && actual->at(name) == value) ||
           setxattr(destination.c_str(), name.c_str(), value.data(), value.size(), 0) == 0;
  });
}

}  // namespace

bool try_copy_attributes(const Path& source, const Path& destination) {
  struct stat status{};
  return stat(source.c_str(), &status) == 0 && chown(destination.c_str(), status.st_uid, status.st_gid) == 0 &&
         try_copy_extended_attributes(source, destination) && chmod(destination.c_str(), status.st_mode) == 0;
}

bool try_inherit_owner(const Path& path, std::span<const uint32_t> user_ids) {
  if (user_ids.empty()) return false;
  // The descriptor keeps all calls on one directory, even if its owner renames it.
  const File parent(path.parent_path(), O_PATH | O_DIRECTORY);
  struct stat status{};
  const auto depth = std::ranges::distance(path);
  Path ancestor = ".";
  for (int level = 0; level < depth && status.st_uid == 0; ++level, ancestor /= "..") {
    if (fstatat(parent.get_descriptor(), ancestor.c_str(), &status, 0) != 0) return false;
  }
  return std::ranges::contains(user_ids, status.st_uid) &&
         fchownat(parent.get_descriptor(), path.filename().c_str(), status.st_uid, -1, AT_SYMLINK_NOFOLLOW) == 0;
}

}  // namespace tercet
