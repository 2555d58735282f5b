// What the `cluster` subcommands share.
#pragma once

#include "cli/command.h"
#include "cli/terminal.h"
#include "deployment/lifecycle.h"
#include "deployment/provisioning.h"

namespace tercet {

// Says on stderr what a command waits for: in one redrawn line on a terminal, and otherwise in a line now and then.
class WaitReporter {
 public:
  ProgressCallback get_callback();
  void erase_line() { line_.erase_line(); }

 private:
  ProgressLine line_;
  Clock::time_point print_time_ = Clock::now();
  std::string printed_reason_;
};

// Returns the value of --cluster that names every coordinator.
std::string format_url(const ClusterLayout& layout);

// Throws kInvalidInput if the cluster is named by a URL.
Path get_cluster_directory(const CommandContext& context);
// Likewise, and throws kPermissionDenied for the directory of a role token.
Path get_administrator_directory(const CommandContext& context);

void add_provisioning_options(CLI::App& command, ProvisioningOptions& options, const std::string& workers_description,
                              std::string_view default_memory);

// Adds init, decommission and recover.
void add_administration_commands(CLI::App& cluster, CommandContext& context);

}  // namespace tercet
