#pragma once

#include "base/file.h"

namespace tercet {

// Atomically replaces each file at or below `path` that has several hard links by a copy, so that writing it in place
// does not change a backup that `cp -al` made, or that backup's original. `path` may be missing.
void break_hard_links(const Path& path);

}  // namespace tercet
