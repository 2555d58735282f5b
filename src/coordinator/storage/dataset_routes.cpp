#include <ranges>

#include "coordinator/storage/storage_routes.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr ColumnType kTimeType{TypeKind::kTimestamp};
constexpr size_t kListedBatchCount = 100;

Json format_time(Word word) { return format_json_value(kTimeType, std::span(&word, 1)); }

const Json& get_field(const Json& body, const char* name, Json::value_t type) {
  check_input(body.is_object() && body.contains(name) && body.at(name).type() == type,
              "the body needs the {} field \"{}\"", Json(type).type_name(), name);
  return body.at(name);
}

Json summarize_dataset(const std::string& name, const Dataset& dataset) {
  SegmentInfo total;
  size_t segment_count = 0;
  WordBounds time_bounds = kEmptyBounds;
  for (const DatasetSegment& segment : dataset.segments | std::views::filter(&DatasetSegment::is_live)) {
    total.size += segment.info.size;
    total.record_count += segment.info.record_count;
    total.retraction_count += segment.info.retraction_count;
    time_bounds = merge_bounds(time_bounds, segment.time_bounds);
    ++segment_count;
  }
  const bool has_times = segment_count > 0 && find_time_word(dataset.schema);
  return {{"name", name},
          {"created_sequence", dataset.created_sequence},
          {"record_count", total.record_count},
          {"retraction_count", total.retraction_count},
          {"segment_count", segment_count},
          {"size_bytes", total.size},
          {"replica_count", dataset.replica_count},
          {"first_time", has_times ? format_time(time_bounds.minimum) : Json()},
          {"last_time", has_times ? format_time(time_bounds.maximum) : Json()},
          {"watermark", dataset.watermark != 0 ? format_time(dataset.watermark) : Json()}};
}

Json describe_dataset(const std::string& name, const Dataset& dataset) {
  Json description = summarize_dataset(name, dataset);
  description["schema"] = format_schema(dataset.schema);
  description["batch_count"] = dataset.batches.size();
  Json& batches = description["batches"] = Json::array();
  for (const auto& [sequence, batch] : dataset.batches | std::views::reverse | std::views::take(kListedBatchCount)) {
    batches.push_back({{"batch_id", batch.id},
                       {"sequence", sequence},
                       {"commit_time", format_time(encode_i64(batch.commit_time))},
                       {"record_count", batch.record_count},
                       {"is_undone", batch.is_undone},
                       {"can_be_undone", !batch.is_undone && sequence > dataset.undo_floor}});
  }
  return description;
}

Json list_segments(const Dataset& dataset, ReplicaMap& replicas) {
  Json segments = Json::array();
  for (const DatasetSegment& segment : dataset.segments | std::views::filter(&DatasetSegment::is_live)) {
    const auto& holders = replicas.get_segment(segment.info.id).holders;
    segments.push_back({{"id", std::format("{:016x}", segment.info.id)},
                        {"record_count", segment.info.record_count},
                        {"size_bytes", segment.info.size},
                        {"workers", std::vector(holders.begin(), holders.end())}});
  }
  return {{"segments", std::move(segments)}};
}

}  // namespace

void add_dataset_routes(HttpServer& server, StorageContext& context, DatasetOperations& operations) {
  const auto add_query = [&](std::string_view pattern, std::function<Json(const std::string&)> read) {
    server.add_json_route("GET", pattern, [&context, read](const HttpRequest& request, const Json&) {
      Lock lock = context.lock_for_serving();
      Json result = read(request.parameters.contains("name") ? request.parameters.at("name") : "");
      context.log.wait_until_durable(lock);
      return result;
    });
  };
  add_query("/v1/datasets", [&context](const std::string&) {
    Json datasets = Json::array();
    for (const auto& [name, dataset] : context.get_catalog().datasets) {
      if (dataset.dropped_sequence == kNeverRemoved) datasets.push_back(summarize_dataset(name, dataset));
    }
    return Json{{"datasets", std::move(datasets)}};
  });
  add_query("/v1/datasets/{name}", [&context](const std::string& name) {
    return describe_dataset(name, context.get_catalog().get_dataset(name));
  });
  // Every ingest starts with this query, so it waits only for the change that created the dataset.
  server.add_json_route("GET", "/v1/datasets/{name}/schema", [&context](const HttpRequest& request, const Json&) {
    Lock lock = context.lock_for_serving();
    const Dataset& dataset = context.get_catalog().get_dataset(request.parameters.at("name"));
    Json schema = format_schema(dataset.schema);
    if (dataset.created_sequence > context.log.get_durable_position().sequence) context.log.wait_until_durable(lock);
    return schema;
  });
  add_query("/v1/datasets/{name}/segments", [&context](const std::string& name) {
    return list_segments(context.get_catalog().get_dataset(name), context.replicas);
  });

  using Action = std::function<Json(Lock&, const std::stop_token&, const std::string& name, const Json& body)>;
  const auto add_operation = [&](std::string_view verb, const Action& action) {
    const std::string pattern = std::format("/v1/datasets/{{name}}/{}", verb);
    server.add_json_route("POST", pattern, [&, pattern, action](const HttpRequest& request, const Json& body) {
      const std::string name = request.parameters.at("name");
      Lock lock = context.lock_for_serving();
      std::optional<Json> result = operations.poll_operation(
          lock, name, pattern + format_json(body), [=](Lock& operation_lock, const std::stop_token& stop_token) {
            return action(operation_lock, stop_token, name, body);
          });
      Json response = {{"is_finished", result.has_value()}};
      if (result) response.update(*result);
      return response;
    });
  };
  add_operation("drop", [&](Lock&, const std::stop_token&, const std::string& name, const Json& body) {
    return operations.drop_dataset(name, get_field(body, "created_sequence", Json::value_t::number_unsigned));
  });
  add_operation("undo", [&](Lock& lock, const std::stop_token& stop_token, const std::string& name, const Json& body) {
    return operations.undo_batch(lock, stop_token, name, get_field(body, "batch_id", Json::value_t::string));
  });
  add_operation(
      "expire", [&](Lock& lock, const std::stop_token& stop_token, const std::string& name, const Json& body) {
        Word watermark = 0;
        parse_json_value(kTimeType, get_field(body, "before", Json::value_t::string), std::span(&watermark, 1));
        return operations.expire_records(lock, stop_token, name, watermark);
      });
  add_operation("compact", [&](Lock& lock, const std::stop_token& stop_token, const std::string& name, const Json&) {
    return operations.compact_segments(lock, stop_token, name, 2);
  });
  add_operation(
      "replace", [&](Lock& lock, const std::stop_token& stop_token, const std::string& name, const Json& body) {
        return operations.replace_with_output(lock, stop_token, name, get_field(body, "job_id", Json::value_t::string),
                                              get_field(body, "sequence", Json::value_t::number_unsigned));
      });
}

}  // namespace tercet
