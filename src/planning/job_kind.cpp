#include "planning/job_kind.h"

namespace tercet {

const JobFamily& JobKind::get_family(const Json& job_fields) const {
  if (limited_family != nullptr && !has_parts(job_fields)) return *limited_family;
  FieldReader reader(job_fields);
  const bool is_grouped = reader.has_field("group_by") || reader.has_field("sum_per");
  return is_grouped && grouped_family != nullptr ? *grouped_family : *family;
}

const JobKind& get_job_kind(std::span<const JobKind> kinds, std::string_view name) {
  if (const auto kind = std::ranges::find(kinds, name, &JobKind::name); kind != kinds.end()) return *kind;
  std::string names;
  for (const JobKind& kind : kinds) names += (names.empty() ? "" : ", ") + kind.name;
  throw_error(ErrorCode::kInvalidInput, "field \"kind\": \"{}\" is not one of {}", name, names);
}

}  // namespace tercet
