#include "planning/job_kind.h"

namespace tercet {

const JobKind& get_job_kind(std::span<const JobKind> kinds, std::string_view name) {
  if (const auto kind = std::ranges::find(kinds, name, &JobKind::name); kind != kinds.end()) return *kind;
  std::string names;
  for (const JobKind& kind : kinds) names += (names.empty() ? "" : ", ") + kind.name;
  throw_error(ErrorCode::kInvalidInput, "field \"kind\": \"{}\" is not one of {}", name, names);
}

}  // namespace tercet
