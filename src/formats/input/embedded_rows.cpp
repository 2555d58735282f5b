#include "formats/input/embedded_rows.h"

#include <algorithm>
#include <ranges>
#include <sstream>

#include "formats/input/flow_formats.h"
#include "formats/input/headerless_layouts.h"
#include "formats/input/log_pages.h"
#include "formats/input/mapper.h"

namespace tercet {
namespace {

constexpr size_t kBufferSize = 64 * kKiB;
constexpr size_t kMaxPendingSize = 16 * kMiB;  // Of the rows whose prefix may follow them.
constexpr size_t kMaxDepth = 64;
constexpr size_t kProbeSize = 16 * kKiB;

struct RowContainer {
  std::string_view field_name;  // At any depth. Its value is a row, or an array of rows.
  char separator = ' ';
  std::string_view prefix_keys;  // An enclosing object's value for one of these keys becomes each row's first field.
  std::string_view list_keys;    // Of the arrays that enclose the rows.
  std::string_view markers;      // Texts that identify a file whose start has such an array but no row.
};

// CloudWatch Logs: the console, Logs Insights, `aws logs` and subscriptions.
constexpr RowContainer kLogEvents = {
    .field_name = "message", .list_keys = "events|logEvents", .markers = kControlMessage};
constexpr WordList kLogEventFieldNames = {"timestamp",     "message",       "log", "logstream",
                                          "logstreamname", "ingestiontime", "ptr"};
// Keys of an event, after normalize_name, whose values cannot be a record.
constexpr WordList kMetadataKeys = {"timestamp", "ingestiontime", "logstream", "logstreamname", "eventid",
                                    "id",        "ptr",           "requestid"};
constexpr RowContainer kAzureTuples = {.field_name = "flowTuples",
                                       .separator = ',',
                                       .prefix_keys = "mac|macAddress",
                                       .list_keys = "flows|flowTuples",
                                       .markers = R"("flowTuples"|"FlowLogFlowEvent"|"NetworkSecurityGroupFlowEvent")"};

bool is_collector_row(const RowContainer& container, std::string_view row) {
  return !find_default_field_names(split_names(trim_spaces(row), container.separator)).empty();
}

// A schema with neither of these columns is not meant for the rows' fields.
bool expects_flows(const InputOptions& options) {
  return !options.schema || options.schema->find_column("bytes") || options.schema->find_column("src_addr");
}

std::string get_sign_field_name(const InputOptions& options) {
  const auto mapped = options.field_names.find("sign");
  return mapped == options.field_names.end() ? "sign" : mapped->second;
}

// Writes each row after its sign.
class RowSpool {
 public:
  RowSpool(const RowContainer& container, const InputFile& file, const InputOptions& options)
      : container_(container), options_(options) {
    for (const auto& [name, value, is_logged, is_string] : file.partition_fields) {
      if (normalize_name(name) == normalize_name(sign_name_))
        directory_sign_ = value ? std::string_view(*value) : kNullText;
    }
  }

  // `sign` has a null data pointer if the row has none.
  void append_row(std::string_view row, std::string_view sign) {
    row = trim_spaces(row);
    if (row.starts_with(kControlMessage)) return;
    if (!row.empty()) {
      if (first_row_.empty()) first_row_ = row;
      if (sign.data() == nullptr) sign = directory_sign_;
      check_input(sign.data() != nullptr || !options_.field_names.contains("sign"),
                  "a row in \"{}\" has no field \"{}\" beside it", container_.field_name, sign_name_);
      const bool is_positive = parse_sign(sign, options_) == parse_sign("1", options_);
      buffer_.append(is_positive ? "1" : "-1") += container_.separator;
    }
    buffer_.append(row) += '\n';
    if (buffer_.size() >= kBufferSize) flush_buffer();
  }

  EmbeddedRows finish_rows() {
    flush_buffer();
    TextLayout layout{.dialect = {.separator = container_.separator, .has_quotes = false, .is_padded = true}};
    const std::vector<std::string> values = split_names(first_row_, container_.separator);
    layout.field_names = find_default_field_names(values);
    check_input(first_row_.empty() || !layout.field_names.empty(),
                "the rows in \"{}\" have {} fields in an unknown layout", container_.field_name, values.size());
    layout.field_names.insert(layout.field_names.begin(), sign_name_);
    return {container_.field_name, std::move(layout),
            first_row_.empty() ? nullptr : ByteStream::open_temporary(std::move(file_))};
  }

 private:
  void flush_buffer() {
    file_.write_at(size_, view_bytes(buffer_));
    size_ += buffer_.size();
    buffer_.clear();
  }

  const RowContainer& container_;
  const InputOptions& options_;
  std::string sign_name_ = get_sign_field_name(options_);
  std::string_view directory_sign_;
  std::string first_row_;
  File file_ = File::create_temporary(std::filesystem::temp_directory_path());
  uint64_t size_ = 0;
  std::string buffer_;
};

class StreamBuffer final : public std::streambuf {
 public:
  explicit StreamBuffer(ByteStream& stream) : stream_(stream), buffer_(kBufferSize, '\0') {}

 protected:
  int_type underflow() override {
    setg(buffer_.data(), buffer_.data(), buffer_.data() + stream_.read_bytes(buffer_.data(), buffer_.size()));
    return gptr() == egptr() ? traits_type::eof() : traits_type::to_int_type(*gptr());
  }

 private:
  ByteStream& stream_;
  std::string buffer_;
};

// Finds the rows in documents of any size, which simdjson would need in memory whole.
class RowVisitor final : public Json::json_sax_t {
 public:
  using RowConsumer = std::function<void(std::string_view row, std::string_view sign)>;

  RowVisitor(const RowContainer& container, const InputOptions& options, RowConsumer consume_row)
      : container_(container),
        sign_key_(normalize_name(get_sign_field_name(options))),
        list_keys_(split_names(container.list_keys, '|')),
        prefix_keys_(split_names(container.prefix_keys, '|')),
        consume_row_(std::move(consume_row)) {}

  std::string error_message;
  bool has_list = false;
  size_t other_document_count = 0;  // Outermost objects that have values, but neither rows nor a list of rows.

  bool start_object(size_t /*size*/) override {
    check_input(objects_.size() < kMaxDepth, "the JSON objects are nested more than {} deep", kMaxDepth);
    objects_.push_back({.first_row_index = pending_rows_.size()});
    return true;
  }

  bool key(std::string& name) override {
    objects_.back().key = name.starts_with('@') ? name.substr(1) : name;
    return true;
  }

  bool string(std::string& text) override {
    read_value(text);
    if (objects_.empty()) return true;
    Object& object = objects_.back();
    if (std::ranges::contains(prefix_keys_, object.key)) object.prefix = text;
    if (object.key != container_.field_name) return true;
    objects_.front().is_container = true;
    pending_size_ += text.size();
    pending_rows_.push_back(text);
    if (pending_size_ > kMaxPendingSize) flush_rows();
    return true;
  }

  bool end_object() override {
    const Object& object = objects_.back();
    if (prefix_keys_.empty() || !object.prefix.empty() || objects_.size() == 1) flush_rows(object.first_row_index);
    check_input(!object.sign || pending_rows_.size() <= object.first_row_index,
                "the sign of \"{}\" must be in the object that has {}, or around it", container_.field_name,
                container_.prefix_keys);
    if (objects_.size() == 1 && !object.is_container) {
      if (object.has_value) {
        ++other_document_count;
      } else if (object.has_metadata) {
        consume_row_("", {});  // Counted as a blank row.
      }
    }
    objects_.pop_back();
    return true;
  }

  bool parse_error(size_t /*offset*/, const std::string& /*token*/, const Json::exception& error) override {
    flush_rows();
    error_message = error.what();
    return false;
  }

  bool null() override { return read_value(kNullText); }
  bool boolean(bool value) override { return read_value(value ? "true" : "false"); }
  bool number_integer(int64_t value) override { return read_value(std::to_string(value)); }
  bool number_unsigned(uint64_t value) override { return read_value(std::to_string(value)); }
  bool number_float(double /*value*/, const std::string& text) override { return read_value(text); }
  bool binary(Json::binary_t& /*value*/) override { return true; }
  bool end_array() override { return true; }

  bool start_array(size_t /*size*/) override {
    if (!objects_.empty() && std::ranges::contains(list_keys_, objects_.back().key)) {
      has_list = objects_.front().is_container = true;
    }
    return true;
  }

 private:
  struct Object {
    size_t first_row_index = 0;  // The earlier pending rows are not inside this object.
    std::string key;             // Of the member being read.
    std::string prefix;
    std::optional<std::string> sign;
    bool has_flushed_row = false;
    // The remaining fields are kept only for an outermost object, and include the objects in it.
    bool has_metadata = false;  // A null, or a value of a paging key or one of kMetadataKeys.
    bool has_value = false;     // Any other value.
    bool is_container = false;
  };

  bool read_value(std::string_view text) {
    if (objects_.empty()) return true;
    Object& object = objects_.back();
    const std::string normalized_key = normalize_name(object.key);
    const bool is_metadata = is_null(text) || contains_word(kMetadataKeys, normalized_key) ||
                             (!objects_.front().is_container && is_paging_key(objects_.front().key));
    (is_metadata ? objects_.front().has_metadata : objects_.front().has_value) = true;
    if (normalized_key != sign_key_) return true;
    check_input(!object.has_flushed_row, "the key \"{}\" must precede the objects with the rows that it applies to",
                object.key);
    object.sign = text;
    return true;
  }

  void flush_rows(size_t first_index = 0) {
    if (first_index >= pending_rows_.size()) return;
    std::string prefix = "-";
    std::string_view sign;
    for (Object& object : objects_) {
      if (!object.prefix.empty()) prefix = object.prefix;
      if (object.sign) sign = *object.sign;
      object.has_flushed_row = true;
      object.first_row_index = std::min(object.first_row_index, first_index);
    }
    prefix = prefix_keys_.empty() ? "" : prefix + container_.separator;
    for (const std::string& row : std::span(pending_rows_).subspan(first_index)) {
      consume_row_(prefix + row, sign);
      pending_size_ -= row.size();
    }
    pending_rows_.resize(first_index);
  }

  const RowContainer& container_;
  std::string sign_key_;
  std::vector<std::string> list_keys_;
  std::vector<std::string> prefix_keys_;
  RowConsumer consume_row_;
  std::vector<Object> objects_;  // Open ones, outermost first.
  std::vector<std::string> pending_rows_;
  size_t pending_size_ = 0;
};

bool has_rows(const RowContainer& container, const InputOptions& options, std::string_view head) {
  const bool has_marker =
      std::ranges::any_of(split_names(container.markers, '|'), [&](const auto& text) { return head.contains(text); });
  bool has_row = false;
  RowVisitor visitor(container, options, [&](std::string_view row, std::string_view /*sign*/) {
    has_row = has_row || is_collector_row(container, row);
  });
  std::istringstream input{std::string(has_marker || head.contains(container.field_name) ? head : "")};
  while (Json::sax_parse(input, &visitor, Json::input_format_t::json, /*strict=*/false) && !has_row) {
  }
  return has_row || (has_marker && visitor.has_list);
}

}  // namespace

std::optional<EmbeddedRows> extract_json_rows(ByteStream& stream, const InputFile& file, const InputOptions& options) {
  for (const RowContainer* container : {&kAzureTuples, &kLogEvents}) {
    if (!expects_flows(options) || !has_rows(*container, options, peek_after_empty_pages(stream, kProbeSize))) continue;
    RowSpool spool(*container, file, options);
    RowVisitor visitor(*container, options, std::bind_front(&RowSpool::append_row, &spool));
    StreamBuffer buffer(stream);
    std::istream input(&buffer);
    input.exceptions(std::ios::badbit);  // Passes on the errors of `stream`.
    while (visitor.error_message.empty() && !(input >> std::ws).eof()) {
      Json::sax_parse(input, &visitor, Json::input_format_t::json, /*strict=*/false);
    }
    const bool is_truncated = buffer.sgetc() == std::streambuf::traits_type::eof();
    check_input(visitor.error_message.empty() || (is_truncated && options.allows_truncation),
                "invalid or truncated JSON ({:.300})", visitor.error_message);
    check_input(visitor.other_document_count == 0,
                "{} JSON objects have no rows in \"{}\", unlike the others; ingest them as a separate file",
                visitor.other_document_count, container->field_name);
    return spool.finish_rows();
  }
  return std::nullopt;
}

std::shared_ptr<ByteStream> unwrap_json_records(std::shared_ptr<ByteStream> stream, const InputOptions& options) {
  const std::string_view head = peek_after_empty_pages(*stream, kProbeSize);
  // The list precedes the keys of its first entry.
  const size_t list_offset = head.find(R"("entries")");
  const bool has_pages = expects_flows(options) && head.contains(R"("bytes_sent")") &&
                         head.contains(R"("jsonPayload")") && list_offset < head.find(R"("jsonPayload")");
  return has_pages ? extract_log_entries(*stream) : std::move(stream);
}

std::optional<EmbeddedRows> extract_table_rows(Table& table, const InputFile& file, const InputOptions& options) {
  const std::vector<size_t> indexes = match_field_name(table.field_names, kLogEvents.field_name);
  if (indexes.size() != 1 || !expects_flows(options)) return std::nullopt;
  const auto is_event_field = [](const std::string& name) {
    return contains_word(kLogEventFieldNames, normalize_name(name));
  };
  if (table.is_empty && table.has_field("timestamp") && std::ranges::all_of(table.field_names, is_event_field))
    return EmbeddedRows{};
  FieldBatch sample = table.read_sample();
  constexpr size_t kProbeRowCount = 10;
  const auto is_row = [](std::string_view text) { return is_collector_row(kLogEvents, text); };
  if (!sample.has_texts(indexes[0]) ||
      std::ranges::none_of(sample.get_texts(indexes[0]) | std::views::take(kProbeRowCount), is_row)) {
    return std::nullopt;
  }
  table.is_field_selected[indexes[0]] = true;
  // Without the field, RowSpool takes the sign from a directory.
  const auto sign_index =
      options.constants.contains("sign") ? std::nullopt : table.select_field(get_sign_field_name(options));
  RowSpool spool(kLogEvents, file, options);
  ChunkContext context;
  context.consume_batch = [&] {
    for (const auto [index, row] : std::views::enumerate(context.batch.get_texts(indexes[0]))) {
      spool.append_row(row, sign_index ? context.batch.get_texts(*sign_index)[index] : std::string_view());
    }
  };
  for (size_t index = 0; index < table.get_stream_count(); ++index) {
    ChunkStream read_chunk = table.open_stream(index);
    while (Chunk chunk = read_chunk()) chunk(context);
  }
  return spool.finish_rows();
}

}  // namespace tercet
