#pragma once

#include "base/file.h"

namespace tercet {

// Gives `destination` exactly the owner, mode and extended attributes of `source`, which include its ACLs.
bool try_copy_attributes(const Path& source, const Path& destination);

}  // namespace tercet
