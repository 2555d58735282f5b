#include "formats/input/flow_arrays.h"

#include <arrow/array.h>

#include <algorithm>
#include <cmath>

#include "base/text_encoding.h"
#include "formats/input/arrow_column.h"
#include "formats/input/arrow_text.h"
#include "record/address.h"

namespace tercet {
namespace {

using enum TypeKind;

constexpr size_t kIpv4Size = 4;
constexpr size_t kIpv6Size = 16;
// The exporter fields of flow_formats.cpp whose collectors define them as one or the other.
constexpr std::string_view kExporterAddressFields =
    "ra|routerIP|ip4_router|ip6_router|sampler_address|ExporterAddress|PEER_SRC_IP|peer_ip_src";
constexpr std::string_view kExporterNameFields = "sensor|senso|sens|sen|host|exid|exporterID|export_sysid";

bool is_name(std::string_view text) {
  return is_utf8(text) && std::ranges::none_of(text, [](uint8_t byte) { return byte < ' ' || byte == 0x7F; });
}

bool has_name(std::string_view list, std::string_view field_name) {
  return !match_field_name(split_names(list, '|'), field_name).empty();
}

// Four bytes can be both an address and a name: "d@ 2" is 100.64.32.50. The other values of the field tell which.
bool holds_ipv4_addresses(const FieldBatch& batch, const arrow::Array& array, std::string_view field_name) {
  std::optional<size_t> ambiguous_row;
  for (const int64_t row : list_valid_rows(array)) {
    const std::string_view bytes = get_bytes(array, row);
    if (bytes.empty()) continue;
    if (!is_name(get_unpadded_text(array, row))) return true;
    if (bytes.size() != kIpv4Size) return false;
    if (!ambiguous_row && !get_unpadded_text(array, row).empty()) ambiguous_row = row;
  }
  if (!ambiguous_row) return false;
  reject_field(batch, *ambiguous_row, field_name, get_unpadded_text(array, *ambiguous_row),
               "these 4 bytes can be an exporter's name or its IPv4 address; convert the field to a string or an "
               "integer, or pass --set exporter_id=NUMBER");
}

bool has_unprintable_ipv4_address(const arrow::Array& array) {
  return std::ranges::any_of(list_valid_rows(array), [&](int64_t row) {
    return get_bytes(array, row).size() == kIpv4Size && !is_name(get_unpadded_text(array, row));
  });
}

// Only a value of 4 printable bytes depends on the other values of its batch, and only outside an address field.
ArrayPointer render_binary_exporters(const FieldBatch& batch, const ArrayPointer& array, std::string_view field_name,
                                     const FlowBinding& binding) {
  const bool is_address_field = has_name(kExporterAddressFields, field_name);
  const bool is_name_field = has_name(kExporterNameFields, field_name) && has_name(binding.format.exporter, field_name);
  const bool has_addresses = is_address_field || (is_name_field ? has_unprintable_ipv4_address(*array)
                                                                : holds_ipv4_addresses(batch, *array, field_name));
  const ArrayPointer addresses = render_addresses(array);
  return build_strings(*array, [&](int64_t row) {
    const size_t size = get_bytes(*array, row).size();
    const std::string_view text = get_unpadded_text(*array, row);
    const bool is_address =
        size == kIpv4Size ? has_addresses
                          : size == kIpv6Size && is_address_field && !parse_ip_address(trim_spaces(text)).has_value();
    if (!is_address && is_name(text)) return text;
    const std::string_view address_text = get_bytes(*addresses, row);
    if (size == kIpv6Size && !binding.pads_ipv4_exporters.has_value() &&
        classify_exporter_address(parse_ip_address(address_text).value_or(0)) == AddressFamily::kAmbiguous)
      reject_field(batch, row, field_name, address_text,
                   "these 16 bytes can also be an IPv4 address that is padded with zeros; pass --padded-exporters "
                   "ipv4 or --padded-exporters ipv6");
    return address_text;
  });
}

// From 2^24 on, a float32 may be a rounded integer, and its shortest digits are not its value.
ArrayPointer render_large_floats(const FieldBatch& batch, const ArrayPointer& array, std::string_view field_name,
                                 bool is_integer_field) {
  const auto& values = static_cast<const arrow::FloatArray&>(*array);
  const auto is_large = [&](int64_t row) {
    return values.IsValid(row) && std::isfinite(values.Value(row)) && std::abs(values.Value(row)) >= 0x1p24F;
  };
  if (std::ranges::none_of(list_valid_rows(values), is_large)) return array;
  std::string storage;
  const std::vector<std::string_view> texts = render_texts(values, storage);
  return build_strings(values, [&](int64_t row) {
    if (!is_large(row)) return std::string(texts[row]);
    std::string text = format_text("{}", double{values.Value(row)});
    if (!is_integer_field) return text;
    reject_field(batch, row, field_name, text,
                 "a float32 of 2^24 or more may be a rounded integer; write the field as an integer or a float64");
  });
}

}  // namespace

void convert_arrays_to_text(FieldBatch& batch, const FlowBinding& binding, std::span<const std::string> field_names) {
  const FlowFields& fields = binding.fields;
  cast_durations(batch, binding.unconverted_columns);
  std::vector<TypeKind> kinds(batch.arrays.size(), kU64);
  const auto set_kind = [&](const FieldList& list, TypeKind kind) {
    for (const auto& indexes : list) kinds[indexes[0]] = kind;
  };
  for (const ExtraColumn& column : binding.extra_columns) {
    if (column.conversion == Conversion::kNone) set_kind(column.fields, column.type.kind);
  }
  for (const FieldList* list : {&fields.src_addr, &fields.dst_addr}) set_kind(*list, kIp);
  for (size_t index = 0; index < kinds.size(); ++index) {
    ArrayPointer& array = batch.arrays[index];
    if (!array) continue;
    const auto is_in_list = [index](const FieldList& list) {
      return std::ranges::contains(list | std::views::join, index);
    };
    const TypeKind kind = kinds[index];
    if (array->type_id() == arrow::Type::FLOAT) {
      const bool is_fraction = kind == kF64 || is_in_list(fields.duration) || is_in_list(fields.packet_rate);
      array = render_large_floats(batch, array, field_names[index], !is_fraction && kind != kString);
    }
    if (is_binary(*array) && kind != kBytes && is_in_list(fields.exporter))
      array = render_binary_exporters(batch, array, field_names[index], binding);
    array = decode_text_values(array, kind);
    if (kind == kIp || kind == kIpv4) array = render_addresses(array);
  }
}

}  // namespace tercet
