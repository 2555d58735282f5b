#pragma once

#include <optional>

#include "base/config.h"

namespace tercet {

// Verifies every entry of the serving member `config.index`, and compares its keys with those of the other members that
// answer. Throws kCorrupt if this member must be replaced, and any other Error if the audit must be repeated. Returns
// the index of a member that differs from both others. `is_rebuilt` means that this member started on an empty
// directory.
std::optional<size_t> audit_own_member(const ProcessConfig& config, bool is_rebuilt);

}  // namespace tercet
