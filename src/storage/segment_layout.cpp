#include "storage/segment_layout.h"

#include "storage/block_packer.h"

namespace tercet {
namespace {

constexpr size_t kMaxFilteredColumnCount = 4;

// Calls `visit` with the words of each filtered column.
void visit_filtered_columns(const Schema& schema, const std::function<void(const std::vector<uint32_t>&)>& visit) {
  for (size_t index = 0, count = 0; index < schema.columns.size() && count < kMaxFilteredColumnCount; ++index) {
    const TypeKind kind = schema.columns[index].type.kind;
    if (kind != TypeKind::kIp && kind != TypeKind::kIpv4) continue;
    visit(schema.list_words(index));
    ++count;
  }
}

}  // namespace

std::vector<uint32_t> list_filtered_words(const Schema& schema) {
  std::vector<uint32_t> filtered_words;
  visit_filtered_columns(schema, [&](const auto& words) { filtered_words.append_range(words); });
  return filtered_words;
}

SegmentLayout choose_segment_layout(const Schema& schema, std::vector<uint32_t> sort_key_words) {
  SegmentLayout layout{.sort_key_words = std::move(sort_key_words), .time_word = find_time_word(schema)};
  visit_filtered_columns(schema, [&](const auto& words) {
    const bool is_leading_column = !layout.sort_key_words.empty() && layout.sort_key_words[0] == words[0];
    (is_leading_column ? layout.piece_filter_words : layout.block_filter_words).push_back(words.back());
    // The high word matters only for IPv6 addresses whose low word is common, such as ::1.
    if (!is_leading_column && words.size() > 1) layout.piece_filter_words.push_back(words.front());
  });
  return layout;
}

}  // namespace tercet
