#pragma once

#include "coordinator/storage_service.h"

namespace tercet {

// Withholds each answer of the API, errors included, until etcd confirms that this process led after the request
// arrived. So a deposed leader acknowledges nothing and serves no old state. Call it before adding a leader's route.
// A lone coordinator can have no successor, so its answers do not wait.
//
// For its first seconds, a leader also delays requests until it has heard of as many workers as `config` lists.
//
// Once `storage` is set, only the routes for diagnosis and recovery answer while etcd may have been lost or rolled
// back. The routes that exist before then are those of the storage service, which check that themselves.
void add_api_fence(HttpServer& server, MetadataStore& store, const Membership& membership,
                   const std::atomic<StorageService*>& storage, const ProcessConfig& config);

}  // namespace tercet
