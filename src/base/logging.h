#pragma once

#include <string>

namespace tercet {

// Makes spdlog write one `key=value` line per message to stderr. No text in a message can end its line or name another
// event, because the logger escapes control characters, line separators and "event=".
void configure_logging(const std::string& process_id);

}  // namespace tercet
