#include "formats/input/link_states.h"

#include "formats/input/table.h"

namespace tercet {
namespace {

// These values identify an up/down field of any name.
constexpr WordList kUpEvents = {"up",     "1",       "+1",      "+",      "add",    "added",
                                "insert", "link_up", "link-up", "linkup", "link up"};
constexpr WordList kDownEvents = {"down",   "-1",      "-",         "del",       "delete",   "deleted",
                                  "remove", "removed", "link_down", "link-down", "linkdown", "link down"};
// These have that meaning only in a field whose name suggests it.
constexpr WordList kUpStates = {"true",   "t",       "yes",     "y",         "on",     "ok",
                                "active", "enabled", "connect", "connected", "online", "1.0"};
constexpr WordList kDownStates = {"failed", "inactive", "disconnect", "disconnected", "notconnect", "offline"};
// These are also the values of any setting that is off.
constexpr WordList kDisabledValues = {"false", "no", "off", "0", "disabled", "-1.0", "0.0", "f", "n"};

}  // namespace

bool means_link_up(std::string_view text) { return contains_word(kUpEvents, text) || contains_word(kUpStates, text); }

bool means_link_down(std::string_view text) {
  return contains_word(kDownEvents, text) || contains_word(kDownStates, text) || contains_word(kDisabledValues, text);
}

// "-" and "-1" also stand for a missing value.
bool is_link_down_event(std::string_view text) {
  return means_link_down(text) && !contains_word(kDisabledValues, text) && !text.starts_with('-');
}

bool holds_only_link_events(std::span<const std::string_view> texts) {
  const auto is_event = [](std::string_view text) {
    return contains_word(kUpEvents, trim_spaces(text)) || contains_word(kDownEvents, trim_spaces(text));
  };
  // Without a "+", "-" stands for a missing value.
  return std::ranges::all_of(texts, is_event) &&
         (!std::ranges::contains(texts, "-") || std::ranges::contains(texts, "+"));
}

}  // namespace tercet
