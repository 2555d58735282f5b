#include "record/prefix_table.h"

#include <boost/algorithm/string.hpp>
#include <climits>
#include <ranges>

#include "base/number.h"
#include "base/text_encoding.h"
#include "record/address.h"
#include "record/literal.h"
#include "record/stored_table.h"
#include "record/table_image.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr unsigned kIpv4BitCount = 32;
constexpr unsigned kIpv6BitCount = 128;

struct Prefix {
  Uint128 first = 0;  // 32 bits for IPv4.
  uint32_t label = 0;
  uint32_t row_number = 0;
  uint8_t host_bit_count = 0;
  bool is_ipv6 = false;

  // Orders a prefix before those that it contains.
  auto get_sort_key() const { return std::tuple(is_ipv6, first, -host_bit_count); }
};

struct LabelUse {
  std::string label;
  size_t prefix_index = 0;
};

Uint128 shift_right(Uint128 value, unsigned bit_count) { return bit_count < kIpv6BitCount ? value >> bit_count : 0; }
Uint128 shift_left(Uint128 value, unsigned bit_count) { return bit_count < kIpv6BitCount ? value << bit_count : 0; }

std::string_view get_first_line(std::string_view text) { return text.substr(0, text.find_first_of("\r\n")); }

// Consumes one line from `text`, and returns it without its line ending.
std::string_view read_line(std::string_view& text) {
  const std::string_view line = get_first_line(text);
  text.remove_prefix(std::min(text.size(), line.size() + (text.substr(line.size()).starts_with("\r\n") ? 2 : 1)));
  return line;
}

// Consumes one RFC 4180 row from `text`.
void read_csv_row(std::string_view& text, char separator, bool is_padded, std::vector<std::string>& fields) {
  const auto skip_padding = [&] {
    while (is_padded && text.starts_with(' ')) text.remove_prefix(1);
  };
  fields.clear();
  for (bool has_next_field = true; has_next_field;) {
    std::string& field = fields.emplace_back();
    skip_padding();
    const bool is_quoted = text.starts_with('"');
    while (text.starts_with('"')) {
      const size_t end = text.find('"', 1);
      check_input(end != std::string_view::npos, "a quoted field has no closing quote");
      field += text.substr(1, end - 1);
      text.remove_prefix(end + 1);
      if (text.starts_with('"')) field += '"';
    }
    skip_padding();
    const std::string_view unquoted = text.substr(0, text.find_first_of(std::string{separator, '\r', '\n'}));
    text.remove_prefix(unquoted.size());
    has_next_field = text.starts_with(separator);
    text.remove_prefix(text.starts_with("\r\n") ? 2 : text.empty() ? 0 : 1);
    check_input(!is_quoted || unquoted.empty(), "text follows a closing quote");
    field += unquoted;
  }
}

struct TableLayout {
  char separator = ',';
  size_t field_count = 0;
  std::vector<size_t> key_indexes;  // Of the prefix, or of the keys.
  size_t label_index = 0;
  bool has_prefixes = true;
  bool is_padded = false;  // Spaces around a label are not part of it.
  uint32_t header_row_number = 0;
};

// Throws if a line of `preamble`, the text above the header, is a row with an integer key.
void check_preamble(std::string_view preamble, const TableLayout& layout) {
  std::vector<std::string> fields;
  const auto has_integer = [&](size_t index) {
    const std::string key = index < fields.size() ? boost::trim_copy(fields[index]) : "";
    return try_parse_number<uint64_t>(key) || try_parse_number<int64_t>(key);
  };
  for (uint32_t row_number = 1; !preamble.empty(); ++row_number, read_line(preamble)) {
    try {
      std::string_view row = preamble;
      read_csv_row(row, layout.separator, layout.is_padded, fields);
    } catch (const Error&) {
      boost::split(fields, get_first_line(preamble), [&](char character) { return character == layout.separator; });
    }
    check_input(fields.size() == 1 || std::ranges::none_of(layout.key_indexes, has_integer),
                "row {} has a key, but precedes the header in row {}; move the header above it", row_number,
                layout.header_row_number);
  }
}

// Consumes the header from `text`, with any title and blank rows above it.
TableLayout read_header(std::string_view& text, bool allows_keys) {
  const std::vector<std::vector<std::string>> key_names = {{"prefix"}, {"key"}, {"key1", "key2"}};
  constexpr uint32_t kMaxHeaderRowNumber = 30;
  const std::string_view content = text;
  for (uint32_t row_number = 1; row_number <= kMaxHeaderRowNumber && !text.empty(); ++row_number) {
    const std::string_view line = read_line(text);
    for (const char separator : std::string_view(",;\t|")) {
      std::vector<std::string> names;
      boost::split(names, line, [&](char character) { return character == separator; });
      for (std::string& name : names) name = boost::to_lower_copy(boost::trim_copy_if(name, boost::is_any_of(" \"")));
      check_input(std::ranges::none_of(names,
                                       [](std::string_view name) {
                                         return parse_ip_address(name.substr(0, name.find('/'))).has_value();
                                       }),
                  "row {} has a prefix, but no header prefix,label precedes it", row_number);
      const auto has_name = [&](std::string_view name) { return std::ranges::count(names, name) == 1; };
      const auto find_name = [&](std::string_view name) -> size_t {
        return std::ranges::find(names, name) - names.begin();
      };
      const auto has_keys = [&](const std::vector<std::string>& keys) {
        return (allows_keys || keys == key_names[0]) && std::ranges::all_of(keys, has_name);
      };
      const auto keys = std::ranges::find_if(key_names, has_keys);
      if (keys == key_names.end() || !has_name("label")) continue;
      check_input(std::ranges::count_if(key_names, has_keys) == 1,
                  "the header has more than one of prefix, key and key1,key2; rename the unused fields");
      TableLayout layout{.separator = separator,
                         .field_count = names.size(),
                         .key_indexes = {std::from_range, std::views::transform(*keys, find_name)},
                         .label_index = find_name("label"),
                         .has_prefixes = keys == key_names.begin(),
                         .is_padded = line.contains(std::string{separator, ' '}),
                         .header_row_number = row_number};
      if (!layout.has_prefixes) check_preamble(content.substr(0, line.data() - content.data()), layout);
      return layout;
    }
  }
  throw_error(ErrorCode::kInvalidInput, "no header has the fields prefix and label{}; the first row is {:.80?}{}",
              allows_keys ? ", key and label, or key1, key2 and label" : "", get_first_line(content),
              get_encoding_advice(content));
}

Prefix make_prefix(Uint128 first, int host_bit_count) {
  return {.first = is_ipv4_mapped(first) ? static_cast<uint32_t>(first) : first,
          .host_bit_count = static_cast<uint8_t>(host_bit_count),
          .is_ipv6 = !is_ipv4_mapped(first)};
}

// A key is held in 64 bits, so the keys of one field are either all i64 or all u64 values.
struct KeyParser {
  uint32_t signed_mask = 0;
  uint32_t unsigned_mask = 0;

  Word parse_key(std::string_view text, size_t index) {
    const auto address = text.contains('.') ? parse_ip_address(text) : std::nullopt;
    if (address && is_ipv4_mapped(*address)) return static_cast<uint32_t>(*address);
    const auto unsigned_key = try_parse_number<uint64_t>(text);
    const auto signed_key = try_parse_number<int64_t>(text);
    check_input(unsigned_key || signed_key, "the key {:.80?} is neither a 64-bit integer nor an IPv4 address", text);
    if (!unsigned_key) signed_mask |= 1U << index;
    if (!signed_key) unsigned_mask |= 1U << index;
    check_input((signed_mask & unsigned_mask) == 0, "one field has negative keys and keys from 2^63 up");
    return unsigned_key.value_or(signed_key.value_or(0));
  }

  Prefix parse_keys(std::span<const std::string> fields, std::span<const size_t> indexes) {
    const Word first_key = parse_key(fields[indexes[0]], 0);
    return make_prefix(get_key_address(first_key, indexes.size() > 1 ? parse_key(fields[indexes[1]], 1) : 0), 0);
  }
};

Prefix parse_prefix(std::string_view text) {
  const auto get_address = [](const Boundary& boundary) {
    return boundary ? Uint128{(*boundary)[0]} << 64 | (*boundary)[1] : 0;
  };
  // An IPv6 prefix around the IPv4-mapped addresses has two ranges, one on each side of them.
  const std::vector<ValueRange> ranges = locate_prefix({TypeKind::kIp}, text);
  const Uint128 first = get_address(ranges.front().begin);
  const Uint128 host_mask = get_address(ranges.back().end) - 1 - first;
  return make_prefix(first, std::popcount(host_mask));
}

void append_varint(Uint128 value, Bytes& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<uint8_t>(value) | 0x80);
  output.push_back(static_cast<uint8_t>(value));
}

Uint128 read_varint(ByteSpan& input) {
  Uint128 value = 0;
  for (unsigned shift = 0; !input.empty(); shift += 7) {
    const uint8_t byte = input.front();
    input = input.subspan(1);
    value |= shift_left(byte & 0x7F, shift);
    if (byte < 0x80) return value;
  }
  throw Error(ErrorCode::kCorrupt, "the encoded prefixes are truncated");
}

// `prefixes` are sorted.
EncodedPrefixes encode_prefixes(std::span<const Prefix> prefixes) {
  EncodedPrefixes encoded;
  const Prefix* previous = nullptr;
  for (const Prefix& prefix : prefixes) {
    if (previous != nullptr && previous->get_sort_key() == prefix.get_sort_key()) {
      check_input(previous->label == prefix.label, "rows {} and {} give one prefix two labels", previous->row_number,
                  prefix.row_number);
      continue;
    }
    const Uint128 base = previous != nullptr && previous->is_ipv6 == prefix.is_ipv6 ? previous->first : 0;
    append_varint(prefix.host_bit_count, encoded.bytes);
    append_varint(shift_right(prefix.first, prefix.host_bit_count) - shift_right(base, prefix.host_bit_count),
                  encoded.bytes);
    append_varint(prefix.label, encoded.bytes);
    ++(prefix.is_ipv6 ? encoded.ipv6_count : encoded.ipv4_count);
    previous = &prefix;
  }
  return encoded;
}

size_t get_max_interval_count(size_t prefix_count) { return 2 * prefix_count + 1; }

PrefixTable parse_table(std::string_view text, bool allows_keys, TableReference& reference) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<std::string> fields;
  const TableLayout layout = read_header(text, allows_keys);
  KeyParser key_parser;

  std::vector<Prefix> prefixes;
  std::vector<LabelUse> label_uses;
  std::vector<Word> label_words(kLabelType.get_word_count());
  for (uint32_t row_number = layout.header_row_number + 1; !text.empty(); ++row_number) {
    const std::string_view row = text;
    // No prefix starts with '#', but a label or another field can.
    if (row.starts_with('#') &&
        (std::ranges::contains(layout.key_indexes, 0U) || !get_first_line(row).contains(layout.separator))) {
      read_line(text);
      continue;
    }
    try {
      read_csv_row(text, layout.separator, layout.is_padded, fields);
      if (std::ranges::all_of(fields, [](const std::string& field) { return boost::all(field, boost::is_space()); }))
        continue;
      check_input(fields.size() == layout.field_count, "expected {} fields, found {}", layout.field_count,
                  fields.size());
      std::string& label = fields[layout.label_index];
      if (layout.is_padded) boost::trim(label);
      for (const size_t index : layout.key_indexes) boost::trim(fields[index]);
      parse_value(kLabelType, label, label_words);
      label_uses.push_back({std::move(label), prefixes.size()});
      prefixes.push_back(layout.has_prefixes ? parse_prefix(fields[layout.key_indexes[0]])
                                             : key_parser.parse_keys(fields, layout.key_indexes));
      prefixes.back().row_number = row_number;
    } catch (const Error& error) {
      throw_error(error.get_code(), "row {}: {}{}", row_number, error.what(),
                  get_encoding_advice(row.substr(0, row.size() - text.size())));
    }
  }

  PrefixTable table{.labels = {""}};
  std::ranges::stable_sort(label_uses, {}, &LabelUse::label);
  for (LabelUse& use : label_uses) {
    if (use.label != table.labels.back()) table.labels.push_back(std::move(use.label));
    prefixes[use.prefix_index].label = table.labels.size() - 1;
  }
  // The index of 32-bit keys then needs no low words. TermEvaluator excludes larger keys.
  const auto has_low_word = [](const Prefix& prefix) { return prefix.is_ipv6 && static_cast<Word>(prefix.first) != 0; };
  if (!layout.has_prefixes && std::ranges::none_of(prefixes, has_low_word)) {
    for (Prefix& prefix : prefixes) prefix.host_bit_count = prefix.is_ipv6 ? kIpv6BitCount / 2 : 0;
  }
  std::ranges::stable_sort(prefixes, {}, &Prefix::get_sort_key);
  table.prefixes = encode_prefixes(prefixes);
  reference.key_count = layout.has_prefixes ? 0 : layout.key_indexes.size();
  reference.signed_key_mask = key_parser.signed_mask;
  return table;
}

}  // namespace

PrefixTable parse_prefix_table(std::string_view text) {
  TableReference reference;
  return parse_table(text, false, reference);
}

PrefixTable parse_lookup_table(std::string_view text, TableReference& reference) {
  return parse_table(text, true, reference);
}

void validate_table_name(std::string_view name) {
  constexpr size_t kMaxNameBytes = 64;
  const auto is_allowed = [](unsigned char character) { return std::isalnum(character) != 0 || character == '_'; };
  check_input(!name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, is_allowed) &&
                  std::isdigit(name[0]) == 0,
              "table name \"{:.80}\" must have 1 to {} letters, digits or underscores, and not start with a digit",
              name, kMaxNameBytes);
}

// Small single keys become IPv4 addresses, whose intervals are smaller. Small pairs differ in the high word, by which
// the tree searches.
Uint128 get_key_address(Word first_key, Word second_key) {
  if (second_key == 0 && first_key <= UINT32_MAX) return map_ipv4_address(first_key);
  const Word low_halves = first_key << 32 | (second_key & UINT32_MAX);
  const Word high_halves = (first_key & ~Word{UINT32_MAX}) | second_key >> 32;
  const Uint128 address = Uint128{low_halves} << 64 | high_halves;
  // A pair that would collide with a small key takes the address that this key has vacated.
  return is_ipv4_mapped(address) ? address << 96 : address;
}

std::string PrefixTable::get_label(size_t index) const {
  return prefixes.stored_table ? std::string(open_stored_table(*prefixes.stored_table)->get_label(index))
                               : labels.at(index);
}

std::vector<std::string> PrefixTable::list_labels() const {
  if (!prefixes.stored_table) return labels;
  const auto table = open_stored_table(*prefixes.stored_table);
  std::vector<std::string> stored_labels(get_label_count());
  for (size_t index = 0; index < stored_labels.size(); ++index) stored_labels[index] = table->get_label(index);
  return stored_labels;
}

template <class Address>
LabelIntervals<Address>::LabelIntervals(MemoryBudget& budget, ByteSpan& input, size_t prefix_count)
    : start_storage_(budget, get_max_interval_count(prefix_count)), label_storage_(budget, start_storage_.size()) {
  size_t count = 1;
  const auto start_interval = [&](Address start, uint32_t label) {
    if (start_storage_[count - 1] == start) --count;
    if (count > 0 && label_storage_[count - 1] == label) return;
    start_storage_[count] = start;
    label_storage_[count++] = label;
  };
  constexpr Address kMaxAddress = ~Address{0};
  struct OpenPrefix {
    Address last = kMaxAddress;
    uint32_t label = 0;
  };
  std::vector<OpenPrefix> stack(1);
  const auto close_prefixes_below = [&](Address address) {
    while (stack.back().last < address) {
      const Address start = stack.back().last + 1;
      stack.pop_back();
      start_interval(start, stack.back().label);
    }
  };
  Address first = 0;
  for (size_t index = 0; index < prefix_count; ++index) {
    const auto host_bit_count = static_cast<unsigned>(read_varint(input));
    first = static_cast<Address>(shift_left(shift_right(first, host_bit_count) + read_varint(input), host_bit_count));
    const auto label = static_cast<uint32_t>(read_varint(input));
    close_prefixes_below(first);
    start_interval(first, label);
    stack.push_back({static_cast<Address>(first | (shift_left(1, host_bit_count) - 1)), label});
  }
  close_prefixes_below(kMaxAddress);
  starts_ = {start_storage_.data(), count};
  labels_ = {label_storage_.data(), count};
  tree_ = {budget, count, [&](size_t index) {
             return static_cast<Key>(starts_[index] >> CHAR_BIT * (sizeof(Address) - sizeof(Key)));
           }};
}

template <class Address>
size_t LabelIntervals<Address>::get_memory_bytes(size_t prefix_count) {
  return get_max_interval_count(prefix_count) * (sizeof(Address) + sizeof(uint32_t)) +
         SearchTree<Key>::get_memory_bytes(get_max_interval_count(prefix_count));
}

template <class Address>
LabelIntervals<Address>::LabelIntervals(ByteSpan& image)
    : starts_(take_image_array<Address>(image)),
      labels_(take_image_array<uint32_t>(image)),
      tree_(take_image_array<Key>(image), labels_.size()) {}

template <class Address>
void LabelIntervals<Address>::append_image(Bytes& image) const {
  const auto has_low_word = [](Address start) { return sizeof(Address) > sizeof(Key) && static_cast<Key>(start) != 0; };
  append_image_array(image, std::ranges::any_of(starts_, has_low_word) ? view_bytes(starts_) : ByteSpan());
  append_image_array(image, view_bytes(labels_));
  append_image_array(image, view_bytes(tree_.get_keys()));
}

template <class Address>
void LabelIntervals<Address>::find_labels(const Word* high_words, const Word* low_words, std::span<const uint16_t> rows,
                                          Word* labels) const {
  constexpr bool kIsIpv6 = std::same_as<Address, Uint128>;
  std::array<Key, kMaxBlockRowCount> keys;
  std::array<uint32_t, kMaxBlockRowCount> intervals;
  for (size_t index = 0; index < rows.size(); ++index) keys[index] = (kIsIpv6 ? high_words : low_words)[rows[index]];
  tree_.find_indexes({keys.data(), rows.size()}, intervals.data());
  for (size_t index = 0; index < rows.size(); ++index) {
    size_t interval = intervals[index];
    if (kIsIpv6 && !starts_.empty()) {
      // Only a prefix longer than /64 can start an interval above an address with the same key.
      const Address address = Uint128{keys[index]} << 64 | low_words[rows[index]];
      if (starts_[interval] > address) --interval;
      if (starts_[interval] > address)
        interval = std::ranges::upper_bound(starts_.first(interval), address) - starts_.begin() - 1;
    }
    labels[rows[index]] = labels_[interval];
  }
}

template class LabelIntervals<uint32_t>;
template class LabelIntervals<Uint128>;

PrefixIndex::PrefixIndex(MemoryBudget& budget, const EncodedPrefixes& prefixes, ByteSpan input)
    : ipv4_(budget, input, prefixes.ipv4_count), ipv6_(budget, input, prefixes.ipv6_count) {}

void PrefixIndex::append_image(Bytes& image) const {
  ipv4_.append_image(image);
  ipv6_.append_image(image);
}

size_t PrefixIndex::get_memory_bytes(const EncodedPrefixes& prefixes) {
  if (prefixes.stored_table) return prefixes.stored_table->index_bytes;
  return LabelIntervals<uint32_t>::get_memory_bytes(prefixes.ipv4_count) +
         LabelIntervals<Uint128>::get_memory_bytes(prefixes.ipv6_count);
}

void PrefixIndex::find_labels(const Word* high_words, const Word* low_words, std::span<Word> labels) const {
  std::array<uint16_t, kMaxBlockRowCount> ipv4_rows;
  std::array<uint16_t, kMaxBlockRowCount> ipv6_rows;
  size_t ipv4_count = 0;
  for (size_t row = 0; row < labels.size(); ++row) {
    ipv4_rows[ipv4_count] = ipv6_rows[row - ipv4_count] = row;
    ipv4_count += high_words == nullptr || is_ipv4_mapped(Uint128{high_words[row]} << 64 | low_words[row]);
  }
  ipv4_.find_labels(high_words, low_words, {ipv4_rows.data(), ipv4_count}, labels.data());
  ipv6_.find_labels(high_words, low_words, {ipv6_rows.data(), labels.size() - ipv4_count}, labels.data());
}

}  // namespace tercet
