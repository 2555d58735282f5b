// Reads the catalog's history as any release stored it.
#pragma once

#include "catalog/dataset_catalog.h"

namespace tercet {

// Returns the catalog after a checkpoint record and the records that follow it. Throws kCorrupt.
DatasetCatalog replay_history(ByteSpan stream);
// Removes the checkpoint and the changes of version 2 from `stream`, and returns their catalog.
DatasetCatalog replay_version_2(ByteSpan& stream);

}  // namespace tercet
