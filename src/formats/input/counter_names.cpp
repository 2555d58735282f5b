#include "formats/input/counter_names.h"

#include <ranges>
#include <span>

#include "formats/input/flow_formats.h"
#include "formats/input/table.h"

namespace tercet {
namespace {

// These lists have names after normalize_name, separated by spaces.
constexpr std::string_view kUnits =
    "bytes octets packets pkts byts ibyt obyt ipkt opkt bytecount packetcount pktcount "
    "octetcount octetdeltacount packetdeltacount octettotalcount packettotalcount";
constexpr std::string_view kAmounts = "total tot sum num count delta";
// They change the role of no name.
constexpr std::string_view kQualifiers =
    "in out input output inbound outbound incoming outgoing ingress egress rx tx sent received recv rcvd up down "
    "upload download uplink downlink src dst source dest destination orig resp initiator responder client server to "
    "from fwd bwd forward backward rev reverse post nat ip tcp udp icmp layer flow netflow sflow ipfix top bottom";
// The last word of a name without a unit, other than qualifiers.
constexpr std::string_view kAttributes =
    "id identifier sysid index ifindex number seq seqno sequence port sport dport proto protocol flags tos dscp "
    "cos ecn ttl as asn path vlan cvlan vxlan vni vrf if iface interface snmp speed boundary mask net prefix addr "
    "address "
    "mac hop type etype ethertype code status state reason event action direction version label tag class service pref "
    "med communities offset left depth mtu mss time timestamp ts stamp date start end first last switched uptime "
    "inserted "
    "updated arrival duration ms us ns seconds milliseconds microseconds nanoseconds rtt latency lat lon latitude "
    "longitude exporter sensor algorithm mode";
// With one of these, the attribute only says which traffic is counted, as in traffic_vlan10.
constexpr std::string_view kMeasures =
    "per by traffic volume usage throughput hits frames datagrams segments cells drops discards errors bits kb mb gb "
    "tb kib mib gib tib kbit mbit gbit tbit kbits mbits gbits tbits kilobits megabits gigabits bps kbps mbps gbps pps "
    "kpps mpps";
// These attributes can select a part of the traffic, so any unknown word before them can be a measure.
constexpr std::string_view kSelectors =
    "port sport dport proto protocol tos dscp cos as asn vlan cvlan vxlan vni vrf if iface interface class service "
    "exporter sensor";
// They are not measures, as in outer_vlan1, dot1q_vlan2 and l4_port1.
constexpr std::string_view kHeaderWords =
    "ipv v geo switch router device host gateway proxy firewall access trunk "
    "inner outer dot q l mpls bgp peer next prev previous adjacent origin local remote target backend frontend listen "
    "transport network tunnel napt xlate translated mapped native customer physical logical virtual of app application "
    "qos";
// Whole names, apart from qualifiers. Packet sampling does not divide the number of flows by its rate.
constexpr std::string_view kAttributeNames =
    "flows trafficclass year month day hour minute sequencenum tcpcontrolbits mplscount hasmpls vprefixlength "
    "timestampmin "
    "timestampmax timestampexport mtubytes bytesperpacket packetsize minpacketbytes maxpacketbytes minpacketsize "
    "maxpacketsize avgpacketsize";

// Returns the size of the longest word of `list` with which `text` starts, or 0.
size_t match_prefix(std::string_view text, std::string_view list) {
  size_t size = 0;
  for (const auto word : std::views::split(list, ' ')) {
    if (text.starts_with(std::string_view(word))) size = std::max(size, word.size());
  }
  return size;
}

// Returns true if `text` is one word of `list`, with any qualifiers and `modifiers` before and after it.
bool matches_word(std::string_view text, std::string_view list, std::string_view modifiers = {}) {
  const auto remove_qualifier = [&](std::string_view& rest) {
    const size_t size = std::max(match_prefix(rest, kQualifiers), match_prefix(rest, modifiers));
    rest.remove_prefix(size);
    return size > 0;
  };
  do {
    const size_t size = match_prefix(text, list);
    if (size == 0) continue;
    std::string_view rest = text.substr(size);
    while (remove_qualifier(rest)) {
    }
    if (rest.empty()) return true;
  } while (remove_qualifier(text));
  return false;
}

// Splits at punctuation, digits and changes of case, so that SrcASPath2 gives src, as and path.
std::vector<std::string> split_words(std::string_view name) {
  const auto is_upper = [&](size_t index) { return name[index] >= 'A' && name[index] <= 'Z'; };
  const auto is_lower = [&](size_t index) { return index < name.size() && name[index] >= 'a' && name[index] <= 'z'; };
  std::vector<std::string> words;
  bool is_in_word = false;
  for (size_t index = 0; index < name.size(); ++index) {
    const bool is_letter = is_upper(index) || is_lower(index) || static_cast<uint8_t>(name[index]) >= 0x80;
    if (is_letter && (!is_in_word || (is_upper(index) && (is_lower(index - 1) || is_lower(index + 1)))))
      words.emplace_back();
    if (is_letter) words.back() += normalize_name(name.substr(index, 1));
    is_in_word = is_letter;
  }
  return words;
}

// Returns true if `words`, of which the last is an attribute, can name a measure of the traffic with that attribute.
bool may_have_measure(std::span<const std::string> words) {
  if (std::ranges::any_of(words, [](const std::string& word) { return matches_word(word, kMeasures); })) return true;
  return matches_word(words.back(), kSelectors) && !std::ranges::all_of(words, [](const std::string& word) {
           return matches_word(word, kQualifiers) || matches_word(word, kAttributes) ||
                  matches_word(word, kHeaderWords);
         });
}

}  // namespace

ColumnRole classify_column_name(std::string_view name) {
  std::vector<std::string> words = split_words(name);
  const std::string letters(std::from_range, words | std::views::join);
  if (matches_word(letters, kUnits, kAmounts)) return ColumnRole::kCounter;
  if (matches_word(letters, kAttributeNames)) return ColumnRole::kAttribute;
  if (std::ranges::any_of(split_names(kUnits, ' '), [&](const std::string& unit) { return letters.contains(unit); }))
    return ColumnRole::kUnknownWithUnit;
  while (!words.empty() && matches_word(words.back(), kQualifiers)) words.pop_back();
  const bool is_attribute = !words.empty() && matches_word(words.back(), kAttributes) && !may_have_measure(words);
  return is_attribute ? ColumnRole::kAttribute : ColumnRole::kUnknown;
}

}  // namespace tercet
