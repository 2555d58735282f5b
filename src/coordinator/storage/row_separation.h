// A deletion writes all its new segments before its one commit. If they exceed the free space, the rows to delete first
// move to groups of their own, in small commits that keep every record. The deletion then has nothing to write.
#pragma once

#include "coordinator/storage/group_rewriter.h"

namespace tercet {

// Separates the rows of `dataset` that `rule` deletes. It skips the groups for which the disks have no space, and ends
// early if a batch keeps the replaced groups. Needs the catalog's lock, and exclusive use of `dataset`.
void separate_deleted_rows(const RewriteServices& services, Lock& lock, const std::stop_token& stop_token,
                           const std::string& dataset, const DeletionRule& rule);

}  // namespace tercet
