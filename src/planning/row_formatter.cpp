#include "planning/row_formatter.h"

#include "planning/job_kind.h"
#include "record/value.h"

namespace tercet {

RowFormatter::RowFormatter(const PartLayout& layout, const Json& group_by)
    : schema_(layout.schema), columns_(list_output_columns(schema_, layout.has_sign, layout.has_rank ? 1 : 0)) {
  columns_.erase(columns_.begin(), columns_.begin() + std::ssize(layout.partition_levels));
  for (size_t index = 0; const Json& text : group_by) {
    const OutputColumn& column = columns_.at(index++);
    if (column.type.kind == TypeKind::kIp || column.type.kind == TypeKind::kIpv4)
      address_terms_[column.name] = parse_term(schema_, {}, text.get<std::string>());
  }
}

Json RowFormatter::format_row(std::span<const Word> row) const {
  Json::object_t object;
  object.reserve(columns_.size());
  for (const OutputColumn& column : columns_) {
    const std::span<const Word> words = row.subspan(column.first_word, column.type.get_word_count());
    if (column.is_sign) {
      object.emplace_back(column.name, words[0] == 0 ? -1 : 1);
    } else if (const auto term = address_terms_.find(column.name); term != address_terms_.end()) {
      object.emplace_back(column.name, format_term_value(schema_, {}, term->second, words));
    } else {
      object.emplace_back(column.name, format_json_value(column.type, words));
    }
  }
  return object;
}

uint32_t read_row_limit(FieldReader& reader) {
  const uint64_t limit = reader.read_unsigned("limit");
  check_input(limit >= 1 && limit <= kMaxResultRowCount, "field \"limit\": {} is not from 1 to {}", limit,
              kMaxResultRowCount);
  return limit;
}

Json build_row_result(Json rows, bool is_preview) {
  Json result;
  if (is_preview) result["is_truncated"] = rows.size() > kMaxResultRowCount;
  if (is_preview && rows.size() > kMaxResultRowCount) rows.erase(rows.begin() + kMaxResultRowCount, rows.end());
  result["rows"] = std::move(rows);
  return result;
}

}  // namespace tercet
