#include "cli/help_examples.h"

#include <algorithm>
#include <array>

#include "base/format.h"

namespace tercet {
namespace {

// A command shows every example that starts with its path, so a group shows those of its subcommands.
constexpr auto kExamples = std::to_array<std::string_view>({
    "cluster up --cluster cluster --workers 8 --memory 256MiB",
    "cluster up --cluster cluster --workers 9 --racks 3",
    "cluster status --json",
    "cluster stop worker-3",
    "cluster start worker-3",
    "cluster wait --timeout 600",
    "cluster restart",
    "cluster down",
    "cluster init hosts.txt --cluster deployment --memory 16GiB --link-rate 1.25GB --disk-rate 2GB",
    "cluster decommission worker-6 worker-7",
    "cluster recover",
    "cluster finalize",
    "dataset list",
    "dataset describe flows",
    "dataset undo flows day-2026-01-05",
    "dataset expire flows --before 2026-01-01",
    "dataset delete flows --where \"src_addr = '192.0.2.7' or dst_addr = '192.0.2.7'\"",
    "dataset add-column flows src_as --type u32 --default 0",
    "dataset compact links --net",
    "dataset set-sort-key flows dst_addr,src_addr",
    "dataset drop flows",
    "table put interface interfaces.csv",
    "table list",
    "table drop interface",
    "token create analyst --role read --output analyst",
    "token list",
    "token revoke analyst",
    "storage status",
    "storage configure repair_grace_seconds=600",
    "summary list",
    "summary clear flows",
    "export nightly-2026-01-05.0 --output by-source --format csv",
    "exporter exporter-0.json",
    "batch list --limit 5",
    "batch show nightly-2026-01-05",
    "batch show nightly-2026-01-05 --failed",
    "batch results nightly-2026-01-05 --format parquet --output results.parquet",
    "batch wait nightly-2026-01-05 --output exports",
    "batch cancel nightly-2026-01-05",
    "batch rerun nightly-2026-01-05 --output exports",
    "batch rerun nightly-2026-01-05 --only web-sizes --current-data",
    "batch repair nightly-2026-01-05 --output exports --distributed",
    "batch delete nightly-2026-01-05",
    "job show nightly-2026-01-05.17",
    "job cancel nightly-2026-01-05.17",
    "job delete-output nightly-2026-01-05.17",
});

void add_subcommand_examples(CLI::App& parent, const std::string& parent_path) {
  for (CLI::App* command : parent.get_subcommands({})) {
    const std::string path = parent_path + command->get_name() + ' ';
    std::string lines;
    for (const std::string_view example : kExamples) {
      if (format_text("{} ", example).starts_with(path)) lines += format_text("\n  tercet {}", example);
    }
    if (!lines.empty()) command->footer((std::ranges::count(lines, '\n') > 1 ? "Examples:" : "Example:") + lines);
    add_subcommand_examples(*command, path);
  }
}

}  // namespace

void add_help_examples(CLI::App& app) {
  add_subcommand_examples(app, "");
  app.get_formatter()->enable_footer_formatting(false);  // Reflowing would split an example's line.
  app.footer(R"(Example:
  export TERCET_CLUSTER=cluster
  tercet cluster up --workers 4
  tercet ingest flows nfdump.csv
  tercet heavy-hitters flows --key src_addr --weight bytes --phi 0.01
  tercet cluster down)");
}

}  // namespace tercet
