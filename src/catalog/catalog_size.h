// Estimates the size of a catalog's uncompressed checkpoint without encoding it.
#pragma once

#include "catalog/dataset_catalog.h"

namespace tercet {

// Covers the workers, the stored output and the datasets, including dropped ones until they are purged.
uint64_t estimate_catalog_size(const DatasetCatalog& catalog);
// Returns what `change` can add to the statistics of a dataset of `catalog`.
uint64_t estimate_statistics_growth(const DatasetCatalog& catalog, const CatalogChange& change);

}  // namespace tercet
