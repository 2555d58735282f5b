// A *term* is a column, or a value computed from columns: a masked address, a time bin, a lookup in a table, or
// `end_time`.
#pragma once

#include "record/prefix_table.h"

namespace tercet {

enum class TermKind : uint8_t { kColumn, kMaskedAddress, kTimeBin, kLookup, kEndTime };

inline constexpr std::string_view kEndTimeName = "end_time";

struct ColumnTerm {
  uint32_t column_index = 0;
  TermKind kind = TermKind::kColumn;
  uint8_t ipv4_prefix_length = 32;
  uint8_t ipv6_prefix_length = 128;
  uint64_t bin_milliseconds = 0;  // Also of `end_time`, where it can be 0.
  std::string table_name;
  // The duration of `end_time`, or the second key of a lookup.
  std::optional<uint32_t> second_column_index;
  TypeKind second_column_kind = TypeKind::kU64;

  std::vector<uint32_t> list_columns() const;
  std::vector<uint32_t> list_source_words(const Schema& schema) const;
  auto operator<=>(const ColumnTerm&) const = default;
};

// Parses "bytes", "src_addr/24/48", "start_time/5m", "end_time/5m", "customer(dst_addr)" or
// "interface(exporter_id, in_if)". Throws kInvalidInput.
ColumnTerm parse_term(const Schema& schema, const PrefixTables& tables, std::string_view text);
// Returns `start_time + duration_ms`, if `schema` has both and no column `end_time`.
std::optional<ColumnTerm> find_end_time_term(const Schema& schema);
// Returns the value of that term, without its bin, limited to the range of timestamps.
Word compute_end_time(const ColumnTerm& term, Word start_time, Word duration);
// Returns the lookup of `columns` in a table with `key_count` keys, or of prefixes if that is 0. Throws kInvalidInput.
ColumnTerm make_lookup_term(const Schema& schema, const std::string& table_name, size_t key_count,
                            std::span<const size_t> columns);
// Returns the type of the term's words. A lookup is a u32: the index of its label.
ColumnType get_term_type(const Schema& schema, const ColumnTerm& term);
// Returns the term's name and type in output.
Column get_term_column(const Schema& schema, const ColumnTerm& term);
// Returns bounds for each of the term's words, given those of its column's.
std::vector<WordBounds> compute_term_bounds(const ColumnTerm& term, const PrefixTables& tables,
                                            std::vector<WordBounds> column_bounds);
Json format_term_value(const Schema& schema, const PrefixTables& tables, const ColumnTerm& term,
                       std::span<const Word> words);

// The terms of one scan with the tables that they need, as part of its parameters.
struct TermSet {
  std::vector<ColumnTerm> computed_terms;
  std::map<std::string, EncodedPrefixes> prefixes;

  // Returns the indexes of the term's words in a TermBlock. Computed words follow the record's sign word.
  std::vector<uint32_t> add_term(const Schema& schema, const PrefixTables& tables, const ColumnTerm& term);
  // Returns the words of the record that a scan must declare to read `words` from a TermBlock.
  std::vector<uint32_t> list_source_words(const Schema& schema, std::span<const uint32_t> words) const;
};

// The decoded tables of a TermSet, which the threads of a task share.
class TermEvaluator {
 public:
  TermEvaluator(MemoryBudget& budget, const Schema& schema, const TermSet& terms);
  static size_t get_memory_bytes(const TermSet& terms);

  size_t get_record_word_count() const { return record_word_count_; }
  size_t get_computed_word_count() const { return words_.size(); }
  // Writes computed word `index` of every row of `block`.
  void compute_words(size_t index, BlockView& block, Word* output) const;

 private:
  struct ComputedWord {
    ColumnTerm term;
    std::vector<uint32_t> source_words;
    size_t word_offset = 0;
    std::vector<TypeKind> key_kinds;  // Of the columns, for a lookup in a table of keys.
    uint32_t signed_key_mask = 0;
  };

  void find_key_labels(const ComputedWord& word, BlockView& block, Word* output) const;

  size_t record_word_count_;
  std::vector<ComputedWord> words_;
  std::map<std::string, std::shared_ptr<const PrefixIndex>> indexes_;
};

// A block of records, extended by the words of a TermSet. Each is computed on first access.
class TermBlock final : public BlockView {
 public:
  TermBlock(MemoryBudget& budget, const TermEvaluator& evaluator);
  static size_t get_memory_bytes(const Schema& schema, const TermSet& terms);

  // `block` must stay valid until the next call.
  void start_block(BlockView& block);
  size_t get_row_count() const override { return block_->get_row_count(); }
  const Word* get_words(size_t word) override;
  WordBounds get_bounds(size_t word) const override;

 private:
  const TermEvaluator& evaluator_;
  size_t stride_;
  Array<Word> words_;
  std::vector<bool> is_computed_;
  BlockView* block_ = nullptr;
};

}  // namespace tercet
