#include "record/term.h"

#include <boost/algorithm/string/trim.hpp>
#include <ranges>

#include "base/number.h"
#include "record/address.h"
#include "record/stored_table.h"
#include "record/timestamp.h"
#include "record/value.h"

namespace tercet {
namespace {

bool is_address(ColumnType type) { return type.kind == TypeKind::kIp || type.kind == TypeKind::kIpv4; }

uint8_t parse_prefix_length(std::string_view text, unsigned maximum, std::string_view term_text) {
  const unsigned length = try_parse_number<unsigned>(text).value_or(maximum + 1);
  check_input(length <= maximum, "prefix length \"{:.20}\" in \"{:.200}\" is not an integer from 0 to {}", text,
              term_text, maximum);
  return length;
}

uint64_t parse_bin_milliseconds(std::string_view text) {
  const Duration bin = try_parse_time_span(text).value_or(0ms);
  check_input(bin > 0ms, "time bin \"{:.40}\" is not a positive integer with the unit s, m, h or d", text);
  return bin.count();
}

ColumnTerm parse_lookup(const Schema& schema, const PrefixTables& tables, std::string_view text) {
  const size_t parenthesis = text.find('(');
  std::vector<size_t> columns;
  for (const auto name : std::views::split(text.substr(parenthesis + 1, text.size() - parenthesis - 2), ','))
    columns.push_back(schema.get_column_index(boost::trim_copy(std::string(std::from_range, name))));
  const std::string name(text.substr(0, parenthesis));
  check_input(tables.contains(name), "table \"{:.80}\" is not in the batch's \"tables\", and not stored", name);
  return make_lookup_term(schema, name, tables.at(name)->prefixes.stored_table.value_or(TableReference()).key_count,
                          columns);
}

// Returns the value of a word of an integer or ipv4 column.
Int128 decode_integer(TypeKind kind, Word word) {
  return Int128{word} - (kind == TypeKind::kI32 ? encode_i32(0) : kind == TypeKind::kI64 ? encode_i64(0) : 0);
}

Word get_high_bit_mask(int bit_count) { return bit_count <= 0 ? 0 : ~Word{0} << std::max(64 - bit_count, 0); }
// Keeps the bits that mark an IPv4-mapped address.
Word get_ipv4_mask(const ColumnTerm& term) { return get_high_bit_mask(32 + term.ipv4_prefix_length); }

// A bin that would start before the earliest timestamp starts there.
Word compute_bin_start(Word time, uint64_t bin_milliseconds) {
  const auto width = static_cast<int64_t>(bin_milliseconds);
  const int64_t remainder = decode_i64(time) % width;
  return time - std::min<Word>(time, remainder < 0 ? remainder + width : remainder);
}

Word compute_binned_end_time(const ColumnTerm& term, Word start_time, Word duration) {
  const Word time = compute_end_time(term, start_time, duration);
  return term.bin_milliseconds == 0 ? time : compute_bin_start(time, term.bin_milliseconds);
}

size_t get_word_stride(size_t record_word_count) {
  return get_block_capacity(record_word_count) + kArrayPaddingBytes / sizeof(Word);
}

}  // namespace

std::vector<uint32_t> ColumnTerm::list_columns() const {
  return second_column_index ? std::vector{column_index, *second_column_index} : std::vector{column_index};
}

std::vector<uint32_t> ColumnTerm::list_source_words(const Schema& schema) const {
  std::vector<uint32_t> words;
  for (const uint32_t column : list_columns()) words.append_range(schema.list_words(column));
  return words;
}

std::optional<ColumnTerm> find_end_time_term(const Schema& schema) {
  const std::optional<size_t> start = schema.find_column("start_time");
  const std::optional<size_t> duration = schema.find_column("duration_ms");
  if (!start || !duration || schema.find_column(kEndTimeName) ||
      schema.columns[*start].type.kind != TypeKind::kTimestamp ||
      schema.columns[*duration].type.kind > TypeKind::kI64) {
    return std::nullopt;
  }
  return ColumnTerm{.column_index = static_cast<uint32_t>(*start),
                    .kind = TermKind::kEndTime,
                    .second_column_index = *duration,
                    .second_column_kind = schema.columns[*duration].type.kind};
}

Word compute_end_time(const ColumnTerm& term, Word start_time, Word duration) {
  return static_cast<Word>(
      std::clamp<Int128>(start_time + decode_integer(term.second_column_kind, duration), 0, ~Word{0}));
}

ColumnTerm make_lookup_term(const Schema& schema, const std::string& table_name, size_t key_count,
                            std::span<const size_t> columns) {
  check_input(columns.size() == std::max<size_t>(key_count, 1), "a lookup in table \"{}\" takes {}, not {}", table_name,
              key_count > 1 ? "two columns" : "one column", columns.size());
  for (const size_t column : columns) {
    const auto& [name, type] = schema.columns[column];
    check_input(is_address(type) || (key_count > 0 && type.kind <= TypeKind::kI64),
                "column \"{}\" has type {}; a lookup takes an {}ip or ipv4 column", name, format_column_type(type),
                key_count > 0 ? "integer, " : "");
  }
  ColumnTerm term{
      .column_index = static_cast<uint32_t>(columns[0]), .kind = TermKind::kLookup, .table_name = table_name};
  if (columns.size() > 1) {
    term.second_column_index = columns[1];
    term.second_column_kind = schema.columns[columns[1]].type.kind;
  }
  return term;
}

ColumnTerm parse_term(const Schema& schema, const PrefixTables& tables, std::string_view text) {
  if (const auto column = schema.find_column(text)) return {.column_index = static_cast<uint32_t>(*column)};
  if (text.contains('(') && text.ends_with(')')) return parse_lookup(schema, tables, text);
  std::vector<std::string_view> parts;
  for (const auto part : std::views::split(text, '/')) parts.emplace_back(part);
  if (auto end_time = find_end_time_term(schema); end_time && !parts.empty() && parts[0] == kEndTimeName) {
    if (parts.size() > 1) end_time->bin_milliseconds = parse_bin_milliseconds(text.substr(kEndTimeName.size() + 1));
    return *end_time;
  }
  ColumnTerm term{.column_index = static_cast<uint32_t>(schema.get_column_index(parts.empty() ? text : parts[0]))};
  const auto& [name, type] = schema.columns[term.column_index];
  if (type.kind == TypeKind::kTimestamp) {
    term.kind = TermKind::kTimeBin;
    term.bin_milliseconds = parse_bin_milliseconds(text.substr(name.size() + 1));
    return term;
  }
  check_input(is_address(type),
              "column \"{}\" has type {}; only ip and ipv4 columns take a mask, and only timestamps a time bin", name,
              format_column_type(type));
  if (type.kind == TypeKind::kIp) {
    check_input(parts.size() == 3, "an ip column takes an IPv4 and an IPv6 prefix length, as in \"{}/24/48\"", name);
    term.ipv6_prefix_length = parse_prefix_length(parts[2], 128, text);
  } else {
    check_input(parts.size() == 2, "an ipv4 column takes one prefix length, as in \"{}/24\"", name);
  }
  term.ipv4_prefix_length = parse_prefix_length(parts[1], 32, text);
  term.kind = TermKind::kMaskedAddress;
  return term;
}

ColumnType get_term_type(const Schema& schema, const ColumnTerm& term) {
  return term.kind == TermKind::kLookup ? ColumnType{TypeKind::kU32} : schema.columns.at(term.column_index).type;
}

Column get_term_column(const Schema& schema, const ColumnTerm& term) {
  const Column& column = schema.columns.at(term.column_index);
  if (term.kind == TermKind::kEndTime) return {std::string(kEndTimeName), column.type};
  if (term.kind != TermKind::kLookup) return column;
  std::string name = term.table_name;
  for (const uint32_t index : term.list_columns()) name += '_' + schema.columns.at(index).name;
  return {name, kLabelType};
}

std::vector<WordBounds> compute_term_bounds(const ColumnTerm& term, const PrefixTables& tables,
                                            std::vector<WordBounds> column_bounds) {
  if (term.kind == TermKind::kLookup) return {{0, tables.at(term.table_name)->get_label_count() - 1}};
  if (term.kind == TermKind::kEndTime) {
    const Word max_duration = ~Word{0} >> (64 - ColumnType{term.second_column_kind}.get_word_bit_count(0));
    return {{compute_binned_end_time(term, column_bounds[0].minimum, 0),
             compute_binned_end_time(term, column_bounds[0].maximum, max_duration)}};
  }
  for (WordBounds& bounds : column_bounds) {
    if (term.kind == TermKind::kMaskedAddress) bounds.minimum = 0;
    if (term.kind == TermKind::kTimeBin) bounds.minimum = compute_bin_start(bounds.minimum, term.bin_milliseconds);
  }
  return column_bounds;
}

Json format_term_value(const Schema& schema, const PrefixTables& tables, const ColumnTerm& term,
                       std::span<const Word> words) {
  if (term.kind == TermKind::kLookup) return tables.at(term.table_name)->get_label(words[0]);
  Json value = format_json_value(get_term_type(schema, term), words);
  if (term.kind != TermKind::kMaskedAddress) return value;
  const bool is_ipv4 = words.size() == 1 || is_ipv4_mapped(Uint128{words[0]} << 64 | words[1]);
  return format_text("{}/{}", value.get<std::string>(), is_ipv4 ? term.ipv4_prefix_length : term.ipv6_prefix_length);
}

std::vector<uint32_t> TermSet::add_term(const Schema& schema, const PrefixTables& tables, const ColumnTerm& term) {
  if (term.kind == TermKind::kColumn) return schema.list_words(term.column_index);
  if (term.kind == TermKind::kLookup) prefixes.try_emplace(term.table_name, tables.at(term.table_name)->prefixes);
  if (!std::ranges::contains(computed_terms, term)) computed_terms.push_back(term);
  size_t first_word = schema.get_word_count();
  for (size_t index = 0; computed_terms[index] != term; ++index)
    first_word += get_term_type(schema, computed_terms[index]).get_word_count();
  return {std::from_range, std::views::iota(first_word, first_word + get_term_type(schema, term).get_word_count())};
}

std::vector<uint32_t> TermSet::list_source_words(const Schema& schema, std::span<const uint32_t> words) const {
  std::vector<const ColumnTerm*> word_terms;
  for (const ColumnTerm& term : computed_terms)
    word_terms.insert(word_terms.end(), get_term_type(schema, term).get_word_count(), &term);
  const size_t record_word_count = schema.get_word_count();
  std::vector<uint32_t> source_words;
  for (const uint32_t word : words) {
    source_words.append_range(word < record_word_count
                                  ? std::vector{word}
                                  : word_terms.at(word - record_word_count)->list_source_words(schema));
  }
  return source_words;
}

TermEvaluator::TermEvaluator(MemoryBudget& budget, const Schema& schema, const TermSet& terms)
    : record_word_count_(schema.get_word_count()) {
  for (const ColumnTerm& term : terms.computed_terms) {
    for (size_t offset = 0; offset < get_term_type(schema, term).get_word_count(); ++offset)
      words_.push_back({term, term.list_source_words(schema), offset});
    if (term.kind != TermKind::kLookup) continue;
    if (const auto& table = terms.prefixes.at(term.table_name).stored_table; table && table->key_count > 0) {
      for (const uint32_t column : term.list_columns())
        words_.back().key_kinds.push_back(schema.columns[column].type.kind);
      words_.back().signed_key_mask = table->signed_key_mask;
    }
  }
  for (const auto& [name, prefixes] : terms.prefixes) {
    if (prefixes.stored_table) {
      const auto table = open_stored_table(*prefixes.stored_table);
      indexes_.try_emplace(name, table, &table->get_index());
    } else {
      indexes_.emplace(name, std::make_shared<PrefixIndex>(budget, prefixes));
    }
  }
}

size_t TermEvaluator::get_memory_bytes(const TermSet& terms) {
  size_t size = 0;
  // A task also holds the encoded table twice: in its parameters and in their decoded form.
  for (const auto& [name, prefixes] : terms.prefixes)
    size += PrefixIndex::get_memory_bytes(prefixes) + 2 * prefixes.bytes.size();
  return size;
}

void TermEvaluator::find_key_labels(const ComputedWord& word, BlockView& block, Word* output) const {
  constexpr size_t kBatchRowCount = 256;
  const PrefixIndex& index = *indexes_.at(word.term.table_name);
  const bool has_only_small_keys = index.get_ipv6_intervals().get_starts().empty();
  for (size_t first_row = 0; first_row < block.get_row_count(); first_row += kBatchRowCount) {
    const size_t row_count = std::min(kBatchRowCount, block.get_row_count() - first_row);
    std::array<std::array<Word, kBatchRowCount>, 2> keys{};
    std::array<bool, kBatchRowCount> is_out_of_range{};  // No row of the table can have one of the keys.
    for (size_t key_index = 0, source_index = 0; const TypeKind kind : word.key_kinds) {
      const Word* high_words =
          kind == TypeKind::kIp ? block.get_words(word.source_words[source_index++]) + first_row : nullptr;
      const Word* words = block.get_words(word.source_words[source_index++]) + first_row;
      const bool is_signed = (word.signed_key_mask >> key_index & 1) != 0;
      for (size_t row = 0; row < row_count; ++row) {
        const Int128 key = high_words != nullptr ? words[row] & UINT32_MAX : decode_integer(kind, words[row]);
        keys[key_index][row] = static_cast<Word>(key);
        is_out_of_range[row] |= high_words != nullptr ? !is_ipv4_mapped(Uint128{high_words[row]} << 64 | words[row])
                                : is_signed           ? key > INT64_MAX
                                                      : key < 0;
      }
      ++key_index;
    }
    for (size_t row = 0; row < row_count; ++row) {
      const Uint128 address = get_key_address(keys[0][row], keys[1][row]);
      keys[0][row] = static_cast<Word>(address >> 64);
      keys[1][row] = static_cast<Word>(address);
      is_out_of_range[row] |= has_only_small_keys && !is_ipv4_mapped(address) && keys[1][row] != 0;
    }
    index.find_labels(keys[0].data(), keys[1].data(), {output + first_row, row_count});
    for (size_t row = 0; row < row_count; ++row) {
      if (is_out_of_range[row]) output[first_row + row] = 0;
    }
  }
}

void TermEvaluator::compute_words(size_t index, BlockView& block, Word* output) const {
  const auto& [term, source_words, word_offset, key_kinds, signed_key_mask] = words_.at(index);
  if (!key_kinds.empty()) return find_key_labels(words_[index], block, output);
  const size_t row_count = block.get_row_count();
  if (term.kind == TermKind::kEndTime) {
    const Word* start_times = block.get_words(source_words[0]);
    const Word* durations = block.get_words(source_words[1]);
    for (size_t row = 0; row < row_count; ++row)
      output[row] = compute_binned_end_time(term, start_times[row], durations[row]);
    return;
  }
  const Word* high_words = source_words.size() > 1 ? block.get_words(source_words.front()) : nullptr;
  const Word* words = block.get_words(source_words.back());
  if (term.kind == TermKind::kLookup) {
    indexes_.at(term.table_name)->find_labels(high_words, words, {output, row_count});
  } else if (term.kind == TermKind::kTimeBin) {
    const auto get_bin = [&](Word time) { return compute_bin_start(time, term.bin_milliseconds); };
    // A block within one bin needs no division per row.
    if (const auto [minimum, maximum] = block.get_bounds(source_words.back()); get_bin(minimum) == get_bin(maximum)) {
      std::fill_n(output, row_count, get_bin(minimum));
    } else {
      std::transform(words, words + row_count, output, get_bin);
    }
  } else {
    const bool is_high_word = word_offset + 1 < source_words.size();
    const Word* masked_words = is_high_word ? high_words : words;
    const std::array masks = {get_high_bit_mask(term.ipv6_prefix_length - (is_high_word ? 0 : 64)),
                              get_ipv4_mask(term)};
    for (size_t row = 0; row < row_count; ++row) {
      const bool is_ipv4 = high_words == nullptr || is_ipv4_mapped(Uint128{high_words[row]} << 64 | words[row]);
      output[row] = masked_words[row] & masks[is_ipv4];
    }
  }
}

TermBlock::TermBlock(MemoryBudget& budget, const TermEvaluator& evaluator)
    : evaluator_(evaluator),
      stride_(get_word_stride(evaluator.get_record_word_count())),
      words_(budget, evaluator.get_computed_word_count() * stride_) {}

size_t TermBlock::get_memory_bytes(const Schema& schema, const TermSet& terms) {
  size_t word_count = 0;
  for (const ColumnTerm& term : terms.computed_terms) word_count += get_term_type(schema, term).get_word_count();
  return word_count * get_word_stride(schema.get_word_count()) * sizeof(Word);
}

void TermBlock::start_block(BlockView& block) {
  block_ = &block;
  is_computed_.assign(evaluator_.get_computed_word_count(), false);
}

const Word* TermBlock::get_words(size_t word) {
  if (word < evaluator_.get_record_word_count()) return block_->get_words(word);
  const size_t index = word - evaluator_.get_record_word_count();
  Word* words = words_.data() + index * stride_;
  if (!is_computed_.at(index)) evaluator_.compute_words(index, *block_, words);
  is_computed_[index] = true;
  return words;
}

WordBounds TermBlock::get_bounds(size_t word) const {
  return word < evaluator_.get_record_word_count() ? block_->get_bounds(word) : WordBounds{};
}

}  // namespace tercet
