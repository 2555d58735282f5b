#pragma once

#include "rpc/http.h"

namespace tercet {

// Builds a page in the Prometheus text format. Names get the prefix "tercet_"; one that ends in "_total" is a counter.
class MetricsPage {
 public:
  void add_metric(std::string_view name, std::string_view description, double value);
  // Adds one sample per entry of `values`, whose keys are values of `label` and need no escaping.
  void add_metric(std::string_view name, std::string_view description, std::string_view label,
                  const std::map<std::string, double>& values);
  // Likewise, but each key is a whole list of labels, such as `batch="nightly",owner="analyst"`.
  void add_labeled_samples(std::string_view name, std::string_view description,
                           const std::map<std::string, double>& values);
  const std::string& get_text() const { return text_; }

 private:
  void add_header(std::string_view name, std::string_view description);
  std::string text_;
};

// Serves /metrics, and /health with status 200, or 503 while `find_problem` returns a non-empty description.
void add_monitoring_routes(HttpServer& server, std::function<void(MetricsPage&)> collect_metrics,
                           std::function<std::string()> find_problem);

}  // namespace tercet
