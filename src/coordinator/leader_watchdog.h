#pragma once

#include "coordinator/storage_service.h"

namespace tercet {

// Starts a thread that lets a standby take over while this leader's catalog stays locked, as behind a hung disk, or
// while it accepts no new connection. The arguments must exist until the process ends.
void start_leader_watchdog(const ProcessConfig& config, MetadataStore& store, const StorageService& storage);

}  // namespace tercet
