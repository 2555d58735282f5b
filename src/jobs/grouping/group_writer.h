#pragma once

#include "jobs/grouping/grouping_spec.h"
#include "sort/block_builder.h"

namespace tercet {

// A table's labels, each after one byte with its length, as a zstd frame.
struct CompressedLabels {
  uint32_t label_count = 0;
  uint64_t decompressed_size = 0;
  Bytes frame;
};

struct GroupLayout {
  Schema output_schema;
  std::vector<ColumnTerm> terms;
  std::map<std::string, CompressedLabels> labels;
};

GroupLayout build_group_layout(const GroupedJob& job);

// Writes a task's part.
class GroupWriter {
 public:
  GroupWriter(TaskContext& context, const GroupLayout& layout);
  static size_t get_memory_bytes(const GroupLayout& layout);

  // `other_words` are those of the columns that follow the terms.
  void append_group(Row key, Row other_words);
  void flush_rows() { builder_.flush_rows(); }

 private:
  struct Labels {
    Labels(MemoryBudget& budget, const CompressedLabels& compressed);
    Array<uint8_t> bytes;
    Array<uint32_t> offsets;
  };
  struct TermColumn {
    size_t word_count = 0;
    const Labels* labels = nullptr;
    Word label_index = 0;  // Of the label in `record_`.
  };

  std::map<std::string, Labels> labels_;
  std::vector<TermColumn> columns_;
  std::vector<Word> record_;
  BlockBuilder builder_;
};

}  // namespace tercet
