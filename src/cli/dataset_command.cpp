// tercet dataset and tercet storage.

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/join.hpp>

#include "base/hash.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/sort_key_option.h"
#include "cli/terminal.h"
#include "cli/utf8_check.h"
#include "record/value.h"
#include "rpc/http.h"

namespace tercet {
namespace {

struct DatasetArguments {
  std::string name;
  std::string batch_id;
  std::string time;
  std::string where;
  std::string column;
  std::string type;
  std::string default_value;
  bool is_future_allowed = false;
  bool is_emptying_allowed = false;
  bool is_net = false;
  std::optional<std::vector<std::string>> sort_key;
};

std::string get_dataset_target(const std::string& name) { return "/v1/datasets/" + encode_url_component(name); }

std::string format_field(const std::string& name, const Json& value) {
  if (value.is_null()) return "-";
  if (name == "sort_key") return value.empty() ? "none" : boost::join(value.get<std::vector<std::string>>(), ",");
  if (name.ends_with("_bytes")) return format_byte_size(value.get<double>());
  return value.is_string() ? value.get<std::string>() : format_json(value);
}

// `columns` pairs each heading with its field.
std::string format_objects(const Json& objects, const std::vector<std::pair<std::string, std::string>>& columns) {
  std::vector<std::vector<std::string>> rows(1);
  for (const auto& [heading, field] : columns) rows[0].push_back(heading);
  for (const Json& object : objects) {
    rows.emplace_back();
    for (const auto& [heading, field] : columns) rows.back().push_back(format_field(field, object.at(field)));
  }
  return format_table(rows);
}

std::string format_scalar_fields(const Json& object) {
  std::vector<std::vector<std::string>> rows;
  for (const auto& [name, value] : object.items()) {
    if (value.is_primitive() || name == "sort_key") rows.push_back({name, format_field(name, value)});
  }
  return format_table(rows);
}

void list_datasets(CommandContext& context) {
  const Json document = context.get_cluster().call_api("GET", "/v1/datasets");
  context.print_result(document, format_objects(document.at("datasets"), {{"NAME", "name"},
                                                                          {"RECORDS", "record_count"},
                                                                          {"SIZE", "size_bytes"},
                                                                          {"REPLICAS", "replica_count"},
                                                                          {"SEGMENTS", "segment_count"},
                                                                          {"FIRST TIME", "first_time"},
                                                                          {"LAST TIME", "last_time"}}));
}

void describe_dataset(CommandContext& context, const DatasetArguments& arguments) {
  const Json document = context.get_cluster().call_api("GET", get_dataset_target(arguments.name));
  context.print_result(
      document, format_text("{}\n{}\n{}", format_scalar_fields(document),
                            format_objects(document.at("schema").at("columns"), {{"COLUMN", "name"}, {"TYPE", "type"}}),
                            format_objects(document.at("batches"), {{"BATCH", "batch_id"},
                                                                    {"SEQUENCE", "sequence"},
                                                                    {"COMMITTED", "commit_time"},
                                                                    {"RECORDS", "record_count"},
                                                                    {"CHECKSUM", "checksum"},
                                                                    {"UNDONE", "is_undone"}})));
}

// A removal frees no disk space while a batch holds an earlier snapshot.
void print_snapshot_holders(CommandContext& context, const std::string& dataset, uint64_t sequence) {
  const Json response = context.get_cluster().call_api("GET", "/v1/batches?limit=1000");
  std::vector<std::string> batch_ids;
  for (const Json& batch : response.at("batches")) {
    if (std::ranges::contains(batch.at("held_datasets"), Json(dataset)) && batch.at("sequence") < sequence) {
      batch_ids.push_back(batch.at("batch_id"));
    }
  }
  if (batch_ids.empty()) return;
  print_diagnostic(format_text(
      "note: {} batches hold earlier snapshots, and so any removed files that they read; one that has ended does for "
      "24 hours, for a rerun or the repair of its export, or until `tercet batch delete {}`",
      batch_ids.size(), batch_ids.back()));
}

Json wait_for_operation(CommandContext& context, const std::string& name, std::string_view verb, Json body) {
  body["request_id"] = generate_random_id();
  body["created_sequence"] = context.get_cluster().call_api("GET", get_dataset_target(name)).at("created_sequence");
  ProgressLine progress;
  const Clock::time_point start_time = Clock::now();
  Json result;
  while (true) {
    result = context.get_cluster().call_api("POST", format_text("{}/{}", get_dataset_target(name), verb), body);
    if (result.at("is_finished") == true) break;
    progress.show_text(format_text("{:.0f} s: rewriting segments", get_seconds_since(start_time)));
  }
  progress.erase_line();
  result.erase("is_finished");
  return result;
}

void run_operation(CommandContext& context, const std::string& name, std::string_view verb, Json body) {
  const Json result = wait_for_operation(context, name, verb, std::move(body));
  if (result.at("removed_record_count") != 0) print_snapshot_holders(context, name, result.at("sequence"));
  context.print_result(result, format_text("Removed {} records from {} at sequence {}\n",
                                           result.at("removed_record_count").get<uint64_t>(),
                                           escape_control_characters(name), result.at("sequence").get<uint64_t>()));
}

void undo_batch(CommandContext& context, const DatasetArguments& arguments) {
  Json body = {{"batch_id", arguments.batch_id}};
  if (has_invalid_utf8(body)) body = {{"batch_id_hex", boost::algorithm::hex(arguments.batch_id)}};
  run_operation(context, arguments.name, "undo", std::move(body));
}

void expire_records(CommandContext& context, const DatasetArguments& arguments) {
  run_operation(context, arguments.name, "expire",
                {{"before", arguments.time},
                 {"allow_future", arguments.is_future_allowed},
                 {"allow_empty", arguments.is_emptying_allowed}});
}

void delete_records(CommandContext& context, const DatasetArguments& arguments) {
  const Json body = {{"where", arguments.where}};
  check_input(!has_invalid_utf8(body), "--where is not valid UTF-8");
  run_operation(context, arguments.name, "delete", body);
}

void add_column(CommandContext& context, const DatasetArguments& arguments) {
  const Json body = {{"column", arguments.column}, {"type", arguments.type}, {"default", arguments.default_value}};
  check_input(!has_invalid_utf8(body), "the column's name or --default is not valid UTF-8");
  const uint64_t sequence = wait_for_operation(context, arguments.name, "add-column", body).at("sequence");
  context.print_result({{"sequence", sequence}},
                       escape_control_characters(format_text("{} has the column {} at sequence {}", arguments.name,
                                                             arguments.column, sequence)) +
                           '\n');
}

void drop_dataset(CommandContext& context, const DatasetArguments& arguments) {
  run_operation(context, arguments.name, "drop", Json::object());
}

void compact_dataset(CommandContext& context, const DatasetArguments& arguments) {
  run_operation(context, arguments.name, "compact", {{"net", arguments.is_net}});
}

void set_sort_key(CommandContext& context, const DatasetArguments& arguments) {
  const Json document = {{"sort_key", arguments.sort_key.value()}};
  wait_for_operation(context, arguments.name, "set-sort-key", document);
  context.print_result(document,
                       format_text("The sort key of {} is now {}\n", escape_control_characters(arguments.name),
                                   format_field("sort_key", document["sort_key"])));
}

// Leaves out the only disk of a worker while it is up, since the worker's row describes it.
std::string format_disks(const Json& workers) {
  Json disks = Json::array();
  for (const Json& worker : workers) {
    for (const Json& disk : worker.at("disks")) {
      if (worker.at("disks").size() > 1 || disk.at("state") != "up") disks.emplace_back(disk)["id"] = worker.at("id");
    }
  }
  if (disks.empty()) return "";
  return '\n' + format_objects(disks, {{"WORKER", "id"},
                                       {"PATH", "path"},
                                       {"STATE", "state"},
                                       {"FREE", "free_disk_bytes"},
                                       {"DISK", "total_disk_bytes"},
                                       {"EMPTIED", "was_emptied"},
                                       {"ERROR", "error"}});
}

void show_storage_status(CommandContext& context) {
  const Json document = context.get_cluster().call_api("GET", "/v1/storage");
  context.print_result(document, format_text("{}\n{}{}", format_scalar_fields(document),
                                             format_objects(document.at("workers"), {{"WORKER", "id"},
                                                                                     {"UP", "is_up"},
                                                                                     {"SEGMENTS", "segment_count"},
                                                                                     {"STORED", "stored_bytes"},
                                                                                     {"QUARANTINE", "quarantine_bytes"},
                                                                                     {"FREE", "free_disk_bytes"},
                                                                                     {"DISK", "total_disk_bytes"}}),
                                             format_disks(document.at("workers"))));
}

void configure_storage(CommandContext& context, const std::vector<std::string>& assignments) {
  Json changes = Json::object();
  for (const std::string& assignment : assignments) {
    const size_t separator = assignment.find('=');
    check_input(separator != std::string::npos, "\"{}\" is not NAME=VALUE", assignment);
    changes[assignment.substr(0, separator)] = parse_json(assignment.substr(separator + 1), assignment);
  }
  const Json settings = context.get_cluster().call_api("PUT", "/v1/storage/settings", changes);
  context.print_result(settings, format_scalar_fields(settings));
}

void add_dataset_commands(CLI::App& app, CommandContext& context) {
  CLI::App* dataset = app.add_subcommand("dataset", "List, describe, trim and drop datasets")->require_subcommand(1);
  dataset->add_subcommand("list", "List the datasets and their sizes")->callback([&] { list_datasets(context); });
  const auto arguments = std::make_shared<DatasetArguments>();
  const auto add_command = [&](const char* name, const char* description, auto run) {
    CLI::App* command = dataset->add_subcommand(name, description);
    command->add_option("dataset", arguments->name, "The dataset")->required();
    return command->callback([&context, arguments, run] { run(context, *arguments); });
  };
  add_command("describe", "Show a dataset's size, schema and latest batches", describe_dataset);
  add_command("undo", "Remove the records of one batch", undo_batch)
      ->add_option("batch_id", arguments->batch_id, "The batch's ID")
      ->required();
  CLI::App* expire =
      add_command("expire", "Remove the records before a time, and skip such records from now on", expire_records);
  expire
      ->add_option("--before", arguments->time,
                   "ISO 8601, or a time such as today-30d; compared with the first timestamp column")
      ->required();
  expire->add_flag("--allow-future", arguments->is_future_allowed, "Accept a time that has not passed");
  expire->add_flag("--allow-empty", arguments->is_emptying_allowed, "Accept a time that removes every record");
  add_command("delete", "Remove the records and retractions that match a filter", delete_records)
      ->add_option("--where", arguments->where, "The filter, as in a job")
      ->required();
  CLI::App* addition = add_command("add-column", "Append a column, without rewriting the records", add_column);
  addition->add_option("column", arguments->column, "The column's name")->required();
  addition->add_option("--type", arguments->type, "Its type, such as u32, ip or string(16)")->required();
  addition
      ->add_option("--default", arguments->default_value,
                   "Its value in earlier records, and in files without the field")
      ->required();
  add_command("compact", "Merge small segments now", compact_dataset)
      ->add_flag("--net", arguments->is_net,
                 "Cancel retractions against equal records instead; this ends undo for earlier batches");
  add_sort_key_option(*add_command("set-sort-key", "Change the order in which later segments are stored", set_sort_key),
                      "columns", arguments->sort_key, "Comma-separated columns, or none for the order of arrival")
      ->required();
  add_command("drop", "Delete a dataset", drop_dataset);

  CLI::App* storage = app.add_subcommand("storage", "Show disk use and change storage settings")->require_subcommand(1);
  storage->add_subcommand("status", "Show each worker's disk use")->callback([&] { show_storage_status(context); });
  const auto assignments = std::make_shared<std::vector<std::string>>();
  storage->add_subcommand("configure", "Change settings, and print them all")
      ->callback([&context, assignments] { configure_storage(context, *assignments); })
      ->add_option("settings", *assignments, "NAME=VALUE");
}

const CommandRegistration kRegistration(35, add_dataset_commands);

}  // namespace
}  // namespace tercet
