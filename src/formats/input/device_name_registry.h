#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

namespace tercet {

// The device names in all LLDP tables of one ingest. A switch has no domain in its own prompt, while its neighbors can
// list it with one, or truncated. Thread-safe.
class DeviceNameRegistry {
 public:
  // Returns the part of `name` to store. Unless `removes_domains` is false, throws kInvalidInput if the stored names
  // could split one device or join two.
  std::string_view resolve_name(std::string_view name, bool may_be_truncated, std::optional<bool> removes_domains);

 private:
  void check_truncated_hosts(std::string_view host, bool is_truncated);

  std::mutex mutex_;
  std::map<std::string, std::set<std::string>, std::less<>> spellings_;  // By name without domain.
  std::set<std::string, std::less<>> truncated_hosts_;  // Names that may be truncated before any domain.
};

}  // namespace tercet
