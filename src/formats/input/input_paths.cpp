#include "formats/input/input_paths.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <map>
#include <mutex>
#include <set>

#include "base/error.h"

namespace tercet {
namespace {

class ObjectSnapshot {
 public:
  void load_objects(const Path& url) {
    const std::lock_guard lock(mutex_);
    const std::string prefix = url / "";
    load_prefix(prefix, SIZE_MAX);
    if (has_prefix(prefix)) return;
    const bool has_key = url.has_filename() && has_input_parent(url);
    const std::optional<ObjectInfo> object = has_key ? get_object_client().find_object(url) : std::nullopt;
    if (!object) throw_error(ErrorCode::kInvalidInput, "{}: no such object or prefix", url.native());
    objects_.try_emplace(url, *object);
  }

  std::optional<ObjectInfo> find_object(const std::string& url) {
    const std::lock_guard lock(mutex_);
    if (!objects_.contains(url) && !is_listed(url)) {
      try_request([&] {
        if (const auto object = get_object_client().find_object(url)) objects_.try_emplace(url, *object);
      });
    }
    const auto entry = objects_.find(url);
    return entry == objects_.end() ? std::nullopt : std::optional(entry->second);
  }

  bool is_directory(const std::string& prefix) {
    const std::lock_guard lock(mutex_);
    if (!has_prefix(prefix)) try_load_prefix(prefix, 1);
    return has_prefix(prefix);
  }

  std::set<Path> list_entries(const std::string& directory_prefix, const std::string& name_prefix) {
    const std::lock_guard lock(mutex_);
    const std::string prefix = directory_prefix + name_prefix;
    try_load_prefix(prefix, SIZE_MAX);
    std::set<Path> entries;
    for (auto entry = objects_.lower_bound(prefix); entry != objects_.end() && entry->first.starts_with(prefix);
         ++entry) {
      const std::string& url = entry->first;
      // A key that ends with '/' only stands for a directory.
      const size_t name_offset = url.find_first_not_of('/', directory_prefix.size());
      if (name_offset != url.npos) entries.insert(url.substr(0, url.find('/', name_offset)));
      check_input(name_offset == url.npos || name_offset == directory_prefix.size(),
                  "{}: the key has an empty component; rename the object", url);
    }
    return entries;
  }

  bool is_listing_denied(const std::string& prefix) {
    const std::lock_guard lock(mutex_);
    return denied_prefixes_.contains(prefix);
  }

 private:
  bool has_prefix(const std::string& prefix) const {
    const auto entry = objects_.lower_bound(prefix);
    return entry != objects_.end() && entry->first.starts_with(prefix);
  }

  bool is_listed(std::string_view url) const {
    while (!url.empty() && !listed_prefixes_.contains(url)) url.remove_suffix(1);
    return !url.empty();
  }

  void load_prefix(const std::string& prefix, size_t max_count) {
    if (is_listed(prefix)) return;
    const std::vector<ObjectInfo> objects = get_object_client().list_objects(prefix, max_count);
    for (const ObjectInfo& object : objects) objects_.try_emplace(object.url, object);
    if (objects.size() < max_count) listed_prefixes_.insert(prefix);
  }

  void try_load_prefix(const std::string& prefix, size_t max_count) {
    if (!try_request([&] { load_prefix(prefix, max_count); })) denied_prefixes_.insert(prefix);
  }

  // Returns false if the request is denied.
  bool try_request(const std::function<void()>& send_request) const {
    try {
      if (!objects_.empty()) send_request();
      return true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
      return false;
    }
  }

  std::mutex mutex_;
  std::map<std::string, ObjectInfo> objects_;  // By URL.
  std::set<std::string, std::less<>> listed_prefixes_;
  std::set<std::string> denied_prefixes_;
};

ObjectSnapshot& get_snapshot() {
  static ObjectSnapshot snapshot;
  return snapshot;
}

std::filesystem::file_status get_local_status(const Path& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  check_query_error(path, error);
  return status;
}

}  // namespace

void check_query_error(const Path& path, std::error_code error) {
  constexpr std::array kDefiniteErrors = {0, ENOENT, ENOTDIR, EACCES, EPERM, ELOOP, ENAMETOOLONG};
  if (!std::ranges::contains(kDefiniteErrors, error.value()))
    throw_error(ErrorCode::kIo, "cannot access {}: {}", path.native(), error.message());
}

void load_input_objects(const Path& url) { get_snapshot().load_objects(url); }

std::optional<ObjectInfo> find_input_object(const Path& url) { return get_snapshot().find_object(url); }

bool is_input_directory(const Path& path) {
  return is_object_url(path) ? get_snapshot().is_directory(path / "") : is_directory(get_local_status(path));
}

bool is_input_present(const Path& path) {
  return is_object_url(path) ? find_input_object(path).has_value() : exists(get_local_status(path));
}

std::vector<Path> list_input_directory(const Path& directory, const std::string& name_prefix) {
  if (is_object_url(directory)) return {std::from_range, get_snapshot().list_entries(directory / "", name_prefix)};
  std::set<Path> entries;
  std::error_code error;
  for (const Path& path : std::filesystem::directory_iterator(directory, error)) {
    if (path.filename().native().starts_with(name_prefix)) entries.insert(path);
  }
  check_query_error(directory, error);
  return {std::from_range, entries};
}

bool is_input_listing_denied(const Path& directory) { return get_snapshot().is_listing_denied(directory / ""); }

Path get_canonical_input(const Path& path) {
  if (!is_object_url(path)) return std::filesystem::canonical(path);
  return path.has_filename() ? path : path.parent_path();
}

bool has_input_parent(const Path& path) {
  return is_object_url(path) ? is_object_url(path.parent_path()) : path.has_relative_path();
}

RandomAccessInput open_input(const Path& path) {
  const std::optional<ObjectInfo> object = is_object_url(path) ? find_input_object(path) : std::nullopt;
  return object ? RandomAccessInput(*object) : RandomAccessInput(path);
}

std::string read_input(const Path& path) {
  const RandomAccessInput input = open_input(path);
  std::string content(input.get_size(), '\0');
  input.read_at(0, view_mutable_bytes(content));
  return content;
}

}  // namespace tercet
