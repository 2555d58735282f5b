#include "formats/input/exporter_registry.h"

#include <arrow/util/base64.h>

#include "base/error.h"
#include "base/hash.h"
#include "formats/input/field_parser.h"
#include "record/address.h"
#include "record/value.h"

namespace tercet {
namespace {

// Both bound the memory that a field with a new value in every row takes. So many hashed names collide all but surely,
// so only numbers and IPv4 addresses fill the registry.
constexpr size_t kMaxRegisteredCount = 500'000;
constexpr size_t kMaxCachedCount = 16'384;

std::optional<Uint128> parse_base64_address(std::string_view text) {
  constexpr size_t kIpv4Size = 8;
  constexpr size_t kIpv6Size = 24;
  if (!text.ends_with("==") || (text.size() != kIpv4Size && text.size() != kIpv6Size)) return std::nullopt;
  const arrow::Result<std::string> bytes = arrow::util::base64_decode(text);
  check_input(bytes.ok(), "expected an address in base64");
  Uint128 address = text.size() == kIpv4Size ? 0xFFFF : 0;
  for (const uint8_t byte : *bytes) address = address << 8 | byte;
  return address;
}

// Returns the ID, and a name that is the same for all spellings of the exporter.
std::pair<uint32_t, std::string> identify_exporter(std::string_view text, bool may_be_base64) {
  if (Word number = 0; try_parse_value({TypeKind::kU32}, text, &number)) return {number, std::to_string(number)};
  std::optional<Uint128> address = parse_ip_address(text);
  if (!address && may_be_base64) address = parse_base64_address(text);
  if (!address) return {static_cast<uint32_t>(hash_bytes(view_bytes(text))), std::string(text)};
  if (const auto number = static_cast<uint32_t>(*address); is_ipv4_mapped(*address)) {
    return {number, std::to_string(number)};
  }
  std::array<char, kMaxScalarTextSize> name{};
  return {static_cast<uint32_t>(hash_bytes(view_bytes(std::array{std::byteswap(*address)}))),
          std::string(name.data(), write_ip_address(*address, name.data()))};
}

}  // namespace

uint32_t ExporterRegistry::register_exporter(std::string_view text, bool may_be_base64) {
  const auto [id, name] = identify_exporter(text, may_be_base64);
  const std::scoped_lock lock(mutex_);
  if (const auto entry = names_.find(id); entry != names_.end()) {
    check_input(entry->second == name,
                "exporters \"{:.100}\" and \"{:.100}\" both have exporter_id {}; pass --set exporter_id=NUMBER or "
                "--map exporter_id=FIELD",
                entry->second, name, id);
  } else if (names_.size() < kMaxRegisteredCount) {
    names_.emplace(id, name);
  }
  return id;
}

ExporterNames ExporterRegistry::take_names() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(names_, {});
}

uint32_t ExporterCache::get_exporter_id(std::string_view text, bool may_be_base64, const FieldParser& parser) {
  if (const auto entry = ids_.find(text); entry != ids_.end()) return entry->second;
  if (ids_.size() == kMaxCachedCount) ids_.clear();
  // A number can be spelled 7.0 or 1e+05. 1E5 is a name, like the MAC address 000000001E05.
  const auto number = text.find_first_of(".,+") != text.npos ? parser.try_parse_whole_number(text) : std::nullopt;
  const uint32_t id = registry_.register_exporter(number ? std::to_string(*number) : text, may_be_base64);
  return ids_.emplace(text, id).first->second;
}

}  // namespace tercet
