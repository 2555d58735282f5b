// File system queries for input paths, which may be URLs of objects. Keys with a common prefix up to a '/' form a
// directory. A process sees one version of each object: that of its first listing. Thread-safe.
#pragma once

#include "formats/objects/random_access_input.h"

namespace tercet {

// Lists the objects below `url`, or else finds the object itself. Throws kInvalidInput if there is neither. Before the
// first call, no URL exists, so an ingest of local files sends no request.
void load_input_objects(const Path& url);
// Like a local query, it returns nothing if access is denied.
std::optional<ObjectInfo> find_input_object(const Path& url);

// Throws kIo if `error`, such as EIO or ESTALE, leaves it unknown whether the local `path` is there.
void check_query_error(const Path& path, std::error_code error);

// These three call check_query_error for a local path.
bool is_input_directory(const Path& path);
bool is_input_present(const Path& path);
// Returns the sorted entries whose names start with `name_prefix`; nothing if `directory` is absent or denied.
std::vector<Path> list_input_directory(const Path& directory, const std::string& name_prefix = "");
// Returns whether one of the functions above was refused the listing of the objects below `directory`.
bool is_input_listing_denied(const Path& directory);
Path get_canonical_input(const Path& path);
// Is false for a root directory and for a bucket.
bool has_input_parent(const Path& path);

RandomAccessInput open_input(const Path& path);
std::string read_input(const Path& path);

}  // namespace tercet
