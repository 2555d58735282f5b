#include "formats/input/flow_formats.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "formats/input/table.h"

namespace tercet {
namespace {

// IPFIX's firewallEvent, by name and number. Cisco's ASA reports deltas in it, and their total in the delete event.
constexpr std::string_view kFirewallUpdateEvent = "UPDATE|5";
constexpr std::string_view kFirewallDeleteRows = "the firewall's delete events, as with a Cisco ASA";
constexpr std::string_view kSuricataOptionalKeys =
    "app_proto|app_proto_ts|app_proto_tc|app_proto_orig|vlan|in_iface|community_id|dest_port|icmp_type|icmp_code|"
    "response_icmp_type|response_icmp_code|flow.action|flow.bypass|flow.emergency|tcp.state|tcp.tcp_flags|"
    "tcp.tcp_flags_ts|tcp.tcp_flags_tc|tcp.syn|tcp.fin|tcp.rst|tcp.psh|tcp.ack|tcp.urg|tcp.ecn|tcp.cwr";

constexpr auto kFlowFormats = std::to_array<FlowFormat>({
    {.name = "nfdump CSV (1.6 to 1.7.4)",
     .signature = "ts sa da ibyt",
     .start_time = "ts",
     .end_time = "te",
     .duration = "td",
     .src_addr = "sa",
     .dst_addr = "da",
     .src_port = "sp",
     .dst_port = "dp",
     .protocol = "pr",
     .tcp_flags = "flg",
     .packets = "ipkt+opkt",
     .bytes = "ibyt+obyt",
     .exporter = "ra|exid",
     .src_as = "sas",
     .dst_as = "das",
     .in_if = "in",
     .out_if = "out",
     .ambiguous_protocols = "idpr",
     .marker_prefixes = "Summary|flows",
     .has_out_counters = true,
     .has_local_times = true,
     .has_dotted_icmp_port = true,
     .has_summary_trailer = true},
    {.name = "nfdump CSV (1.7.5 and later)",
     .signature = "firstSeen srcAddr dstAddr",
     .start_time = "firstSeen",
     .end_time = "lastSeen",
     .duration = "duration",
     .src_addr = "srcAddr",
     .dst_addr = "dstAddr",
     .src_port = "srcPort",
     .dst_port = "dstPort",
     .icmp_type = "icmpType",
     .icmp_code = "icmpCode",
     .protocol = "proto",
     .tcp_flags = "flags",
     .packets = "packets+outPackets|inPackets+outPackets",
     .bytes = "bytes+outBytes|inBytes+outBytes",
     .exporter = "routerIP|exporterID",
     .src_as = "srcAS",
     .dst_as = "dstAS",
     .in_if = "input",
     .out_if = "output",
     .row_type = "event",
     .undecided_row_types = kFirewallUpdateEvent,
     .repeated_rows = kFirewallDeleteRows,
     .ambiguous_protocols = "idpr",
     .has_out_counters = true,
     .has_local_times = true,
     .has_dotted_icmp_port = true},
    {.name = "nfdump JSON",
     .signature = "t_first|first src4_addr|src6_addr",
     .start_time = "first|t_first",
     .end_time = "last|t_last",
     .src_addr = "src4_addr|src6_addr",
     .dst_addr = "dst4_addr|dst6_addr",
     .src_port = "src_port",
     .dst_port = "dst_port",
     .icmp_type = "icmp_type",
     .icmp_code = "icmp_code",
     .protocol = "proto",
     .tcp_flags = "tcp_flags",
     .packets = "in_packets+out_packets",
     .bytes = "in_bytes+out_bytes",
     .exporter = "ip4_router|ip6_router|export_sysid",
     .src_as = "src_as",
     .dst_as = "dst_as",
     .in_if = "input_snmp",
     .out_if = "output_snmp",
     .row_type = "event",
     .undecided_row_types = kFirewallUpdateEvent,
     .repeated_rows = kFirewallDeleteRows,
     .optional_keys = "src4_addr|dst4_addr|src6_addr|dst6_addr|icmp_type|icmp_code|src_tos|dst_tos|fwd_status|"
                      "input_snmp|output_snmp|src_mask|dst_mask|src_net|dst_net|direction|next_as|prev_as|src_vlan|"
                      "dst_vlan|out_packets|out_bytes|ip4_next_hop|ip6_next_hop|bgp4_next_hop|bgp6_next_hop|"
                      "ip4_router|ip6_router|in_src_mac|in_dst_mac|out_src_mac|out_dst_mac|src_geo|dst_geo|label|"
                      "connect_id|event|event_id|xevent_id",
     .ambiguous_protocols = "idpr",
     .has_out_counters = true,
     .has_local_times = true,
     .has_dotted_icmp_port = true},
    {.name = "SiLK rwcut",
     .signature = "sIP dIP sTime|sPort",
     .start_time = "sTime|sTimeMsec",
     .end_time = "eTime|eTimeMsec",
     .duration = "duration|dur|durMsec",
     .src_addr = "sIP",
     .dst_addr = "dIP",
     .src_port = "sPort",
     .dst_port = "dPort",
     .icmp_type = "iType|iTy",
     .icmp_code = "iCode|iCo",
     .protocol = "protocol|pro",
     .tcp_flags = "flags",
     .packets = "packets",
     .bytes = "bytes",
     .exporter = "sensor|senso|sens|sen",
     .in_if = "in",
     .out_if = "out",
     .has_utc_times = true},
    {.name = "Zeek conn log",
     .signature = "id.orig_h id.resp_h orig_ip_bytes|conn_state",
     .start_time = "ts",
     .duration = "duration",
     .src_addr = "id.orig_h",
     .dst_addr = "id.resp_h",
     .src_port = "id.orig_p",
     .dst_port = "id.resp_p",
     .protocol = "ip_proto|proto",
     .packets = "orig_pkts+resp_pkts",
     .bytes = "orig_ip_bytes+resp_ip_bytes",
     .row_type = "_path",
     .flow_row_type = "conn",
     .interim_row_types = "conn_long|open_conn",
     .repeated_rows = "Zeek's conn log",
     .connection_id = "uid",
     .connection_state = "conn_state",
     .required_keys = "id.orig_p|id.resp_p",
     .optional_keys = "service|duration|orig_bytes|resp_bytes|conn_state|local_orig|local_resp|missed_bytes|history|"
                      "orig_pkts|orig_ip_bytes|resp_pkts|resp_ip_bytes|tunnel_parents|vlan|inner_vlan|orig_l2_addr|"
                      "resp_l2_addr|community_id|speculative_service|failed_service",
     .port_layout = PortLayout::kZeek,
     .has_paired_byte_counts = true,
     .has_close_line = true},
    {.name = "AWS VPC Flow Logs",  // And Transit Gateway Flow Logs.
     .signature = "srcaddr|pkt-srcaddr dstaddr|pkt-dstaddr start "
                  "interface-id|log-status|account-id|vpc-id|action|tgw-id|pkt-srcaddr",
     .start_time = "start",
     .end_time = "end",
     .src_addr = "pkt-srcaddr|srcaddr",  // srcaddr can be the address of an interface that forwards the packet.
     .dst_addr = "pkt-dstaddr|dstaddr",
     .src_port = "srcport",
     .dst_port = "dstport",
     .protocol = "protocol",
     .tcp_flags = "tcp-flags",
     .packets = "packets",
     .bytes = "bytes",
     .exporter = "interface-id|tgw-attachment-id|tgw-id",
     .status = "log-status",
     .empty_statuses = "NODATA|SKIPDATA",
     .note = "rejected traffic is stored too; in a log with the field action, --keep action tells it apart"},
    {.name = "Google Cloud VPC Flow Logs",
     .signature = "jsonPayload.connection.src_ip|connection.src_ip jsonPayload.connection.dest_ip|connection.dest_ip "
                  "jsonPayload.start_time|start_time",
     .start_time = "jsonPayload.start_time|start_time",
     .end_time = "jsonPayload.end_time|end_time",
     .src_addr = "jsonPayload.connection.src_ip|connection.src_ip",
     .dst_addr = "jsonPayload.connection.dest_ip|connection.dest_ip",
     .src_port = "jsonPayload.connection.src_port|connection.src_port",
     .dst_port = "jsonPayload.connection.dest_port|connection.dest_port",
     .protocol = "jsonPayload.connection.protocol|connection.protocol",
     .packets = "jsonPayload.packets_sent|packets_sent",
     .bytes = "jsonPayload.bytes_sent|bytes_sent",
     .src_as = "jsonPayload.src_location.asn|src_location.asn",
     .dst_as = "jsonPayload.dest_location.asn|dest_location.asn",
     .row_type = "jsonPayload.reporter|reporter",
     .has_reporter_types = true,
     .omits_unset_keys = true,
     .note = "Google Cloud counts payload bytes only, and both ends of a flow may report it; --keep "
             "jsonPayload.reporter tells them apart"},
    {.name = "Azure flow logs",  // The names are those of headerless_layouts.cpp.
     .signature = "tupleTime srcIp destIp",
     .start_time = "tupleTime",
     .src_addr = "srcIp",
     .dst_addr = "destIp",
     .src_port = "srcPort",
     .dst_port = "destPort",
     .protocol = "protocol",
     .packets = "packetsSent+packetsReceived",
     .bytes = "bytesSent+bytesReceived",
     .exporter = "macAddress",
     .status = "flowState",
     .empty_statuses = "B|D",  // The flow begins, or is denied.
     .protocol_aliases = "T=6|U=17"},
    {.name = "Suricata EVE netflow",  // These events repeat the traffic of flow events, so only one type is read.
     .signature = "event_type netflow.bytes !flow.end",
     .start_time = "netflow.start",
     .end_time = "netflow.end",
     .src_addr = "src_ip",
     .dst_addr = "dest_ip",
     .src_port = "src_port",
     .dst_port = "dest_port",
     .icmp_type = "icmp_type",
     .icmp_code = "icmp_code",
     .protocol = "proto",
     .tcp_flags = "tcp.tcp_flags",
     .packets = "netflow.pkts",
     .bytes = "netflow.bytes",
     .exporter = "host",
     .event_type = "event_type",
     .flow_event_type = "netflow",
     .optional_keys = kSuricataOptionalKeys,
     .protocol_aliases = "ipip=94",
     .flag_notation = FlagNotation::kHexadecimal},
    {.name = "Suricata EVE",
     .signature = "timestamp event_type flow_id|stats.uptime|flow.bytes_toserver dest_ip|stats.uptime",
     .start_time = "flow.start",
     .end_time = "flow.end",
     .src_addr = "src_ip",
     .dst_addr = "dest_ip",
     .src_port = "src_port",
     .dst_port = "dest_port",
     .icmp_type = "icmp_type",
     .icmp_code = "icmp_code",
     .protocol = "proto",
     .tcp_flags = "tcp.tcp_flags",
     .packets = "flow.pkts_toserver+flow.pkts_toclient",
     .bytes = "flow.bytes_toserver+flow.bytes_toclient",
     .exporter = "host",
     .event_type = "event_type",
     .flow_event_type = "flow",
     .fallback_event_type = "netflow",
     .optional_keys = kSuricataOptionalKeys,
     .protocol_aliases = "ipip=94",
     .flag_notation = FlagNotation::kHexadecimal},
    {.name = "goflow2 2.x",
     .signature = "time_flow_start_ns|time_received_ns src_addr",
     .start_time = "time_flow_start_ns|time_received_ns",
     .end_time = "time_flow_end_ns",
     .src_addr = "src_addr",
     .dst_addr = "dst_addr",
     .src_port = "src_port",
     .dst_port = "dst_port",
     .icmp_type = "icmp_type",
     .icmp_code = "icmp_code",
     .protocol = "proto",
     .tcp_flags = "tcp_flags",
     .packets = "packets",
     .bytes = "bytes",
     .exporter = "sampler_address",
     .src_as = "src_as",
     .dst_as = "dst_as",
     .in_if = "in_if",
     .out_if = "out_if",
     .sampling_rate = "sampling_rate",
     .export_protocol = "type",
     .ethernet_type = "etype",
     .protocol_aliases = "ipip=94",
     .time_unit = TimeUnit::kNanoseconds,
     .default_packet_count = 1},
    {.name = "goflow2 1.x or Akvorado",
     .signature = "TimeFlowStartMs|TimeFlowStart|TimeReceived SrcAddr",
     .start_time = "TimeFlowStartMs|TimeFlowStart|TimeReceived",
     .end_time = "TimeFlowEndMs|TimeFlowEnd",
     .src_addr = "SrcAddr",
     .dst_addr = "DstAddr",
     .src_port = "SrcPort",
     .dst_port = "DstPort",
     .icmp_type = "IcmpType",
     .icmp_code = "IcmpCode",
     .protocol = "Proto",
     .tcp_flags = "TCPFlags",
     .packets = "Packets",
     .bytes = "Bytes",
     .exporter = "SamplerAddress|ExporterAddress",
     .src_as = "SrcAS",
     .dst_as = "DstAS",
     .in_if = "InIf",
     .out_if = "OutIf",
     .sampling_rate = "SamplingRate",
     .export_protocol = "Type",
     .ethernet_type = "Etype",
     .protocol_aliases = "ipip=94",
     .default_packet_count = 1,
     .has_base64_exporter = true},
    {.name = "cicflowmeter for Python",  // It writes seconds from version 0.3, and microseconds before.
     .signature = "=flow_duration =src_ip =totlen_fwd_pkts !flow_id",
     .start_time = "timestamp",
     .duration = "flow_duration",
     .src_addr = "src_ip",
     .dst_addr = "dst_ip",
     .src_port = "src_port",
     .dst_port = "dst_port",
     .protocol = "protocol",
     .packets = "tot_fwd_pkts+tot_bwd_pkts",
     .bytes = "totlen_fwd_pkts+totlen_bwd_pkts",
     .packet_rate = "flow_pkts_s",
     .has_local_times = true},
    {.name = "CICFlowMeter",
     .signature = "FlowDuration SourceIP|SrcIP",
     .start_time = "Timestamp",
     .duration = "Flow Duration",
     .src_addr = "Source IP|Src IP",
     .dst_addr = "Destination IP|Dst IP",
     .src_port = "Source Port|Src Port",
     .dst_port = "Destination Port|Dst Port",
     .protocol = "Protocol",
     .packets = "Tot Fwd Pkts+Tot Bwd Pkts|Total Fwd Packets+Total Backward Packets|Total Fwd Packet+Total Bwd packets",
     .bytes = "TotLen Fwd Pkts+TotLen Bwd Pkts|Total Length of Fwd Packets+Total Length of Bwd Packets|"
              "Total Length of Fwd Packet+Total Length of Bwd Packet",
     .duration_unit = TimeUnit::kMicroseconds,
     .date_order = DateOrder::kDayFirst,
     .has_local_times = true,
     .note = "CICFlowMeter counts payload bytes only, and a time without AM or PM may be 12 hours early"},
    {.name = "pmacct",
     .signature =
         "SRC_IP DST_IP PACKETS BYTES TIMESTAMP_START|STAMP_INSERTED|TIMESTAMP_MIN|TIMESTAMP_ARRIVAL|PEER_SRC_IP",
     .start_time = "TIMESTAMP_START|STAMP_INSERTED|TIMESTAMP_MIN|TIMESTAMP_ARRIVAL",
     .end_time = "TIMESTAMP_END",
     .src_addr = "SRC_IP",
     .dst_addr = "DST_IP",
     .src_port = "SRC_PORT",
     .dst_port = "DST_PORT",
     .protocol = "PROTOCOL",
     .tcp_flags = "TCP_FLAGS",
     .packets = "PACKETS",
     .bytes = "BYTES",
     .exporter = "PEER_SRC_IP",
     .src_as = "SRC_AS",
     .dst_as = "DST_AS",
     .in_if = "IN_IFACE",
     .out_if = "OUT_IFACE",
     .sampling_rate = "SAMPLING_RATE",
     .protocol_aliases = "ipip=94",
     .marker_prefixes = "--START|--END",
     .has_local_times = true},
    {.name = "pmacct JSON",
     .signature = "ip_src|purged_entries ip_dst|purged_entries packets|purged_entries bytes|purged_entries "
                  "purged_entries|timestamp_start|stamp_inserted|timestamp_min|timestamp_arrival|peer_ip_src",
     .start_time = "timestamp_start|stamp_inserted|timestamp_min|timestamp_arrival",
     .end_time = "timestamp_end",
     .src_addr = "ip_src",
     .dst_addr = "ip_dst",
     .src_port = "port_src",
     .dst_port = "port_dst",
     .protocol = "ip_proto",
     .tcp_flags = "tcp_flags",
     .packets = "packets",
     .bytes = "bytes",
     .exporter = "peer_ip_src",
     .src_as = "as_src",
     .dst_as = "as_dst",
     .in_if = "iface_in",
     .out_if = "iface_out",
     .sampling_rate = "sampling_rate",
     .status = "event_type",
     .empty_statuses = "purge_init|purge_close",
     .protocol_aliases = "ipip=94",
     .has_local_times = true},
    {.name = "Argus",
     .signature = "StartTime SrcAddr DstAddr TotBytes|SrcBytes",
     .start_time = "StartTime",
     .end_time = "LastTime",
     .duration = "Dur",
     .src_addr = "SrcAddr",
     .dst_addr = "DstAddr",
     .src_port = "Sport",
     .dst_port = "Dport",
     .protocol = "Proto",
     .tcp_flags = "State",
     .packets = "TotPkts|SrcPkts+DstPkts",
     .bytes = "TotBytes|SrcBytes+DstBytes",
     .exporter = "SrcId",
     .src_as = "sAS",
     .dst_as = "dAS",
     .protocol_aliases = "ipip=94|rtp=17|rtcp=17|udt=17",
     .ambiguous_protocols = "merit-inp|rsvp",
     .port_layout = PortLayout::kArgus,
     .flag_notation = FlagNotation::kArgusState,
     .has_local_times = true},
});

constexpr auto kOptionalFlowColumns = std::to_array<OptionalFlowColumn>({{"src_as", &FlowFormat::src_as},
                                                                         {"dst_as", &FlowFormat::dst_as},
                                                                         {"in_if", &FlowFormat::in_if},
                                                                         {"out_if", &FlowFormat::out_if}});

// Tests a file's field names against values of FlowFormat::signature.
class SignatureMatcher {
 public:
  explicit SignatureMatcher(std::span<const std::string> field_names)
      : field_names_(field_names),
        normalized_names_(std::from_range, field_names | std::views::transform(normalize_name)) {}

  bool operator()(std::string_view signature) const {
    const auto has_field = [&](auto range) {
      const std::string_view name(range);
      if (name.starts_with('=')) return std::ranges::contains(field_names_, name.substr(1));
      return normalized_names_.contains(normalize_name(name)) != name.starts_with('!');
    };
    const auto has_any_field = [&](auto list) { return std::ranges::any_of(std::views::split(list, '|'), has_field); };
    return std::ranges::all_of(std::views::split(signature, ' '), has_any_field);
  }

 private:
  std::span<const std::string> field_names_;
  std::set<std::string> normalized_names_;
};

}  // namespace

std::vector<std::string> split_names(std::string_view list, char separator) {
  return std::views::split(list, separator) | std::ranges::to<std::vector<std::string>>();
}

const FlowFormat* find_flow_format(std::span<const std::string> field_names) {
  const auto format = std::ranges::find_if(kFlowFormats, SignatureMatcher(field_names), &FlowFormat::signature);
  return format == kFlowFormats.end() ? nullptr : &*format;
}

const FlowFormat& get_zeek_format() {
  return *std::ranges::find(kFlowFormats, PortLayout::kZeek, &FlowFormat::port_layout);
}

bool is_pmacct_aggregate(std::span<const std::string> field_names) {
  static constexpr auto kSignatures = std::to_array<std::string_view>(
      {"=PACKETS =BYTES =SRC_IP|=DST_IP|=SRC_AS|=DST_AS|=PEER_SRC_IP|=IN_IFACE|=OUT_IFACE",
       "=packets =bytes =ip_src|=ip_dst|=as_src|=as_dst|=peer_ip_src|=iface_in|=iface_out"});
  return std::ranges::any_of(kSignatures, SignatureMatcher(field_names));
}

const OptionalFlowColumn* find_optional_flow_column(std::string_view name) {
  const auto column = std::ranges::find(kOptionalFlowColumns, name, &OptionalFlowColumn::name);
  return column == kOptionalFlowColumns.end() ? nullptr : &*column;
}

bool is_no_flows_message(std::string_view line) { return line == "No matching flows" || line == "No matched flows"; }

}  // namespace tercet
