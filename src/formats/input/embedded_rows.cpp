#include "formats/input/embedded_rows.h"

#include <algorithm>
#include <ranges>
#include <sstream>

#include "formats/input/flow_formats.h"
#include "formats/input/headerless_layouts.h"

namespace tercet {
namespace {

constexpr size_t kBufferSize = 64 * kKiB;
constexpr size_t kMaxPendingSize = 16 * kMiB;  // Of the rows whose prefix may follow them.
constexpr size_t kMaxDepth = 64;

struct RowContainer {
  std::string_view field_name;  // At any depth. Its value is a row, or an array of rows.
  char separator = ' ';
  std::string_view prefix_keys;  // An enclosing object's value for one of these keys becomes each row's first field.
  std::string_view markers;      // Texts that identify a file whose start has no row.
};

// CloudWatch Logs: the console, Logs Insights, `aws logs` and subscriptions.
constexpr RowContainer kLogEvents = {.field_name = "message"};
constexpr RowContainer kAzureTuples = {.field_name = "flowTuples",
                                       .separator = ',',
                                       .prefix_keys = "mac|macAddress",
                                       .markers = R"("flowTuples"|"FlowLogFlowEvent"|"NetworkSecurityGroupFlowEvent")"};

bool is_collector_row(const RowContainer& container, std::string_view row) {
  return !find_default_field_names(split_names(trim_spaces(row), container.separator)).empty();
}

// A schema with neither of these columns is not meant for the rows' fields.
bool expects_flows(const InputOptions& options) {
  return !options.schema || options.schema->find_column("bytes") || options.schema->find_column("src_addr");
}

class RowSpool {
 public:
  void append_row(std::string_view row) {
    if (row.starts_with("CWL CONTROL MESSAGE")) return;  // A subscription's test of its destination.
    buffer_.append(trim_spaces(row)) += '\n';
    if (buffer_.size() >= kBufferSize) flush_buffer();
  }

  EmbeddedRows finish_rows(const RowContainer& container) {
    flush_buffer();
    return {container.field_name, container.separator, ByteStream::open_temporary(std::move(file_))};
  }

 private:
  void flush_buffer() {
    file_.write_at(size_, view_bytes(buffer_));
    size_ += buffer_.size();
    buffer_.clear();
  }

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
  RowVisitor(const RowContainer& container, std::function<void(std::string_view)> consume_row)
      : container_(container),
        prefix_keys_(split_names(container.prefix_keys, '|')),
        consume_row_(std::move(consume_row)) {}

  std::string error_message;

  bool start_object(size_t /*size*/) override {
    check_input(objects_.size() < kMaxDepth, "the JSON objects are nested more than {} deep", kMaxDepth);
    objects_.emplace_back();
    return true;
  }

  bool key(std::string& name) override {
    objects_.back().key = name.starts_with('@') ? name.substr(1) : name;
    return true;
  }

  bool string(std::string& text) override {
    if (objects_.empty()) return true;
    Object& object = objects_.back();
    if (std::ranges::contains(prefix_keys_, object.key)) object.prefix = text;
    if (object.key != container_.field_name) return true;
    pending_size_ += text.size();
    pending_rows_.push_back(text);
    if (prefix_keys_.empty() || pending_size_ > kMaxPendingSize) flush_rows();
    return true;
  }

  bool end_object() override {
    if (!objects_.back().prefix.empty() || objects_.size() == 1) flush_rows();
    objects_.pop_back();
    return true;
  }

  bool parse_error(size_t /*offset*/, const std::string& /*token*/, const Json::exception& error) override {
    flush_rows();
    error_message = error.what();
    return false;
  }

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(int64_t /*value*/) override { return true; }
  bool number_unsigned(uint64_t /*value*/) override { return true; }
  bool number_float(double /*value*/, const std::string& /*text*/) override { return true; }
  bool binary(Json::binary_t& /*value*/) override { return true; }
  bool start_array(size_t /*size*/) override { return true; }
  bool end_array() override { return true; }

 private:
  struct Object {
    std::string key;  // Of the member being read.
    std::string prefix;
  };

  void flush_rows() {
    std::string prefix = "-";
    for (const Object& object : objects_) {
      if (!object.prefix.empty()) prefix = object.prefix;
    }
    prefix = prefix_keys_.empty() ? "" : prefix + container_.separator;
    for (const std::string& row : pending_rows_) consume_row_(prefix + row);
    pending_rows_.clear();
    pending_size_ = 0;
  }

  const RowContainer& container_;
  std::vector<std::string> prefix_keys_;
  std::function<void(std::string_view)> consume_row_;
  std::vector<Object> objects_;  // Open ones, outermost first.
  std::vector<std::string> pending_rows_;
  size_t pending_size_ = 0;
};

bool has_rows(const RowContainer& container, std::string_view head) {
  if (std::ranges::any_of(split_names(container.markers, '|'), [&](const auto& text) { return head.contains(text); }))
    return true;
  bool has_row = false;
  RowVisitor visitor(container, [&](std::string_view row) { has_row = has_row || is_collector_row(container, row); });
  std::istringstream input{std::string(head.contains(container.field_name) ? head : "")};
  while (Json::sax_parse(input, &visitor, Json::input_format_t::json, /*strict=*/false) && !has_row) {
  }
  return has_row;
}

}  // namespace

std::optional<EmbeddedRows> extract_json_rows(ByteStream& stream, const InputOptions& options) {
  constexpr size_t kProbeSize = 16 * kKiB;
  for (const RowContainer* container : {&kAzureTuples, &kLogEvents}) {
    if (!expects_flows(options) || !has_rows(*container, stream.peek_bytes(kProbeSize))) continue;
    RowSpool spool;
    RowVisitor visitor(*container, [&](std::string_view row) { spool.append_row(row); });
    StreamBuffer buffer(stream);
    std::istream input(&buffer);
    input.exceptions(std::ios::badbit);  // Passes on the errors of `stream`.
    while (visitor.error_message.empty() && !(input >> std::ws).eof()) {
      Json::sax_parse(input, &visitor, Json::input_format_t::json, /*strict=*/false);
    }
    const bool is_truncated = buffer.sgetc() == std::streambuf::traits_type::eof();
    check_input(visitor.error_message.empty() || (is_truncated && options.allows_truncation),
                "invalid or truncated JSON ({:.300})", visitor.error_message);
    return spool.finish_rows(*container);
  }
  return std::nullopt;
}

std::optional<EmbeddedRows> extract_table_rows(Table& table, const InputOptions& options) {
  const std::vector<size_t> indexes = match_field_name(table.field_names, kLogEvents.field_name);
  if (indexes.size() != 1 || !expects_flows(options)) return std::nullopt;
  FieldBatch sample = table.read_sample();
  constexpr size_t kProbeRowCount = 10;
  const auto is_row = [](std::string_view text) { return is_collector_row(kLogEvents, text); };
  if (!sample.has_texts(indexes[0]) ||
      std::ranges::none_of(sample.get_texts(indexes[0]) | std::views::take(kProbeRowCount), is_row)) {
    return std::nullopt;
  }
  table.is_field_selected[indexes[0]] = true;
  RowSpool spool;
  ChunkContext context;
  context.consume_batch = [&] {
    for (const std::string_view row : context.batch.get_texts(indexes[0])) spool.append_row(row);
  };
  for (size_t index = 0; index < table.get_stream_count(); ++index) {
    ChunkStream read_chunk = table.open_stream(index);
    while (Chunk chunk = read_chunk()) chunk(context);
  }
  return spool.finish_rows(kLogEvents);
}

}  // namespace tercet
