#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "formats/input/options.h"

namespace tercet {

// The stored forms of the LLDP names that must be compared with a dataset's, each with whether it may be truncated.
using LldpNames = std::set<std::pair<std::string, bool>>;

// The device names in all LLDP tables of one ingest, and in its dataset. A switch has no domain in its own prompt,
// while its neighbors can list it with one, or truncated. Thread-safe.
class DeviceNameRegistry {
 public:
  // Returns the form of `name` to store. Unless `options.removes_domains` is false, throws kInvalidInput if the stored
  // names could split one device or join two.
  std::string_view resolve_name(std::string_view name, bool may_be_truncated, const InputOptions& options);
  LldpNames take_names() { return std::move(names_); }
  // Compares `names` with those that `options.list_stored_devices` returns now.
  static void check_names(const LldpNames& names, const InputOptions& options);

 private:
  using Spellings = std::map<std::string, std::set<std::string>, std::less<>>;  // By lower-case name without domain.

  void check_truncated_hosts(std::string_view host, bool is_truncated);
  void check_stored_names(std::string_view name, bool is_truncated, const InputOptions& options);

  std::mutex mutex_;
  LldpNames names_;
  Spellings spellings_;
  std::optional<Spellings> stored_spellings_;           // Of the dataset. Loaded for the first name.
  std::set<std::string, std::less<>> truncated_hosts_;  // Names that may be truncated before any domain.
};

}  // namespace tercet
