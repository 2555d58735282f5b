#include "formats/input/readers.h"

#include <algorithm>
#include <array>

#include "base/text_encoding.h"
#include "formats/input/embedded_rows.h"
#include "formats/input/lldp_table.h"
#include "formats/input/log_pages.h"
#include "formats/input/row_types.h"
#include "formats/input/text_table.h"

namespace tercet {
namespace {

using namespace std::string_view_literals;

constexpr size_t kProbeSize = 4 * kKiB;

// Formats that cannot be read, by their first bytes.
constexpr auto kUnsupportedFormats = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"\x0c\xa5", "this is a binary nfcapd file; convert it with: nfdump -r FILE -o csv"},
    {"Date first seen ", "nfdump's default output rounds counters and shortens addresses; use: nfdump -r FILE -o csv"},
    {"Date flow start ", "nfdump's default output rounds counters and shortens addresses; use: nfdump -r FILE -o csv"},
    {"\xde\xad\xbe\xef", "this is a binary SiLK file; convert it with: rwcut FILE"},
    {"PK\x03\x04", "this is a ZIP archive or a spreadsheet; extract it, or save it as CSV"},
    {"BZh91AY", "the file is compressed with bzip2; pipe it in with: bzcat FILE | tercet ingest DATASET -"},
    {"\xfd"
     "7zXZ",
     "the file is compressed with xz; pipe it in with: xzcat FILE | tercet ingest DATASET -"},
});

// Recognizes the first binary record of gensort, and any of its ASCII records.
bool is_gensort_record(std::string_view head) {
  return head.starts_with("JimGrayRIP") ||
         (head.size() >= 100 && head.substr(10, 2) == "  " && head.find_first_not_of("0123456789ABCDEF", 12) == 44 &&
          head.substr(44, 2) == "  " && head.substr(98, 2) == "\r\n");
}

bool is_raw_schema(const std::optional<Schema>& schema) {
  return schema && std::ranges::all_of(list_original_columns(*schema),
                                       [](const Column& column) { return column.type.kind == TypeKind::kBytes; });
}

// Returns "text" for any text format.
std::string_view detect_format(const Path& path, std::string_view head, const InputOptions& options) {
  const Path extension = path.extension();
  if (is_gensort_record(head) || extension == ".raw") return "raw";
  if (head.starts_with("PAR1\x15") || extension == ".parquet") return "parquet";
  if (head.starts_with("\xff\xff\xff\xff") || head.starts_with("ARROW1\0"sv)) return "arrow";
  if (is_raw_schema(options.schema) && head.contains('\0') && extension != ".csv") return "raw";
  if (head.starts_with(kByteOrderMark)) head.remove_prefix(kByteOrderMark.size());
  const std::string_view text = trim_spaces(head);
  for (const auto& [magic, advice] : kUnsupportedFormats) {
    check_input(!head.starts_with(magic) && !text.starts_with(magic), "{}", advice);
  }
  if (head.starts_with("PAR1") && head.contains('\0')) return "parquet";
  return "text";
}

// Consumes a byte order mark and the lines of --skip-lines. Throws unless the file starts as UTF-8 text does, or
// with the mark of UTF-16.
void skip_text_prefix(ByteStream& stream, const InputOptions& options) {
  // The mark of UTF-32LE starts with that of UTF-16LE.
  if (stream.peek_bytes(2) == "\xff\xfe" && stream.peek_bytes(4) != "\xff\xfe\0\0"sv) {
    stream.decode_utf16(std::endian::little);
  } else if (stream.peek_bytes(2) == "\xfe\xff") {
    stream.decode_utf16(std::endian::big);
  }
  const std::string_view head = trim_spaces(stream.peek_bytes(kProbeSize));
  check_input(!head.starts_with("\0\0\0\0"sv),
              "the file starts with NUL bytes, from damage or from logrotate's copytruncate; store the rest with: "
              "tr -d '\\0' < FILE | tercet ingest DATASET -");
  // The line ending of UTF-16 has two bytes.
  const std::string_view first_line = head.substr(0, std::min(head.find_first_of("\r\n"), head.size()) + 2);
  check_input(!first_line.contains('\0'),
              "the file is neither UTF-8 text nor in a recognized binary format (Sort Benchmark records need --format "
              "gensort){}",
              get_encoding_advice(first_line));
  const bool is_blank = head.empty();
  if (stream.peek_bytes(kByteOrderMark.size()) == kByteOrderMark) stream.skip_bytes(kByteOrderMark.size());
  if (options.skipped_line_count && !is_blank)
    stream.skip_lines(*options.skipped_line_count, detect_line_end(stream.peek_bytes(kHeadSize)));
}

std::string_view detect_text_format(const Path& path, std::string_view head) {
  const Path extension = path.extension();
  const std::string_view text = trim_spaces(head);
  if (is_lldp_output(text)) return "lldp";
  const std::string_view first_element = trim_spaces(text.substr(text.starts_with('[') ? 1 : 0));
  const bool is_json =
      first_element.starts_with('{') || (text.starts_with('[') && first_element.find_first_of("[]") == 0);
  return is_json || extension == ".json" || extension == ".jsonl" || extension == ".ndjson" ? "json" : "csv";
}

class EmptyTable final : public Table {
 public:
  explicit EmptyTable(bool is_collector_output) {
    format_name = "no rows";
    is_empty = true;
    is_empty_interval = is_collector_output;
  }

  size_t get_stream_count() const override { return 0; }
  ChunkStream open_stream(size_t /*stream_index*/) override { return {}; }

 private:
  FieldBatch read_first_rows() override { return {}; }
};

std::unique_ptr<Table> open_embedded_table(const EmbeddedRows& rows) {
  if (!rows.stream) return std::make_unique<EmptyTable>(/*is_collector_output=*/true);
  auto table = open_delimited_table(rows.stream, {}, [&](std::string_view /*head*/) { return rows.layout; });
  table->format_name += format_text(" in \"{}\"", rows.field_name);
  return table;
}

std::unique_ptr<Table> open_content(const std::shared_ptr<ByteStream>& stream, const InputFile& file,
                                    const InputOptions& options, const HeaderPredicate& is_known_header,
                                    std::atomic<uint64_t>& progress_bytes, DeviceNameRegistry& device_names) {
  std::string_view format = options.format;
  if (format.empty()) format = detect_format(file.path, stream->peek_bytes(kProbeSize), options);
  if (format == "gensort" || format == "raw") {
    if (file.export_schema && is_raw_schema(*file.export_schema)) return open_raw_table(stream, *file.export_schema);
    const Schema gensort_schema{{{"key", {TypeKind::kBytes, 10}}, {"value", {TypeKind::kBytes, 90}}}};
    return open_raw_table(stream, is_raw_schema(options.schema)
                                      ? options.schema->make_earlier_schema(options.schema->get_original_column_count())
                                      : gensort_schema);
  }
  if (format != "parquet" && format != "arrow") skip_text_prefix(*stream, options);
  if (format == "text") format = detect_text_format(file.path, stream->peek_bytes(kHeadSize));
  const std::string_view head = stream->peek_bytes(kProbeSize);
  if (head.size() < kProbeSize) {
    const std::string_view content = trim_spaces(head);
    check_input(!content.empty() || file.may_be_empty || stream->is_compressed(), "the file is empty");
    if (content.empty()) return std::make_unique<EmptyTable>(/*is_collector_output=*/false);
  }
  if (format == "parquet") return open_parquet_table(*stream, options, progress_bytes);
  if (format == "arrow") return open_ipc_table(stream);
  if (format == "lldp") return open_lldp_table(*stream, options, device_names);
  if (is_empty_interval(*stream)) return std::make_unique<EmptyTable>(/*is_collector_output=*/true);
  if (const auto rows = format == "json" ? extract_json_rows(*stream, file, options) : std::nullopt)
    return open_embedded_table(*rows);
  const auto detect_layout = [&](std::string_view text) { return detect_text_layout(text, options, is_known_header); };
  std::string zeek_log_name = find_zeek_log_name(stream->peek_bytes(kProbeSize));
  auto table =
      format == "json" ? open_json_table(stream, options) : open_delimited_table(stream, options, detect_layout);
  table->zeek_log_name = std::move(zeek_log_name);
  constexpr double kTypicalCompressionRatio = 5;
  if (stream->is_compressed()) *table->estimated_row_size /= kTypicalCompressionRatio;
  return table;
}

}  // namespace

std::unique_ptr<Table> open_table(const InputFile& file, const InputOptions& options,
                                  const HeaderPredicate& is_known_header, std::atomic<uint64_t>& progress_bytes,
                                  DeviceNameRegistry& device_names) {
  const auto is_known_with_partitions = [&](std::span<const std::string> header) {
    std::vector<std::string> names(std::from_range, header);
    for (const PartitionField& field : file.partition_fields) names.push_back(field.name);
    return is_known_header(names);
  };
  const bool is_raw_part = file.export_schema && file.path.ends_with(".raw");  // It can start with any bytes.
  const auto stream = ByteStream::open_path(file.canonical_path.empty() ? file.path : file.canonical_path,
                                            progress_bytes, !is_raw_part);
  std::unique_ptr<Table> table =
      open_content(stream, file, options, is_known_with_partitions, progress_bytes, device_names);
  table->decompressor_size = stream->get_decompressor_size();
  if (const auto rows = file.export_schema ? std::nullopt : extract_table_rows(*table, file, options))
    table = open_embedded_table(*rows);
  for (const PartitionField& field : file.partition_fields) table->add_constant_field(field);
  if (file.table_version && !file.table_version->column_names.empty()) {
    for (size_t index = 0; index < table->stored_field_count; ++index) {
      const auto is_same_name = [&](const std::string& name) {
        return equals_ignoring_case(name, table->field_names[index]);
      };
      if (std::ranges::none_of(file.table_version->column_names, is_same_name))
        table->undeclared_field_indexes.insert(index);
    }
  }
  table->file_name = Path(file.path).filename();
  table->is_export_part = file.export_schema != nullptr;
  return table;
}

}  // namespace tercet
