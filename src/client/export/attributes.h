#pragma once

#include "base/file.h"

namespace tercet {

// Gives `destination` exactly the owner, mode and extended attributes of `source`, which include its ACLs.
bool try_copy_attributes(const Path& source, const Path& destination);
// Gives `path` the owner of its nearest ancestor that root does not own, if that owner is one of `user_ids`. The group
// and the mode stay.
bool try_inherit_owner(const Path& path, std::span<const uint32_t> user_ids);

}  // namespace tercet
