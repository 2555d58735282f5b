#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <ranges>

#include "base/hash.h"
#include "coordinator/storage/storage_routes.h"
#include "record/time_notation.h"
#include "record/timestamp.h"
#include "record/value.h"
#include "rpc/audit_log.h"

namespace tercet {
namespace {

const Json& get_field(const Json& body, const char* name, Json::value_t type) {
  check_input(body.is_object() && body.contains(name) && body.at(name).type() == type,
              "the body needs the {} field \"{}\"", Json(type).type_name(), name);
  return body.at(name);
}

bool get_flag(const Json& body, const char* name) {
  return body.contains(name) && get_field(body, name, Json::value_t::boolean) == true;
}

std::optional<uint64_t> find_number(const Json& body, const char* name) {
  if (!body.contains(name)) return std::nullopt;
  return get_field(body, name, Json::value_t::number_unsigned).get<uint64_t>();
}

// A field such as "dry_run" must not be ignored by a request that removes records.
void check_field_names(const Json& body, const std::set<std::string>& names) {
  check_input(body.is_object() || body.is_null(), "the body must be an object");
  for (const auto& [name, value] : body.items()) {
    check_input(names.contains(name) || name == "request_id" || name == "created_sequence", "unknown field \"{:.80}\"",
                name);
  }
}

// JSON cannot hold an ID that is not UTF-8, so `batch_id_hex` may replace `batch_id`.
std::string parse_batch_id(const Json& body) {
  if (!body.contains("batch_id_hex")) return get_field(body, "batch_id", Json::value_t::string);
  check_input(!body.contains("batch_id"), "the body has both batch_id and batch_id_hex");
  try {
    return boost::algorithm::unhex(get_field(body, "batch_id_hex", Json::value_t::string).get<std::string>());
  } catch (const boost::algorithm::hex_decode_error&) {
    throw_error(ErrorCode::kInvalidInput, "field \"batch_id_hex\" must have two hexadecimal digits per byte");
  }
}

// Throws kInvalidInput for a number such as 2026, which is no plausible count of Unix milliseconds.
Word parse_time_field(std::string_view name, const Json& value) {
  Word time = 0;
  parse_json_value({TypeKind::kTimestamp}, value, std::span(&time, 1));
  Word number = 0;
  const bool is_number = value.is_number() || try_parse_value({TypeKind::kI64}, value.get<std::string>(), &number);
  const auto notation = is_number ? find_other_time_bound_notation(decode_i64(time)) : std::nullopt;
  check_input(!notation, "{}={} looks like {}; write ISO 8601, such as 2026-01-06, or Unix milliseconds", name,
              format_json(value), notation.value_or(""));
  return time;
}

Word parse_watermark(const Json& text, int64_t now_unix_ms) {
  const auto time = parse_relative_time(text.get<std::string>(), now_unix_ms);
  return time ? encode_i64(*time) : parse_time_field("before", text);
}

Json summarize_dataset(const std::string& name, const Dataset& dataset) {
  const DatasetTotals& totals = dataset.totals;
  const bool has_times = totals.segment_count > 0 && find_time_word(dataset.schema);
  return {{"name", name},
          {"created_sequence", dataset.created_sequence},
          {"record_count", totals.record_count},
          {"retraction_count", totals.retraction_count},
          {"segment_count", totals.segment_count},
          {"group_count", dataset.groups.size()},
          {"size_bytes", totals.size},
          {"replica_count", dataset.replica_count},
          {"first_time", has_times ? format_time(totals.time_bounds.minimum) : Json()},
          {"last_time", has_times ? format_time(totals.time_bounds.maximum) : Json()},
          {"watermark", dataset.get_watermark() != 0 ? format_time(dataset.get_watermark()) : Json()},
          {"timezone", dataset.timezone.empty() ? Json() : Json(dataset.timezone)},
          {"sort_key", list_sort_key_names(dataset.schema, dataset.get_sort_key())}};
}

Json describe_dataset(const std::string& name, const Dataset& dataset) {
  Json description = summarize_dataset(name, dataset);
  description["schema"] = format_schema(dataset.schema);
  Json& defaults = description["column_defaults"] = Json::object();
  for (const auto& [index, column] : std::views::enumerate(dataset.schema.columns)) {
    if (const auto* value = dataset.schema.find_default_value(index))
      defaults[column.name] = format_json_value(column.type, *value);
  }
  description["batch_count"] = dataset.ingests.ingest_count - dataset.ingests.forgotten_count;
  Json& ingests = description["batches"] = Json::array();
  for (const IngestRecord& ingest : dataset.ingests.recent_ingests | std::views::reverse) {
    ingests.push_back({{"batch_id", ingest.id},
                       {"sequence", ingest.sequence},
                       {"commit_time", format_time(encode_i64(ingest.commit_time))},
                       {"record_count", ingest.record_count},
                       {"checksum", format_text("{:016x}", ingest.input_checksum)},
                       {"is_undone", ingest.is_undone},
                       {"can_be_undone", !ingest.is_undone && ingest.sequence > dataset.netted_sequence}});
  }
  return description;
}

Json list_groups(const Dataset& dataset, ReplicaMap& replicas) {
  Json groups = Json::array();
  for (const DatasetGroup& group : dataset.groups) {
    const WorkerList& holders = replicas.get_group(group.info.id).holders;
    groups.push_back({{"id", format_text("{:016x}", group.info.id)},
                      {"segment_count", group.info.member_count},
                      {"record_count", group.info.record_count},
                      {"size_bytes", group.info.size},
                      {"workers", std::vector(holders.begin(), holders.end())}});
  }
  return {{"segments", std::move(groups)}};
}

using Action = std::function<Json(const OperationScope& scope, const Json& body)>;

bool may_have_relative_time(const Json& body) {
  return std::ranges::any_of(std::array{"before", "where"}, [&](const char* name) {
    const std::string text = body.contains(name) ? format_json(body.at(name)) : "";
    return boost::icontains(text, "now") || boost::icontains(text, "today");
  });
}

// Returns the time at which any leader first received the request.
int64_t record_request_time(CatalogService& catalog, Lock& lock, uint64_t request_hash) {
  const std::vector<SetRequestTime>& times = catalog.get_catalog().request_times;
  const auto entry = std::ranges::find(times, request_hash, &SetRequestTime::request_hash);
  const int64_t unix_ms = entry == times.end() ? get_unix_milliseconds() : entry->unix_ms;
  if (entry == times.end()) catalog.append_change(SetRequestTime{request_hash, unix_ms});
  catalog.wait_until_durable(lock);
  return unix_ms;
}

// The operation logs its own event, since it may outlast its client.
Action add_audit_event(const HttpRequest& request, const Action& action) {
  return [action, token_name = request.caller.token_name, action_name = request.action](const OperationScope& scope,
                                                                                        const Json& body) {
    Json result = action(scope, body);
    log_audit_event(token_name, action_name, scope.dataset);
    return result;
  };
}

// The optional fields `request_id` and `created_sequence` identify the request and its dataset.
Json poll_request(CatalogService& catalog, OperationRunner& runner, const std::string& name, std::string_view verb,
                  const Json& body, const Action& action) {
  const std::string key = format_text("{} {}", verb, format_json(body));
  const std::optional<uint64_t> created_sequence = find_number(body, "created_sequence");
  std::optional<uint64_t> request_hash;
  if (body.contains("request_id")) {
    check_input(!get_field(body, "request_id", Json::value_t::string).get<std::string>().empty(),
                "field \"request_id\" is empty");
    request_hash = hash_bytes(view_bytes(key), hash_bytes(view_bytes(name)));
  }
  Lock lock = catalog.lock_for_serving();
  const int64_t now_unix_ms = request_hash && may_have_relative_time(body)
                                  ? record_request_time(catalog, lock, *request_hash)
                                  : get_unix_milliseconds();
  const auto run_once = [=, &catalog](Lock& operation_lock, const std::stop_token& stop_token) {
    const DatasetCatalog& state = catalog.get_catalog();
    for (const OperationReceipt& receipt : state.receipts) {
      if (receipt.request_hash == request_hash) return describe_receipt(receipt);
    }
    if (created_sequence && verb != "drop" && state.get_dataset(name).created_sequence != created_sequence) {
      throw_error(ErrorCode::kNotFound,
                  "dataset \"{}\" with created_sequence={} was dropped; the new dataset of that name is unchanged",
                  name, *created_sequence);
    }
    return action({operation_lock, stop_token, name, request_hash, now_unix_ms}, body);
  };
  ResultDependencies dependencies{.has_dataset_instance = !request_hash && !created_sequence,
                                  .has_ingests = !request_hash && (verb == "compact" || verb == "replace" ||
                                                                   verb == "delete" || may_have_relative_time(body))};
  // Only its uncollected result shows that a repeated removal may be meant for a dropped dataset.
  if (dependencies.has_dataset_instance && !dependencies.has_ingests) dependencies.lifetime = 24h;
  const std::optional<Json> result = runner.poll_operation(lock, name, key, run_once, dependencies);
  Json response = {{"is_finished", result.has_value()}};
  if (result) response.update(*result);
  return response;
}

}  // namespace

void add_dataset_queries(HttpServer& server, CatalogService& catalog, ReplicaMap& replicas) {
  server.add_json_route("GET", "/v1/datasets", [&catalog](const HttpRequest&, const Json&) {
    Lock lock = catalog.lock_for_serving();
    Json datasets = Json::array();
    for (const auto& [name, dataset] : catalog.get_catalog().datasets) {
      if (dataset.dropped_sequence == kNeverRemoved) datasets.push_back(summarize_dataset(name, dataset));
    }
    catalog.wait_until_durable(lock);
    return Json{{"datasets", std::move(datasets)}};
  });
  const auto add_query = [&](std::string_view pattern, std::function<Json(const std::string&, const Dataset&)> read) {
    server.add_json_route("GET", pattern, [&catalog, read](const HttpRequest& request, const Json&) {
      const std::string& name = request.parameters.at("name");
      Lock lock = catalog.lock_for_serving();
      Json result = read(name, catalog.get_catalog().get_dataset(name));
      catalog.wait_until_durable(lock);
      return result;
    });
  };
  add_query("/v1/datasets/{name}", describe_dataset);
  add_query("/v1/datasets/{name}/schema",
            [](const std::string&, const Dataset& dataset) { return format_schema(dataset.schema); });
  add_query("/v1/datasets/{name}/segments",
            [&replicas](const std::string&, const Dataset& dataset) { return list_groups(dataset, replicas); });
}

void add_dataset_operations(HttpServer& server, CatalogService& catalog, OperationRunner& runner,
                            DatasetOperations& operations) {
  const auto add_operation = [&](std::string_view verb, const std::set<std::string>& field_names,
                                 const Action& action) {
    server.add_json_route("POST", format_text("/v1/datasets/{{name}}/{}", verb),
                          [&catalog, &runner, verb, field_names, action](const HttpRequest& request, const Json& body) {
                            check_field_names(body, field_names);
                            return poll_request(catalog, runner, request.parameters.at("name"), verb, body,
                                                add_audit_event(request, action));
                          });
  };
  add_operation("drop", {}, [&](const OperationScope& scope, const Json& body) {
    return operations.drop_dataset(scope, get_field(body, "created_sequence", Json::value_t::number_unsigned));
  });
  add_operation("undo", {"batch_id", "batch_id_hex"}, [&](const OperationScope& scope, const Json& body) {
    return operations.undo_ingest(scope, parse_batch_id(body));
  });
  add_operation("expire", {"before", "allow_future", "allow_empty"},
                [&](const OperationScope& scope, const Json& body) {
                  ExpiryRequest request{
                      .watermark = parse_watermark(get_field(body, "before", Json::value_t::string), scope.now_unix_ms),
                      .is_future_allowed = get_flag(body, "allow_future"),
                      .is_emptying_allowed = get_flag(body, "allow_empty")};
                  return operations.expire_records(scope, request);
                });
  add_operation("set-sort-key", {"sort_key"}, [&](const OperationScope& scope, const Json& body) {
    const Json& names = get_field(body, "sort_key", Json::value_t::array);
    check_input(std::ranges::all_of(names, &Json::is_string), "field \"sort_key\" must be an array of column names");
    return operations.set_sort_key(scope, names.get<std::vector<std::string>>());
  });
  add_operation("delete", {"where"}, [&](const OperationScope& scope, const Json& body) {
    return operations.delete_records(scope, get_field(body, "where", Json::value_t::string));
  });
  add_operation("add-column", {"column", "type", "default"}, [&](const OperationScope& scope, const Json& body) {
    const ColumnType type = parse_column_type(get_field(body, "type", Json::value_t::string).get<std::string>());
    std::vector<Word> default_value(type.get_word_count());
    check_input(body.contains("default"), "the body needs the field \"default\"");
    if (type.kind == TypeKind::kTimestamp) {
      default_value[0] = parse_time_field("default", body.at("default"));
    } else {
      parse_json_value(type, body.at("default"), default_value);
    }
    return operations.add_column(
        scope, {scope.dataset, {get_field(body, "column", Json::value_t::string), type}, default_value});
  });
  add_operation("compact", {"net"}, [&](const OperationScope& scope, const Json& body) {
    return get_flag(body, "net") ? operations.net_records(scope) : operations.compact_groups(scope);
  });
  add_operation("replace", {"job_id", "sequence"}, [&](const OperationScope& scope, const Json& body) {
    return operations.replace_with_output(scope, get_field(body, "job_id", Json::value_t::string),
                                          find_number(body, "sequence"));
  });
}

}  // namespace tercet
