#pragma once

#include "cli/command.h"

namespace tercet {

// Adds an option or positional argument whose value is a comma-separated list of columns, or `none` for an empty list.
inline CLI::Option* add_sort_key_option(CLI::App& command, const std::string& name,
                                        std::optional<std::vector<std::string>>& columns,
                                        const std::string& description) {
  const auto store_columns = [&columns](const std::vector<std::string>& names) {
    columns = names.size() == 1 && names[0] == "none" ? std::vector<std::string>() : names;
  };
  return command.add_option_function<std::vector<std::string>>(name, store_columns, description)
      ->delimiter(',')
      ->allow_extra_args(!name.starts_with('-'))
      ->type_name("COLUMNS|none");
}

}  // namespace tercet
