#include "metadata/value_reader.h"

#include <algorithm>

#include "base/hash.h"
#include "base/memory_cap.h"
#include "base/message.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr char kSealTag = 'V';
constexpr size_t kSealSize = 1 + sizeof(uint64_t);
constexpr size_t kBlobIdSize = 16;
constexpr size_t kChunkIndexSize = 8;
constexpr size_t kChunkThreadCount = 4;
constexpr size_t kPageBytes = 2 * kMiB;  // etcd's gateway refuses a response above 4 MiB.
constexpr size_t kFirstPageEntryCount = 64;
constexpr size_t kMaxPageEntryCount = 10000;
constexpr size_t kEntryOverheadBytes = 32;

std::string make_seal(std::string_view stored_key, std::string_view content) {
  const uint64_t checksum = hash_bytes(view_bytes(content), hash_bytes(view_bytes(stored_key)));
  return kSealTag + std::string(view_text(encode_message(checksum)));
}

[[noreturn]] void throw_damaged(const std::string& stored_key) {
  throw_error(ErrorCode::kCorrupt, "the etcd entry with key={:?} fails its checksum", stored_key);
}

}  // namespace

Json make_sealed_put(std::string_view stored_key, std::string_view content) {
  return make_put_operation(stored_key, make_seal(stored_key, content).append(content));
}

std::optional<std::string> try_unseal_value(std::string_view stored_key, std::string_view stored_value) {
  const std::string_view content = stored_value.substr(std::min(kSealSize, stored_value.size()));
  if (!stored_value.starts_with(make_seal(stored_key, content))) return {};
  return std::string(content);
}

std::string unseal_value(const std::string& stored_key, std::string_view stored_value) {
  std::optional<std::string> content = try_unseal_value(stored_key, stored_value);
  if (!content) throw_damaged(stored_key);
  return std::move(*content);
}

std::optional<ChunkedValue> parse_chunked_value(std::string_view content) {
  if (!content.starts_with(kChunkedTag)) return {};
  return decode_message<ChunkedValue>(view_bytes(content).subspan(1));
}

std::string make_chunk_key(const std::string& blob_id, size_t index, const std::string& key) {
  return format_text("{}{}{:0{}x}{}", kChunkPrefix, blob_id, index, kChunkIndexSize, key);
}

std::pair<std::string, std::string> parse_chunk_key(const std::string& chunk_key) {
  return {chunk_key.substr(kChunkPrefix.size(), kBlobIdSize),
          chunk_key.substr(kChunkPrefix.size() + kBlobIdSize + kChunkIndexSize)};
}

void run_for_each_chunk(size_t value_size, const std::function<void(size_t index, size_t offset)>& function) {
  const size_t chunk_count = divide_rounding_up(value_size, kValueChunkBytes);
  run_in_parallel(std::min(chunk_count, kChunkThreadCount), [&](size_t thread_index) {
    for (size_t index = thread_index; index < chunk_count; index += kChunkThreadCount) {
      function(index, index * kValueChunkBytes);
    }
  });
}

Json ValueReader::read_range(Json request) {
  request["revision"] = std::to_string(revision_);
  Json page = send_request_(std::move(request));
  if (revision_ == 0) revision_ = get_revision(page);
  return page;
}

// The entry count of a page adapts to the entries' sizes.
void ValueReader::scan_entries(KeyRange& range, bool is_keys_only, const EntryVisitor& visit) {
  // A page of small entries takes about 8 times its size as JSON text and tree.
  const size_t max_page_bytes = std::min<uint64_t>(kPageBytes, get_usable_memory_bytes().value_or(UINT64_MAX) / 128);
  size_t entry_limit = kFirstPageEntryCount;
  for (bool has_more = true; has_more;) {
    Json request = make_range_request(range);
    request["limit"] = entry_limit;
    request["keys_only"] = is_keys_only;
    if (!is_revision_fixed_) revision_ = 0;
    Json page;
    try {
      page = read_range(std::move(request));
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kResourceExhausted || entry_limit == 1) throw;
      entry_limit = divide_rounding_up(entry_limit, 8);
      continue;
    }
    size_t page_bytes = 1;
    for (const Json& entry : get_array_field(page, "kvs")) {
      const std::string stored_key = get_bytes_field(entry, "key");
      const size_t base64_size = entry.contains("value") ? entry["value"].get_ref<const std::string&>().size() : 0;
      page_bytes += stored_key.size() + base64_size * 3 / 4 + kEntryOverheadBytes;
      visit(stored_key, entry);
      range.begin = make_key_range(stored_key).end;
    }
    has_more = page.value("more", false);
    entry_limit = std::clamp<size_t>(entry_limit * max_page_bytes / page_bytes, 1, kMaxPageEntryCount);
  }
}

std::string ValueReader::unseal_entry(const std::string& stored_key, const Json& entry) {
  std::string stored_value = get_bytes_field(entry, "value");
  if (stored_value.starts_with(kInlineTag) || stored_value.starts_with(kChunkedTag)) {
    if (!has_sealed_marker_) {
      has_sealed_marker_ = read_range(make_range_request(make_key_range(kSealedMarkerKey))).contains("kvs");
    }
    if (!*has_sealed_marker_) return stored_value;
  }
  return unseal_value(stored_key, stored_value);
}

Bytes ValueReader::read_whole_value(const std::string& stored_key, const Json& entry) {
  const std::string content = unseal_entry(stored_key, entry);
  const std::optional<ChunkedValue> reference = parse_chunked_value(content);
  if (!reference) return {content.begin() + 1, content.end()};
  Bytes value(reference->size);
  run_for_each_chunk(value.size(), [&](size_t index, size_t offset) {
    const std::string chunk_key = make_chunk_key(reference->blob_id, index, stored_key.substr(kValuePrefix.size()));
    const Json request = make_range_request(make_key_range(chunk_key));
    const Json page = is_revision_fixed_ ? read_range(request) : send_request_(request);  // A chunk never changes.
    const std::string chunk = page.contains("kvs") ? get_bytes_field(page["kvs"].front(), "value") : "";
    std::memcpy(&value[offset], chunk.data(), std::min(chunk.size(), value.size() - offset));
  });
  if (hash_bytes(value) != reference->checksum) throw_damaged(stored_key);
  return value;
}

void ValueReader::visit_values(KeyRange& range, const ValueVisitor& visit) {
  scan_entries(range, false, [&](const std::string& stored_key, const Json& entry) {
    visit(stored_key.substr(kValuePrefix.size()), read_whole_value(stored_key, entry));
  });
}

void ValueReader::verify_entry(const std::string& stored_key, const Json& entry) {
  try {
    if (stored_key.starts_with(kValuePrefix)) {
      read_whole_value(stored_key, entry);
    } else if (get_bytes_field(entry, "value").starts_with(kSealTag)) {
      unseal_entry(stored_key, entry);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kCorrupt) throw;
    unseal_entry(stored_key, entry);
    // A value that was replaced or deleted after `entry` was read can have lost its chunks.
    const Json page = send_request_(make_range_request(make_key_range(stored_key)));
    if (page.contains("kvs") && page["kvs"].front() == entry) throw;
  }
}

// A damaged key can be anywhere. The chunks are verified through the entries that refer to them.
void ValueReader::verify_all_entries() {
  is_revision_fixed_ = false;
  const KeyRange chunks = make_prefix_range(kChunkPrefix);
  const KeyRange all = make_full_range();
  for (KeyRange range : {KeyRange{all.begin, chunks.begin}, KeyRange{chunks.end, all.end}}) {
    scan_entries(range, false, std::bind_front(&ValueReader::verify_entry, this));
  }
}

}  // namespace tercet
