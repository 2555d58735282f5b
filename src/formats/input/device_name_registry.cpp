#include "formats/input/device_name_registry.h"

#include <ranges>

#include "base/error.h"
#include "record/address.h"
#include "record/ascii.h"

namespace tercet {
namespace {

constexpr size_t kTruncatedNameSize = 20;  // In Cisco IOS.

// An address, a MAC address such as 00a1.b2c3.d4e5, and a description with spaces have no domain.
std::string_view remove_domain(std::string_view name) {
  const bool is_mac_address = name.size() == 14 && name[4] == '.' && name[9] == '.' &&
                              name.find_first_not_of(".0123456789abcdefABCDEF") == name.npos;
  return is_mac_address || name.contains(' ') || parse_ip_address(name) ? name : name.substr(0, name.find('.', 1));
}

std::string shorten_name(std::string_view name) {
  return remove_domain(name) | std::views::transform(convert_to_lower) | std::ranges::to<std::string>();
}

// For two names with equal shorten_name.
bool can_be_one_device(std::string_view left, std::string_view right) {
  return equals_ignoring_case(left.substr(0, right.size()), right.substr(0, left.size()));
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

void DeviceNameRegistry::check_stored_names(std::string_view name, bool is_truncated, const InputOptions& options) {
  if (!stored_spellings_) {
    Spellings spellings;
    for (const std::string& stored_name : options.list_stored_devices())
      spellings[shorten_name(stored_name)].insert(stored_name);
    stored_spellings_ = std::move(spellings);
  }
  const std::string host = shorten_name(name);
  const auto own_entry = stored_spellings_->find(host);
  const bool is_stored = own_entry != stored_spellings_->end() && own_entry->second.contains(std::string(name));
  if (is_stored && (!is_truncated || options.is_retraction)) return;
  const std::string prefix = host.substr(0, kTruncatedNameSize);
  for (const auto& [stored_host, stored_names] :
       std::ranges::subrange(stored_spellings_->lower_bound(prefix), stored_spellings_->end())) {
    if (!stored_host.starts_with(prefix) || (!is_truncated && stored_host > host)) break;
    for (const std::string& stored_name : stored_names) {
      const bool can_be_same = (is_truncated && stored_host.starts_with(host)) ||
                               equals_ignoring_case(stored_name, prefix) ||
                               (stored_host == host && can_be_one_device(name, stored_name));
      check_input(!can_be_same,
                  "cannot tell whether \"{}\" and the dataset's \"{}\" are one device; if they are, {}; "
                  "--device-names exact stores names as written",
                  name, stored_name,
                  is_truncated || stored_host != host
                      ? "undo the earlier ingest, and write the full name in each log, since IOS truncates it"
                  : stored_name == host ? "pass --device-names short"
                                        : "undo the earlier ingests, and ingest every log with --device-names short");
    }
  }
}

std::string_view DeviceNameRegistry::resolve_name(std::string_view name, bool may_be_truncated,
                                                  const InputOptions& options) {
  if (options.removes_domains == false) return name;
  const bool is_shortened = options.removes_domains.has_value();
  const bool is_truncated = may_be_truncated && remove_domain(name) == name;
  const std::scoped_lock lock(mutex_);
  check_truncated_hosts(shorten_name(name), is_truncated);
  auto& [host, spellings] = *spellings_.try_emplace(shorten_name(name)).first;
  for (const std::string& other_name : spellings) {
    if (other_name == name) continue;
    check_input(is_shortened || !can_be_one_device(name, other_name),
                "cannot tell whether \"{}\" and \"{}\" are one device; pass --device-names short to store every name "
                "in lower case without its domain, or --device-names exact to store names as written",
                other_name, name);
    check_input(!is_shortened || can_be_one_device(name, other_name),
                "--device-names short would join \"{}\" and \"{}\"; write the full name in each prompt instead",
                other_name, name);
  }
  spellings.emplace(name);
  if (is_shortened) name = host;
  if (options.list_stored_devices) check_stored_names(name, is_truncated, options);
  names_.emplace(name, is_truncated);
  return name;
}

void DeviceNameRegistry::check_names(const LldpNames& names, const InputOptions& options) {
  DeviceNameRegistry registry;
  for (const auto& [name, is_truncated] : names) registry.check_stored_names(name, is_truncated, options);
}

}  // namespace tercet
