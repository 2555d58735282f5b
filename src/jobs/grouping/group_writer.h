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
  TableReferences stored_tables;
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
    std::string_view get_label(size_t index) const {
      return view_text({&bytes[offsets[index] + 1], bytes[offsets[index]]});
    }
    Array<uint8_t> bytes;
    Array<uint32_t> offsets;
  };
  struct TermColumn {
    size_t word_count = 0;
    std::function<std::string_view(size_t)> get_label;  // Of a lookup.
    Word label_index = 0;                               // Of the label in `record_`.
  };

  std::map<std::string, Labels> labels_;
  std::vector<TermColumn> columns_;
  std::vector<Word> record_;
  BlockBuilder builder_;
};

}  // namespace tercet
