#include "rpc/socket.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstring>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "base/error.h"
#include "base/number.h"
#include "base/throttle.h"

namespace tercet {
namespace {

struct Endpoint {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
  bool is_resolved_name = false;  // Other than "localhost".
  sockaddr* get_address() { return reinterpret_cast<sockaddr*>(&storage); }
  // In network byte order.
  in_port_t& get_port() {
    static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
    return reinterpret_cast<sockaddr_in*>(&storage)->sin_port;
  }
};

std::pair<std::string, uint16_t> split_address(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  const auto port = try_parse_number<uint16_t>(std::string_view(address).substr(colon_index + 1));
  check_input(colon_index != std::string::npos && port.has_value(), "address \"{}\" is not host:port", address);
  const std::string host = address.substr(0, colon_index);
  return {host.starts_with('[') && host.ends_with(']') ? host.substr(1, host.size() - 2) : host, port.value_or(0)};
}

bool is_host_name(const std::string& host) {
  in_addr literal{};
  return !host.contains(':') && inet_pton(AF_INET, host.c_str(), &literal) != 1 && host != "localhost";
}

// Prefers IPv4, so that a listener and its clients choose the same address of a name that has both kinds.
Endpoint resolve_address(const std::string& address) {
  const auto [host, port] = split_address(address);
  addrinfo* matches = nullptr;
  int status = 0;
  for (const int family : {AF_INET, AF_INET6}) {
    const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_STREAM};
    status = getaddrinfo(host.c_str(), nullptr, &hints, &matches);
    if (status == 0) break;
  }
  if (status != 0) throw_error(ErrorCode::kUnavailable, "cannot resolve host \"{}\": {}", host, gai_strerror(status));
  Endpoint endpoint{.size = matches->ai_addrlen, .is_resolved_name = is_host_name(host)};
  std::memcpy(&endpoint.storage, matches->ai_addr, endpoint.size);
  freeaddrinfo(matches);
  endpoint.get_port() = htons(port);
  return endpoint;
}

struct HostLookup {
  std::optional<Endpoint> endpoint;  // Of the last finished lookup, unless it failed.
  std::string error;
  bool is_running = false;
  Clock::time_point start_time;
  Clock::time_point expiry_time;
};

struct AddressCache {
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unordered_map<std::string, HostLookup> lookups;  // By host name. Entries are never erased.
};

AddressCache& get_address_cache() {
  static auto& cache = *new AddressCache;  // Detached threads can connect during exit.
  return cache;
}

void run_lookup(const std::string& address, HostLookup& lookup) {
  // A host that moves to another IP address is unreachable for at most this long, plus one lookup.
  constexpr Duration kLifetime = 5s;
  HostLookup result;
  try {
    result.endpoint = resolve_address(address);
    result.expiry_time = Clock::now() + kLifetime;
  } catch (const std::exception& error) {
    result.error = error.what();
  }
  AddressCache& cache = get_address_cache();
  const std::scoped_lock lock(cache.mutex);
  lookup = std::move(result);
  cache.condition.notify_all();
}

// A small worker opens a connection for nearly every request, and each lookup of a name parses /etc/hosts or waits for
// DNS. getaddrinfo has no timeout, so it runs on one thread per name, and `limits.timeout` counts from its start. The
// expired address is used while a lookup is slow, unless `must_refresh`. Failures are not cached. Thread-safe.
Endpoint resolve_cached_address(const std::string& address, const WaitLimits& limits, bool must_refresh = false) {
  constexpr Duration kRefreshTimeout = 250ms;
  constexpr Duration kMaxLookupTimeout = 1h;
  const auto [host, port] = split_address(address);
  if (!is_host_name(host)) return resolve_address(address);
  AddressCache& cache = get_address_cache();
  std::unique_lock lock(cache.mutex);
  HostLookup& lookup = cache.lookups[host];
  if (!lookup.is_running && (must_refresh || Clock::now() >= lookup.expiry_time)) {
    try {
      std::thread(run_lookup, address, std::ref(lookup)).detach();
    } catch (const std::system_error& error) {
      throw_error(ErrorCode::kUnavailable, "cannot start the lookup of host \"{}\": {}", host, error.what());
    }
    lookup.is_running = true;
    lookup.start_time = Clock::now();
  }
  const Duration timeout =
      std::min(limits.timeout, lookup.endpoint && !must_refresh ? kRefreshTimeout : kMaxLookupTimeout);
  const Clock::time_point start_time = lookup.start_time;
  const Clock::time_point deadline = std::min(limits.deadline, start_time + timeout);
  cache.condition.wait_until(lock, limits.stop_token, deadline,
                             [&] { return !lookup.is_running || lookup.start_time != start_time; });
  if (std::optional<Endpoint> endpoint = lookup.endpoint) {
    endpoint->get_port() = htons(port);
    return *endpoint;
  }
  if (limits.stop_token.stop_requested())
    throw_error(ErrorCode::kCancelled, "the lookup of host \"{}\" was cancelled", host);
  if (lookup.error.empty())
    throw_error(ErrorCode::kUnavailable, "cannot resolve host \"{}\" within timeout={}", host, timeout);
  throw Error(ErrorCode::kUnavailable, lookup.error);
}

bool raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  return setrlimit(RLIMIT_NOFILE, &limit) == 0;
}

int create_descriptor(const Endpoint& endpoint) {
  [[maybe_unused]] static const bool is_limit_raised = raise_descriptor_limit();
  return socket(endpoint.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
}

bool has_ipv6_support() {
  const int descriptor = socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0);
  return descriptor >= 0 && close(descriptor) == 0;
}

// A loopback interface has every IPv4 address of its prefix.
bool has_ip_address(const ifaddrs& interface, const sockaddr& address) {
  if (interface.ifa_addr == nullptr || interface.ifa_addr->sa_family != address.sa_family) return false;
  if (address.sa_family == AF_INET6) {
    return IN6_ARE_ADDR_EQUAL(&reinterpret_cast<const sockaddr_in6*>(interface.ifa_addr)->sin6_addr,
                              &reinterpret_cast<const sockaddr_in6&>(address).sin6_addr);
  }
  const auto get_bits = [](const sockaddr* ipv4) {
    return reinterpret_cast<const sockaddr_in*>(ipv4)->sin_addr.s_addr;
  };
  const in_addr_t mask = (interface.ifa_flags & IFF_LOOPBACK) != 0 ? get_bits(interface.ifa_netmask) : ~in_addr_t{0};
  return ((get_bits(interface.ifa_addr) ^ get_bits(&address)) & mask) == 0;
}

std::optional<Endpoint> source_endpoint;
std::atomic<uint64_t> transferred_bytes = 0;

Transfer count_transfer(Transfer transfer) {
  transferred_bytes.fetch_add(transfer.size, std::memory_order_relaxed);
  return transfer;
}

Transfer convert_result(ssize_t result, Transfer::Status blocked_status) {
  if (result > 0) return count_transfer({.size = static_cast<size_t>(result)});
  return convert_socket_error(result == 0 ? 0 : errno, blocked_status);
}

}  // namespace

void set_source_host(const std::string& host) {
  source_endpoint = resolve_address(host + ":0");
  set_throttled_host(host);
}

uint64_t get_transferred_bytes() { return transferred_bytes; }

bool try_cache_address(const std::string& address, Duration timeout) {
  try {
    resolve_cached_address(address, {.timeout = timeout});
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::string resolve_ip_address(const std::string& address) {
  Endpoint endpoint = resolve_cached_address(address, kNoWaitLimits, true);
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(endpoint.get_address(), endpoint.size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

bool is_local_ip_address(const std::string& ip_address) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_DGRAM};
  addrinfo* match = nullptr;
  if (getaddrinfo(ip_address.c_str(), nullptr, &hints, &match) != 0) return false;
  // A successful bind proves nothing: with ip_nonlocal_bind=1, every address binds.
  bool is_local = false;
  if (ifaddrs* interfaces = nullptr; getifaddrs(&interfaces) == 0) {
    for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
      is_local |= has_ip_address(*entry, *match->ai_addr);
    }
    freeifaddrs(interfaces);
  }
  freeaddrinfo(match);
  return is_local;
}

Transfer convert_socket_error(int error_number, Transfer::Status blocked_status) {
  if (error_number == EAGAIN || error_number == EINTR) return {blocked_status};
  if (error_number == 0 || error_number == ECONNRESET || error_number == EPIPE) return {Transfer::kClosed};
  throw Error(ErrorCode::kUnavailable, strerrordesc_np(error_number));
}

Socket::Socket(int descriptor) : descriptor_(descriptor) {
  if (descriptor < 0) throw_error(ErrorCode::kUnavailable, "cannot create a socket: {}", strerrordesc_np(errno));
}

Socket::~Socket() {
  if (descriptor_ >= 0) close(descriptor_);
}

void Socket::set_option(int level, int name, const auto& value) {
  setsockopt(descriptor_, level, name, &value, sizeof(value));
}

Socket Socket::open_listener(const std::string& address) {
  Endpoint endpoint = resolve_address(address);
  if (endpoint.is_resolved_name) {
    // A machine can resolve its own name to another address and family than its peers do, such as 127.0.1.1.
    endpoint = resolve_address((has_ipv6_support() ? "[::]" : "0.0.0.0") + address.substr(address.rfind(':')));
  }
  Socket listener(create_descriptor(endpoint));
  listener.set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // Accepted sockets inherit these options. Keepalive detects a vanished peer in 25 s.
  listener.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  listener.set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  listener.set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  listener.set_option(IPPROTO_TCP, TCP_KEEPIDLE, 15);
  listener.set_option(IPPROTO_TCP, TCP_KEEPINTVL, 2);
  listener.set_option(IPPROTO_TCP, TCP_KEEPCNT, 5);
  // Clients send first, so a connection is accepted together with its first bytes, in one wake-up.
  listener.set_option(IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
  if (bind(listener.descriptor_, endpoint.get_address(), endpoint.size) != 0 ||
      listen(listener.descriptor_, INT16_MAX) != 0) {
    throw_error(ErrorCode::kIo, "cannot listen on {}: {}", address, strerrordesc_np(errno));
  }
  return listener;
}

Socket Socket::open_connection(const std::string& address, const TlsContext* tls, const WaitLimits& limits) {
  Endpoint endpoint = resolve_cached_address(address, limits);
  Socket connection(create_descriptor(endpoint));
  connection.set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Lets a restarting server bind the port that this connection happens to use.
  connection.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  // A client closes only when it needs nothing more. A reset then leaves no socket in TIME_WAIT.
  connection.set_option(SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  if (source_endpoint && source_endpoint->storage.ss_family == endpoint.storage.ss_family) {
    connection.set_option(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (bind(connection.descriptor_, source_endpoint->get_address(), source_endpoint->size) != 0) {
      throw_error(ErrorCode::kUnavailable, "cannot bind the source address: {}", strerrordesc_np(errno));
    }
  }
  if (connect(connection.descriptor_, endpoint.get_address(), endpoint.size) != 0 && errno != EINPROGRESS) {
    throw Error(ErrorCode::kUnavailable, strerrordesc_np(errno));
  }
  if (tls != nullptr) connection.tls_.emplace(*tls, connection.descriptor_, address);
  return connection;
}

std::optional<Socket> Socket::accept_connection(const TlsContext* tls) const {
  const int descriptor = accept4(descriptor_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor < 0 && (errno == EAGAIN || errno == ECONNABORTED)) return std::nullopt;
  Socket connection(descriptor);
  if (tls != nullptr) connection.tls_.emplace(*tls, descriptor);
  return connection;
}

Transfer Socket::read_some(MutableByteSpan output) {
  if (tls_) return count_transfer(tls_->read_some(output));
  return convert_result(recv(descriptor_, output.data(), output.size(), 0), Transfer::kNeedsReadable);
}

Transfer Socket::write_some(ByteSpan bytes, bool has_more) {
  if (tls_) return count_transfer(tls_->write_some(bytes));
  const int flags = MSG_NOSIGNAL | (has_more ? MSG_MORE : 0);
  return convert_result(send(descriptor_, bytes.data(), bytes.size(), flags), Transfer::kNeedsWritable);
}

void Socket::set_corked(bool is_corked) { set_option(IPPROTO_TCP, TCP_CORK, is_corked ? 1 : 0); }

Transfer Socket::send_file(const File& file, uint64_t offset, size_t size) {
  auto position = static_cast<off_t>(offset);
  const ssize_t result = sendfile(descriptor_, file.get_descriptor(), &position, size);
  if (result == 0) throw_error(ErrorCode::kCorrupt, "{} ends before offset={}", file.get_path().string(), offset);
  if (result > 0) throttle_read(file, result);
  return convert_result(result, Transfer::kNeedsWritable);
}

uint16_t Socket::get_local_port() const {
  Endpoint endpoint;
  getsockname(descriptor_, endpoint.get_address(), &endpoint.size);
  return ntohs(endpoint.get_port());
}

bool is_connection_refused(const std::string& address) {
  constexpr int kTimeoutMilliseconds = 25;
  try {
    const Socket socket = Socket::open_connection(address, nullptr, {.timeout = Duration(kTimeoutMilliseconds)});
    pollfd event{.fd = socket.get_descriptor(), .events = POLLOUT};
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    poll(&event, 1, kTimeoutMilliseconds);
    return getsockopt(event.fd, SOL_SOCKET, SO_ERROR, &error_number, &size) == 0 && error_number == ECONNREFUSED;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace tercet
