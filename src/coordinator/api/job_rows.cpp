#include "coordinator/api/job_rows.h"

#include "base/memory_cap.h"
#include "coordinator/storage_service.h"
#include "planning/result_table.h"
#include "planning/row_formatter.h"

namespace tercet {
namespace {

constexpr uint64_t kMemoryPerTextByte = 4;  // For the rows as a JSON tree and as text.

struct EnoughRows : std::exception {};

// Appends rows until there is one more than a result holds.
void append_part_rows(const ByteSource& source, const PartLayout& layout, const ReadyPart& part,
                      const RowFormatter& formatter, Json::array_t& rows) try {
  std::vector<Word> row(layout.schema.get_word_count());
  read_segment_stream(get_unlimited_budget(), row.size(), source, [&](BlockView& block) {
    for (size_t index = 0; index < block.get_row_count(); ++index) {
      for (size_t word = 0; word < row.size(); ++word) row[word] = block.get_words(word)[index];
      if (Word& rank = row.end()[-2]; layout.has_rank) rank = rank == 1 ? part.first_rank : rank + part.record_offset;
      rows.push_back(formatter.format_row(row));
      if (rows.size() > kMaxResultRowCount) throw EnoughRows();
    }
  });
} catch (const EnoughRows&) {
  return;
}

}  // namespace

Json read_job_rows(StorageService& storage, BatchRun& batch, JobIndex index) {
  const PartListing listing = batch.get_export_session().list_stored_parts(index);
  const PartLayout& layout = listing.layout.value();
  const RowFormatter formatter(layout,
                               batch.get_table().get_manifest().jobs.at(index).fields.value("group_by", Json()));
  uint64_t row_count = 0;
  for (const ReadyPart& part : listing.parts)
    row_count = std::min<uint64_t>(row_count + part.record_count, kMaxResultRowCount + 1);
  check_free_memory(kMemoryPerTextByte * row_count * estimate_row_text_bytes(layout.schema.columns), "these rows");
  Json::array_t rows;
  for (const ReadyPart& part : listing.parts) {
    if (rows.size() == row_count) break;
    try {
      storage.read_output_segment(part.segment_id, [&, first_row = rows.size()](const ByteSource& source) {
        rows.resize(first_row);
        append_part_rows(source, layout, part, formatter, rows);
      });
    } catch (const Error& error) {
      throw_error(ErrorCode::kIo, "cannot read part {} of job {}: {}", part.index, listing.job_id, error.what());
    }
  }
  check_invariant(rows.size() == row_count, "read {} rows of job {}; expected {}", rows.size(), listing.job_id,
                  row_count);
  return build_row_result(std::move(rows), true);
}

}  // namespace tercet
