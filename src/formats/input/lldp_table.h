// The output of `show lldp neighbors` on Cisco switches.
#pragma once

#include <array>
#include <vector>

#include "formats/input/device_name_registry.h"
#include "formats/input/options.h"

namespace tercet {

// Returns true if a file that starts with `head` is a terminal log of that command.
bool is_lldp_output(std::string_view head);

// Returns the local device and the neighbor of each entry of each table in `text`, which follows any --skip-lines.
std::vector<std::array<std::string_view, 2>> parse_lldp_links(std::string_view text, const InputOptions& options,
                                                              DeviceNameRegistry& device_names);

}  // namespace tercet
