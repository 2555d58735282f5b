#include "record/prefix_table.h"

#include <boost/algorithm/string.hpp>
#include <climits>

#include "base/text_encoding.h"
#include "record/address.h"
#include "record/literal.h"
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
  size_t prefix_index = 0;
  size_t label_index = 0;
  bool is_padded = false;  // Spaces around a label are not part of it.
  uint32_t header_row_number = 0;
};

// Consumes the header from `text`, with any title and blank rows above it.
TableLayout read_header(std::string_view& text) {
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
      if (std::ranges::count(names, "prefix") != 1 || std::ranges::count(names, "label") != 1) continue;
      const auto find_name = [&](std::string_view name) -> size_t {
        return std::ranges::find(names, name) - names.begin();
      };
      return {
          separator, names.size(), find_name("prefix"), find_name("label"), line.contains(std::string{separator, ' '}),
          row_number};
    }
  }
  throw_error(ErrorCode::kInvalidInput, "no header has the fields prefix and label; the first row is {:.80?}{}",
              get_first_line(content), get_encoding_advice(content));
}

Prefix parse_prefix(std::string_view text) {
  const auto get_address = [](const Boundary& boundary) {
    return boundary ? Uint128{(*boundary)[0]} << 64 | (*boundary)[1] : 0;
  };
  // An IPv6 prefix around the IPv4-mapped addresses has two ranges, one on each side of them.
  const std::vector<ValueRange> ranges = locate_prefix({TypeKind::kIp}, text);
  const Uint128 first = get_address(ranges.front().begin);
  const Uint128 host_mask = get_address(ranges.back().end) - 1 - first;
  return {.first = is_ipv4_mapped(first) ? static_cast<uint32_t>(first) : first,
          .host_bit_count = static_cast<uint8_t>(std::popcount(host_mask)),
          .is_ipv6 = !is_ipv4_mapped(first)};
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

}  // namespace

PrefixTable parse_prefix_table(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<std::string> fields;
  const TableLayout layout = read_header(text);

  std::vector<Prefix> prefixes;
  std::vector<LabelUse> label_uses;
  std::vector<Word> label_words(kLabelType.get_word_count());
  for (uint32_t row_number = layout.header_row_number + 1; !text.empty(); ++row_number) {
    const std::string_view row = text;
    // No prefix starts with '#', but a label or another field can.
    if (row.starts_with('#') && (layout.prefix_index == 0 || !get_first_line(row).contains(layout.separator))) {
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
      boost::trim(fields[layout.prefix_index]);
      parse_value(kLabelType, label, label_words);
      label_uses.push_back({std::move(label), prefixes.size()});
      prefixes.emplace_back(parse_prefix(fields[layout.prefix_index])).row_number = row_number;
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
  std::ranges::stable_sort(prefixes, {}, &Prefix::get_sort_key);
  table.prefixes = encode_prefixes(prefixes);
  return table;
}

template <class Address>
LabelIntervals<Address>::LabelIntervals(MemoryBudget& budget, ByteSpan& input, size_t prefix_count)
    : starts_(budget, get_max_interval_count(prefix_count)), labels_(budget, starts_.size()) {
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
  tree_ = {budget, count_, [&](size_t index) {
             return static_cast<Key>(starts_[index] >> CHAR_BIT * (sizeof(Address) - sizeof(Key)));
           }};
}

template <class Address>
size_t LabelIntervals<Address>::get_memory_bytes(size_t prefix_count) {
  return get_max_interval_count(prefix_count) * (sizeof(Address) + sizeof(uint32_t)) +
         SearchTree<Key>::get_memory_bytes(get_max_interval_count(prefix_count));
}

template <class Address>
void LabelIntervals<Address>::start_interval(Address start, uint32_t label) {
  if (starts_[count_ - 1] == start) --count_;
  if (count_ > 0 && labels_[count_ - 1] == label) return;
  starts_[count_] = start;
  labels_[count_++] = label;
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
    const Address* start = &starts_[intervals[index]];
    if constexpr (kIsIpv6) {
      // Only a prefix longer than /64 can start an interval above an address with the same key.
      const Address address = Uint128{keys[index]} << 64 | low_words[rows[index]];
      if (*start > address) start = std::upper_bound(starts_.begin(), start, address) - 1;
    }
    labels[rows[index]] = labels_[start - starts_.begin()];
  }
}

template class LabelIntervals<uint32_t>;
template class LabelIntervals<Uint128>;

PrefixIndex::PrefixIndex(MemoryBudget& budget, const EncodedPrefixes& prefixes, ByteSpan input)
    : ipv4_(budget, input, prefixes.ipv4_count), ipv6_(budget, input, prefixes.ipv6_count) {}

size_t PrefixIndex::get_memory_bytes(const EncodedPrefixes& prefixes) {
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
