#pragma once

#include <chrono>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "net/address.h"
#include "net/tls.h"

struct ssl_st;

namespace nearcut {

/// The outcome of a non-blocking read or write.
struct Transfer {
  std::size_t byte_count = 0;
  /// If not 0, wait for these poll(2) events before the next try.
  int awaited_events = 0;
};

/// Removes `byte_count` bytes, and the parts that become empty, from the front of `parts`.
void consume_bytes(std::span<ByteSpan>& parts, std::size_t byte_count);

/// A non-blocking TCP socket with optional TLS. It keeps no buffers while it is idle. A closed or
/// broken connection gives ErrorCode::unavailable.
class Socket {
 public:
  static constexpr std::size_t kMaxWritePartCount = 64;

  [[nodiscard]] static Result<Socket> listen_on(const Address& address);

  /// Starts connecting; a failure may appear only in the first read.
  [[nodiscard]] static Result<Socket> connect_to(const Address& address,
                                                 const std::string& source_host,
                                                 const TlsContext& tls);

  Socket(Socket&& other) noexcept { *this = std::move(other); }
  Socket& operator=(Socket&& other) noexcept;
  ~Socket();

  /// Returns nothing if no connection is waiting.
  [[nodiscard]] Result<std::optional<Socket>> accept_connection(const TlsContext& tls) const;

  /// Returns the outcome of connect_to(), once POLLOUT has occurred.
  [[nodiscard]] Status check_connection() const;

  /// Requires TLS. Reads and writes also continue the handshake.
  [[nodiscard]] Result<Transfer> continue_handshake();

  [[nodiscard]] Result<Transfer> read_some(MutableByteSpan destination);

  /// The next call must start with the bytes that this one did not write.
  [[nodiscard]] Result<Transfer> write_some(std::span<const ByteSpan> parts);

  /// Returns whether one of `poll_events`, or an error, occurred within `timeout`. Thread-safe.
  [[nodiscard]] bool wait_for_events(int poll_events, std::chrono::milliseconds timeout) const;

  /// Calls shutdown(2). Thread-safe.
  void shut_down(int direction) const;

  void set_option(int level, int name, int value) const;
  [[nodiscard]] Address get_local_address() const;
  /// Returns true if both ends of the connection are on this host.
  [[nodiscard]] bool is_peer_local() const;
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  /// Null without TLS.
  [[nodiscard]] ssl_st* get_tls_session() const { return tls_session_.get(); }

 private:
  explicit Socket(int descriptor) : descriptor_(descriptor) {}
  [[nodiscard]] static Result<Socket> bind_to(const Address& address, bool is_listener);
  void prepare_connection(const TlsContext& tls, bool is_server);
  [[nodiscard]] Result<Transfer> write_tls_record(std::span<const ByteSpan> parts);
  [[nodiscard]] Result<Transfer> convert_tls_result(int result) const;

  int descriptor_ = -1;
  std::shared_ptr<ssl_st> tls_session_;
};

}  // namespace nearcut
