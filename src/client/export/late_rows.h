// A part's rows of a kept day are staged as plain words, row by row, so that the merge into each kept file can find its
// own by binary search, also from another machine.
#pragma once

#include "client/export/store.h"
#include "formats/output/output_file.h"

namespace tercet {

class LateRowWriter final : public RecordWriter {
 public:
  explicit LateRowWriter(size_t word_count) : word_count_(word_count) {}

  void open_file(const FileDestination& destination) override;
  void append_block(BlockView& block) override;
  PageConsumer& get_page_consumer() override;
  uint64_t finish_file() override;

 private:
  size_t word_count_;
  OutputFile file_{/*is_cached=*/true};
};

// The rows from `begin_row` up to, but excluding, `end_row`. An empty bound is no limit.
struct RowInterval {
  std::vector<Word> begin_row;
  std::vector<Word> end_row;
};

struct LateRowChunk {
  std::vector<Word> words;
  bool is_last = false;
};

struct ReadLateRowsRequest {
  static constexpr std::string_view kMethod = "export.read_late_rows";
  using Response = LateRowChunk;
  ExportTarget target;
  std::string source;  // See PartFile.
  std::vector<uint32_t> order_words;
  RowInterval interval;
  uint64_t skipped_row_count = 0;  // Of the interval.
};

LateRowChunk read_late_rows(const ReadLateRowsRequest& request);

}  // namespace tercet
