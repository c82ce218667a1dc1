#include "net/transport.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "base/hash.h"
#include "base/log.h"
#include "net/handshake.h"
#include "net/message_socket.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr MessageType kHandshake{Channel::transport, 0};
/// An idle link ends with three messages: a request, its answer, and a confirmation. A side sends
/// no other message after its first one, so each learns that the peer has received everything.
constexpr MessageType kCloseRequest{Channel::transport, 1};
constexpr MessageType kCloseAnswer{Channel::transport, 2};
constexpr MessageType kCloseConfirmation{Channel::transport, 3};

/// Keeps a sender that retries at once from spinning on a peer that refuses connections.
constexpr std::chrono::milliseconds kRedialDelay{20};

/// A node has hundreds of idle links, and with TCP_USER_TIMEOUT one lost probe breaks a link.
constexpr int kKeepaliveIdleSeconds = 240;

/// Further connections wait in the kernel's backlog.
constexpr std::size_t kMaxUnauthenticatedCount = 64;

/// A write of this size is taken to be payload.
constexpr std::size_t kMinSampledWriteBytes = 8 * kKibibyte;

class SocketTransport final : public Transport {
 public:
  SocketTransport(EventLoop& loop, TransportOptions options, Socket listener)
      : loop_(loop),
        options_(std::move(options)),
        identity_{options_.node_id, options_.cluster_secret, {generate_random_hex(7)}},
        listen_address_(listener.get_local_address()),
        listener_(std::move(listener)) {}

  ~SocketTransport() override {
    stop();
    loop_.run_and_wait([this] { *is_destroyed_ = true; });
  }

  void set_handler(MessageType type, MessageHandler handler) override {
    loop_.run_and_wait([&] { handlers_[type] = std::move(handler); });
  }

  void add_connection_lost_handler(std::function<void(const NodeId&)> handler) override {
    loop_.run_and_wait([&] { connection_lost_handlers_.push_back(std::move(handler)); });
  }

  void start(AddressResolver resolver) override;
  void stop() override;

  void send(const NodeId& peer, OutgoingMessage message, SendCallback on_sent) override {
    loop_.post([this, is_destroyed = is_destroyed_, peer,
                entry = QueuedMessage{std::move(message), std::move(on_sent)}]() mutable {
      if (!*is_destroyed) {
        route_message(peer, std::move(entry));
      }
    });
  }

  std::vector<std::pair<NodeId, TcpSample>> sample_connections() override;
  std::vector<NodeId> take_transferring_peers() override;

  const NodeId& get_node_id() const override { return options_.node_id; }
  Address get_listen_address() const override { return listen_address_; }
  TransportStatistics get_statistics() const override {
    return {sent_bytes_, received_bytes_, connection_count_, receive_time_};
  }

 private:
  struct Link;

  struct Peer {
    NodeId id;
    Link* link = nullptr;
    /// Messages that wait for an open link.
    std::list<QueuedMessage> backlog;
    std::size_t queued_bytes = 0;
    bool is_redial_delayed = false;
    /// True while the peer is in `transferring_peers_`.
    bool is_transferring = false;
  };

  enum class LinkState : std::uint8_t { handshaking, open, closing, closed };

  struct Link final : MessageSocket {
    Link(SocketTransport& owner, Socket socket, Peer* dialed_peer)
        : MessageSocket(owner.loop_, std::move(socket)),
          transport(owner),
          peer(dialed_peer),
          handshake(owner.identity_, dialed_peer != nullptr ? dialed_peer->id : NodeId()) {}

    void handle_message(IncomingMessage message) override {
      transport.receive_message(*this, std::move(message));
    }
    void handle_sent_message(QueuedMessage& entry) override {
      transport.finish_message(peer, entry, {});
    }
    void handle_error(const Error& error) override { transport.end_link(*this, error.message); }
    void count_bytes(std::size_t sent_bytes, std::size_t received_bytes) override {
      transport.sent_bytes_ += sent_bytes;
      transport.received_bytes_ += received_bytes;
      if (state != LinkState::handshaking) {
        activity_time = Clock::now();
        if (received_bytes > 0) {
          transport.receive_time_ = activity_time;
        }
      }
      if (sent_bytes >= kMinSampledWriteBytes && peer != nullptr && !transport.is_loopback_ &&
          transport.sampled_links_.insert(this).second) {
        flow.take_sample();  // Excludes the earlier control messages.
      }
    }
    void handle_transfer_progress() override {
      if (state != LinkState::handshaking && !std::exchange(peer->is_transferring, true)) {
        transport.transferring_peers_.push_back(peer);
      }
    }

    void send_handshake() { push_message({{kHandshake, handshake.write_message()}}); }
    void send_close_message(MessageType type, LinkState next_state) {
      state = next_state;
      activity_time = Clock::now();
      // The last lane puts it behind every queued message.
      push_message({{.type = type, .lane = Lane::bulk}});
    }

    SocketTransport& transport;
    /// Null for an accepted link that is not open yet.
    Peer* peer;
    Handshake handshake;
    TcpFlow flow{get_descriptor()};
    LinkState state = LinkState::handshaking;
    Clock::time_point activity_time = Clock::now();
  };

  Peer& get_peer(const NodeId& id);
  void route_message(const NodeId& peer_id, QueuedMessage entry);
  void advance_peer(Peer& peer);
  void finish_message(Peer* peer, QueuedMessage& entry, const Status& status);
  void dispatch_message(IncomingMessage message);
  void receive_message(Link& link, IncomingMessage message);

  void accept_links();
  Status dial_peer(Peer& peer);
  Link& add_link(Socket socket, Peer* dialed_peer);
  void continue_handshake(Link& link, const IncomingMessage& message);
  bool should_replace_link(const Link& current, const Link& accepted) const;
  void remove_link(Link& link);
  void end_link(Link& link, std::string_view reason);
  void fail_peer(Peer& peer, std::string_view reason);
  void expire_links();

  EventLoop& loop_;
  const TransportOptions options_;
  HandshakeIdentity identity_;
  const Address listen_address_;
  const bool is_loopback_ = is_loopback_host(listen_address_.host);
  /// Absent after stop().
  std::optional<Socket> listener_;
  std::optional<DescriptorWatcher> listener_watcher_;
  AddressResolver resolver_;
  std::map<MessageType, MessageHandler> handlers_;
  std::vector<std::function<void(const NodeId&)>> connection_lost_handlers_;
  std::unordered_map<NodeId, Peer> peers_;
  std::unordered_map<Link*, std::shared_ptr<Link>> links_;
  std::unordered_set<Link*> sampled_links_;
  std::vector<Peer*> delayed_peers_;
  std::vector<Peer*> transferring_peers_;
  std::size_t unauthenticated_count_ = 0;
  std::size_t queued_bytes_ = 0;
  Timer expiry_timer_{loop_};
  Timer redial_timer_{loop_};
  const std::shared_ptr<bool> is_destroyed_ = std::make_shared<bool>(false);
  std::atomic<std::uint64_t> sent_bytes_ = 0;
  std::atomic<std::uint64_t> received_bytes_ = 0;
  std::atomic<std::uint64_t> connection_count_ = 0;
  std::atomic<Clock::time_point> receive_time_;
};

void SocketTransport::start(AddressResolver resolver) {
  loop_.run_and_wait([&] {
    resolver_ = std::move(resolver);
    listener_watcher_.emplace(loop_, listener_->get_descriptor(), [this] { accept_links(); });
    listener_watcher_->watch_events(POLLIN);
    expiry_timer_.run_every(std::min(options_.connect_timeout, options_.idle_timeout) / 4,
                            [this] { expire_links(); });
    for (auto& [id, peer] : peers_) {
      advance_peer(peer);
    }
  });
}

void SocketTransport::stop() {
  loop_.run_and_wait([this] {
    connection_lost_handlers_.clear();
    listener_watcher_.reset();
    listener_.reset();
    while (!links_.empty()) {
      remove_link(*links_.begin()->first);
    }
    for (auto& [id, peer] : peers_) {
      fail_peer(peer, "this node is stopping");
    }
    expiry_timer_.cancel();
    redial_timer_.cancel();
  });
}

std::vector<std::pair<NodeId, TcpSample>> SocketTransport::sample_connections() {
  std::vector<std::pair<NodeId, TcpSample>> samples;
  std::erase_if(sampled_links_, [&](Link* link) {
    const TcpSample& sample = samples.emplace_back(link->peer->id, link->flow.take_sample()).second;
    return !sample.has_unsent_bytes && !sample.has_bytes_in_flight &&
           sample.acknowledged_bytes < kMinSampledWriteBytes;
  });
  return samples;
}

std::vector<NodeId> SocketTransport::take_transferring_peers() {
  std::vector<NodeId> peer_ids;
  for (Peer* peer : std::exchange(transferring_peers_, {})) {
    peer->is_transferring = false;
    peer_ids.push_back(peer->id);
  }
  return peer_ids;
}

SocketTransport::Peer& SocketTransport::get_peer(const NodeId& id) {
  const auto [position, is_new] = peers_.try_emplace(id);
  if (is_new) {
    position->second.id = id;
  }
  return position->second;
}

void SocketTransport::route_message(const NodeId& peer_id, QueuedMessage entry) {
  const std::size_t header_bytes = entry.message.header.size();
  const std::size_t payload_bytes = entry.message.payload.get_bytes().size();
  if (header_bytes > kMaxMessageHeaderBytes || payload_bytes > kMaxMessagePayloadBytes) {
    const Status status = make_error(ErrorCode::invalid_argument,
                                     "message to node '{}' is too large: header_bytes={} (limit "
                                     "{}), payload_bytes={} (limit {})",
                                     peer_id, header_bytes, kMaxMessageHeaderBytes, payload_bytes,
                                     kMaxMessagePayloadBytes);
    log_error("{}", status.error().message);
    entry.report_outcome(status);
    return;
  }
  if (!listener_) {
    entry.report_outcome(make_error(ErrorCode::unavailable, "this node is stopping"));
    return;
  }
  Peer& peer = get_peer(peer_id);
  peer.queued_bytes += entry.get_overhead_bytes();
  queued_bytes_ += entry.get_overhead_bytes();
  peer.backlog.push_back(std::move(entry));
  advance_peer(peer);
  if (queued_bytes_ > options_.max_queued_bytes) {
    const auto longest = std::ranges::max_element(
        peers_, {}, [](const auto& item) { return item.second.queued_bytes; });
    fail_peer(longest->second,
              fmt::format("the send queues exceed max_queued_bytes={}", options_.max_queued_bytes));
  }
}

/// Passes the backlog of `peer` on, or opens a link for it.
void SocketTransport::advance_peer(Peer& peer) {
  if (!resolver_ || peer.backlog.empty()) {
    return;
  }
  if (peer.id == options_.node_id) {
    for (QueuedMessage& entry : std::exchange(peer.backlog, {})) {
      OutgoingMessage& sent = entry.message;
      IncomingMessage received{peer.id, sent.type, sent.header, sent.payload.take_block()};
      finish_message(&peer, entry, {});
      dispatch_message(std::move(received));
    }
  } else if (peer.link != nullptr && peer.link->state == LinkState::open) {
    for (QueuedMessage& entry : std::exchange(peer.backlog, {})) {
      peer.link->push_message(std::move(entry));
    }
  } else if (peer.link == nullptr && !peer.is_redial_delayed) {
    if (const Status status = dial_peer(peer); !status) {
      fail_peer(peer, status.error().message);
    }
  }
}

void SocketTransport::finish_message(Peer* peer, QueuedMessage& entry, const Status& status) {
  if (entry.message.type.channel != Channel::transport) {
    peer->queued_bytes -= entry.get_overhead_bytes();
    queued_bytes_ -= entry.get_overhead_bytes();
    entry.report_outcome(status);
  }
}

void SocketTransport::dispatch_message(IncomingMessage message) {
  if (const auto handler = handlers_.find(message.type); handler != handlers_.end()) {
    handler->second(std::move(message));
  }
}

void SocketTransport::receive_message(Link& link, IncomingMessage message) {
  if (link.state == LinkState::handshaking) {
    continue_handshake(link, message);
  } else if (message.type == kCloseRequest) {
    link.send_close_message(kCloseAnswer, LinkState::closing);
  } else if (message.type == kCloseAnswer) {
    link.send_close_message(kCloseConfirmation, LinkState::closed);
  } else if (message.type == kCloseConfirmation) {
    link.state = LinkState::closed;
    end_link(link, {});
  } else {
    message.sender = link.peer->id;
    dispatch_message(std::move(message));
  }
}

void SocketTransport::accept_links() {
  while (unauthenticated_count_ < kMaxUnauthenticatedCount) {
    Result<std::optional<Socket>> socket = listener_->accept_connection(options_.tls);
    if (!socket) {
      log_warning("{}", socket.error().message);
      return;  // expire_links() resumes accepting.
    }
    if (!*socket) {
      listener_watcher_->watch_events(POLLIN);
      return;
    }
    ++unauthenticated_count_;
    add_link(**std::move(socket), nullptr).send_handshake();
  }
}

Status SocketTransport::dial_peer(Peer& peer) {
  const std::optional<Address> address = resolver_(peer.id);
  if (!address) {
    return make_error(ErrorCode::unavailable, "it is not a member of the cluster");
  }
  NEARCUT_ASSIGN_OR_RETURN(Socket socket,
                           Socket::connect_to(*address, listen_address_.host, options_.tls));
  peer.link = &add_link(std::move(socket), &peer);
  return {};
}

SocketTransport::Link& SocketTransport::add_link(Socket socket, Peer* dialed_peer) {
  socket.set_option(IPPROTO_TCP, TCP_USER_TIMEOUT,
                    static_cast<int>(options_.stall_timeout.count()));
  socket.set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  const auto link = std::make_shared<Link>(*this, std::move(socket), dialed_peer);
  links_[link.get()] = link;
  connection_count_ = links_.size();
  return *link;
}

void SocketTransport::continue_handshake(Link& link, const IncomingMessage& message) {
  Handshake& handshake = link.handshake;
  if (const Status status = handshake.read_message(message.header); !status) {
    log_warning("refused a connection: {}", status.error().message);
    end_link(link, status.error().message);
    return;
  }
  if (!handshake.is_peer_authenticated()) {
    link.send_handshake();
    return;
  }
  if (!handshake.is_dialer()) {
    Peer& peer = get_peer(handshake.get_peer_id());
    if (peer.link != nullptr && !should_replace_link(*peer.link, link)) {
      return;  // The peer closes this link when it accepts the other one.
    }
    if (peer.link != nullptr && peer.link->state != LinkState::handshaking) {
      end_link(*peer.link, "it opened a new connection");
    }
    if (peer.link != nullptr) {
      remove_link(*peer.link);
    }
    peer.link = &link;
    link.peer = &peer;
    link.send_handshake();
    --unauthenticated_count_;
    listener_watcher_->watch_events(POLLIN);
  }
  link.state = LinkState::open;
  link.allow_large_messages();
  advance_peer(*link.peer);
}

/// When two nodes dial each other at once, both choose the same link.
bool SocketTransport::should_replace_link(const Link& current, const Link& accepted) const {
  if (current.state == LinkState::handshaking) {
    const bool may_be_accepted_by_peer = current.handshake.has_peer_nonce();
    return !may_be_accepted_by_peer || current.peer->id < options_.node_id;
  }
  const HandshakeStamp& current_stamp = current.handshake.get_peer_stamp();
  const HandshakeStamp& accepted_stamp = accepted.handshake.get_peer_stamp();
  return accepted_stamp.session_id != current_stamp.session_id ||
         accepted_stamp.sequence_number > current_stamp.sequence_number;
}

/// Returns the unsent messages of `link` to the backlog of its peer.
void SocketTransport::remove_link(Link& link) {
  std::list<QueuedMessage> unsent_messages = link.close_socket();
  unsent_messages.remove_if(
      [](const QueuedMessage& entry) { return entry.message.type.channel == Channel::transport; });
  if (link.peer != nullptr) {
    link.peer->backlog.splice(link.peer->backlog.begin(), unsent_messages);
    link.peer->link = nullptr;
  } else {
    --unauthenticated_count_;
    if (listener_watcher_) {
      listener_watcher_->watch_events(POLLIN);
    }
  }
  sampled_links_.erase(&link);
  links_.erase(&link);
  connection_count_ = links_.size();
}

/// Reports the loss of `link` unless it carried no messages or was closed in order.
void SocketTransport::end_link(Link& link, std::string_view reason) {
  Peer* peer = link.peer;
  if (peer == nullptr) {
    remove_link(link);
  } else if (link.state == LinkState::closed) {
    remove_link(link);
    advance_peer(*peer);
  } else {
    fail_peer(*peer, reason);
  }
}

void SocketTransport::fail_peer(Peer& peer, std::string_view reason) {
  const Status status =
      make_error(ErrorCode::unavailable, "no connection to node '{}': {}", peer.id, reason);
  if (peer.link != nullptr) {
    if (peer.link->state == LinkState::open) {
      log_info("{}", status.error().message);
    }
    remove_link(*peer.link);
  }
  if (delayed_peers_.empty()) {
    redial_timer_.run_after(kRedialDelay, [this] {
      for (Peer* delayed_peer : std::exchange(delayed_peers_, {})) {
        delayed_peer->is_redial_delayed = false;
        advance_peer(*delayed_peer);
      }
    });
  }
  if (!std::exchange(peer.is_redial_delayed, true)) {
    delayed_peers_.push_back(&peer);
  }
  for (QueuedMessage& entry : std::exchange(peer.backlog, {})) {
    finish_message(&peer, entry, status);
  }
  for (const auto& handler : connection_lost_handlers_) {
    handler(peer.id);
  }
}

void SocketTransport::expire_links() {
  listener_watcher_->watch_events(POLLIN);
  const Clock::time_point now = Clock::now();
  std::vector<Link*> expired_links;
  for (const auto& [link, owner] : links_) {
    const bool is_open = link->state == LinkState::open;
    if (now - link->activity_time > (is_open ? options_.idle_timeout : options_.connect_timeout)) {
      expired_links.push_back(link);
    }
  }
  for (Link* link : expired_links) {
    if (link->state == LinkState::open) {
      link->send_close_message(kCloseRequest, LinkState::closing);
    } else {
      end_link(*link, fmt::format("no answer within {} ms", options_.connect_timeout.count()));
    }
  }
}

}  // namespace

Result<std::unique_ptr<Transport>> Transport::create(EventLoop& loop, TransportOptions options) {
  NEARCUT_ASSIGN_OR_RETURN(Socket listener, Socket::listen_on(options.listen_address));
  return std::make_unique<SocketTransport>(loop, std::move(options), std::move(listener));
}

}  // namespace nearcut
