#include "formats/input/log_pages.h"

#include <ranges>

#include "base/json.h"
#include "formats/input/flow_formats.h"
#include "formats/input/json_text.h"
#include "formats/input/table.h"

namespace tercet {
namespace {

constexpr size_t kNotFound = std::string_view::npos;
constexpr size_t kMaxEmptyPageSize = 64 * kKiB;
constexpr size_t kMaxPeekSize = 32 * kMiB;  // Of one page with records, or of all leading pages without.
constexpr std::string_view kPageSeparators = " \t\r\n[],";  // Pages are concatenated, or elements of an array.

constexpr WordList kPagingKeys = {"nextToken",        "nextForwardToken", "nextBackwardToken", "searchedLogStreams",
                                  "ResponseMetadata", "nextPageToken",    "next_page_token",   "nextLink",
                                  "@odata.nextLink",  "@odata.context",   "NextShardIterator", "MillisBehindLatest",
                                  "ChildShards"};

struct PageLayout {
  std::string_view list_key;
  std::string_view required_key;  // Tells the page from a user's record with the same list.
  std::string_view other_keys;    // Beside kPagingKeys.
};

constexpr auto kPageLayouts = std::to_array<PageLayout>({
    {.list_key = "events"},   // CloudWatch Logs: GetLogEvents and FilterLogEvents.
    {.list_key = "entries"},  // Google Cloud Logging: entries.list, which omits an empty list.
    {.list_key = "records"},  // Azure's blobs, and Kinesis: GetRecords.
    {.list_key = "value"},    // Azure's list operations.
    // CloudWatch Logs: a subscription, and GetQueryResults.
    {.list_key = "logEvents",
     .required_key = "logEvents",
     .other_keys = "messageType|owner|logGroup|logStream|subscriptionFilters|policyLevel"},
    {.list_key = "results",
     .required_key = "statistics",
     .other_keys = "statistics|status|queryLanguage|encryptionKey"},
    // Firehose: the request to an HTTP endpoint, and the event of a transformation.
    {.list_key = "records", .required_key = "requestId", .other_keys = "requestId|timestamp"},
    {.list_key = "records", .required_key = "deliveryStreamArn", .other_keys = "deliveryStreamArn|invocationId|region"},
});

bool is_empty_page(const Json& page, const PageLayout& layout) {
  if (!layout.required_key.empty() && !(page.contains(layout.required_key) && page.contains(layout.list_key)))
    return false;
  const std::vector<std::string> other_keys = split_names(layout.other_keys, '|');
  const bool is_paged_list =
      page.contains(layout.list_key) && std::ranges::any_of(kPagingKeys, [&](auto key) { return page.contains(key); });
  for (const auto& [key, value] : page.items()) {
    const bool is_expected =
        equals_ignoring_case(key, layout.list_key)
            ? value == Json::array()
            : is_paging_key(key) || std::ranges::contains(other_keys, key) || (is_paged_list && value.is_primitive());
    // A query that is running or has failed has no results either.
    if (!is_expected || (key == "status" && value != "Complete")) return false;
  }
  return true;
}

bool is_empty_page(const Json& page) {
  return page.is_object() &&
         std::ranges::any_of(kPageLayouts, [&](const PageLayout& layout) { return is_empty_page(page, layout); });
}

Json try_parse_json(std::string_view text) { return Json::parse(text, nullptr, /*allow_exceptions=*/false); }

// Recognizes the lines of nfdump, pmacct, and Firehose when it extracts the messages of a subscription.
bool is_idle_message(std::string_view line) {
  const size_t start = line.find_first_not_of(kPageSeparators);
  if (start == kNotFound) return true;
  line = line.substr(start, line.find_last_not_of(kPageSeparators) + 1 - start);
  return is_no_flows_message(line) || line.starts_with(kControlMessage) ||
         (line.starts_with('{') && line.contains("\"purge_init\"") != line.contains("\"purge_close\"") &&
          !line.contains("\"bytes\""));
}

// Returns the size of the pages without records at the start of `stream`, with the separators before each.
size_t measure_empty_pages(ByteStream& stream) {
  size_t offset = 0;
  while (offset < kMaxPeekSize) {
    const std::string_view text = stream.peek_bytes(offset + kMaxEmptyPageSize).substr(offset);
    const size_t start = text.find_first_not_of(kPageSeparators);
    const size_t size = start != kNotFound && text[start] == '{' ? find_object_end(text.substr(start)) : kNotFound;
    if (size == kNotFound || !is_empty_page(try_parse_json(text.substr(start, size)))) break;
    offset += start + size;
  }
  return offset;
}

// Consumes and returns the next page, or nothing at the end. `depth` counts the arrays that are open between pages.
std::optional<Json> read_page(ByteStream& stream, int64_t& depth) {
  for (size_t peek_size = kMaxEmptyPageSize; peek_size <= kMaxPeekSize; peek_size *= 2) {
    const std::string_view text = stream.peek_bytes(peek_size);
    const std::string_view separators = text.substr(0, text.find_first_not_of(kPageSeparators));
    const size_t size = find_object_end(text.substr(separators.size()));
    if (size == kNotFound && text.size() == peek_size) continue;
    depth += std::ranges::count(separators, '[') - std::ranges::count(separators, ']');
    if (separators.size() == text.size()) return std::nullopt;
    check_input(size != kNotFound, "invalid or truncated JSON (the last page is not closed)");
    Json page = parse_json(text.substr(separators.size(), size), "a page of log entries");
    stream.skip_bytes(separators.size() + size);
    return std::optional<Json>(std::in_place, std::move(page));
  }
  throw_error(ErrorCode::kInvalidInput, "a page exceeds {} bytes; extract its entries with: jq -c '.entries[]' FILE",
              kMaxPeekSize);
}

}  // namespace

bool is_paging_key(std::string_view key) { return contains_word(kPagingKeys, key); }

std::string_view peek_after_empty_pages(ByteStream& stream, size_t size) {
  const size_t offset = measure_empty_pages(stream);
  const std::string_view text = stream.peek_bytes(offset + size).substr(offset);
  return text.substr(std::min(text.find_first_not_of(" \t\r\n,"), text.size()));
}

bool is_empty_interval(ByteStream& stream) {
  const size_t offset = measure_empty_pages(stream);
  constexpr size_t kMaxMessagesSize = 4 * kKiB;
  const std::string_view content = stream.peek_bytes(offset + kMaxMessagesSize);
  if (content.size() == offset + kMaxMessagesSize) return false;
  const std::string_view rest = trim_spaces(content.substr(offset));
  // An array without its closing bracket is truncated.
  if (rest.find_first_not_of(kPageSeparators) == kNotFound)
    return trim_spaces(content).starts_with('[') ? rest.ends_with(']') : offset > 0 && rest.empty();
  return std::ranges::all_of(std::views::split(rest, '\n'),
                             [](auto line) { return is_idle_message(std::string_view(line)); });
}

std::shared_ptr<ByteStream> extract_log_entries(ByteStream& stream) {
  File file = File::create_temporary(std::filesystem::temp_directory_path());
  uint64_t file_size = 0;
  int64_t depth = 0;
  while (std::optional<Json> page = read_page(stream, depth)) {
    std::string lines;
    if (const auto entries = page->find("entries"); entries != page->end() && entries->is_array()) {
      for (const Json& entry : *entries) lines.append(format_json(entry)) += '\n';
      entries->clear();
    }
    check_input(is_empty_page(*page),
                "the JSON object {:.200} is not a page of log entries, unlike the others; ingest it as a separate file",
                format_json(*page));
    file.write_at(file_size, view_bytes(lines));
    file_size += lines.size();
  }
  check_input(depth == 0, "the JSON array has no closing bracket; the file is truncated");
  return ByteStream::open_temporary(std::move(file));
}

}  // namespace tercet
