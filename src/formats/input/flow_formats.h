// The fields that flow collectors write, and their meaning in the `flow` schema.
#pragma once

#include "formats/input/options.h"

namespace tercet {

// Where a collector writes ICMP's type and code. They are stored as dst_port = type * 256 + code.
enum class PortLayout : uint8_t {
  kNetFlow,  // In dst_port, as that number or as "3.13", or else in the fields icmp_type and icmp_code.
  kZeek,     // The type in src_port. dst_port has the code, or the type of the matching request or reply.
  kArgus,    // code * 256 + type in src_port, but for ICMPv6 one in each port. IPsec's SPI is in dst_port.
};

enum class FlagNotation : uint8_t {
  kDecimalOrLetters,
  kHexadecimal,
  kArgusState,  // "SPA_FA", or a state's name, which has no underscore.
};

// Each field list is of the form "a|b+c": the first alternative that has a value in the row, and there the sum of b and
// c. Names are compared after normalize_name, and "a.b" is also the key b of the JSON object a. A column without a
// field is 0.
struct FlowFormat {
  std::string_view name;
  // Space-separated lists that a header must all match. "=a" matches only that spelling, and "!a" the absence of a.
  std::string_view signature;
  std::string_view start_time;
  std::string_view end_time;
  std::string_view duration;  // Takes precedence over end_time.
  std::string_view src_addr;
  std::string_view dst_addr;
  std::string_view src_port;
  std::string_view dst_port;
  std::string_view icmp_type;
  std::string_view icmp_code;
  std::string_view protocol;
  std::string_view tcp_flags;
  std::string_view packets;
  std::string_view bytes;
  std::string_view exporter;
  std::string_view src_as;
  std::string_view dst_as;
  std::string_view in_if;
  std::string_view out_if;
  std::string_view sampling_rate;    // Only for collectors whose counters are not yet scaled.
  std::string_view export_protocol;  // If it is NetFlow v5, the top two bits of sampling_rate are the sampling mode.
  std::string_view ethernet_type;    // If it is IPv4, an address may be in the first 4 of 16 bytes.
  std::string_view packet_rate;      // Per second. It shows whether duration is in microseconds after all.
  std::string_view event_type;       // A row is a flow only if this equals flow_event_type.
  std::string_view flow_event_type;
  std::string_view fallback_event_type;  // A file whose only flows are events of this type is an error.
  std::string_view status;               // A row without bytes is skipped if this is one of empty_statuses.
  std::string_view empty_statuses;
  std::string_view row_type;             // The exact names of the field with a row's type. See row_types.h.
  std::string_view flow_row_type;        // If it is set, every type but this and interim_row_types is undecided.
  std::string_view interim_row_types;    // They have running counters, and are skipped.
  std::string_view undecided_row_types;  // They need --store-type or --skip-type, if they have bytes.
  std::string_view repeated_rows;        // Describes the rows that an undecided type can repeat.
  std::string_view connection_id;        // See connection_registry.h.
  std::string_view connection_state;     // Zeek's conn_state.
  std::string_view required_keys;        // In JSON, a file has each in all records or in none.
  std::string_view optional_keys;        // In JSON, they are omitted if unset, so a whole file can lack them.
  std::string_view protocol_aliases;     // "name=number|...", which take precedence over find_protocol_number.
  std::string_view ambiguous_protocols;  // Names that the collector gives to several protocols.
  std::string_view marker_prefixes;      // Of lines that the collector writes between its rows.
  std::optional<TimeUnit> time_unit;     // By default, it follows from a time's magnitude.
  TimeUnit duration_unit = TimeUnit::kSeconds;
  std::optional<DateOrder> date_order;
  PortLayout port_layout = PortLayout::kNetFlow;
  FlagNotation flag_notation = FlagNotation::kDecimalOrLetters;
  uint64_t default_packet_count = 0;
  bool has_paired_byte_counts = false;  // A file has the second field of bytes in all records or in none.
  bool has_out_counters = false;        // The second fields of packets and bytes can repeat the first.
  bool has_reporter_types = false;      // A row's type is the end of the connection that reported it.
  bool omits_unset_keys = false;        // In JSON. A format with optional_keys does so too.
  bool has_local_times = false;
  bool has_utc_times = false;         // Although they are written without an offset.
  bool has_dotted_icmp_port = false;  // dst_port is written as TYPE.CODE.
  bool has_base64_exporter = false;
  bool has_summary_trailer = false;
  bool has_close_line = false;
  std::string_view note;  // Shown to the user.
};

// A u32 column that --keep can add to `flow`, under one name for all collectors.
struct OptionalFlowColumn {
  std::string_view name;
  std::string_view FlowFormat::* fields;
};

// Returns the column of that name, or null.
const OptionalFlowColumn* find_optional_flow_column(std::string_view name);

// Returns the format that has these fields, or null.
const FlowFormat* find_flow_format(std::span<const std::string> field_names);

const FlowFormat& get_zeek_format();

// Returns true for pmacct's output under any aggregation, also one that has too few fields for find_flow_format.
bool is_pmacct_aggregate(std::span<const std::string> field_names);

// Returns true for the line that nfdump prints, in every format, for an interval without flows.
bool is_no_flows_message(std::string_view line);

std::vector<std::string> split_names(std::string_view list, char separator);

}  // namespace tercet
