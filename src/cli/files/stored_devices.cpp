#include "cli/files/stored_devices.h"

#include "base/error.h"
#include "base/hash.h"
#include "client/row_reader.h"
#include "formats/input/mapper.h"
#include "record/value.h"

namespace tercet {
namespace {

constexpr int kJobPriority = 1000;  // The maximum, since an ingest waits for the job.

class NameCollector final : public RowSink {
 public:
  void set_columns(std::vector<OutputColumn> columns) override { columns_ = std::move(columns); }

  bool append_row(std::span<const Word> row) override {
    for (const OutputColumn& column : columns_) {
      if (column.type.kind != TypeKind::kString) continue;
      const auto words = row.subspan(column.first_word, column.type.get_word_count());
      names.insert(format_json_value(column.type, words).get<std::string>());
    }
    return true;
  }

  std::set<std::string> names;

 private:
  std::vector<OutputColumn> columns_;
};

// Without device columns, --map can put a device into any string column.
Json list_name_columns(const Schema& schema) {
  const auto device_columns = find_device_columns(schema);
  Json names = Json::array();
  for (size_t index = 0; index < schema.columns.size(); ++index) {
    if (schema.columns[index].type.kind == TypeKind::kString &&
        (!device_columns || std::ranges::contains(*device_columns, index)))
      names.push_back(schema.columns[index].name);
  }
  return names;
}

}  // namespace

std::set<std::string> list_stored_devices(ClusterClient& cluster, const std::string& dataset, const Schema& schema) {
  const Json column_names = list_name_columns(schema);
  if (column_names.empty()) return {};
  const Json job = {{"name", "devices"},
                    {"kind", "totals"},
                    {"dataset", dataset},
                    {"group_by", column_names},
                    {"priority", kJobPriority}};
  const std::string batch_id = "device-names-" + generate_random_id();
  const std::string target = "/v1/batches/" + batch_id;
  Json request = {{"request_id", batch_id}, {"is_streaming", true}};
  request["manifest"]["jobs"].push_back(job);
  Json batch = cluster.call_api("PUT", target, request);
  NameCollector collector;
  read_streamed_rows(cluster, batch_id, collector);
  while (batch.at("is_finished") == false) batch = cluster.call_api("GET", target + "?wait_ms=1000");
  if (const Json& report = batch.at("jobs").at(0); report.at("state") != "succeeded") {
    throw_error(
        ErrorCode::kUnavailable,
        "cannot list the devices of dataset \"{}\": {}; --device-names exact stores names without comparing them",
        dataset, format_json(report.value("error", Json())));
  }
  return std::move(collector.names);
}

}  // namespace tercet
