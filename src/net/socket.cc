#include "net/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace nearcut {
namespace {

constexpr int kKeepaliveSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;

using AddressInfo = std::unique_ptr<addrinfo, void (*)(addrinfo*)>;

std::string describe_errno() { return std::generic_category().message(errno); }

Result<AddressInfo> convert_address(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* info = nullptr;
  if (getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &info) != 0) {
    return make_error(ErrorCode::invalid_argument, "host '{}' is not a numeric IP address",
                      address.host);
  }
  return AddressInfo(info, freeaddrinfo);
}

/// A transfer below `requested_bytes` has exhausted the kernel's buffer.
Result<Transfer> convert_system_result(ssize_t result, std::size_t requested_bytes,
                                       int poll_event) {
  if (result < 0 && errno != EAGAIN) {
    return make_error(ErrorCode::unavailable, "{}", describe_errno());
  }
  const auto byte_count = static_cast<std::size_t>(std::max<ssize_t>(result, 0));
  return Transfer{byte_count, byte_count < requested_bytes ? poll_event : 0};
}

/// `get_name` is getsockname() or getpeername().
Address read_socket_address(int descriptor, int (*get_name)(int, sockaddr*, socklen_t*)) {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  get_name(descriptor, address, &size);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), static_cast<std::uint16_t>(std::atoi(port.data()))};
}

}  // namespace

void consume_bytes(std::span<ByteSpan>& parts, std::size_t byte_count) {
  while (!parts.empty() && parts.front().size() <= byte_count) {
    byte_count -= parts.front().size();
    parts = parts.subspan(1);
  }
  if (!parts.empty()) {
    parts.front() = parts.front().subspan(byte_count);
  }
}

Result<Socket> Socket::bind_to(const Address& address, bool is_listener) {
  NEARCUT_ASSIGN_OR_RETURN(const AddressInfo info, convert_address(address));
  Socket socket(::socket(info->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.descriptor_ < 0) {
    return make_error(ErrorCode::unavailable, "cannot create a socket: {}", describe_errno());
  }
  if (is_listener) {
    socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  } else {
    socket.set_option(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  }
  if (::bind(socket.descriptor_, info->ai_addr, info->ai_addrlen) != 0 ||
      (is_listener && ::listen(socket.descriptor_, SOMAXCONN) != 0)) {
    return make_error(ErrorCode::unavailable, "cannot bind address {}: {}", format_address(address),
                      describe_errno());
  }
  return socket;
}

Result<Socket> Socket::listen_on(const Address& address) {
  return bind_to(address, /*is_listener=*/true);
}

Result<Socket> Socket::connect_to(const Address& address, const std::string& source_host,
                                  const TlsContext& tls) {
  NEARCUT_ASSIGN_OR_RETURN(const AddressInfo info, convert_address(address));
  NEARCUT_ASSIGN_OR_RETURN(Socket socket, bind_to({.host = source_host}, /*is_listener=*/false));
  if (::connect(socket.descriptor_, info->ai_addr, info->ai_addrlen) != 0 && errno != EINPROGRESS) {
    return make_error(ErrorCode::unavailable, "{}", describe_errno());
  }
  socket.prepare_connection(tls, /*is_server=*/false);
  return socket;
}

Result<std::optional<Socket>> Socket::accept_connection(const TlsContext& tls) const {
  Socket socket(::accept4(descriptor_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.descriptor_ >= 0) {
    socket.prepare_connection(tls, /*is_server=*/true);
    return socket;
  }
  if (errno == EAGAIN || errno == ECONNABORTED) {
    return std::nullopt;
  }
  return make_error(ErrorCode::unavailable, "cannot accept a connection: {}", describe_errno());
}

void Socket::prepare_connection(const TlsContext& tls, bool is_server) {
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  if (tls) {
    tls_session_.reset(SSL_new(tls.get()), SSL_free);
    SSL_set_fd(tls_session_.get(), descriptor_);
    (is_server ? SSL_set_accept_state : SSL_set_connect_state)(tls_session_.get());
  }
}

Socket& Socket::operator=(Socket&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(tls_session_, other.tls_session_);
  return *this;
}

Socket::~Socket() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

Status Socket::check_connection() const {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  ::getsockopt(descriptor_, SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) {
    return make_error(ErrorCode::unavailable, "{}", std::generic_category().message(error_number));
  }
  return {};
}

Result<Transfer> Socket::continue_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(tls_session_.get());
  return result == 1 ? Transfer() : convert_tls_result(result);
}

Result<Transfer> Socket::read_some(MutableByteSpan destination) {
  if (tls_session_) {
    ERR_clear_error();
    return convert_tls_result(SSL_read(tls_session_.get(), destination.data(),
                                       static_cast<int>(std::min(destination.size(), kGibibyte))));
  }
  const ssize_t result = ::recv(descriptor_, destination.data(), destination.size(), 0);
  if (result == 0) {
    return make_error(ErrorCode::unavailable, "connection closed");
  }
  return convert_system_result(result, destination.size(), POLLIN);
}

Result<Transfer> Socket::write_some(std::span<const ByteSpan> parts) {
  if (tls_session_) {
    return write_tls_record(parts);
  }
  std::array<iovec, kMaxWritePartCount> vectors;
  const msghdr message{.msg_iov = vectors.data(),
                       .msg_iovlen = std::min(parts.size(), vectors.size())};
  std::size_t total_bytes = 0;
  for (std::size_t index = 0; index < message.msg_iovlen; ++index) {
    vectors[index] = {const_cast<std::byte*>(parts[index].data()), parts[index].size()};
    total_bytes += parts[index].size();
  }
  return convert_system_result(::sendmsg(descriptor_, &message, MSG_NOSIGNAL), total_bytes,
                               POLLOUT);
}

Result<Transfer> Socket::write_tls_record(std::span<const ByteSpan> parts) {
  std::array<std::byte, SSL3_RT_MAX_PLAIN_LENGTH> joined_parts;
  ByteSpan record = parts.front().first(std::min(parts.front().size(), joined_parts.size()));
  if (record.size() < joined_parts.size() && parts.size() > 1) {
    auto* end = joined_parts.begin();
    for (const ByteSpan part : parts) {
      end = std::copy_n(part.begin(), std::min(std::ssize(part), joined_parts.end() - end), end);
    }
    record = {joined_parts.begin(), end};
  }
  ERR_clear_error();
  return convert_tls_result(
      SSL_write(tls_session_.get(), record.data(), static_cast<int>(record.size())));
}

Result<Transfer> Socket::convert_tls_result(int result) const {
  switch (SSL_get_error(tls_session_.get(), result)) {
    case SSL_ERROR_NONE:
      return Transfer{.byte_count = static_cast<std::size_t>(result)};
    case SSL_ERROR_WANT_READ:
      return Transfer{.awaited_events = POLLIN};
    case SSL_ERROR_WANT_WRITE:
      return Transfer{.awaited_events = POLLOUT};
    case SSL_ERROR_SYSCALL:
      return make_error(ErrorCode::unavailable, "{}", describe_errno());
    default:
      return make_error(ErrorCode::unavailable, "TLS: {}", take_tls_error());
  }
}

bool Socket::wait_for_events(int poll_events, std::chrono::milliseconds timeout) const {
  pollfd request{.fd = descriptor_, .events = static_cast<short>(poll_events)};
  const auto timeout_ms = static_cast<int>(std::clamp<std::int64_t>(timeout.count(), 0, INT32_MAX));
  return TEMP_FAILURE_RETRY(::poll(&request, 1, timeout_ms)) != 0;
}

void Socket::shut_down(int direction) const { ::shutdown(descriptor_, direction); }

void Socket::set_option(int level, int name, int value) const {
  ::setsockopt(descriptor_, level, name, &value, sizeof(value));
}

Address Socket::get_local_address() const {
  return read_socket_address(descriptor_, ::getsockname);
}

bool Socket::is_peer_local() const {
  const std::string host = read_socket_address(descriptor_, ::getpeername).host;
  return is_loopback_host(host) || host == get_local_address().host;
}

}  // namespace nearcut
