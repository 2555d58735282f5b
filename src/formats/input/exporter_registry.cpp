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

constexpr int kPaddingBitCount = 96;

uint32_t hash_address(Uint128 address) {
  return static_cast<uint32_t>(hash_bytes(view_bytes(std::array{std::byteswap(address)})));
}

std::string format_address(Uint128 address) {
  std::array<char, kMaxScalarTextSize> text{};
  return {text.data(), write_ip_address(address, text.data())};
}

}  // namespace

AddressFamily classify_exporter_address(Uint128 address) {
  if (address == 0 || address << (128 - kPaddingBitCount) != 0) return AddressFamily::kIpv6;
  // IPv6 assigns unicast addresses only in 2000::/3 and from fc00:: on, where IPv4 assigns none.
  const auto first_byte = static_cast<uint8_t>(address >> 120);
  if (first_byte >= 0xFC) return AddressFamily::kIpv6;
  return first_byte >> 5 == 1 ? AddressFamily::kAmbiguous : AddressFamily::kPaddedIpv4;
}

// All spellings of an exporter have one name.
uint32_t ExporterRegistry::register_exporter(std::string_view text, ExporterNotation notation) {
  const auto register_name = [this](uint64_t number, const std::string& name) {
    add_name(static_cast<uint32_t>(number), name);
    return static_cast<uint32_t>(number);
  };
  const auto register_number = [&](uint32_t number) { return register_name(number, std::to_string(number)); };
  if (Word number = 0; try_parse_value({TypeKind::kU32}, text, &number)) return register_number(number);
  std::optional<Uint128> address = parse_ip_address(text);
  if (!address && notation.may_be_base64) address = parse_base64_address(text);
  if (!address) return register_name(hash_bytes(view_bytes(text)), std::string(text));
  if (is_ipv4_mapped(*address)) return register_number(static_cast<uint32_t>(*address));
  const AddressFamily family = classify_exporter_address(*address);
  if (family == AddressFamily::kIpv6 || !notation.pads_ipv4.value_or(family == AddressFamily::kPaddedIpv4))
    return register_name(hash_address(*address), format_address(*address));
  const auto number = static_cast<uint32_t>(*address >> kPaddingBitCount);
  // Release 0.4.0 stored the hash. A dataset that has it refuses this name, so that no router gets a second ID.
  if (!notation.pads_ipv4.has_value())
    add_name(hash_address(*address), format_address(map_ipv4_address(number)) + " with zeros (see --padded-exporters)");
  return register_number(number);
}

void ExporterRegistry::add_name(uint32_t id, const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = names_.find(id); entry != names_.end()) {
    check_input(entry->second == name,
                "exporters \"{:.100}\" and \"{:.100}\" both have exporter_id {}; pass --set exporter_id=NUMBER or "
                "--map exporter_id=FIELD",
                entry->second, name, id);
  } else if (names_.size() < kMaxRegisteredCount) {
    names_.emplace(id, name);
  }
}

ExporterNames ExporterRegistry::take_names() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(names_, {});
}

uint32_t ExporterCache::get_exporter_id(std::string_view text, ExporterNotation notation, const FieldParser& parser) {
  if (const auto entry = ids_.find(text); entry != ids_.end()) return entry->second;
  if (ids_.size() == kMaxCachedCount) ids_.clear();
  // A number can be spelled 7.0 or 1e+05. 1E5 is a name, like the MAC address 000000001E05.
  const auto number = text.find_first_of(".,+") != text.npos ? parser.try_parse_whole_number(text) : std::nullopt;
  const uint32_t id = registry_.register_exporter(number ? std::to_string(*number) : text, notation);
  return ids_.emplace(text, id).first->second;
}

}  // namespace tercet
