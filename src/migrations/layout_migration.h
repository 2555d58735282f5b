#pragma once

#include "base/json.h"

namespace tercet {

// Adds the fields of cluster.json that the document's version lacks.
Json migrate_layout(Json document);

}  // namespace tercet
