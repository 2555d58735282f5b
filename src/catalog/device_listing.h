#pragma once

#include <cereal/types/set.hpp>
#include <optional>
#include <set>
#include <string>

namespace tercet {

// Lists one page of the values of a string column, net of retractions. It is sent as the requests of dataset_upload.h
// are, and repeated until `is_finished`.
struct ListDevicesRequest {
  static constexpr std::string_view kRoute = "/v1/uploads/list-devices";
  struct Response {
    bool is_finished = false;
    bool is_truncated = false;  // The column has greater values too.
    std::set<std::string> names;
  };
  uint64_t request_id = 0;  // Random for each page.
  std::string dataset;
  std::string column;
  std::optional<std::string> last_name;  // Of the previous page.
};

}  // namespace tercet
