#include "catalog/file_registry.h"

#include "base/hash.h"

namespace tercet {

RegistryKey hash_key_text(const std::string& text) {
  return {hash_bytes(view_bytes(text), 0), hash_bytes(view_bytes(text), 1)};
}

RegistryKey make_undo_key(const std::string& ingest_id) { return hash_key_text("undo " + ingest_id); }

RegistryKey make_reuse_key(const std::string& ingest_id) { return hash_key_text("reuse " + ingest_id); }

}  // namespace tercet
