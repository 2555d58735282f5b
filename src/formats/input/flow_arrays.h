// A collector's rows are read as text. Arrow's own rendering changes binary values, integer addresses and floats.
#pragma once

#include "formats/input/flow_binding.h"

namespace tercet {

// Replaces the arrays of `batch` whose text would not be their value. Throws kInvalidInput for a value that is
// ambiguous or may be rounded.
void convert_arrays_to_text(FieldBatch& batch, const FlowBinding& binding, std::span<const std::string> field_names);

}  // namespace tercet
