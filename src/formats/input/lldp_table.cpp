#include "formats/input/lldp_table.h"

#include <map>
#include <ranges>
#include <regex>

#include "base/error.h"
#include "base/number.h"
#include "base/text_encoding.h"
#include "formats/input/dialect.h"
#include "record/digit_scanner.h"

namespace tercet {
namespace {

constexpr size_t kNotFound = std::string_view::npos;
constexpr std::string_view kDeviceHeading = "Device ID";
constexpr std::string_view kInterfaceHeading = "Local Intf";
constexpr std::string_view kTotalPrefix = "Total entries displayed:";

struct Prompt {
  std::string_view device;
  bool lists_neighbors = false;
  bool is_local = false;  // `device` is a switch, and ran the command itself.
  bool has_several_commands = false;
  bool lists_details = false;
};

// Returns true if `pattern` matches the start of `text`.
bool matches_prefix(std::string_view text, const std::regex& pattern) {
  constexpr size_t kMaxMatchSize = 512;
  text = text.substr(0, kMaxMatchSize);
  return std::regex_search(text.begin(), text.end(), pattern, std::regex_constants::match_continuous);
}

// Returns true if one of `commands`, which semicolons separate, is `show lldp`, and the same device runs it.
bool has_local_command(std::string_view commands) {
  static const std::regex kShowLldp(R"(\s*(do(-exec)?\s+)?sh(ow?)?\s+lldp\s)", std::regex::icase);
  static const std::regex kDeviceChange(
      R"(\s*(do(-exec)?\s+)?(ssh|tel|rlogin|conn|attach|session|switch(to|b|n)|changeto|hostn))", std::regex::icase);
  for (const auto characters : std::views::split(commands, ';')) {
    const std::string_view command(characters);
    if (matches_prefix(command, kShowLldp)) return true;
    // A quoted or escaped semicolon is part of an argument, such as the remote command of ssh.
    const bool is_incomplete = command.ends_with('\\') || std::ranges::count(command, '"') % 2 != 0 ||
                               std::ranges::count(command, '\'') % 2 != 0;
    if (is_incomplete || matches_prefix(command, kDeviceChange)) return false;
  }
  return false;
}

// Returns false for the prompt of a shell, and for one with a timestamp.
bool has_switch_prompt(std::string_view line) {
  static const std::regex kPattern(R"(\s*(\w+(/\w+)+:)?[^@~:\\\[\]#>(]+(\([^#>]*)?[#>])");
  return matches_prefix(line, kPattern);
}

// Parses "sw1# sh lldp nei", "sw1(config)#", "sw1>" or "RP/0/RP0/CPU0:sw1#".
std::optional<Prompt> parse_prompt(std::string_view line) {
  static const std::regex kDetailCommand(R"([^;|]*\sd(e(t(a(il?)?)?)?)?\s*$)", std::regex::icase);
  const size_t end = line.find_first_of("#>");
  std::string_view device = trim_spaces(line.substr(0, std::min(end, line.find('('))));
  if (end == kNotFound || device.empty() || device.find_first_of(" \t,;|\"") != kNotFound) return std::nullopt;
  device.remove_prefix(device.rfind(':') + 1);
  const std::string command = normalize_name(line.substr(end));
  const bool lists_neighbors = command.contains("lldpn") || command.ends_with("lldptable");
  return Prompt{.device = device,
                .lists_neighbors = lists_neighbors,
                .is_local = lists_neighbors && has_switch_prompt(line) && has_local_command(line.substr(end + 1)),
                .has_several_commands = line.contains(';'),
                .lists_details = lists_neighbors && matches_prefix(line.substr(end), kDetailCommand)};
}

bool is_column_header(std::string_view line) {
  return line.starts_with(kDeviceHeading) && !line.contains('\t') &&
         trim_spaces(line.substr(kDeviceHeading.size())).starts_with(kInterfaceHeading);
}

// Throws if `text` has a pager's prompt or a terminal's control sequence, which would become part of a name.
void check_terminal_output(std::string_view text) {
  check_input(!text.contains("--More--") && text.find_first_of("\x1b\b\r\a") == kNotFound,
              "{:?} has a pager's prompt or terminal control characters; remove them, or log only printable output "
              "after `terminal length 0`",
              text.substr(0, 80));
}

// Reads a log line by line. Its errors do not name the line.
class LldpParser {
 public:
  LldpParser(const InputOptions& options, DeviceNameRegistry& device_names)
      : options_(options), device_names_(device_names) {}

  void read_line(std::string_view line) {
    check_input(!line.contains('\0'), "the line is not text{}", get_encoding_advice(line));
    const std::string_view content = trim_spaces(line);
    if (content.empty()) return;
    const bool follows_prompt = std::exchange(is_after_prompt_, false);
    // Within a table, a name can contain '#'.
    if (const auto prompt = parse_prompt(line); prompt && (header_.empty() || prompt->lists_neighbors)) {
      finish_command();
      prompt_ = *prompt;
      is_after_prompt_ = true;
    } else if (is_column_header(line)) {
      check_input(header_.empty(), "the previous LLDP table has no total; it is truncated");
      if (prompt_.lists_neighbors) check_terminal_output(prompt_.device);
      check_input(prompt_.is_local,
                  "the LLDP table has no prompt that names its device; put a line such as \"sw1# show lldp neighbors\" "
                  "above it, in place of any shell's prompt");
      header_ = line;
      first_link_index_ = links.size();
      has_unread_output_ = false;
    } else if (header_.empty() && prompt_.lists_details && prompt_.is_local && content.starts_with(kTotalPrefix)) {
      finish_details(trim_spaces(content.substr(kTotalPrefix.size())));
    } else if (header_.empty()) {
      // A terminal can echo the command line. NX-OS prints each of several commands in backquotes before its output.
      if (follows_prompt && has_local_command(content)) return;
      if (prompt_.has_several_commands && content.starts_with('`') && has_local_command(content.substr(1))) return;
      // The command after an unrecognized prompt, such as "$ ssh sw2", is not that of the previous prompt's device.
      if (normalize_name(content).contains("lldpn")) prompt_.is_local = false;
      // The other lines are a device's error message, as when it has no neighbors.
      has_unread_output_ |=
          prompt_.lists_neighbors && content != "^" && !content.starts_with('%') && !content.starts_with("ERROR");
    } else if (content.starts_with(kTotalPrefix)) {
      finish_table(trim_spaces(content.substr(kTotalPrefix.size())));
    } else {
      read_entry(line, content);
    }
  }

  void finish_command() const {
    check_input(header_.empty(), "the LLDP table of {} has no total; it is truncated", prompt_.device);
    check_input(!has_unread_output_,
                "the LLDP output of {} has no table with Cisco's columns \"{}\" and \"{}\"; convert it to CSV with the "
                "header src_device,dst_device",
                prompt_.device, kDeviceHeading, kInterfaceHeading);
  }

  // Details are not read, so they may only repeat a table.
  void finish_log() const {
    finish_command();
    for (const auto& [device, counts] : entry_counts_) {
      check_input(counts.detail_count <= counts.table_count,
                  "the LLDP details of {0} list {1} neighbors, but its table has {2}; add the output of `show lldp "
                  "neighbors` on {0}",
                  device, counts.detail_count, counts.table_count);
    }
  }

  std::vector<std::array<std::string_view, 2>> links;

 private:
  // The largest totals of a device's commands.
  struct EntryCounts {
    size_t table_count = 0;
    size_t detail_count = 0;
  };

  void finish_details(std::string_view total) {
    const std::optional<size_t> entry_count = try_parse_number<size_t>(total);
    check_input(entry_count.has_value(), "the total of the LLDP details is {:?}", total.substr(0, 80));
    size_t& detail_count = entry_counts_[prompt_.device].detail_count;
    detail_count = std::max(detail_count, entry_count.value_or(0));
    has_unread_output_ = false;
    prompt_ = {};
  }

  void finish_table(std::string_view total) {
    const size_t entry_count = links.size() - first_link_index_;
    check_input(wrapped_name_.empty() && total == std::to_string(entry_count),
                "the LLDP table has {} complete entries, but its total is {}", entry_count, total);
    size_t& table_count = entry_counts_[prompt_.device].table_count;
    table_count = std::max(table_count, entry_count);
    header_ = {};
    prompt_ = {};
  }

  // A name can have spaces. NX-OS puts a long one on its own line, and IOS truncates it at the next column.
  void read_entry(std::string_view line, std::string_view content) {
    check_terminal_output(content);
    const size_t interface_offset = header_.find(kInterfaceHeading);
    const size_t hold_time_offset = header_.find("Hold-time");
    const bool is_aligned =
        hold_time_offset < line.size() && line[hold_time_offset - 1] == ' ' && is_digit(line[hold_time_offset]);
    if (line.data() != content.data()) {
      // Any other indented line continues a port's name.
      if (!wrapped_name_.empty() || is_aligned) add_link(std::exchange(wrapped_name_, {}), /*fills_column=*/false);
      return;
    }
    check_input(wrapped_name_.empty(), "\"{:.80}\" above is not an entry of `show lldp neighbors`", wrapped_name_);
    const size_t gap_offset = std::min(content.find("  "), content.find('\t'));
    if (gap_offset == kNotFound) {
      wrapped_name_ = content;
    } else if (is_aligned) {
      add_link(trim_spaces(line.substr(0, interface_offset)), !line.substr(interface_offset - 1, 2).contains(' '));
    } else {
      // A hold time follows the first gap if only one space, or none, follows the name.
      const bool ends_at_gap = gap_offset <= interface_offset || !is_digit(trim_spaces(content.substr(gap_offset))[0]);
      check_input(ends_at_gap || line.substr(interface_offset - 1, 2).contains(' '),
                  "the entry \"{:.80}\" is not aligned with its header; put two spaces after the device's name",
                  content);
      add_link(trim_spaces(line.substr(0, ends_at_gap ? gap_offset : interface_offset)), /*fills_column=*/false);
    }
  }

  void add_link(std::string_view neighbor, bool fills_column) {
    links.push_back({device_names_.resolve_name(prompt_.device, /*may_be_truncated=*/false, options_),
                     device_names_.resolve_name(neighbor, fills_column, options_)});
  }

  const InputOptions& options_;
  DeviceNameRegistry& device_names_;
  Prompt prompt_;
  std::string_view header_;        // Empty outside a table.
  std::string_view wrapped_name_;  // Its other columns are on the next line.
  size_t first_link_index_ = 0;    // Of the current table.
  std::map<std::string_view, EntryCounts> entry_counts_;
  bool has_unread_output_ = false;
  bool is_after_prompt_ = false;
};

}  // namespace

bool is_lldp_output(std::string_view head) {
  bool is_first_line = true;
  for (const auto characters : std::views::split(trim_spaces(head), detect_line_end(head))) {
    const std::string_view line(characters);
    if (is_column_header(line)) return true;
    if (std::exchange(is_first_line, false) && parse_prompt(line).value_or(Prompt{}).lists_neighbors) return true;
    // The next lines can be a quoted field of delimited text.
    if (std::ranges::count(line, '"') % 2 != 0) break;
  }
  return false;
}

std::vector<std::array<std::string_view, 2>> parse_lldp_links(std::string_view text, const InputOptions& options,
                                                              DeviceNameRegistry& device_names) {
  LldpParser parser(options, device_names);
  size_t line_number = options.skipped_line_count.value_or(0);
  try {
    for (const auto characters : std::views::split(text, detect_line_end(text))) {
      ++line_number;
      std::string_view line(characters);
      // Each of several concatenated files can have the mark.
      if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
      parser.read_line(line);
    }
  } catch (const Error& error) {
    throw_error(error.get_code(), "line {}: {}", line_number, error.what());
  }
  parser.finish_log();
  return std::move(parser.links);
}

}  // namespace tercet
