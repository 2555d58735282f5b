// Compares an ingest's connections with those of earlier ingests, for the logs whose rows can repeat traffic. The file
// registry keeps a sample of each day's rows, and all rows of the ingest are compared with it.
#pragma once

#include "client/registry_view.h"
#include "formats/input/connection_registry.h"

namespace tercet {

struct TrafficComparison {
  std::vector<RegistryKey> keys;       // Of the samples that were read.
  std::vector<RegistryEntry> entries;  // The samples that the ingest changes.
  std::string refusal;                 // Empty unless the ingest repeats stored traffic.
};

// The rows of undone ingests, and of `replaced_id` unless that is empty, are ignored.
TrafficComparison compare_traffic(const ConnectionRegistry& connections, RegistryView& registry,
                                  const std::string& ingest_id, const std::string& replaced_id, bool is_retraction);

}  // namespace tercet
