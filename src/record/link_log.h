#pragma once

#include "record/schema.h"

namespace tercet {

// In a link log, an event that ends a link need not repeat the time of the event that started it.
inline bool is_link_log(const Schema& schema) {
  return schema.find_column("src_device") && schema.find_column("dst_device");
}

}  // namespace tercet
