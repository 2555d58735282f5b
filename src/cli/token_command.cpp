// `tercet token`.
#include <boost/scope/scope_fail.hpp>

#include "base/hash.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "deployment/credentials.h"
#include "rpc/http.h"

namespace tercet {
namespace {

struct TokenArguments {
  std::string name;
  std::string role;
  Path output_directory;
};

std::string get_token_target(const std::string& name) { return "/v1/tokens/" + encode_url_component(name); }

// The leader returns a token only once, so every step that can fail precedes that request.
void create_token(CommandContext& context, const TokenArguments& arguments) {
  namespace fs = std::filesystem;
  const Path& directory = arguments.output_directory;
  ClusterClient& cluster = context.get_cluster();
  cluster.call_api("GET", "/v1/tokens");  // Checks the caller's role.
  const bool is_new_directory = !fs::exists(directory);
  check_input(is_new_directory || (fs::is_directory(directory) && fs::is_empty(directory)),
              "--output {} exists, and is not an empty directory", directory.string());
  ClusterLayout layout = cluster.get_layout();
  check_input(!layout.directory.empty() || !layout.is_tls,
              "with TLS, this command needs the administrator's cluster directory, not a URL");
  const Path authority_directory = layout.get_credentials_directory();
  layout = {.directory = directory,
            .cluster_id = layout.cluster_id,
            .is_tls = layout.is_tls,
            .next_worker_index = layout.next_worker_index,
            .processes = layout.processes};
  const boost::scope::scope_fail remove_files([&] {
    std::error_code ignored;
    for (const auto& entry : fs::directory_iterator(directory, ignored)) fs::remove_all(entry, ignored);
    if (is_new_directory) fs::remove(directory, ignored);
  });
  create_private_directory(directory);
  create_private_directory(layout.get_credentials_directory());
  layout.write_layout();
  if (layout.is_tls) write_client_certificate(authority_directory, layout.get_credentials_directory());
  Json token = cluster.call_api("PUT", get_token_target(arguments.name),
                                {{"role", arguments.role}, {"request_id", generate_random_id()}});
  write_file_durably(layout.get_credentials_directory() / kTokenFileName,
                     view_bytes(token.at("token").get<std::string>() + '\n'));
  token.erase("token");
  token["directory"] = fs::absolute(directory).string();
  context.print_result(token,
                       format_text("Created token {} with the role {}. Pass --cluster {} to use it.\n", arguments.name,
                                   arguments.role, escape_control_characters(directory.string())));
}

void list_tokens(CommandContext& context) {
  const Json document = context.get_cluster().call_api("GET", "/v1/tokens");
  std::vector<std::vector<std::string>> rows = {{"NAME", "ROLE", "CREATED", "REVOKED"}};
  for (const Json& token : document.at("tokens")) {
    rows.push_back({token["name"], token["role"], token["created_time"],
                    token["is_revoked"] == true ? token["revoked_time"] : "-"});
  }
  context.print_result(document, format_table(rows));
}

void revoke_token(CommandContext& context, const std::string& name) {
  context.print_result(context.get_cluster().call_api("DELETE", get_token_target(name)),
                       format_text("Revoked token {}\n", name));
}

void add_token_commands(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<TokenArguments>();
  CLI::App* token = app.add_subcommand("token", "Manage the tokens that give clients a role")->require_subcommand();
  CLI::App* create = token->add_subcommand("create", "Create a token, and write a client directory for --cluster");
  create->add_option("name", arguments->name, "The token's name in the audit log")->required();
  create->add_option("--role", arguments->role, "read runs jobs, exports and sees status; ingest only adds records")
      ->check(CLI::IsMember({"read", "ingest", "admin"}))
      ->required();
  create->add_option("--output", arguments->output_directory, "A new or empty directory")->type_name("DIR")->required();
  create->callback([&context, arguments] { create_token(context, *arguments); });
  token->add_subcommand("list", "List the tokens")->callback([&context] { list_tokens(context); });
  CLI::App* revoke = token->add_subcommand("revoke", "Revoke a token on every process, within 10 seconds");
  revoke->add_option("name", arguments->name, "The token")->required();
  revoke->callback([&context, arguments] { revoke_token(context, arguments->name); });
}

const CommandRegistration kRegistration(38, add_token_commands);

}  // namespace
}  // namespace tercet
