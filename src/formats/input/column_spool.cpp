#include "formats/input/column_spool.h"

#include <arrow/api.h>
#include <arrow/io/file.h>
#include <arrow/ipc/api.h>
#include <unistd.h>

#include "base/file.h"
#include "formats/input/byte_stream.h"

namespace tercet {

std::shared_ptr<arrow::RecordBatch> join_columns(const arrow::RecordBatchVector& groups) {
  const auto get_row_count = [](const auto& rows) { return rows ? rows->num_rows() : 0; };
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const auto& rows : groups) {
    check_input(get_row_count(rows) == get_row_count(groups[0]), "the columns differ in length; the file is corrupt");
    if (!rows) continue;
    std::ranges::copy(rows->schema()->fields(), std::back_inserter(fields));
    std::ranges::copy(rows->columns(), std::back_inserter(arrays));
  }
  return arrays.empty() ? nullptr : arrow::RecordBatch::Make(arrow::schema(fields), get_row_count(groups[0]), arrays);
}

void ColumnSpool::append_columns(const std::shared_ptr<arrow::Schema>& schema,
                                 std::move_only_function<std::shared_ptr<arrow::RecordBatch>()> read_batch) {
  const Path directory = std::filesystem::temp_directory_path();
  const auto check_write_status = [&](const arrow::Status& status) {
    if (status.ok()) return;
    throw_error(ErrorCode::kIo, "cannot write a wide row group to TMPDIR={}: {}", directory.string(), status.message());
  };
  const File file = File::create_temporary(directory);
  const auto output = take_read_result(arrow::io::FileOutputStream::Open(::dup(file.get_descriptor())));
  auto write_options = arrow::ipc::IpcWriteOptions::Defaults();
  write_options.memory_pool = arrow::system_memory_pool();
  const auto writer = take_read_result(arrow::ipc::MakeStreamWriter(output, schema, write_options));
  while (const auto rows = read_batch()) {
    check_read_status(rows->Validate());
    check_write_status(writer->WriteRecordBatch(*rows));
  }
  check_write_status(writer->Close());

  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.use_threads = false;
  options.memory_pool = arrow::system_memory_pool();
  const auto input = take_read_result(arrow::io::ReadableFile::Open(::dup(file.get_descriptor()), options.memory_pool));
  check_read_status(input->Seek(0));
  groups_.push_back(take_read_result(arrow::ipc::RecordBatchStreamReader::Open(input, options)));
}

std::shared_ptr<arrow::RecordBatch> ColumnSpool::read_rows() {
  arrow::RecordBatchVector batches;
  for (const auto& group : groups_) batches.push_back(take_read_result(group->Next()));
  return join_columns(batches);
}

}  // namespace tercet
