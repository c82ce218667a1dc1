#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "net/address.h"
#include "net/event_loop.h"
#include "net/message.h"
#include "net/tcp_flow.h"
#include "net/tls.h"

namespace nearcut {

struct TransportOptions {
  NodeId node_id;
  /// Outgoing connections use this host as their source address.
  Address listen_address;
  std::string cluster_secret;
  TlsContext tls;
  /// Bounds connecting and authenticating.
  std::chrono::milliseconds connect_timeout{3000};
  /// A connection is lost when the peer has accepted none of the pending bytes for this long.
  std::chrono::milliseconds stall_timeout{5000};
  /// An unused connection is closed, without loss or notification, after this long.
  std::chrono::milliseconds idle_timeout{120000};
  /// Bounds the queued headers and their bookkeeping over all peers; beyond it, the connection with
  /// the longest queue is dropped. Payloads are bounded by their senders' reservations.
  std::size_t max_queued_bytes = 8 * kMebibyte;
};

/// Messages that a node sends to itself are not counted.
struct TransportStatistics {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t connection_count = 0;
  /// When the last bytes of an authenticated peer arrived.
  std::chrono::steady_clock::time_point receive_time;
};

/// Carries messages between nodes, at most once each, over one authenticated connection per pair,
/// which it opens on demand. All methods are thread-safe. Callbacks run on the loop, never inside
/// the call that caused them.
class Transport {
 public:
  using MessageHandler = std::function<void(IncomingMessage)>;
  using AddressResolver = std::function<std::optional<Address>(const NodeId&)>;
  /// Success means that the kernel took the last byte, not that the peer received it. In both cases
  /// the transport has released the payload.
  using SendCallback = std::function<void(Status)>;

  /// Binds the listen address. `loop` must outlive the transport.
  [[nodiscard]] static Result<std::unique_ptr<Transport>> create(EventLoop& loop,
                                                                 TransportOptions options);
  virtual ~Transport() = default;

  /// Messages of a type without a handler are discarded.
  virtual void set_handler(MessageType type, MessageHandler handler) = 0;

  /// `handler` is called when a connection breaks or cannot be opened. Messages to and from that
  /// peer may have been lost; none is lost otherwise. The next message opens a new connection.
  virtual void add_connection_lost_handler(std::function<void(const NodeId&)> handler) = 0;

  /// Starts accepting connections.
  virtual void start(AddressResolver resolver) = 0;

  /// Closes all connections and fails the queued messages and all later ones.
  virtual void stop() = 0;

  /// Queues `message` for `peer`, which may be this node. Never blocks. `on_sent` is called once,
  /// with ErrorCode::unavailable if the message was dropped.
  virtual void send(const NodeId& peer, OutgoingMessage message, SendCallback on_sent = {}) = 0;

  /// Returns a sample of each connection that has carried payload since the previous call; none if
  /// this node listens on a loopback address. Loop thread only.
  [[nodiscard]] virtual std::vector<std::pair<NodeId, TcpSample>> sample_connections() = 0;

  /// Returns the peers with which a long transfer, in either direction, has advanced since the
  /// previous call. Their connections work, however late their answers are. Loop thread only.
  [[nodiscard]] virtual std::vector<NodeId> take_transferring_peers() = 0;

  [[nodiscard]] virtual const NodeId& get_node_id() const = 0;
  [[nodiscard]] virtual Address get_listen_address() const = 0;
  [[nodiscard]] virtual TransportStatistics get_statistics() const = 0;
};

}  // namespace nearcut
