// The words with which a log says that a link is up or down.
#pragma once

#include <span>
#include <string_view>

namespace tercet {

// These take the trimmed value of a field that is known to hold a link's state.
bool means_link_up(std::string_view text);
bool means_link_down(std::string_view text);
// Returns true if `text` has that meaning even in a field that may describe a setting, such as a nested `type`.
bool is_link_down_event(std::string_view text);

// Returns true if `texts` alone show that their field holds a link's state.
bool holds_only_link_events(std::span<const std::string_view> texts);

}  // namespace tercet
