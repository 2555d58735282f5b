#pragma once

#include <gtest/gtest.h>

#include <thread>

#include "base/hash.h"
#include "metadata/etcd_client.h"
#include "metadata/supervisor/etcd_process.h"
#include "rpc/certificate.h"

namespace tercet {

// A real single-member etcd on a loopback address of its own.
class EtcdTest : public testing::Test {
 protected:
  void SetUp() override {
    const uint64_t bits = generate_random_bits();
    const std::string host = format_text("127.{}.{}.{}", 1 + bits % 254, (bits >> 16) % 256, 1 + (bits >> 32) % 254);
    std::filesystem::create_directories(directory);
    const CertifiedKey authority = generate_authority("test");
    const CertifiedKey identity = issue_certificate(authority, "test", {host});
    const auto write_pem = [&](const char* name, const std::string& text) {
      write_file_durably(directory / name, view_bytes(text));
      return (directory / name).string();
    };
    config = {.id = "coordinator-0",
              .data_directory = directory,
              .coordinator_addresses = {host + ":9000"},
              .metadata_members = {{"metadata-0", "", host + ":9001", host + ":9002"}},
              .metadata_credentials = {"", write_pem("authority.pem", authority.certificate_pem),
                                       write_pem("certificate.pem", identity.certificate_pem),
                                       write_pem("key.pem", identity.key_pem)}};
    start_etcd();
  }

  void TearDown() override {
    etcd_process.reset();
    std::filesystem::remove_all(directory);
  }

  void start_etcd() {
    etcd_process.emplace(config, EtcdStartOptions{etcd_directory, 1, true, {get_peer_url(config.metadata_members[0])}});
  }

  Json call_etcd(std::string_view method, const Json& request) const {
    EtcdClient client(config);
    for (const auto deadline = Clock::now() + 60s;; std::this_thread::sleep_for(20ms)) {
      try {
        return client.call_cluster(method, format_json(request), 10s);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kUnavailable || Clock::now() >= deadline) throw;
      }
    }
  }

  const Path directory = std::filesystem::temp_directory_path() / ("tercet-etcd-" + generate_random_id());
  const Path etcd_directory = directory / "etcd";
  ProcessConfig config;
  std::optional<EtcdProcess> etcd_process;
};

}  // namespace tercet
