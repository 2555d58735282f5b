#include "metadata/supervisor/host_problem.h"

#include <fcntl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/error.h"
#include "base/units.h"
#include "metadata/supervisor/etcd_process.h"
#include "metadata/supervisor/member_directory.h"
#include "rpc/socket.h"

namespace tercet {
namespace {

// etcd allocates two log files of 64 MB in advance, and grows its database in steps of 16 MiB.
constexpr uint64_t kRequiredFreeBytes = 144 * kMiB;
constexpr uint64_t kIncludedDatabaseBytes = 5 * kMiB;

// A member that joins again receives a copy of the database before its old one is deleted.
uint64_t compute_rejoin_bytes(const ProcessConfig& config) {
  std::error_code error;
  const uint64_t database_bytes =
      std::filesystem::file_size(MemberDirectory(config.data_directory).get_etcd_path() / "member/snap/db", error);
  return kRequiredFreeBytes +
         (error || database_bytes <= kIncludedDatabaseBytes ? 0 : divide_rounding_up(database_bytes, kMiB) * kMiB);
}

}  // namespace

std::error_code try_bind(const std::string& address) {
  using boost::asio::ip::tcp;
  boost::system::error_code error;
  const tcp::endpoint endpoint(boost::asio::ip::make_address(get_address_host(address), error),
                               std::stoul(address.substr(address.rfind(':') + 1)));
  if (error) return {};
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, endpoint.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  return acceptor.bind(endpoint, error);
}

bool is_disk_nearly_full(const ProcessConfig& config) {
  std::error_code error;
  return std::filesystem::space(config.data_directory, error).available < kRequiredFreeBytes;
}

std::string describe_host_problem(const ProcessConfig& config) {
  const uint64_t required_bytes = compute_rejoin_bytes(config);
  try {
    // An allocation also observes quotas, which the file system's free space does not.
    const File file = File::create_temporary(config.data_directory);
    if (fallocate(file.get_descriptor(), 0, 0, required_bytes) != 0 && (errno == ENOSPC || errno == EDQUOT)) {
      throw Error(ErrorCode::kResourceExhausted, "");
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kResourceExhausted) return error.what();
    return format_text("the disk of {} is full: etcd needs {} of free space", config.data_directory.string(),
                       format_byte_size(required_bytes));
  }
  const MetadataMember& member = config.metadata_members.at(config.index);
  for (const std::string& address : {member.client_address, member.peer_address}) {
    try {
      Socket::open_listener(get_listen_address(address));
    } catch (const Error& error) {
      return format_text("etcd {}", error.what());
    }
  }
  return "";
}

}  // namespace tercet
