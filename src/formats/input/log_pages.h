// The responses of cloud log APIs, or *pages*, and what collectors write for an interval without flows.
#pragma once

#include "formats/input/byte_stream.h"

namespace tercet {

inline constexpr std::string_view kControlMessage = "CWL CONTROL MESSAGE";  // A subscription's test of its destination.

// Returns true for a key that a page has beside its list of records, such as a paging token.
bool is_paging_key(std::string_view key);

// Returns up to `size` bytes after the pages without records at the start of `stream`. Consumes nothing.
std::string_view peek_after_empty_pages(ByteStream& stream, size_t size);

// Returns true if `stream` has only pages without records, or a collector's messages for no flows. Consumes nothing.
bool is_empty_interval(ByteStream& stream);

// Consumes the Google Cloud Logging pages of `stream`, and returns their entries as JSON Lines in a temporary file.
std::shared_ptr<ByteStream> extract_log_entries(ByteStream& stream);

}  // namespace tercet
