// `tercet table`.
#include "base/hash.h"
#include "base/units.h"
#include "cli/command.h"
#include "cli/manifest_file.h"
#include "cli/terminal.h"
#include "cli/utf8_check.h"
#include "record/prefix_table.h"
#include "rpc/http.h"

namespace tercet {
namespace {

constexpr size_t kPartBytes = 4 * kMiB;
constexpr Duration kCommitTimeout = 30s;

std::string get_table_target(const std::string& name) {
  validate_table_name(name);
  return "/v1/tables/" + name;
}

// Returns at least one part, and splits no UTF-8 sequence.
std::vector<std::string_view> split_content(std::string_view content) {
  std::vector<std::string_view> parts;
  do {
    size_t size = std::min(kPartBytes, content.size());
    while (size < content.size() && (content[size] & 0xC0) == 0x80) ++size;
    parts.push_back(content.substr(0, size));
    content.remove_prefix(size);
  } while (!content.empty());
  return parts;
}

void put_table(CommandContext& context, const std::string& name, const Path& path) {
  const std::string target = get_table_target(name);
  const std::string content = read_input_file(path == "-" ? "/dev/stdin" : path);
  // The request's JSON replaces invalid UTF-8, which only the unused fields may have.
  if (TableReference reference; has_invalid_utf8(Json(content))) parse_lookup_table(content, reference);
  const std::vector<std::string_view> parts = split_content(content);
  const std::string request_id = generate_random_id();
  Json response = {{"next_part_index", 0}};
  while (response.contains("next_part_index")) {
    const size_t index = response["next_part_index"];
    response = context.get_cluster().call_api(
        "PUT", target,
        {{"request_id", request_id}, {"part_index", index}, {"part_count", parts.size()}, {"content", parts.at(index)}},
        kCommitTimeout);
  }
  context.print_result(response,
                       format_text("Stored table {} at sequence {}\n", name, response.at("sequence").get<uint64_t>()));
}

void list_tables(CommandContext& context) {
  const Json document = context.get_cluster().call_api("GET", "/v1/tables");
  std::vector<std::vector<std::string>> rows = {{"NAME", "HEADER", "ROWS", "SIZE", "SEQUENCE"}};
  for (const Json& table : document.at("tables")) {
    rows.push_back({table["name"], table["header"], format_json(table["row_count"]),
                    format_byte_size(table["size_bytes"]), format_json(table["sequence"])});
  }
  context.print_result(document, format_table(rows));
}

void drop_table(CommandContext& context, const std::string& name) {
  const Json response =
      context.get_cluster().call_api("DELETE", get_table_target(name) + "?request_id=" + generate_random_id());
  context.print_result(response,
                       format_text("Dropped table {} at sequence {}\n", name, response.at("sequence").get<uint64_t>()));
}

void add_table_commands(CLI::App& app, CommandContext& context) {
  struct Arguments {
    std::string name;
    Path path;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* table = app.add_subcommand("table", "Manage the lookup tables that jobs can name")->require_subcommand();
  CLI::App* put = table->add_subcommand("put", "Store or replace a lookup table");
  put->add_option("name", arguments->name, "The table, as in NAME(dst_addr)")->required();
  put->add_option("file", arguments->path,
                  "CSV with the header prefix,label or key,label or key1,key2,label; - for stdin")
      ->required();
  put->callback([&context, arguments] { put_table(context, arguments->name, arguments->path); });
  table->add_subcommand("list", "List the lookup tables")->callback([&context] { list_tables(context); });
  CLI::App* drop = table->add_subcommand("drop", "Delete a lookup table");
  drop->add_option("name", arguments->name, "The table")->required();
  drop->callback([&context, arguments] { drop_table(context, arguments->name); });
}

const CommandRegistration kRegistration(35, add_table_commands);

}  // namespace
}  // namespace tercet
