#include "formats/input/device_name_registry.h"

#include "base/error.h"
#include "record/address.h"

namespace tercet {
namespace {

// An address, a MAC address such as 00a1.b2c3.d4e5, and a description with spaces have no domain.
std::string_view remove_domain(std::string_view name) {
  const bool is_mac_address = name.size() == 14 && name[4] == '.' && name[9] == '.' &&
                              name.find_first_not_of(".0123456789abcdefABCDEF") == name.npos;
  return is_mac_address || name.contains(' ') || parse_ip_address(name) ? name : name.substr(0, name.find('.', 1));
}

[[noreturn]] void reject_truncated_name(std::string_view truncated_name, std::string_view other_name) {
  throw_error(ErrorCode::kInvalidInput,
              "\"{}\" fills its column and may be truncated, so cannot tell whether \"{}\" elsewhere is the same "
              "device; write its full name on a line above the entry's other columns, or pass --device-names exact to "
              "store names as written",
              truncated_name, other_name);
}

}  // namespace

void DeviceNameRegistry::check_truncated_hosts(std::string_view host, bool is_truncated) {
  for (size_t size = 1; size <= host.size(); ++size) {
    if (truncated_hosts_.contains(host.substr(0, size))) reject_truncated_name(host.substr(0, size), host);
  }
  if (!is_truncated) return;
  if (const auto other = spellings_.lower_bound(host); other != spellings_.end() && other->first.starts_with(host))
    reject_truncated_name(host, other->first);
  truncated_hosts_.emplace(host);
}

std::string_view DeviceNameRegistry::resolve_name(std::string_view name, bool may_be_truncated,
                                                  std::optional<bool> removes_domains) {
  if (removes_domains == false) return name;
  const std::string_view host = remove_domain(name);
  const std::scoped_lock lock(mutex_);
  check_truncated_hosts(host, may_be_truncated && host == name);
  std::set<std::string>& spellings = spellings_[std::string(host)];
  for (const std::string& other_name : spellings) {
    if (other_name == name) continue;
    const bool can_be_one_device = name.starts_with(other_name) || other_name.starts_with(name);
    check_input(removes_domains.has_value() || !can_be_one_device,
                "cannot tell whether \"{}\" and \"{}\" are one device; pass --device-names short to remove the domain "
                "from every name, or --device-names exact to store names as written",
                other_name, name);
    check_input(!removes_domains.has_value() || can_be_one_device,
                "--device-names short would join \"{}\" and \"{}\"; write the full name in each prompt instead",
                other_name, name);
  }
  spellings.emplace(name);
  return removes_domains.has_value() ? host : name;
}

}  // namespace tercet
