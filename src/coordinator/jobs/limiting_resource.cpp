#include "coordinator/jobs/limiting_resource.h"

#include <algorithm>

namespace tercet {

void BatchResourceMeter::add_sample(const ResourceTimes& worker_times, bool is_export_pending) {
  ResourceTimes increase = worker_times;
  increase.add_times(worker_times_, -1);
  const double idle_seconds =
      get_seconds_since(sample_time_) - increase.cpu_seconds - increase.disk_seconds - increase.network_seconds;
  seconds_["cpu"] += increase.cpu_seconds;
  seconds_["disk"] += increase.disk_seconds;
  seconds_["network"] += increase.network_seconds;
  seconds_["export"] += is_export_pending ? idle_seconds : 0;
  seconds_["waiting"] += is_export_pending ? 0 : idle_seconds;
  worker_times_ = worker_times;
  sample_time_ = Clock::now();
}

Json describe_limiting_resource(SecondsByResource resource_seconds) {
  double total_seconds = 0;
  for (auto& [resource, seconds] : resource_seconds) {
    // A heartbeat reports work after the sample in which it was done, which can make an idle time negative.
    seconds = std::max(seconds, 0.0);
    total_seconds += seconds;
  }
  if (total_seconds == 0) return {{"limiting_resource", nullptr}, {"resource_shares", nullptr}};
  Json shares;
  for (const auto& [resource, seconds] : resource_seconds) shares[resource] = seconds / total_seconds;
  const auto largest = std::ranges::max_element(resource_seconds, {}, &SecondsByResource::value_type::second);
  return {{"limiting_resource", largest->first}, {"resource_shares", shares}};
}

}  // namespace tercet
