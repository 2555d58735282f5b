// Turns a table's rows into records of a schema.
#pragma once

#include <set>

#include "formats/input/exporter_registry.h"
#include "formats/input/field_parser.h"
#include "formats/input/flow_formats.h"
#include "formats/input/table.h"
#include "record/block.h"

namespace tercet {

struct MappingDescription {
  std::string format_name;
  std::vector<std::pair<std::string, std::string>> column_sources;  // Each column, and where its value comes from.
  std::set<std::string> notes;                                      // Assumptions that the user should know.
  bool has_sampled_counters = false;  // The file has a sampling rate, and a column that it applies to.
};

class ConnectionRegistry;
class EventTypeRegistry;

// One thread's state while it maps the rows of one file.
struct MappingContext {
  ChunkContext& chunk;
  FieldParser parser;
  ExporterCache exporters;
  EventTypeRegistry& event_types;
  ConnectionRegistry& connections;
};

// Thread-safe. It does not refer to its table after construction.
class RecordMapper {
 public:
  virtual ~RecordMapper() = default;
  // Appends the records of rows [begin, end) of the context's batch to `block`, which has room for them. The ranges of
  // a batch are passed in order.
  virtual void map_rows(MappingContext& context, size_t begin, size_t end, Block& block) = 0;
  // Runs after the last row. Throws if the file contradicts its own totals.
  virtual void finish_file() {}

  MappingDescription description;
  ValueOptions value_options;  // For the parser of this file.
};

// Selects the fields of `table` that `schema` needs. Throws kInvalidInput if a column has no field.
std::unique_ptr<RecordMapper> create_mapper(Table& table, const Schema& schema, const InputOptions& options);

// Returns true if `field_names` provides every column of `schema`, by name or through `options`.
bool has_all_columns(std::span<const std::string> field_names, const Schema& schema, const InputOptions& options);

const Schema& get_flow_schema();

struct DeviceNames {
  std::array<std::string_view, 2> names;
  bool is_specific = false;  // Only the two ends of a link have these names.
};

inline constexpr auto kDeviceNames = std::to_array<DeviceNames>({
    {.names = {"src_device", "dst_device"}, .is_specific = true},
    {.names = {"StartDevice", "EndDevice"}, .is_specific = true},
    {.names = {"local_device", "remote_device"}, .is_specific = true},
    {.names = {"FromNodeId", "ToNodeId"}, .is_specific = true},
    {.names = {"source", "target"}},
    {.names = {"src", "dst"}},
    {.names = {"from", "to"}},
    {.names = {"local", "remote"}},
    {.names = {"column1", "column2"}},
});

// Returns the indexes of the two ends of a link, if `schema` is that of links.
std::optional<std::array<size_t, 2>> find_device_columns(const Schema& schema);

// Returns the built-in schema that `table` matches, or else one that fits its first rows.
Schema infer_schema(Table& table, const InputOptions& options);
// Returns `schema` with a column for each of the options' kept fields that it lacks.
Schema add_kept_columns(Schema schema, Table& table, const InputOptions& options);

// Maps each column from one field or constant.
std::unique_ptr<RecordMapper> create_column_mapper(Table& table, const Schema& schema, const InputOptions& options);
// The same for links, whose ends are the `device_columns`.
std::unique_ptr<RecordMapper> create_link_mapper(Table& table, const Schema& schema,
                                                 std::array<size_t, 2> device_columns, const InputOptions& options);
// Converts a flow collector's fields, for `flow` or any other schema.
std::unique_ptr<RecordMapper> create_flow_mapper(Table& table, const FlowFormat& format, const Schema& schema,
                                                 const InputOptions& options);

// Shared by the mappers:

inline constexpr std::string_view kLongDurationMessage =
    "the flow lasts longer than a u32 duration_ms holds, 4294967295 (49.7 days); pass --clamp-duration to store that "
    "maximum, or create the dataset with a --schema in which duration_ms is u64";

// Returns the options for one file's values. Without --timezone, `has_utc_times` overrides the dataset's zone.
ValueOptions resolve_value_options(const InputOptions& options, bool has_utc_times);
std::string describe_unstored_fields(const std::vector<std::string>& field_names);
// Adds a note for the fields that are not selected. JSON reports its keys while it is decoded.
void note_unstored_fields(const Table& table, MappingDescription& description);
// Selects the field that --map names. Throws if the table lacks it.
size_t select_mapped_field(Table& table, const std::string& column_name, const std::string& field_name);
// Returns the words of a --set value.
std::vector<Word> parse_constant(const Column& column, const std::string& text, const InputOptions& options);
// Selects the field that holds the sign, if any.
std::optional<size_t> select_sign_field(Table& table, const InputOptions& options);
// Returns the sign word for `text`; an absent JSON key is +1. A field that --map names may also hold up or down.
Word parse_sign(std::string_view text, const InputOptions& options);
// Returns the sign word of a file without a sign field.
Word get_default_sign(const InputOptions& options);
// Throws kInvalidInput naming the row, field and value.
[[noreturn]] void reject_field(const FieldBatch& batch, size_t row, std::string_view field_name, std::string_view text,
                               std::string_view reason);

}  // namespace tercet
