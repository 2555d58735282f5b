#include "client/export/merge_task.h"

#include "base/failpoint.h"
#include "client/export/part_pool.h"
#include "client/export/partition_writer.h"
#include "formats/output/parquet_merger.h"
#include "record/checksum.h"

namespace tercet {
namespace {

constexpr Duration kLateRowTimeout = 10s;

// Reads a task's late rows, and derives the merged file's totals from the kept file's.
class LateRowCursor final : public AddedRows {
 public:
  LateRowCursor(RpcClient& client, const PartTask& task, const std::stop_token& stop_token, MergeResult& result)
      : client_(client),
        stop_token_(stop_token),
        action_(task.reuse.value().unmatched_action),
        unread_files_(task.merge.value().late_files),
        request_{.target = task.target,
                 .order_words = task.reuse.value().order_words,
                 .interval = task.merge.value().interval},
        result_(result),
        row_block_(get_unlimited_budget(), request_.order_words.size()) {
    request_.target.directory = task.merge.value().directory;
  }

  std::span<const Word> get_row() override {
    while (unread_words_.empty() && !unread_files_.empty()) read_chunk();
    return unread_words_.first(std::min(unread_words_.size(), row_block_.get_word_count()));
  }
  bool can_cancel_row() override { return action_ != UnmatchedAction::kNone && get_row().back() == 0; }
  bool can_insert_row() override { return !can_cancel_row() || action_ != UnmatchedAction::kDrop; }

  void advance_row(bool has_cancelled) override {
    const std::span<const Word> row = get_row();
    const uint64_t checksum = compute_checksum(row, row.back());
    ++result_.late_row_count;
    result_.late_checksum += checksum;
    PartFile& file = result_.file;
    if (has_cancelled) {
      --file.record_count;
      file.checksum -= compute_checksum(row, /*sign=*/1);
    } else if (can_insert_row()) {
      ++file.record_count;
      file.retraction_count += 1 - row.back();
      file.checksum += checksum;
    }
    if (can_cancel_row() && !has_cancelled)
      add_unmatched_retractions(file.unmatched, {.count = 1, .examples = {std::vector(std::from_range, row)}});
    unread_words_ = unread_words_.subspan(row.size());
  }

 private:
  void read_chunk() {
    if (stop_token_.stop_requested()) throw Error(ErrorCode::kCancelled, "the export was cancelled");
    const LateRowFile& file = unread_files_.front();
    request_.source = file.source;
    chunk_ = file.exporter_address.empty()
                 ? read_late_rows(request_)
                 : client_.call_method(file.exporter_address, request_, {kLateRowTimeout, stop_token_});
    unread_words_ = chunk_.words;
    request_.skipped_row_count += chunk_.words.size() / row_block_.get_word_count();
    if (!chunk_.is_last) return;
    request_.skipped_row_count = 0;
    unread_files_ = unread_files_.subspan(1);
  }

  uint64_t compute_checksum(std::span<const Word> row, Word sign) {
    for (size_t word = 0; word < row.size(); ++word) *row_block_.get_mutable_words(word) = row[word];
    *row_block_.get_mutable_words(row.size() - 1) = sign;
    row_block_.set_row_count(1);
    return compute_multiset_checksum(row_block_, row.size());
  }

  RpcClient& client_;
  const std::stop_token& stop_token_;
  UnmatchedAction action_;
  std::span<const LateRowFile> unread_files_;
  ReadLateRowsRequest request_;
  LateRowChunk chunk_;
  std::span<const Word> unread_words_;  // Of `chunk_`.
  MergeResult& result_;
  Block row_block_;
};

uint64_t write_new_partition(const FileDestination& destination, const Schema& schema, AddedRows& rows) {
  const std::unique_ptr<RecordWriter> writer = create_record_writer(OutputFormat::kParquet, schema, /*has_sign=*/true);
  writer->open_file(destination);
  BlockBuilder builder(get_unlimited_budget(), schema.get_word_count(), get_block_capacity(schema.get_word_count()),
                       std::bind_front(&RecordWriter::append_block, writer.get()));
  for (; !rows.get_row().empty(); rows.advance_row(/*has_cancelled=*/false))
    builder.append_copies(rows.get_row(), rows.can_insert_row() ? 1 : 0);
  builder.flush_rows();
  return writer->finish_file();
}

}  // namespace

MergeResult run_merge_task(RpcClient& client, const PartTask& task, PartStager& stager,
                           const std::stop_token& stop_token) {
  const MergeSpec& merge = task.merge.value();
  const std::unique_ptr<ExportStore> store = open_export_store(task.target);
  const Schema schema = get_file_schema(task.layout);
  const Path source = store->resolve_source(merge.file.source);
  MergeResult result{.file = merge.file};
  LateRowCursor rows(client, task, stop_token, result);
  if (rows.get_row().empty()) return result;
  evaluate_failpoint("export.before_merge");
  const FileDestination destination = stager.add_temporary_file();
  if (merge.file.source.empty()) {
    result.file.size = write_new_partition(destination, schema, rows);
  } else {
    result.file.size = merge_parquet_file(source, destination, schema, task.reuse.value().order_words, rows);
    store->verify_source(merge.file);
  }
  stager.stage_merged_file(merge.file, result.file);
  evaluate_failpoint("export.after_merge");
  return result;
}

}  // namespace tercet
