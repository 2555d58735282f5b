#include "formats/input/headerless_layouts.h"

#include <algorithm>
#include <ranges>

#include "base/number.h"
#include "formats/input/field_parser.h"
#include "formats/input/flow_formats.h"

namespace tercet {
namespace {

// "name=a|b" requires one of these values, and "name:type" a value of that type.
constexpr auto kLayouts = std::to_array<std::string_view>({
    // AWS VPC Flow Logs.
    "version=2 account-id interface-id srcaddr dstaddr srcport dstport protocol packets bytes start end "
    "action=ACCEPT|REJECT|- log-status=OK|NODATA|SKIPDATA",
    // AWS Transit Gateway Flow Logs.
    "version resource-type=TransitGateway|TransitGatewayAttachment account-id tgw-id tgw-attachment-id "
    "tgw-src-vpc-account-id tgw-dst-vpc-account-id tgw-src-vpc-id tgw-dst-vpc-id tgw-src-subnet-id tgw-dst-subnet-id "
    "tgw-src-eni tgw-dst-eni tgw-src-az-id tgw-dst-az-id tgw-pair-attachment-id srcaddr dstaddr srcport dstport "
    "protocol packets bytes start end log-status=OK|NODATA|SKIPDATA type packets-lost-no-route packets-lost-blackhole "
    "packets-lost-mtu-exceeded packets-lost-ttl-expired tcp-flags region flow-direction pkt-src-aws-service "
    "pkt-dst-aws-service",
    // nfdump -q -o csv, up to 1.7.4.
    "ts:timestamp te:timestamp td sa:ip da:ip sp dp pr flg fwd stos ipkt ibyt opkt obyt in out sas das smk dmk dtos "
    "dir nh nhb svln dvln ismc odmc idmc osmc mpls1 mpls2 mpls3 mpls4 mpls5 mpls6 mpls7 mpls8 mpls9 mpls10 cl sl al "
    "ra:ip eng exid tr",
    // nfdump -q -o csv, from 1.7.5.
    "firstSeen:timestamp duration:f64 proto srcAddr:ip srcPort dstAddr:ip dstPort packets:u64 bytes:u64 flows:u64",
    // The tuples of Azure's NSG flow logs in versions 1 and 2, and of its virtual network flow logs.
    "macAddress tupleTime:u64 srcIp:ip destIp:ip srcPort destPort protocol direction=I|O decision=A|D",
    "macAddress tupleTime:u64 srcIp:ip destIp:ip srcPort destPort protocol direction=I|O decision=A|D flowState=B|C|E "
    "packetsSent bytesSent packetsReceived bytesReceived",
    "macAddress tupleTime:u64 srcIp:ip destIp:ip srcPort destPort protocol direction=I|O flowState=B|C|E|D encryption "
    "packetsSent bytesSent packetsReceived bytesReceived",
});

std::string get_field_name(std::string_view field) { return std::string(field.substr(0, field.find_first_of("=:"))); }

bool matches_field(std::string_view field, const std::string& value) {
  const size_t offset = field.find_first_of("=:");
  if (offset == field.npos) return true;
  const std::string_view condition = field.substr(offset + 1);
  return field[offset] == '=' ? std::ranges::contains(split_names(condition, '|'), value)
                              : classify_text(value) == parse_column_type(condition).kind;
}

// A custom layout may differ from the default only in the order of its counters.
bool has_swapped_counters(std::span<const std::string> names, std::span<const std::string> values) {
  const size_t index = std::ranges::find(names, "packets") - names.begin();
  return index + 1 < names.size() &&
         try_parse_number<uint64_t>(values[index]) > try_parse_number<uint64_t>(values[index + 1]);
}

std::vector<std::string> match_layouts(std::span<const std::string> values) {
  for (const std::string_view layout : kLayouts) {
    const std::vector<std::string> fields = split_names(layout, ' ');
    if (!std::ranges::equal(fields, values, matches_field)) continue;
    auto names = fields | std::views::transform(get_field_name) | std::ranges::to<std::vector>();
    if (!has_swapped_counters(names, values)) return names;
  }
  return {};
}

}  // namespace

std::vector<std::string> find_default_field_names(std::span<const std::string> values) {
  std::vector<std::string> names = match_layouts(values);
  if (names.empty() && !values.empty() && values.back().empty()) names = match_layouts(values.first(values.size() - 1));
  if (!names.empty() || values.empty() || classify_text(values[0]) != TypeKind::kTimestamp) return names;
  // An export from CloudWatch Logs has the event's time before each row.
  names = match_layouts(values.subspan(1));
  if (!names.empty()) names.insert(names.begin(), "timestamp");
  return names;
}

}  // namespace tercet
