#include "cli/batch_report.h"

#include <boost/algorithm/string/join.hpp>

#include "base/units.h"
#include "cli/terminal.h"
#include "jobs/job_kinds.h"
#include "migrations/batch_migration.h"
#include "protocol/export_protocol.h"

namespace tercet {
namespace {

using Rows = std::vector<std::vector<std::string>>;

Json get_labelled_result(const Json& job) {
  Json result = Json::object();
  for (const std::string& name : get_job_kind(job["kind"].get<std::string>()).reported_fields) {
    if (job.contains(name)) result[name] = job[name];
  }
  result.update(job["result"]);
  return result;
}

std::string summarize_result(const Json& job) {
  return job.contains("result")
             ? get_job_kind(job["kind"].get<std::string>()).summarize_result(get_labelled_result(job))
             : "";
}

bool is_job_stalled(const Json& job) { return job.value("stall_reason", Json()).is_string(); }

std::string format_job_state(const Json& job) {
  return is_job_stalled(job) ? "stalled" : job["state"].get<std::string>();
}

std::string format_repair_command(const Json& job) {
  const std::string job_id = job["job_id"];
  return format_text("`tercet batch repair {} --output DIR`", job_id.substr(0, job_id.rfind('.')));
}

std::string format_errors(const Json& jobs) {
  std::string text;
  for (const Json& job : jobs) {
    if (job["error"].is_string()) text += escape_control_characters(job["error"].get<std::string>()) + '\n';
    if (is_job_stalled(job)) {
      text += escape_control_characters(
          format_text("job {} is stalled: {}", format_json(job["name"]), format_result_value(job["stall_reason"])));
      text += '\n';
    }
    if (const auto error = find_publication_error(job)) text += escape_control_characters(*error) + '\n';
    if (const auto error = find_verification_error(job)) text += escape_control_characters(*error) + '\n';
    for (const Json& lost : job.value("lost_parts", Json::array())) {
      text += escape_control_characters(
          format_text("job {}: {} exported parts are only on the lost machine {}; {} computes them "
                      "again: {:.200}",
                      format_json(job["name"]), lost["indexes"].size(), format_result_value(lost["machine"]),
                      format_repair_command(job), format_result_value(lost["indexes"])));
      text += '\n';
    }
  }
  return text;
}

std::string format_seconds(double seconds) {
  return seconds < 7200 ? format_text("{:.2f} s", seconds) : format_text("{:.1f} h", seconds / 3600);
}

std::string format_slow_machines(const Json& machines) {
  std::string text;
  std::set<Json> racks;
  for (const Json& machine : machines) {
    if (const Json& rack = machine["rack"]; !rack.is_null()) {
      if (!racks.insert(rack).second) continue;
      text += format_text("Slow rack {}: its uplink delayed or lost packets, so its workers were not used for {}\n",
                          format_result_value(rack), format_seconds(machine["cost_seconds"]));
      continue;
    }
    text += format_text("Slow machine {} ({}): its {} ran at {:.0f}% of the median rate, which cost it {}\n",
                        format_result_value(machine["machine"]), format_result_value(machine["worker"]),
                        format_result_value(machine["resource"]), 100 * machine["relative_speed"].get<double>(),
                        format_seconds(machine["cost_seconds"]));
  }
  return text;
}

std::string format_limiting_resource(const Json& batch) {
  if (!batch.value("limiting_resource", Json()).is_string()) return "";
  std::vector<std::string> shares;
  for (const auto& [resource, share] : batch["resource_shares"].items())
    shares.push_back(format_text("{} {:.0f}%", resource, 100 * share.get<double>()));
  return format_text("Limiting resource: {} ({})\n", format_result_value(batch["limiting_resource"]),
                     boost::algorithm::join(shares, ", "));
}

// An array of objects becomes a table; any other member becomes a line.
std::string format_result(const Json& result) {
  std::string lines;
  std::string tables;
  for (const auto& [name, value] : result.items()) {
    if (!value.is_array() || value.empty() || !value[0].is_object()) {
      lines += escape_control_characters(format_text("{}: {}", name, format_result_value(value))) + '\n';
      continue;
    }
    Rows rows(1);
    for (const auto& [column, cell] : value[0].items()) rows[0].push_back(column);
    for (const Json& element : value)
      std::ranges::transform(element, std::back_inserter(rows.emplace_back()), format_result_value);
    tables += '\n' + format_table(rows);
  }
  return lines + tables;
}

}  // namespace

std::optional<std::string> find_publication_error(const Json& job) {
  // Until the cluster is finalized, the state of such a job is "succeeded".
  if (job["state"] != "committed" && (job["state"] != "succeeded" || !job.contains(kUnconfirmedPublicationField)))
    return std::nullopt;
  return format_text(
      "job {} is committed, but no client has confirmed its publication, so its directory may hold another export; "
      "repeat the command, or run {}",
      format_json(job["name"]), format_repair_command(job));
}

std::optional<std::string> find_verification_error(const Json& job) {
  if (!job.contains(kVerificationErrorField)) return std::nullopt;
  return job[kVerificationErrorField].get<std::string>();
}

int get_exit_status(const Json& jobs) {
  if (!jobs.empty() && std::ranges::all_of(jobs, [](const Json& job) { return job.value("is_invalid", false); }))
    return 2;
  int status = 0;
  for (const Json& job : jobs) {
    const std::string state = job["state"];
    status = std::max(status, state == "aborted" ? 4 : state == "refused" ? 3 : state == "failed" ? 1 : 0);
  }
  return status;
}

std::string format_unix_time(int64_t unix_ms) {
  return format_text("{:%FT%TZ}", std::chrono::sys_seconds(std::chrono::seconds(unix_ms / 1000)));
}

std::vector<std::string> list_batch_warnings(const Json& batch, const std::string& output_options) {
  std::vector<std::string> warnings;
  const Json& jobs = batch["jobs"];
  if (batch["is_replayed"] == true && !jobs.empty()) {
    const std::string options = !output_options.empty()         ? ' ' + output_options
                                : batch["is_streaming"] == true ? " --output DIR"
                                                                : "";
    warnings.push_back(format_text(
        "batch {0} had already finished, and these are its results for the data of {1} (snapshot {2}); `tercet batch "
        "rerun {0} --all --current-data{3}` runs it on the current data",
        format_result_value(batch["batch_id"]), format_unix_time(batch["submit_unix_ms"]),
        format_result_value(jobs[0]["snapshot"]["sequence"]), options));
  }
  for (const Json& job : jobs) {
    if (job.value("has_negative_keys", Json()) != true) continue;
    warnings.push_back(format_text("job {} has keys with a negative net weight, so some retractions match no record",
                                   format_json(job["name"])));
  }
  return warnings;
}

std::string format_batch(const Json& batch, bool is_filtered) {
  Rows rows = {{"JOB", "NAME", "KIND", "STATE", "ROUNDS", "SENT", "RESULT"}};
  size_t succeeded_count = 0;
  for (const Json& job : batch["jobs"]) {
    double sent_bytes = 0;
    for (const Json& round : job["round_details"]) sent_bytes += round["bytes_sent"].get<double>();
    succeeded_count += job["state"] == "succeeded" ? 1 : 0;
    rows.push_back({job["job_id"], job["name"], job["kind"], format_job_state(job),
                    format_text("{} of {}", format_result_value(job["rounds"]["used"]),
                                format_result_value(job["rounds"]["budget"])),
                    format_byte_size(sent_bytes), format_text("{:.60}", summarize_result(job))});
  }
  std::string text = format_table(rows) + format_errors(batch["jobs"]) + format_slow_machines(batch["slow_machines"]);
  if (is_filtered) return text;
  text += format_limiting_resource(batch);
  return format_text("{}{} of {} jobs succeeded in {}\n", text, succeeded_count, batch["jobs"].size(),
                     format_seconds(batch["elapsed_seconds"]));
}

std::string format_job(const Json& job) {
  std::string text = escape_control_characters(
      format_text("Job {} ({}) {}: {} of {} rounds, {} records in snapshot {}", format_result_value(job["job_id"]),
                  format_result_value(job["name"]), format_job_state(job), format_result_value(job["rounds"]["used"]),
                  format_result_value(job["rounds"]["budget"]), format_result_value(job["snapshot"]["record_count"]),
                  format_result_value(job["snapshot"]["sequence"])));
  text += '\n' + format_errors(Json::array({job}));
  if (job.contains("result")) text += format_result(get_labelled_result(job));
  Rows rows = {{"ROUND", "TASKS", "SENT", "SPILLED", "RETRIED", "BUSIEST WORKER", "DURATION"}};
  for (const Json& round : job["round_details"]) {
    rows.push_back({round["name"], format_result_value(round["task_count"]), format_byte_size(round["bytes_sent"]),
                    format_byte_size(round["bytes_spilled"]), format_byte_size(round["retry_bytes"]),
                    format_text("{:.1f}%", 100 * round["busiest_worker_share"].get<double>()),
                    format_seconds(round["duration_seconds"])});
  }
  return rows.size() > 1 ? text + '\n' + format_table(rows) : text;
}

std::string format_run(const Json& batch) {
  if (batch["jobs"].size() != 1) return format_batch(batch);
  return format_job(batch["jobs"][0]) + format_slow_machines(batch["slow_machines"]) + format_limiting_resource(batch);
}

std::string format_plan(const Json& plan) {
  Rows rows = {{"NAME", "STATE", "PLAN", "ROUNDS", "MEMORY", "SAMPLE", "SENT", "TIME", "EXPLANATION"}};
  for (const Json& job : plan["jobs"]) {
    rows.push_back({job["name"], job["state"], job["plan"],
                    format_text("{} of {}", format_result_value(job["rounds"]["planned"]),
                                format_result_value(job["rounds"]["budget"])),
                    format_byte_size(job["memory_bytes"]), format_byte_size(job["sample_bytes"]),
                    format_byte_size(job["network_bytes"]), format_seconds(job["estimated_seconds"]),
                    job["explanation"]});
  }
  const Json& cluster = plan["cluster"];
  const Json& seconds = plan["resource_seconds"];
  return format_text(
      "{}{}Estimate for {} workers of {} and {} threads: {} sent in {} (CPU {}, network {}, disk {}{})\n",
      format_table(rows), format_errors(plan["jobs"]), format_result_value(cluster["worker_count"]),
      format_byte_size(cluster["memory_bytes"]), format_result_value(cluster["thread_count"]),
      format_byte_size(plan["io"]["network_bytes"]), format_seconds(plan["estimated_seconds"]),
      format_seconds(seconds["cpu"]), format_seconds(seconds["network"]), format_seconds(seconds["disk"]),
      seconds["uplink"] > 0 ? ", rack uplinks " + format_seconds(seconds["uplink"]) : "");
}

}  // namespace tercet
