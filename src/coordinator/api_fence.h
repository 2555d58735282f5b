#pragma once

#include "coordinator/membership.h"
#include "rpc/http.h"

namespace tercet {

// Withholds each answer of the API, errors included, until etcd confirms that this process led after the request
// arrived. So a deposed leader acknowledges nothing and serves no old state. Call it before adding a leader's route.
//
// For its first seconds, a leader also delays requests until each of `configured_worker_count` workers is a member.
void add_api_fence(HttpServer& server, MetadataStore& store, const Membership& membership,
                   size_t configured_worker_count);

}  // namespace tercet
