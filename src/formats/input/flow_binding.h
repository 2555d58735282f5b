// Binds the columns of a schema to the fields of a collector's file.
#pragma once

#include "formats/input/duration_units.h"
#include "formats/input/sampling_rate.h"

namespace tercet {

// The words of a `flow` record, without its sign.
enum FlowWord : uint8_t {
  kStartTime,
  kDuration,
  kSrcAddr,
  kDstAddr = 4,
  kSrcPort = 6,
  kDstPort,
  kProtocol,
  kTcpFlags,
  kPacketCount,
  kByteCount,
  kExporterId,
  kFlowWordCount
};

// The field indexes of a FlowFormat list: alternatives, each a sum.
using FieldList = std::vector<std::vector<size_t>>;

// A list is empty if the file lacks its fields, or if the schema does not need them.
struct FlowFields {
  FieldList start_time, end_time, duration, src_addr, dst_addr, src_port, dst_port, icmp_type, icmp_code, protocol,
      tcp_flags, packets, bytes, exporter, export_protocol, ethernet_type, packet_rate, event_type, status;
};

enum class Conversion : uint8_t {
  kNone,      // The field as written.
  kCast,      // A column of `flow`, in another type.
  kTime,      // These four read the field as start_time,
  kProtocol,  // protocol,
  kTcpFlags,  // tcp_flags,
  kCounter,   // or packets and bytes are read.
};

// A column that `flow` lacks, or has with another type.
struct ExtraColumn {
  ColumnType type;
  size_t first_word = 0;
  FieldList fields;
  Conversion conversion = Conversion::kNone;
  TypeKind flow_kind = TypeKind::kU64;  // The source of a kCast.
  size_t flow_word = 0;
  std::vector<Word> default_value;  // Of an added column, for a row whose field is unset.
};

enum class KeyKind : uint8_t {
  kRequired,  // Every record has it.
  kOptional,  // The collector omits it if it is unset or not configured.
  kUnknown,   // It is optional if any record of the file has it.
  kNumber,    // No string. Its collector writes zeros too, so a record without it may have lost a value other than 0.
};

// The JSON key of a column that would store a default value without it.
struct CheckedKey {
  std::string name;
  std::string column_name;
  FieldList fields;
  KeyKind kind = KeyKind::kOptional;
};

struct FlowBinding {
  FlowFormat format;  // Adjusted for --map.
  FlowFields fields;
  std::vector<std::pair<uint32_t, uint32_t>> copied_words;  // A word of the schema, and its FlowWord.
  std::vector<std::pair<uint32_t, Word>> constant_words;    // A word of the schema, and its value.
  std::vector<ExtraColumn> extra_columns;
  std::vector<ColumnField> unconverted_columns;     // The extra_columns with Conversion::kNone.
  std::vector<std::optional<TimeUnit>> time_units;  // By field index. Only the collector's own fields have one.
  std::optional<size_t> sign_field;
  std::vector<CheckedKey> checked_keys;
  SamplingRule sampling;
  // If only the notation of this time tells the file from an export: a row's rate is undecided if it has a UTC offset.
  FieldList output_time;
  bool has_output_fields = false;  // Without an option for the rate, an export of the schema has the file's fields.
  int64_t max_duration = INT64_MAX;
  bool clamps_duration = false;
  std::optional<bool> pads_ipv4_exporters = false;  // See InputOptions.
  // False for a schema without addresses and counters, which also takes the rows that are not flows.
  bool selects_flows = false;
  MappingDescription description;
};

// Selects the fields of `table` that `schema` needs. Throws kInvalidInput if a required one is missing.
FlowBinding bind_flow_columns(Table& table, const FlowFormat& format, const Schema& schema,
                              const InputOptions& options);

}  // namespace tercet
