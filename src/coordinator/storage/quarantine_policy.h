#pragma once

#include "coordinator/storage/catalog_service.h"

namespace tercet {

enum class QuarantineDeletion : uint8_t {
  kNone,     // A quarantined file may be the last copy of a segment.
  kExpired,  // After quarantine_seconds.
  kEarly,    // Also before that, if the disk is needed.
};

// Needs the catalog's lock. Returns which quarantined files the workers may delete.
QuarantineDeletion choose_quarantine_deletion(const CatalogService& catalog, ReplicaMap& replicas);

}  // namespace tercet
