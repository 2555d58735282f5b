#include "coordinator/api_fence.h"

#include <thread>

#include "base/feature_version_source.h"

namespace tercet {
namespace {

// Both are below a client's timeout, so that it learns the reason.
constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kJoinTimeout = 2s;
constexpr Duration kJoinPollInterval = 10ms;

}  // namespace

void add_api_fence(HttpServer& server, MetadataStore& store, const Membership& membership,
                   const std::atomic<StorageService*>& storage, const ProcessConfig& config) {
  server.set_interceptor([&store, &membership, &storage, &config, join_deadline = Clock::now() + kJoinTimeout](
                             std::string_view path, const std::function<HttpResponse()>& run_handler) {
    // /v1/cluster has to describe an outage of etcd too, so it reports the confirmation in a field.
    if (!path.starts_with("/v1/") || path == "/v1/cluster") return run_handler();
    const auto start_time = Clock::now();
    while (Clock::now() < join_deadline && membership.list_workers().size() < config.workers.size()) {
      std::this_thread::sleep_for(kJoinPollInterval);
    }
    if (storage != nullptr && path != "/v1/storage" && path != "/v1/recover") storage.load()->wait_until_serving();
    std::optional<ClientMessageScope> message_scope;
    if (path.starts_with("/v1/uploads/")) message_scope.emplace();
    HttpResponse response = run_handler();
    if (config.coordinator_addresses.size() > 1 && !store.wait_for_confirmation(start_time, kConfirmationTimeout)) {
      throw Error(ErrorCode::kUnavailable, "etcd does not confirm that this coordinator still leads");
    }
    return response;
  });
}

}  // namespace tercet
