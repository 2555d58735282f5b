// The `event=audit` lines of the leader's log. `action` and `object` may be any text.
#pragma once

#include <string_view>

namespace tercet {

void log_audit_event(std::string_view token_name, std::string_view action, std::string_view object,
                     std::string_view outcome = "done");
// Logs the denial of a request to the leader, and throws kPermissionDenied.
[[noreturn]] void deny_request(std::string_view token_name, std::string_view action, std::string_view object,
                               std::string_view reason);
[[noreturn]] void throw_denial(std::string_view token_name, std::string_view action, std::string_view reason);

}  // namespace tercet
