// The formats that are decoded into Arrow arrays from start to end.
#include <arrow/api.h>
#include <arrow/ipc/reader.h>

#include "formats/input/arrow_batches.h"
#include "formats/input/lldp_table.h"
#include "formats/input/readers.h"

namespace tercet {
namespace {

class SequentialTable final : public Table {
 public:
  // `read_rows` returns null at the end.
  SequentialTable(std::string name, std::shared_ptr<arrow::Schema> schema,
                  std::move_only_function<RecordBatchPointer()> read_rows)
      : schema_(std::move(schema)), read_rows_(std::move(read_rows)), first_rows_(read_rows_()) {
    while (first_rows_ && first_rows_->num_rows() == 0) first_rows_ = read_rows_();  // As a filtered scan yields.
    is_empty = !first_rows_;
    format_name = std::move(name);
    set_field_names(schema_->field_names());
    is_job_output = has_job_output_metadata(*schema_);
  }

  ChunkStream open_stream(size_t /*stream_index*/) override {
    return make_chunk_stream(
        *this, 1, [this] { return first_rows_ || is_empty ? std::exchange(first_rows_, nullptr) : read_rows_(); });
  }

 private:
  FieldBatch read_first_rows() override { return make_sample(schema_, first_rows_); }

  std::shared_ptr<arrow::Schema> schema_;
  std::move_only_function<RecordBatchPointer()> read_rows_;
  RecordBatchPointer first_rows_;
};

RecordBatchPointer validate_rows(RecordBatchPointer rows) {
  if (rows) check_read_status(rows->ValidateFull());
  return rows;
}

std::unique_ptr<Table> open_ipc_file(ByteStream& stream, const arrow::ipc::IpcReadOptions& options) {
  using namespace std::string_view_literals;
  const auto file = stream.open_random_access();
  check_single_file(*file, 0, take_read_result(file->GetSize()), "ARROW1ARROW1\0\0"sv, [&](int64_t offset) {
    return arrow::ipc::RecordBatchFileReader::Open(file, offset + std::ssize("ARROW1"sv), options).ok();
  });
  const auto reader = take_read_result(arrow::ipc::RecordBatchFileReader::Open(file, options));
  return std::make_unique<SequentialTable>("Arrow IPC", reader->schema(), [reader, index = 0]() mutable {
    return index < reader->num_record_batches() ? validate_rows(take_read_result(reader->ReadRecordBatch(index++)))
                                                : nullptr;
  });
}

}  // namespace

std::unique_ptr<Table> open_ipc_table(std::shared_ptr<ByteStream> stream) {
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.use_threads = false;
  options.memory_pool = arrow::system_memory_pool();
  if (stream->peek_bytes(8).starts_with("ARROW1")) return open_ipc_file(*stream, options);
  const auto reader = take_read_result(arrow::ipc::RecordBatchStreamReader::Open(stream, options));
  return std::make_unique<SequentialTable>("Arrow IPC", reader->schema(), [stream, reader] {
    RecordBatchPointer rows = take_read_result(reader->Next());
    check_input(!stream->has_short_read(), "the Arrow stream has no end-of-stream marker; it is truncated");
    // Reading to the end also verifies the checksum of a compressed file.
    check_input(rows || stream->peek_bytes(1).empty(), "a second Arrow stream follows the first, or other data does");
    return validate_rows(std::move(rows));
  });
}

std::unique_ptr<Table> open_raw_table(std::shared_ptr<ByteStream> stream, const Schema& schema) {
  arrow::FieldVector fields;
  for (const Column& column : schema.columns)
    fields.push_back(arrow::field(column.name, arrow::fixed_size_binary(column.type.length)));
  const auto arrow_schema = arrow::schema(fields);
  const int64_t record_size = schema.get_raw_record_size() - 1;  // There is no sign.
  auto table = std::make_unique<SequentialTable>(format_text("raw {}-byte records", record_size), arrow_schema, [=] {
    const auto buffer = take_read_result(stream->Read(std::bit_floor(kMiB / 2 / record_size) * record_size));
    check_input(buffer->size() % record_size == 0, "the last record has {} of its {} bytes; the file is truncated",
                buffer->size() % record_size, record_size);
    const int64_t row_count = buffer->size() / record_size;
    arrow::ArrayVector arrays;
    for (const uint8_t* first_value = buffer->data(); const auto& field : fields) {
      arrow::FixedSizeBinaryBuilder builder(field->type());
      check_read_status(builder.Reserve(row_count));
      for (int64_t row = 0; row < row_count; ++row) builder.UnsafeAppend(first_value + row * record_size);
      first_value += builder.byte_width();
      arrays.push_back(take_read_result(builder.Finish()));
    }
    return row_count == 0 ? nullptr : arrow::RecordBatch::Make(arrow_schema, row_count, arrays);
  });
  table->estimated_row_size = record_size;
  return table;
}

std::unique_ptr<Table> open_lldp_table(ByteStream& stream, const InputOptions& options,
                                       DeviceNameRegistry& device_names) {
  constexpr size_t kMaxSize = 16 * kMiB;
  const std::string_view text = stream.peek_bytes(kMaxSize + 1);
  check_input(text.size() <= kMaxSize, "an LLDP table is limited to {} bytes", kMaxSize);
  arrow::LargeStringBuilder local_devices;
  arrow::LargeStringBuilder neighbors;
  for (const auto& [local_device, neighbor] : parse_lldp_links(text, options, device_names))
    check_read_status(local_devices.Append(local_device) & neighbors.Append(neighbor));
  const auto schema = arrow::schema({{"src_device", arrow::large_utf8()}, {"dst_device", arrow::large_utf8()}});
  const int64_t row_count = neighbors.length();
  auto rows = arrow::RecordBatch::Make(
      schema, row_count, {take_read_result(local_devices.Finish()), take_read_result(neighbors.Finish())});
  return std::make_unique<SequentialTable>("LLDP neighbor table", schema,
                                           [rows]() mutable { return std::exchange(rows, nullptr); });
}

}  // namespace tercet
