#include "cli/files/stored_devices.h"

#include "base/hash.h"
#include "catalog/device_listing.h"
#include "client/ingest_uploader.h"
#include "formats/input/mapper.h"

namespace tercet {
namespace {

// Without device columns, --map can put a device into any string column.
std::vector<std::string> list_name_columns(const Schema& schema) {
  const auto device_columns = find_device_columns(schema);
  std::vector<std::string> names;
  for (size_t index = 0; index < schema.columns.size(); ++index) {
    if (schema.columns[index].type.kind == TypeKind::kString &&
        (!device_columns || std::ranges::contains(*device_columns, index)))
      names.push_back(schema.columns[index].name);
  }
  return names;
}

}  // namespace

std::set<std::string> list_stored_devices(ClusterClient& cluster, const std::string& dataset, const Schema& schema) {
  std::set<std::string> names;
  for (const std::string& column : list_name_columns(schema)) {
    ListDevicesRequest request{.request_id = generate_random_bits(), .dataset = dataset, .column = column};
    while (true) {
      const ListDevicesRequest::Response page = call_upload_route(cluster, request);
      if (!page.is_finished) continue;
      names.insert_range(page.names);
      if (!page.is_truncated) break;
      request.request_id = generate_random_bits();
      request.last_name = *page.names.rbegin();
    }
  }
  return names;
}

}  // namespace tercet
