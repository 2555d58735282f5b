#pragma once

#include "coordinator/membership.h"
#include "rpc/http.h"

namespace tercet {

// Withholds each answer of the API, errors included, until etcd confirms that this process led after the request
// arrived. So a deposed leader acknowledges nothing and serves no old state. Call it before adding a leader's route.
// A lone coordinator can have no successor, so its answers do not wait.
//
// For its first seconds, a leader also delays requests until it has heard of as many workers as `config` lists.
void add_api_fence(HttpServer& server, MetadataStore& store, const Membership& membership, const ProcessConfig& config);

}  // namespace tercet
