#include "rpc/monitoring.h"

#include <unistd.h>

#include <ctime>

#include "base/memory.h"

namespace tercet {

void MetricsPage::add_header(std::string_view name, std::string_view description) {
  text_ += format_text("# HELP tercet_{0} {1}\n# TYPE tercet_{0} {2}\n", name, description,
                       name.ends_with("_total") ? "counter" : "gauge");
}

void MetricsPage::add_metric(std::string_view name, std::string_view description, double value) {
  add_header(name, description);
  text_ += format_text("tercet_{} {}\n", name, value);
}

void MetricsPage::add_metric(std::string_view name, std::string_view description, std::string_view label,
                             const std::map<std::string, double>& values) {
  add_header(name, description);
  for (const auto& [key, value] : values) text_ += format_text("tercet_{}{{{}=\"{}\"}} {}\n", name, label, key, value);
}

void MetricsPage::add_labeled_samples(std::string_view name, std::string_view description,
                                      const std::map<std::string, double>& values) {
  add_header(name, description);
  for (const auto& [labels, value] : values) text_ += format_text("tercet_{}{{{}}} {}\n", name, labels, value);
}

void add_monitoring_routes(HttpServer& server, std::function<void(MetricsPage&)> collect_metrics,
                           std::function<std::string()> find_problem) {
  server.add_route("GET", "/metrics", [collect_metrics](const HttpRequest&) {
    MetricsPage page;
    page.add_metric("cpu_seconds_total", "CPU time of this process.",
                    static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
    page.add_metric("peak_memory_bytes", "Peak resident memory of this process.", read_peak_memory_bytes(getpid()));
    collect_metrics(page);
    return HttpResponse{.content_type = "text/plain; version=0.0.4", .body = page.get_text()};
  });
  server.add_json_route("GET", "/health", [find_problem](const HttpRequest&, const Json&) {
    if (const std::string problem = find_problem(); !problem.empty()) throw Error(ErrorCode::kUnavailable, problem);
    return Json{{"status", "ok"}};
  });
}

}  // namespace tercet
