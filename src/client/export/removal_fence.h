// Fences an exporter's removal of a replaced export, which must neither block nor damage a later export however long
// the exporter pauses. The removal holds no lock. Instead, each of its changes is a rename or a link to or from a
// private directory, and whoever takes the export's lock first moves that directory away.
#pragma once

#include "base/file.h"

namespace tercet {

// Makes every further change of a removal in `directory` fail. The caller has created the lock file.
void revoke_removal_fence(const Path& directory);

class RemovalFence {
 public:
  // Throws kConflict if an export holds the lock, or another exporter has a recently used fence. What the caller reads
  // afterwards stays true for as long as its changes succeed.
  explicit RemovalFence(const Path& directory);
  RemovalFence(const RemovalFence&) = delete;
  RemovalFence& operator=(const RemovalFence&) = delete;
  ~RemovalFence();

  // Returns the private directory.
  const Path& get_path() const { return path_; }
  // Removes a file or an empty directory.
  void remove_entry(const Path& path) const;

 private:
  void release_fence() const noexcept;

  Path path_;
};

}  // namespace tercet
