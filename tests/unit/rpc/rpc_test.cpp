#include <malloc.h>
#include <openssl/pem.h>

#include <random>
#include <ranges>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/parallel.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "rpc/transport_test.h"
#include "rpc/wire.h"

namespace tercet {
namespace {

struct EchoRequest {
  static constexpr std::string_view kMethod = "test.echo";
  using Response = std::string;
  std::string text;
};

struct ReadRequest {
  static constexpr std::string_view kMethod = "test.read";
  using Response = EmptyMessage;
  std::vector<std::pair<uint64_t, uint64_t>> ranges;  // Offset and size.
};

struct WaitRequest {
  static constexpr std::string_view kMethod = "test.wait";
  using Response = uint32_t;
};

const CallOptions kOptions{.timeout = 60s};

Bytes generate_bytes(size_t size) {
  Bytes bytes(size);
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<uint8_t>(mix_bits(index));
  return bytes;
}

Bytes read_whole_payload(PendingCall& call) {
  Bytes payload(call.get_remaining_payload_size());
  call.read_payload(payload);
  return payload;
}

class RpcTest : public TransportTest {
 protected:
  RpcTest() {
    using boost::asio::ip::tcp;
    port_reservation_.set_option(tcp::acceptor::reuse_address(true));
    port_reservation_.bind(tcp::endpoint(boost::asio::ip::address_v4::loopback(), 0));
    address_ = format_text("127.0.0.1:{}", port_reservation_.local_endpoint().port());
    start_server({});
  }

  void start_server(const RpcServerOptions& options) {
    server_.reset();
    server_.emplace(address_, credentials_, options);
    address_ = server_->get_address();
    server_->add_handler<EchoRequest>(
        HandlerKind::kBlocking, [](EchoRequest request, ByteSpan payload, Responder responder) {
          check_input(request.text != "invalid", "text={} is refused", request.text);
          if (request.text == "drop") return;
          responder.send_response(request.text, {std::make_shared<Bytes>(payload.begin(), payload.end())});
        });
    server_->add_handler<ReadRequest>(HandlerKind::kInline, [this](ReadRequest request, ByteSpan, Responder responder) {
      ++read_count_;
      ResponsePayload payload;
      for (const auto& [offset, size] : request.ranges) payload.extents.push_back({file_, offset, size});
      responder.send_response(EmptyMessage{}, std::move(payload));
    });
    server_->add_handler<WaitRequest>(HandlerKind::kInline, [this](WaitRequest, ByteSpan, Responder responder) {
      responder.watch_disconnect([this] { ++disconnect_count_; });
      const std::scoped_lock lock(mutex_);
      responders_.push_back(std::move(responder));
      ++waiting_count_;
    });
  }

  std::string call_echo(const std::string& text) { return client_.call_method(address_, EchoRequest{text}, kOptions); }

  // Returns a greeting and an echo request, after `modify` has changed them.
  Bytes encode_frames(const std::function<void(ClientGreeting&, RequestHeader&)>& modify) const {
    const SessionSecrets secrets = Authenticator(credentials_.token).derive_secrets({1, 2});
    ClientGreeting greeting{.nonce = {1, 2}, .proof = secrets.client_proof};
    Bytes body(EchoRequest::kMethod.begin(), EchoRequest::kMethod.end());
    body.append_range(encode_message(EchoRequest{}));
    RequestHeader header{.method_size = EchoRequest::kMethod.size(), .message_size = 4};
    header.signature = secrets.sign_request(0, header, body);
    modify(greeting, header);
    Bytes frames(std::from_range, view_frame(greeting));
    frames.append_range(view_frame(header));
    frames.append_range(body);
    return frames;
  }

  Bytes content_ = generate_bytes(4 * kMiB);
  std::shared_ptr<File> file_ = std::make_shared<File>(File::open_for_reading(write_file(content_)));
  std::mutex mutex_;
  std::vector<Responder> responders_;
  std::atomic<size_t> waiting_count_ = 0;
  std::atomic<size_t> disconnect_count_ = 0;
  std::atomic<size_t> read_count_ = 0;
  boost::asio::io_context io_context_;
  // Bound without listening, so that no other process gets the port while the server restarts.
  boost::asio::ip::tcp::acceptor port_reservation_{io_context_, boost::asio::ip::tcp::v4()};
  std::string address_;
  std::optional<RpcServer> server_;
  RpcClient client_{credentials_, kMiB};
};

TEST_P(RpcTest, OverlapsTheSetupOfSeveralCalls) {
  std::vector<PendingCall> calls;
  calls.reserve(4);
  for (size_t index = 0; index < 4; ++index) {
    calls.push_back(client_.begin_call(address_, ReadRequest{{{index, 1}}}, kOptions));
  }
  // Every request arrives although no response is awaited.
  while (read_count_ < calls.size()) std::ranges::for_each(calls, &PendingCall::advance_request);
  for (size_t index = 0; index < calls.size(); ++index) {
    calls[index].read_response<EmptyMessage>();
    EXPECT_EQ(read_whole_payload(calls[index]), Bytes{content_[index]});
  }
}

TEST_P(RpcTest, RepeatsACallWhoseConnectionClosesDuringItsSetup) {
  for (int step_count = 0; step_count < 4; ++step_count) {
    RpcClient client(credentials_, kMiB);
    PendingCall call = client.begin_call(address_, EchoRequest{"text"}, kOptions);
    start_server({});
    for (int step = 0; step < step_count; ++step) call.advance_request();
    EXPECT_EQ(call.read_response<std::string>(), "text") << "step_count=" << step_count;
  }
}

TEST_P(RpcTest, EchoesMessagesAndPayloads) {
  for (const size_t size : {0, 1, 400, 511, 512, 2048, 16384, 70000, 250000}) {
    const ByteSpan payload = ByteSpan(content_).first(size);
    const std::string text(size, 'x');
    PendingCall call = client_.start_call(address_, EchoRequest{text}, kOptions, payload);
    EXPECT_EQ(call.read_response<std::string>(), text);
    EXPECT_TRUE(std::ranges::equal(read_whole_payload(call), payload)) << "size=" << size;
  }
}

TEST_P(RpcTest, ReportsErrors) {
  EXPECT_THAT([&] { call_echo("invalid"); }, throws_error(ErrorCode::kInvalidInput, "text=invalid"));
  EXPECT_THAT([&] { call_echo("drop"); }, throws_error(ErrorCode::kUnavailable, "dropped"));
  EXPECT_THAT([&] { call_echo(std::string(8 * kMiB, 'x')); },
              throws_error(ErrorCode::kResourceExhausted, "max_request_bytes"));
  EXPECT_EQ(call_echo("next"), "next");
  const RpcServer standby("127.0.0.1:0", credentials_, {.unknown_method_code = ErrorCode::kNotLeader});
  EXPECT_THAT([&] { client_.call_method(standby.get_address(), EchoRequest{}); }, throws_error(ErrorCode::kNotLeader));
}

TEST_P(RpcTest, ReconnectsAfterRestart) {
  EXPECT_EQ(call_echo("first"), "first");
  start_server({});
  EXPECT_EQ(call_echo("second"), "second");
  server_.reset();
  EXPECT_THAT([&] { call_echo("third"); }, throws_error(ErrorCode::kUnavailable, address_));
}

TEST_P(RpcTest, ConnectsToEachPortOfOneHostName) {
  const std::string host = "127.1";  // Not an IP address to inet_pton, so it is resolved and cached like a name.
  const std::string address = host + address_.substr(address_.rfind(':'));
  const Socket other_listener = Socket::open_listener("127.0.0.1:0");
  const Socket other_connection =
      Socket::open_connection(format_text("{}:{}", host, other_listener.get_local_port()), nullptr);
  EXPECT_EQ(client_.call_method(address, EchoRequest{"text"}, kOptions), "text");
}

TEST_P(RpcTest, StreamsRandomExtents) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 30; ++iteration) {
    ReadRequest request;
    Bytes expected;
    for (uint64_t count = random() % 200, offset = 0; count > 0; --count) {
      const uint64_t size = random() % (uint64_t{1} << (random() % 20));
      if (random() % 3 != 0 || offset + size > content_.size()) offset = random() % (content_.size() - size);
      request.ranges.emplace_back(offset, size);
      expected.append_range(ByteSpan(content_).subspan(offset, size));
      offset += size;
    }
    PendingCall call = client_.start_call(address_, request, kOptions);
    call.read_response<EmptyMessage>();
    ASSERT_TRUE(read_whole_payload(call) == expected) << "iteration=" << iteration;
  }
}

TEST_P(RpcTest, FailsOnShortFile) {
  for (const uint64_t size : {kKiB, kMiB}) {
    const auto read_past_end = [&] {
      PendingCall call = client_.start_call(address_, ReadRequest{{{content_.size() - size / 2, size}}}, kOptions);
      call.read_response<EmptyMessage>();
      read_whole_payload(call);
    };
    EXPECT_THAT(read_past_end, throws_error(ErrorCode::kUnavailable));
  }
}

// One thread starts more large responses than the server has connections, and reads the last one first.
TEST_P(RpcTest, ResumesStalledResponsesAtConnectionLimit) {
  start_server({.memory_bytes = 16 * kKiB});
  const ReadRequest request{{4, {0, content_.size()}}};
  std::vector<PendingCall> calls;
  while (calls.size() < 12) calls.push_back(client_.start_call(address_, request, kOptions));
  for (PendingCall& call : calls | std::views::reverse) {
    call.read_response<EmptyMessage>();
    for (Bytes part(content_.size()); call.get_remaining_payload_size() > 0;) {
      call.read_payload(part);
      ASSERT_TRUE(part == content_);
    }
  }
  EXPECT_GT(read_count_, calls.size());
}

TEST_P(RpcTest, BoundsMemoryWithManyPeers) {
  const auto get_heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  call_echo("initialize");
  std::vector<PendingCall> calls;
  while (calls.size() < 1000) {
    calls.push_back(client_.start_call(address_, ReadRequest{{{calls.size(), 100}}}, kOptions));
    calls.back().read_response<EmptyMessage>();
  }
  const size_t heap_bytes = get_heap_bytes();
  server_.reset();
  EXPECT_LE(heap_bytes - std::min(heap_bytes, get_heap_bytes()), RpcServerOptions{}.memory_bytes);
  for (const auto& [index, call] : std::views::enumerate(calls)) {
    EXPECT_TRUE(std::ranges::equal(read_whole_payload(call), ByteSpan(content_).subspan(index, 100)));
  }
}

TEST_P(RpcTest, AppliesBackpressureToLargeRequests) {
  start_server({.io_thread_count = 3, .memory_bytes = 512 * kKiB});
  run_in_parallel(24, [&](size_t thread_index) {
    for (size_t iteration = 0; iteration < 10; ++iteration) {
      const ByteSpan payload = ByteSpan(content_).subspan(thread_index, iteration * 50 * kKiB);
      PendingCall call = client_.start_call(address_, EchoRequest{}, kOptions, payload);
      call.read_response<std::string>();
      EXPECT_TRUE(std::ranges::equal(read_whole_payload(call), payload));
    }
  });
}

TEST_P(RpcTest, HoldsLongPollsAndReportsDisconnects) {
  start_server({.io_thread_count = 2, .memory_bytes = 128 * kMiB});
  std::vector<PendingCall> calls;
  while (calls.size() < 1000) calls.push_back(client_.start_call(address_, WaitRequest{}, kOptions));
  ASSERT_TRUE(wait_until([&] { return waiting_count_ == 1000; }));
  calls.erase(calls.begin() + 600, calls.end());
  ASSERT_TRUE(wait_until([&] { return disconnect_count_ == 400; }));
  for (const Responder& responder : responders_) {
    responder.send_response(uint32_t{7});
    responder.send_response(uint32_t{8});
  }
  EXPECT_EQ(disconnect_count_, 400);
  for (PendingCall& call : calls) EXPECT_EQ(call.read_response<uint32_t>(), 7);
  calls.clear();
  server_.reset();
  EXPECT_EQ(disconnect_count_, 1000);
}

TEST_P(RpcTest, TimesOutAndCancels) {
  EXPECT_THAT([&] { client_.call_method(address_, WaitRequest{}, {.timeout = 20ms}); },
              throws_error(ErrorCode::kUnavailable, "timeout=20ms"));
  std::stop_source stop_source;
  PendingCall call = client_.start_call(address_, WaitRequest{}, {1h, stop_source.get_token()});
  const std::jthread stopper([&] {
    std::this_thread::sleep_for(20ms);
    stop_source.request_stop();
  });
  EXPECT_THAT([&] { call.read_response<uint32_t>(); }, throws_error(ErrorCode::kCancelled));
}

TEST_P(RpcTest, RefusesOtherCredentials) {
  const auto call_with = [&](const Credentials& credentials) {
    RpcClient(credentials, 0).call_method(address_, ReadRequest{}, kOptions, ByteSpan(content_).first(400 * kKiB));
  };
  Credentials wrong_token = credentials_;
  wrong_token.token = "other";
  EXPECT_THAT([&] { call_with(wrong_token); }, throws_error(ErrorCode::kUnauthenticated));
  EXPECT_THAT([&] { RpcServer("127.0.0.1:0", {}, {}); }, throws_error(ErrorCode::kInvalidInput, "token"));
  if (GetParam()) {
    EXPECT_THAT([&] { call_with(create_credentials(generate_authority("other"))); },
                throws_error(ErrorCode::kUnauthenticated));
    EXPECT_THAT([&] { call_with({.token = credentials_.token}); }, throws_error(ErrorCode::kUnavailable));
    const RpcServer untrusted("127.0.0.1:0", create_credentials(generate_authority("other")), {});
    EXPECT_THAT([&] { client_.call_method(untrusted.get_address(), EchoRequest{}); },
                throws_error(ErrorCode::kUnauthenticated));
  }
  EXPECT_EQ(read_count_, 0);
}

TEST_P(RpcTest, RefusesAKeyThatDoesNotMatchItsCertificate) {
  if (!GetParam()) GTEST_SKIP() << "needs TLS";
  const std::string ed25519_path = write_file({});
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                                           EVP_PKEY_free);
  BIO* const file = BIO_new_file(ed25519_path.c_str(), "w");
  EXPECT_EQ(PEM_write_bio_PrivateKey(file, key.get(), nullptr, nullptr, 0, nullptr, nullptr), 1);
  BIO_free(file);
  for (const std::string& key_path : {create_credentials(authority_).key_path, ed25519_path}) {
    Credentials credentials = credentials_;
    credentials.key_path = key_path;
    EXPECT_THAT([&] { TlsContext(credentials, TlsRole::kServer); }, throws_error(ErrorCode::kInvalidInput, "key_path"));
  }
}

TEST_P(RpcTest, ResumesOnlySessionsThatPassedTheCertificateCheck) {
  if (!GetParam()) GTEST_SKIP() << "needs TLS";
  const auto connect_and_check_resumed = [&](const TlsContext& tls) {
    ClientConnection connection(address_, &tls);
    const WaitLimits limits{.timeout = 60s};
    connection.write_bytes(encode_frames([](auto&, auto&) {}), limits);
    std::array<uint8_t, 1> response{};
    // The server's alert can be lost to the reset that follows it.
    check_input(connection.read_some(response, limits) == 1, "the server closed the connection");
    return connection.get_socket().is_tls_resumed();
  };
  const TlsContext trusted(credentials_, TlsRole::kClient);
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_server({});
    for (const bool is_resumed : {false, true, true}) EXPECT_EQ(connect_and_check_resumed(trusted), is_resumed);
  }
  // A client finishes its handshake, and so has a key, before the server rejects its certificate.
  const TlsContext untrusted(create_credentials(generate_authority("other")), TlsRole::kClient);
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_THROW(connect_and_check_resumed(untrusted), Error);
}

TEST_P(RpcTest, ClosesOnlyTheConnectionWithMalformedFrames) {
  PendingCall other_call = client_.start_call(address_, WaitRequest{}, kOptions);
  const auto send_frames = [&](const auto& modify) { return exchange_raw_bytes(address_, encode_frames(modify)); };
  EXPECT_EQ(send_frames([](auto& greeting, auto&) { ++greeting.magic; }), "");
  EXPECT_EQ(send_frames([](auto&, auto& header) { ++header.signature; }), "");
  EXPECT_EQ(send_frames([](auto&, auto& header) { ++header.resume_offset; }), "");
  EXPECT_EQ(send_frames([](auto&, auto& header) { header.method_size = UINT32_MAX; }), "");
  EXPECT_THAT(send_frames([](auto&, auto& header) { header.payload_size = UINT64_MAX; }),
              testing::HasSubstr("max_request_bytes"));
  EXPECT_EQ(send_frames([](auto& greeting, auto&) { ++greeting.version; }), view_text(view_frame(ServerGreeting{})));
  ASSERT_TRUE(wait_until([&] { return waiting_count_ == 1; }));
  responders_[0].send_response(uint32_t{1});
  EXPECT_EQ(other_call.read_response<uint32_t>(), 1);
}

TEST_P(RpcTest, ServesClientsDespiteSilentPeers) {
  start_server({.memory_bytes = 16 * kKiB});
  std::list<ClientConnection> silent_peers;
  while (silent_peers.size() < 12) {
    silent_peers.emplace_back(address_, nullptr).write_bytes(Bytes{0x16}, {.timeout = 60s});
  }
  EXPECT_EQ(call_echo("served"), "served");
}

TEST(RpcVersionTest, NamesBothVersions) {
  const Socket listener = Socket::open_listener("127.0.0.1:0");
  RpcClient client({.token = "secret"}, 0);
  PendingCall call = client.start_call(format_text("127.0.0.1:{}", listener.get_local_port()), EchoRequest{}, kOptions);
  std::optional<Socket> peer;
  ASSERT_TRUE(wait_until([&] {
    if (auto socket = listener.accept_connection(nullptr)) peer.emplace(std::move(*socket));
    return peer.has_value();
  }));
  peer->write_some(view_frame(ServerGreeting{.version = 99}));
  EXPECT_THAT(
      [&] { call.read_response<std::string>(); },
      throws_error(ErrorCode::kConflict, format_text("version 99 and this program has version {}", kProtocolVersion)));
}

INSTANTIATE_TEST_SUITE_P(Transports, RpcTest, testing::Bool());

}  // namespace
}  // namespace tercet
