// Parquet files, with one stream per row group.
#include <arrow/api.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/file_reader.h>

#include <ranges>

#include "formats/input/arrow_batches.h"
#include "formats/input/column_spool.h"
#include "formats/input/parquet_column.h"
#include "formats/input/readers.h"

namespace tercet {
namespace {

constexpr int64_t kTrailerSize = 8;  // The footer's size, and the magic number.

int64_t find_data_end(const parquet::FileMetaData& metadata) {
  int64_t end = 0;
  for (int index = 0; index < metadata.num_row_groups(); ++index) {
    const auto row_group = metadata.RowGroup(index);
    if (row_group->num_columns() == 0) continue;
    const auto chunk = row_group->ColumnChunk(row_group->num_columns() - 1);
    const bool has_dictionary = chunk->has_dictionary_page() && chunk->dictionary_page_offset() > 0;
    const uint64_t start = has_dictionary ? chunk->dictionary_page_offset() : chunk->data_page_offset();
    end = std::max(end, static_cast<int64_t>(start + chunk->total_compressed_size()));
  }
  return end;
}

class ParquetTable final : public Table {
 public:
  ParquetTable(ByteStream& stream, const InputOptions& options, std::atomic<uint64_t>& progress_bytes)
      : file_(stream.open_random_access()) {
    if (stream.is_regular_file() && !stream.is_compressed()) progress_bytes_ = &progress_bytes;
    const auto reader = open_reader(kArrowChunkRowCount);
    metadata_ = reader->parquet_reader()->metadata();
    // The footer is that of the last file, so the files before it are within the bytes that it does not account for.
    const int64_t unaccounted_size =
        take_read_result(file_->GetSize()) - metadata_->size() - kTrailerSize - find_data_end(*metadata_);
    check_single_file(*file_, 0, unaccounted_size, "PAR1PAR1\x15");
    check_read_status(reader->GetSchema(&schema_));
    format_name = "Parquet";
    set_field_names(schema_->field_names());
    is_job_output = has_job_output_metadata(*schema_);
    is_iceberg_file = metadata_->key_value_metadata() && metadata_->key_value_metadata()->Contains("iceberg.schema");
    const auto has_field_id = [&](int leaf) {
      return metadata_->schema()->Column(leaf)->schema_node()->field_id() >= 0;
    };
    has_field_ids = std::ranges::all_of(std::views::iota(0, metadata_->num_columns()), has_field_id);
    is_empty = metadata_->num_rows() == 0;
    // Spark and Hive write instants as INT96.
    for (int leaf = 0; leaf < metadata_->num_columns(); ++leaf) {
      if (options.values.timezone.empty() && metadata_->schema()->Column(leaf)->physical_type() == parquet::Type::INT96)
        utc_field_names_.insert(metadata_->schema()->GetColumnRoot(leaf)->name());
    }
    first_row_numbers_ = {1};
    for (int index = 0; index < metadata_->num_row_groups(); ++index) {
      first_row_numbers_.push_back(first_row_numbers_.back() + metadata_->RowGroup(index)->num_rows());
    }
    if (metadata_->num_rows() > 0)
      estimated_row_size = static_cast<double>(take_read_result(file_->GetSize())) / metadata_->num_rows();
  }

  FieldBatch read_first_rows() override {
    if (metadata_->num_row_groups() == 0) return make_sample(schema_, nullptr);
    const auto row_groups = std::views::iota(0, metadata_->num_row_groups()) | std::ranges::to<std::vector>();
    const auto leaves = std::views::iota(0, metadata_->num_columns()) | std::ranges::to<std::vector>();
    arrow::RecordBatchVector batches;
    for (const std::vector<int>& group_leaves : split_columns(*metadata_->RowGroup(0), leaves)) {
      batches.push_back(take_read_result(open_cursor(row_groups, group_leaves, 1024).batches->Next()));
    }
    return make_sample(schema_, join_columns(batches));
  }

  size_t get_stream_count() const override { return metadata_->num_row_groups(); }

  size_t estimate_stream_memory(size_t stream_index) const override {
    const size_t size = estimate_column_memory(*metadata_->RowGroup(stream_index), list_selected_leaves());
    return size > kMaxRowGroupMemory ? kSpooledStreamMemory : size;
  }

  ChunkStream open_stream(size_t stream_index) override {
    return make_chunk_stream(*this, first_row_numbers_[stream_index],
                             [this, read_rows = open_row_group(static_cast<int>(stream_index)),
                              unread_row_count = metadata_->RowGroup(stream_index)->num_rows()]() mutable {
                               RecordBatchPointer rows = read_rows();
                               check_input(rows || unread_row_count == 0, kRowCountMismatch);
                               if (!rows) return rows;
                               check_read_status(rows->Validate());
                               unread_row_count -= rows->num_rows();
                               if (progress_bytes_)
                                 *progress_bytes_ +=
                                     static_cast<uint64_t>(rows->num_rows() * estimated_row_size.value_or(0));
                               return set_utc_zones(std::move(rows));
                             });
  }

 private:
  static constexpr size_t kBufferSize = 64 * kKiB;
  // A row group whose columns need more memory than this is decoded in groups of columns.
  static constexpr size_t kMaxRowGroupMemory = 160 * kMiB;
  static constexpr size_t kColumnGroupMemory = 16 * kMiB;
  static constexpr size_t kSpooledStreamMemory = 64 * kMiB;

  // The members are destroyed in reverse order, and `batches` refers to `reader`.
  struct Cursor {
    std::unique_ptr<parquet::arrow::FileReader> reader;
    std::unique_ptr<arrow::RecordBatchReader> batches;
  };

  RecordBatchPointer set_utc_zones(RecordBatchPointer rows) const {
    for (const std::string& name : utc_field_names_) {
      const int index = rows->schema()->GetFieldIndex(name);
      if (index < 0 || rows->column(index)->type_id() != arrow::Type::TIMESTAMP) continue;
      const auto type = arrow::timestamp(arrow::TimeUnit::MICRO, "UTC");
      rows = take_read_result(
          rows->SetColumn(index, arrow::field(name, type), take_read_result(rows->column(index)->View(type))));
    }
    return rows;
  }

  // A column holds one page, compressed and not, and its dictionary. Some writers make a whole column chunk one page.
  size_t estimate_column_memory(const parquet::RowGroupMetaData& row_group, const std::vector<int>& leaves) const {
    const std::string& writer = metadata_->created_by();
    const bool has_small_pages = writer.starts_with("parquet-cpp") || writer.starts_with("parquet-mr");
    size_t size = 0;
    for (const int index : leaves) {
      const auto column = row_group.ColumnChunk(index);
      const size_t column_size = column->total_uncompressed_size() + column->total_compressed_size();
      size += 2 * kBufferSize + (has_small_pages ? std::min(column_size, 4 * kMiB) : column_size);
    }
    return size;
  }

  // Splits `leaves` into groups that need about kColumnGroupMemory each. A nested field stays in one group.
  std::vector<std::vector<int>> split_columns(const parquet::RowGroupMetaData& row_group,
                                              const std::vector<int>& leaves) const {
    const parquet::SchemaDescriptor& schema = *metadata_->schema();
    std::vector<std::vector<int>> groups;
    size_t group_memory = kColumnGroupMemory;
    for (const int leaf : leaves) {
      const bool is_new_field =
          groups.empty() || schema.GetColumnRoot(leaf) != schema.GetColumnRoot(groups.back().back());
      if (is_new_field && group_memory >= kColumnGroupMemory) {
        groups.emplace_back();
        group_memory = 0;
      }
      groups.back().push_back(leaf);
      group_memory += estimate_column_memory(row_group, {leaf});
    }
    return groups;
  }

  Cursor open_cursor(const std::vector<int>& row_groups, const std::vector<int>& leaves, int64_t row_count) const {
    Cursor cursor{open_reader(row_count)};
    cursor.batches = take_read_result(cursor.reader->GetRecordBatchReader(row_groups, leaves));
    return cursor;
  }

  // Reads fixed-width fields directly, and the others through Arrow's reader.
  std::move_only_function<RecordBatchPointer()> open_columns(int index, const std::vector<int>& leaves,
                                                             int64_t batch_row_count) const {
    Cursor cursor{open_reader(batch_row_count)};
    const auto row_group = cursor.reader->parquet_reader()->RowGroup(index);
    arrow::FieldVector fields;
    std::vector<ColumnCursor> columns;  // One per field; empty for a field of `cursor`.
    std::vector<int> other_leaves;
    for (int previous_field_index = -1; const int leaf : leaves) {
      const int field_index = get_field_index(leaf);
      if (std::exchange(previous_field_index, field_index) != field_index) {
        fields.push_back(schema_->field(field_index));
        columns.push_back(open_fixed_width_column(*row_group, leaf, fields.back()->type()));
      }
      if (!columns.back()) other_leaves.push_back(leaf);
    }
    if (!other_leaves.empty())
      cursor.batches = take_read_result(cursor.reader->GetRecordBatchReader({index}, other_leaves));
    return [cursor = std::move(cursor), columns = std::move(columns), schema = arrow::schema(fields), batch_row_count,
            unread_row_count = row_group->metadata()->num_rows()]() mutable -> RecordBatchPointer {
      const RecordBatchPointer other_rows = cursor.batches ? take_read_result(cursor.batches->Next()) : nullptr;
      if (cursor.batches ? !other_rows : unread_row_count <= 0) return nullptr;
      const int64_t row_count = other_rows ? other_rows->num_rows() : std::min(unread_row_count, batch_row_count);
      unread_row_count -= row_count;
      arrow::ArrayVector arrays;
      for (int other_index = 0; ColumnCursor& read_column : columns) {
        arrays.push_back(read_column ? read_column(row_count) : other_rows->column(other_index++));
      }
      return arrow::RecordBatch::Make(schema, row_count, std::move(arrays));
    };
  }

  std::move_only_function<RecordBatchPointer()> open_row_group(int index) const {
    const std::vector<int> leaves = list_selected_leaves();
    const auto row_group = metadata_->RowGroup(index);
    const int64_t row_count = choose_batch_row_count(*row_group, leaves);
    if (estimate_column_memory(*row_group, leaves) <= kMaxRowGroupMemory) return open_columns(index, leaves, row_count);
    ColumnSpool spool;
    for (const std::vector<int>& group_leaves : split_columns(*row_group, leaves)) {
      arrow::FieldVector fields;
      for (const int leaf : group_leaves) fields.push_back(schema_->field(get_field_index(leaf)));
      fields.erase(std::ranges::unique(fields).begin(), fields.end());
      spool.append_columns(arrow::schema(fields), open_columns(index, group_leaves, row_count));
    }
    return [spool = std::move(spool)]() mutable { return spool.read_rows(); };
  }

  std::unique_ptr<parquet::arrow::FileReader> open_reader(int64_t batch_row_count) const {
    // The default allocator keeps about 15 MiB per thread in huge pages.
    arrow::MemoryPool* pool = arrow::system_memory_pool();
    parquet::ReaderProperties properties(pool);
    properties.enable_buffered_stream();
    properties.set_buffer_size(kBufferSize);
    properties.set_page_checksum_verification(true);
    parquet::ArrowReaderProperties arrow_properties(/*use_threads=*/false);
    arrow_properties.set_pre_buffer(false);
    arrow_properties.set_batch_size(batch_row_count);
    arrow_properties.set_binary_type(arrow::Type::LARGE_BINARY);
    // Nanoseconds would wrap outside the years 1677 to 2262.
    arrow_properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
    parquet::arrow::FileReaderBuilder builder;
    check_read_status(builder.Open(file_, properties, metadata_));
    return take_read_result(builder.memory_pool(pool)->properties(arrow_properties)->Build());
  }

  int get_field_index(int leaf) const {
    const parquet::SchemaDescriptor& schema = *metadata_->schema();
    return schema.group_node()->FieldIndex(*schema.GetColumnRoot(leaf));
  }

  std::vector<int> list_selected_leaves() const {
    std::vector<int> leaves;
    for (int index = 0; index < metadata_->num_columns(); ++index) {
      if (is_field_selected[get_field_index(index)]) leaves.push_back(index);
    }
    return leaves;
  }

  // Keeps a decoded batch within a few MiB, although a dictionary hides the size of its strings.
  int64_t choose_batch_row_count(const parquet::RowGroupMetaData& row_group, const std::vector<int>& leaves) const {
    size_t row_size = 1;
    for (const int index : leaves) {
      const parquet::ColumnDescriptor& column = *row_group.schema()->Column(index);
      row_size +=
          column.physical_type() == parquet::Type::BYTE_ARRAY ? kMaxValueBytes : std::max(column.type_length(), 8);
    }
    return std::clamp<int64_t>(std::bit_floor(4 * kMiB / row_size), 128, kArrowChunkRowCount);
  }

  std::shared_ptr<arrow::io::RandomAccessFile> file_;
  std::shared_ptr<parquet::FileMetaData> metadata_;
  std::shared_ptr<arrow::Schema> schema_;
  std::set<std::string> utc_field_names_;
  std::vector<uint64_t> first_row_numbers_;
  std::atomic<uint64_t>* progress_bytes_ = nullptr;
};

}  // namespace

std::unique_ptr<Table> open_parquet_table(ByteStream& stream, const InputOptions& options,
                                          std::atomic<uint64_t>& progress_bytes) {
  return std::make_unique<ParquetTable>(stream, options, progress_bytes);
}

}  // namespace tercet
