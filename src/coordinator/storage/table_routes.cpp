#include "coordinator/storage/table_routes.h"

#include <boost/scope/scope_fail.hpp>
#include <thread>

#include "base/memory_cap.h"
#include "planning/job.h"

namespace tercet {
namespace {

constexpr size_t kMaxContentBytes = kGiB;
constexpr size_t kParserBytesPerRow = 256;
constexpr Duration kUploadLifetime = 2min;
constexpr Duration kExpiryCheckInterval = 1s;

// A request without `request_id` is never a repeat.
uint64_t hash_request(std::string_view method, const std::string& name, const std::string& request_id) {
  return request_id.empty() ? generate_random_bits()
                            : hash_bytes(view_bytes(format_text("{} {} {}", method, name, request_id)));
}

// Receives tables, each in one request or in consecutive parts. One is compiled at a time.
class TableReceiver : public std::enable_shared_from_this<TableReceiver> {
 public:
  explicit TableReceiver(TableStore& tables) : tables_(tables) {}

  Json receive_part(const HttpRequest& request, const Json& body) {
    const std::string& name = request.parameters.at("name");
    validate_table_name(name);
    check_input(body.is_object(), "the body must be an object with the CSV text as \"content\"");
    FieldReader reader(body);
    const std::string content = reader.read_string("content");
    const uint64_t part_index = reader.read_unsigned("part_index", 0);
    const uint64_t part_count = reader.read_unsigned("part_count", 1);
    const std::string request_id = reader.read_string("request_id", "");
    reader.reject_unread_fields();
    check_input(part_index < part_count, "part_index={} is not below part_count={}", part_index, part_count);
    check_input(part_count == 1 || !request_id.empty(), "field \"part_count\" requires \"request_id\"");
    const uint64_t request_hash = hash_request("PUT", name, request_id);

    const std::scoped_lock lock(mutex_);
    const boost::scope::scope_fail discard_upload([&] { uploads_.erase(request_hash); });
    std::optional<uint64_t> sequence = tables_.find_change(request_hash);
    if (!sequence) {
      Upload& upload = uploads_[request_hash];
      upload.time = Clock::now();
      if (part_index == upload.part_count) {
        const size_t size = upload.content.size() + content.size();
        check_input(size <= kMaxContentBytes, "the table exceeds the limit of {} bytes", kMaxContentBytes);
        check_free_memory(2 * size, "this table");
        upload.content += content;
        ++upload.part_count;
      }
      if (upload.part_count < part_count) {
        if (!has_expiry_thread_) std::thread(&TableReceiver::expire_uploads, shared_from_this()).detach();
        has_expiry_thread_ = true;
        return {{"next_part_index", upload.part_count}};
      }
      const TableImage image = compile_table(uploads_.extract(request_hash).mapped().content);
      sequence = tables_.put_table(name, image, request_hash, request.caller.token_name);
    }
    return {{"name", name}, {"sequence", *sequence}};
  }

 private:
  struct Upload {
    std::string content;
    uint64_t part_count = 0;
    Clock::time_point time;
  };

  // Returns once no upload is open.
  void expire_uploads() {
    while (true) {
      std::this_thread::sleep_for(kExpiryCheckInterval);
      const std::scoped_lock lock(mutex_);
      std::erase_if(uploads_, [](const auto& entry) { return Clock::now() - entry.second.time > kUploadLifetime; });
      has_expiry_thread_ = !uploads_.empty();
      if (!has_expiry_thread_) return;
    }
  }

  static TableImage compile_table(std::string_view content) {
    check_free_memory(3 * content.size() + kParserBytesPerRow * std::ranges::count(content, '\n'), "this table");
    return build_table_image(content);
  }

  TableStore& tables_;
  std::mutex mutex_;
  std::map<uint64_t, Upload> uploads_;  // By request hash.
  bool has_expiry_thread_ = false;
};

Json describe_tables(TableStore& tables) {
  constexpr std::array kHeaders = {"prefix,label", "key,label", "key1,key2,label"};
  Json documents = Json::array();
  for (const auto& [name, table] : tables.list_tables()) {
    documents.push_back({{"name", name},
                         {"header", kHeaders.at(table.reference.key_count)},
                         {"row_count", table.row_count},
                         {"size_bytes", table.file.info.size},
                         {"sequence", table.added_sequence}});
  }
  return {{"tables", std::move(documents)}};
}

}  // namespace

void add_table_routes(HttpServer& server, TableStore& tables) {
  server.add_json_route("GET", "/v1/tables", [&](const HttpRequest&, const Json&) { return describe_tables(tables); });
  server.add_json_route("PUT", "/v1/tables/{name}",
                        std::bind_front(&TableReceiver::receive_part, std::make_shared<TableReceiver>(tables)));
  server.add_json_route("DELETE", "/v1/tables/{name}", [&](const HttpRequest& request, const Json&) {
    const std::string& name = request.parameters.at("name");
    const std::string request_id = request.parameters.contains("request_id") ? request.parameters.at("request_id") : "";
    return Json{
        {"name", name},
        {"sequence", tables.drop_table(name, hash_request("DELETE", name, request_id), request.caller.token_name)}};
  });
}

}  // namespace tercet
