#include "rpc/http.h"

#include <latch>

#include "base/parallel.h"
#include "rpc/transport_test.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class HttpTest : public TransportTest {
 protected:
  HttpTest() {
    server_.add_json_route("POST", "/items/{name}", [](const HttpRequest& request, const Json& body) {
      if (body == "conflict") throw_error(ErrorCode::kConflict, "the item exists");
      return Json{{"parameters", request.parameters}, {"body", body}};
    });
  }

  Json post_json(const std::string& target, std::string_view body) {
    return parse_json_response(client_.send_request(server_.get_address(), "POST", target, body, 60s));
  }

  std::string post_raw_request(std::string_view headers, std::string_view body = "") {
    return exchange_raw_bytes(
        server_.get_address(),
        view_bytes(
            format_text("POST /items/a HTTP/1.1\r\nHost: h:1\r\nConnection: close\r\n{}\r\n\r\n{}", headers, body)));
  }

  HttpServer server_{"127.0.0.1:0", credentials_, {.max_body_bytes = 4 * kMiB}};
  HttpClient client_{credentials_};
};

TEST_P(HttpTest, DecodesParametersAndBodies) {
  const std::string name = "a/b c?d=%é+\r\n";
  const Json body = std::string(3 * kMiB, 'x');
  const std::string encoded = encode_url_component(name);
  const Json response = post_json(format_text("/items/{0}?query={0}&name=ignored&flag", encoded), format_json(body));
  EXPECT_EQ(response["parameters"], (Json{{"flag", ""}, {"name", name}, {"query", name}}));
  EXPECT_TRUE(response["body"] == body);
  EXPECT_THAT(
      post_raw_request("Authorization: Bearer secret\r\nTransfer-Encoding: chunked", "1\r\n4\r\n1\r\n2\r\n0\r\n\r\n"),
      HasSubstr("\"body\":42"));
}

TEST_P(HttpTest, ReportsErrors) {
  EXPECT_THAT([&] { post_json("/items/a", "\"conflict\""); }, throws_error(ErrorCode::kConflict, "the item exists"));
  EXPECT_THAT([&] { post_json("/items/a", "{"); }, throws_error(ErrorCode::kInvalidInput, "JSON"));
  EXPECT_THAT([&] { post_json("/items/%4", ""); }, throws_error(ErrorCode::kInvalidInput, "escape"));
  EXPECT_THAT([&] { post_json("/items/a b", ""); }, throws_error(ErrorCode::kInvalidInput, "unescaped"));
  EXPECT_THAT([&] { post_json("/items/a", std::string(9 * kMiB, ' ')); },
              throws_error(ErrorCode::kInvalidInput, "max_body_bytes"));
  EXPECT_THAT([&] { post_json("/items", ""); }, throws_error(ErrorCode::kNotFound));
  server_.set_unknown_route_code(ErrorCode::kNotLeader);
  EXPECT_THAT([&] { post_json("/items", ""); }, throws_error(ErrorCode::kNotLeader));
  EXPECT_THAT(post_raw_request("no colon"), StartsWith("HTTP/1.1 400"));
}

TEST_P(HttpTest, RequiresTheToken) {
  EXPECT_THAT(post_raw_request("Authorization: Bearer secret"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(post_raw_request("Authorization: Basic dXNlcjpzZWNyZXQ=\r\nOrigin: http://h:1"),
              StartsWith("HTTP/1.1 200"));
  for (const char* headers :
       {"Accept: */*", "Authorization: Bearer secre", "Authorization: Bearer", "Authorization: secret",
        "Authorization: Basic dXNlcjp4", "Authorization: Bearer secret\r\nOrigin: http://other"}) {
    EXPECT_THAT(post_raw_request(headers), StartsWith("HTTP/1.1 401")) << headers;
  }
}

TEST_P(HttpTest, RunsBlockingHandlersConcurrently) {
  constexpr size_t kRequestCount = 50;
  std::latch latch(kRequestCount);
  server_.add_json_route("POST", "/wait", [&](const HttpRequest&, const Json& body) {
    latch.arrive_and_wait();
    return body;
  });
  run_in_parallel(kRequestCount, [&](size_t index) { EXPECT_EQ(post_json("/wait", std::to_string(index)), index); });
}

TEST_P(HttpTest, TimesOut) {
  const Socket listener = Socket::open_listener("127.0.0.1:0");
  const std::string address = format_text("127.0.0.1:{}", listener.get_local_port());
  EXPECT_THAT([&] { client_.send_request(address, "GET", "/", "", 20ms); },
              throws_error(ErrorCode::kUnavailable, address));
}

INSTANTIATE_TEST_SUITE_P(Transports, HttpTest, testing::Bool());

}  // namespace
}  // namespace tercet
