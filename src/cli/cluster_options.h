// What the `cluster` subcommands share.
#pragma once

#include "cli/command.h"
#include "deployment/provisioning.h"

namespace tercet {

// Throws kInvalidInput if the cluster is named by a URL.
Path get_cluster_directory(const CommandContext& context);

void add_provisioning_options(CLI::App& command, ProvisioningOptions& options, const std::string& workers_description,
                              std::string_view default_memory);

// Adds init, decommission and recover.
void add_administration_commands(CLI::App& cluster, CommandContext& context);

}  // namespace tercet
