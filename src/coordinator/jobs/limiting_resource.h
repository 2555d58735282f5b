// What limited a batch. See journal/design/limiting-resource.md.
#pragma once

#include <map>

#include "base/json.h"
#include "base/resource_times.h"
#include "base/types.h"

namespace tercet {

using SecondsByResource = std::map<std::string, double>;

// Divides a batch's time under one leader among the resources. Not thread-safe.
class BatchResourceMeter {
 public:
  // `worker_times` is the current value of Membership::get_mean_resource_times, here and below.
  BatchResourceMeter(SecondsByResource inherited_seconds, const ResourceTimes& worker_times)
      : seconds_(std::move(inherited_seconds)), worker_times_(worker_times) {}

  // Adds the time since the last sample. The workers' idle time counts for the export if `is_export_pending`.
  void add_sample(const ResourceTimes& worker_times, bool is_export_pending);
  Clock::time_point get_sample_time() const { return sample_time_; }
  const SecondsByResource& get_seconds() const { return seconds_; }

 private:
  SecondsByResource seconds_;
  ResourceTimes worker_times_;
  Clock::time_point sample_time_ = Clock::now();
};

// Returns the report's members `limiting_resource` and `resource_shares`, which are null if nothing was measured.
Json describe_limiting_resource(SecondsByResource resource_seconds);

}  // namespace tercet
