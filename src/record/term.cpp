#include "record/term.h"

#include <ranges>

#include "base/number.h"
#include "record/address.h"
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
  for (const auto& [unit, duration] : {std::pair<char, Duration>{'s', 1s}, {'m', 1min}, {'h', 1h}, {'d', 24h}}) {
    if (!text.ends_with(unit)) continue;
    const uint64_t count = try_parse_number<uint32_t>(text.substr(0, text.size() - 1)).value_or(0);
    if (count > 0) return count * duration.count();
  }
  throw_error(ErrorCode::kInvalidInput, "time bin \"{:.40}\" is not a positive integer with the unit s, m, h or d",
              text);
}

ColumnTerm parse_lookup(const Schema& schema, const PrefixTables& tables, std::string_view text) {
  const size_t parenthesis = text.find('(');
  const std::string_view column_name = text.substr(parenthesis + 1, text.size() - parenthesis - 2);
  ColumnTerm term{.column_index = static_cast<uint32_t>(schema.get_column_index(column_name)),
                  .kind = TermKind::kLookup,
                  .table_name = std::string(text.substr(0, parenthesis))};
  check_input(tables.contains(term.table_name), "table \"{:.80}\" is not in the batch's \"tables\"", term.table_name);
  const ColumnType type = schema.columns[term.column_index].type;
  check_input(is_address(type), "column \"{}\" has type {}; a lookup takes an ip or ipv4 column", column_name,
              format_column_type(type));
  return term;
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

size_t get_word_stride(size_t record_word_count) {
  return get_block_capacity(record_word_count) + kArrayPaddingBytes / sizeof(Word);
}

}  // namespace

ColumnTerm parse_term(const Schema& schema, const PrefixTables& tables, std::string_view text) {
  if (const auto column = schema.find_column(text)) return {.column_index = static_cast<uint32_t>(*column)};
  if (text.contains('(') && text.ends_with(')')) return parse_lookup(schema, tables, text);
  std::vector<std::string_view> parts;
  for (const auto part : std::views::split(text, '/')) parts.emplace_back(part);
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
  return term.kind == TermKind::kLookup ? Column{term.table_name + '_' + column.name, kLabelType} : column;
}

std::vector<WordBounds> compute_term_bounds(const ColumnTerm& term, const PrefixTables& tables,
                                            std::vector<WordBounds> column_bounds) {
  if (term.kind == TermKind::kLookup) return {{0, tables.at(term.table_name)->labels.size() - 1}};
  for (WordBounds& bounds : column_bounds) {
    if (term.kind == TermKind::kMaskedAddress) bounds.minimum = 0;
    if (term.kind == TermKind::kTimeBin) bounds.minimum = compute_bin_start(bounds.minimum, term.bin_milliseconds);
  }
  return column_bounds;
}

Json format_term_value(const Schema& schema, const PrefixTables& tables, const ColumnTerm& term,
                       std::span<const Word> words) {
  if (term.kind == TermKind::kLookup) return tables.at(term.table_name)->labels.at(words[0]);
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
  std::vector<uint32_t> computed_word_columns;
  for (const ColumnTerm& term : computed_terms) {
    computed_word_columns.insert(computed_word_columns.end(), get_term_type(schema, term).get_word_count(),
                                 term.column_index);
  }
  const size_t record_word_count = schema.get_word_count();
  std::vector<uint32_t> source_words;
  for (const uint32_t word : words) {
    source_words.append_range(word < record_word_count
                                  ? std::vector{word}
                                  : schema.list_words(computed_word_columns.at(word - record_word_count)));
  }
  return source_words;
}

TermEvaluator::TermEvaluator(MemoryBudget& budget, const Schema& schema, const TermSet& terms)
    : record_word_count_(schema.get_word_count()) {
  for (const ColumnTerm& term : terms.computed_terms) {
    for (size_t offset = 0; offset < get_term_type(schema, term).get_word_count(); ++offset)
      words_.push_back({term, schema.list_words(term.column_index), offset});
  }
  for (const auto& [name, prefixes] : terms.prefixes) indexes_.try_emplace(name, budget, prefixes);
}

size_t TermEvaluator::get_memory_bytes(const TermSet& terms) {
  size_t size = 0;
  // A task also holds the encoded table twice: in its parameters and in their decoded form.
  for (const auto& [name, prefixes] : terms.prefixes)
    size += PrefixIndex::get_memory_bytes(prefixes) + 2 * prefixes.bytes.size();
  return size;
}

void TermEvaluator::compute_words(size_t index, BlockView& block, Word* output) const {
  const auto& [term, source_words, word_offset] = words_.at(index);
  const size_t row_count = block.get_row_count();
  const Word* high_words = source_words.size() > 1 ? block.get_words(source_words.front()) : nullptr;
  const Word* words = block.get_words(source_words.back());
  if (term.kind == TermKind::kLookup) {
    indexes_.at(term.table_name).find_labels(high_words, words, {output, row_count});
  } else if (term.kind == TermKind::kTimeBin) {
    for (size_t row = 0; row < row_count; ++row) output[row] = compute_bin_start(words[row], term.bin_milliseconds);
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
