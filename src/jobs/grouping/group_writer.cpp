#include "jobs/grouping/group_writer.h"

#include <zstd.h>

#include "record/stored_table.h"

namespace tercet {
namespace {

CompressedLabels compress_labels(std::span<const std::string> labels) {
  Bytes bytes;
  for (const std::string& label : labels) {
    bytes.push_back(label.size());
    bytes.insert(bytes.end(), label.begin(), label.end());
  }
  Bytes frame(ZSTD_compressBound(bytes.size()));
  const size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), ZSTD_CLEVEL_DEFAULT);
  check_invariant(ZSTD_isError(size) == 0, "cannot compress labels: {}", ZSTD_getErrorName(size));
  return {.label_count = static_cast<uint32_t>(labels.size()),
          .decompressed_size = bytes.size(),
          .frame = Bytes(frame.data(), frame.data() + size)};
}

}  // namespace

GroupLayout build_group_layout(const GroupedJob& job) {
  GroupLayout layout{.output_schema = job.output_schema, .terms = job.group_terms};
  for (const ColumnTerm& term : job.group_terms) {
    if (term.kind != TermKind::kLookup || layout.labels.contains(term.table_name)) continue;
    const PrefixTable& table = *job.tables.at(term.table_name);
    if (table.prefixes.stored_table) {
      layout.stored_tables[term.table_name] = *table.prefixes.stored_table;
    } else {
      layout.labels[term.table_name] = compress_labels(table.labels);
    }
  }
  return layout;
}

GroupWriter::Labels::Labels(MemoryBudget& budget, const CompressedLabels& compressed)
    : bytes(budget, compressed.decompressed_size), offsets(budget, compressed.label_count) {
  if (ZSTD_decompress(bytes.data(), bytes.size(), compressed.frame.data(), compressed.frame.size()) != bytes.size())
    throw Error(ErrorCode::kCorrupt, "the compressed labels are malformed");
  for (size_t index = 1; index < offsets.size(); ++index)
    offsets[index] = offsets[index - 1] + 1 + bytes[offsets[index - 1]];
}

GroupWriter::GroupWriter(TaskContext& context, const GroupLayout& layout)
    : record_(layout.output_schema.get_word_count()),
      builder_(context.get_memory(), record_.size(), get_block_capacity(record_.size()),
               [&part = context.open_part(0)](BlockView& block) { part.append_block(block); }) {
  for (const auto& [name, labels] : layout.labels) labels_.try_emplace(name, context.get_memory(), labels);
  for (const ColumnTerm& term : layout.terms) {
    TermColumn& column = columns_.emplace_back(layout.output_schema.columns[columns_.size()].type.get_word_count());
    if (const auto table = layout.stored_tables.find(term.table_name); table != layout.stored_tables.end()) {
      column.get_label = std::bind_front(&StoredTable::get_label, open_stored_table(table->second));
    } else if (term.kind == TermKind::kLookup) {
      column.get_label = std::bind_front(&Labels::get_label, &labels_.at(term.table_name));
    }
  }
  record_.back() = 1;  // The sign.
}

size_t GroupWriter::get_memory_bytes(const GroupLayout& layout) {
  const size_t word_count = layout.output_schema.get_word_count();
  size_t size = get_part_writer_bytes(word_count) + get_block_bytes(word_count);
  for (const auto& [name, labels] : layout.labels)
    size += labels.decompressed_size + labels.label_count * sizeof(uint32_t) + 2 * labels.frame.size();
  for (const auto& [name, table] : layout.stored_tables) size += table.label_bytes;
  return size;
}

void GroupWriter::append_group(Row key, Row other_words) {
  const Word* input = key.data();
  Word* output = record_.data();
  for (TermColumn& column : columns_) {
    if (!column.get_label) {
      std::copy_n(input, column.word_count, output);
      input += column.word_count;
    } else if (const Word label_index = *input++; std::exchange(column.label_index, label_index) != label_index) {
      encode_bytes(kLabelType, column.get_label(label_index), output);
    }
    output += column.word_count;
  }
  std::ranges::copy(other_words, output);
  builder_.append_copies(record_, 1);
}

}  // namespace tercet
