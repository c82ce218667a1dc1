#include "cluster_simulation/os/network.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>
#include <list>
#include <map>

#include "cluster_simulation/os/descriptor.h"
#include "cluster_simulation/os/random.h"

namespace nearcut::cluster_simulation {
namespace {

/// Nodes and clients accept connections without TLS only for loopback addresses.
constexpr std::uint32_t kNetworkAddress = 0x7f000000;

struct Segment {
  enum class Type : std::uint8_t { connect, accept, data, finish, reset };

  Type type;
  std::string bytes;
  Time arrival_time{};
};

class TcpSocket;

std::map<Endpoint, TcpSocket*>& get_listeners() {
  static std::map<Endpoint, TcpSocket*> listeners;
  return listeners;
}

/// The two sockets of a connection own each other and are never freed.
class TcpSocket final : public Descriptor, public std::enable_shared_from_this<TcpSocket> {
 public:
  explicit TcpSocket(Endpoint local_endpoint) : endpoint(local_endpoint) {}

  int start_listening() {
    is_listening_ = get_listeners().emplace(endpoint, this).second;
    return is_listening_ ? 0 : fail_call(EADDRINUSE);
  }

  int connect_to(const Endpoint& server) {
    peer = std::make_shared<TcpSocket>(server);
    peer->peer = shared_from_this();
    peer->is_server_ = true;
    send_segment({Segment::Type::connect});
    return fail_call(EINPROGRESS);
  }

  int accept_connection() {
    if (backlog_.empty()) {
      return fail_call(is_listening_ ? EAGAIN : EINVAL);
    }
    const int number = add_descriptor(backlog_.front());
    backlog_.pop_front();
    return number;
  }

  ssize_t receive_bytes(std::span<char> destination, bool is_peek) {
    if (received_.empty()) {
      return is_input_finished_ ? 0 : fail_call(error_number != 0 ? error_number : EAGAIN);
    }
    const std::size_t byte_count = received_.copy(destination.data(), destination.size());
    if (!is_peek) {
      received_.erase(0, byte_count);
      if (peer->get_free_window_bytes() == 0) {
        peer->notify_change();
      }
      peer->unread_bytes_ -= byte_count;
    }
    return static_cast<ssize_t>(byte_count);
  }

  ssize_t read_bytes(std::span<char> destination) override {
    return receive_bytes(destination, /*is_peek=*/false);
  }

  ssize_t write_bytes(std::string_view bytes) override {
    if (error_number != 0 || is_output_finished_) {
      return fail_call(error_number != 0 ? error_number : EPIPE);
    }
    if (!is_connected_ || get_free_window_bytes() == 0) {
      return fail_call(EAGAIN);
    }
    bytes = bytes.substr(0, get_free_window_bytes());
    unread_bytes_ += bytes.size();
    add_to_trace_hash(bytes.size());
    record_request(bytes);
    const std::size_t split_offset = draw_one_in(8) ? draw_integer(0, std::ssize(bytes)) : 0;
    for (const auto part : {bytes.substr(0, split_offset), bytes.substr(split_offset)}) {
      if (!part.empty()) {
        send_segment({Segment::Type::data, std::string(part)});
      }
    }
    return std::ssize(bytes);
  }

  int get_events() const override {
    const bool has_failed = error_number != 0;
    const bool is_readable = !received_.empty() || !backlog_.empty() || is_input_finished_;
    const bool is_writable = is_connected_ && get_free_window_bytes() > 0;
    return (is_readable || has_failed ? POLLIN : 0) | (is_writable || has_failed ? POLLOUT : 0) |
           (is_input_finished_ || has_failed ? POLLRDHUP : 0) | (has_failed ? POLLERR : 0) |
           ((is_input_finished_ && is_output_finished_) || has_failed ? POLLHUP : 0);
  }

  int shut_down(int direction) {
    if (std::exchange(is_listening_, false)) {
      get_listeners().erase(endpoint);
      for (const auto& connection : std::exchange(backlog_, {})) {
        connection->reset_connection();
      }
    }
    is_input_finished_ |= direction != SHUT_WR;
    if (direction != SHUT_RD && !std::exchange(is_output_finished_, true) && peer) {
      send_segment({Segment::Type::finish});
    }
    notify_change();
    return 0;
  }

  void handle_close() override {
    is_closed_ = true;
    if (received_.empty()) {
      shut_down(SHUT_RDWR);
    } else {
      reset_connection();
    }
  }

  Endpoint endpoint;
  std::shared_ptr<TcpSocket> peer;
  int error_number = 0;
  Time last_receive_time{};

 private:
  std::size_t get_free_window_bytes() const {
    return get_network_conditions().window_bytes - unread_bytes_;
  }

  void record_request(std::string_view sent_bytes) {
    if (!is_server_) {
      request_ += sent_bytes;
    } else if (!peer->request_.empty()) {
      if (const auto& observe_request = get_network_conditions().observe_request) {
        observe_request(endpoint, peer->request_);
      }
      peer->request_.clear();
    }
  }

  void reset_connection() {
    error_number = ECONNRESET;
    send_segment({Segment::Type::reset});
  }

  void send_segment(Segment segment) {
    const NetworkConditions& conditions = get_network_conditions();
    const bool is_delayed = draw_one_in(conditions.delay_period);
    segment.arrival_time = get_time() + draw_duration(20us, is_delayed ? conditions.max_delay
                                                                       : conditions.max_latency);
    in_flight_.push_back(std::move(segment));
    if (in_flight_.size() == 1) {
      schedule_delivery(in_flight_.front().arrival_time);
    }
  }

  void schedule_delivery(Time time) {
    start_timer(time, [this] { deliver_segments(); });
  }

  void deliver_segments() {
    if (get_network_conditions().blocked_links.contains({endpoint.host, peer->endpoint.host})) {
      schedule_delivery(get_time() + draw_duration(200ms, 2s));
      return;
    }
    while (!in_flight_.empty() && in_flight_.front().arrival_time <= get_time()) {
      peer->receive_segment(in_flight_.front());
      in_flight_.pop_front();
    }
    peer->notify_change();
    if (!in_flight_.empty()) {
      schedule_delivery(in_flight_.front().arrival_time);
    }
  }

  void receive_segment(const Segment& segment) {
    if (error_number != 0) {
      return;
    }
    switch (segment.type) {
      case Segment::Type::connect:
        join_backlog();
        break;
      case Segment::Type::accept:
        is_connected_ = true;
        break;
      case Segment::Type::data:
        if (is_closed_ || draw_one_in(get_network_conditions().reset_period)) {
          reset_connection();
        } else {
          received_ += segment.bytes;
          last_receive_time = get_time();
        }
        break;
      case Segment::Type::finish:
        is_input_finished_ = true;
        break;
      case Segment::Type::reset:
        error_number = is_connected_ ? ECONNRESET : ECONNREFUSED;
        break;
    }
  }

  void join_backlog() {
    const auto listener = get_listeners().find(endpoint);
    if (listener == get_listeners().end()) {
      reset_connection();
      return;
    }
    is_connected_ = true;
    send_segment({Segment::Type::accept});
    listener->second->backlog_.push_back(shared_from_this());
    listener->second->notify_change();
  }

  bool is_listening_ = false;
  bool is_server_ = false;
  bool is_connected_ = false;
  bool is_input_finished_ = false;
  bool is_output_finished_ = false;
  bool is_closed_ = false;
  std::list<std::shared_ptr<TcpSocket>> backlog_;
  /// The segments from this socket to its peer, which arrive in order.
  std::list<Segment> in_flight_;
  /// The sent bytes that the peer has not read.
  std::size_t unread_bytes_ = 0;
  std::string received_;
  /// What a client has sent since the server's last write.
  std::string request_;
};

Endpoint convert_address(const sockaddr_in& address) {
  return {static_cast<int>(ntohl(address.sin_addr.s_addr) - kNetworkAddress),
          ntohs(address.sin_port)};
}

int store_address(const Endpoint& endpoint, sockaddr_in* address, socklen_t* size) {
  *address = {AF_INET, htons(endpoint.port), {htonl(kNetworkAddress + endpoint.host)}};
  *size = sizeof(*address);
  return 0;
}

auto call_with_socket(int number, const auto& function) {
  return call_with_descriptor<TcpSocket>(number, function);
}

}  // namespace

NetworkConditions& get_network_conditions() {
  static NetworkConditions conditions;
  return conditions;
}

std::string format_host(int host) { return "127.0.0." + std::to_string(host); }

REPLACE_FUNCTION(int, socket, int family, int, int) {
  return family == AF_INET
             ? add_descriptor(std::make_shared<TcpSocket>(Endpoint{get_current_process()->host}))
             : fail_call(EAFNOSUPPORT);
}

REPLACE_FUNCTION(int, bind, int number, const sockaddr_in* address, socklen_t) {
  return call_with_socket(number, [&](TcpSocket& socket) {
    socket.endpoint.port = convert_address(*address).port;
    return 0;
  });
}

REPLACE_FUNCTION(int, listen, int number, int) {
  return call_with_socket(number, [](TcpSocket& socket) { return socket.start_listening(); });
}

REPLACE_FUNCTION(int, connect, int number, const sockaddr_in* address, socklen_t) {
  return call_with_socket(
      number, [&](TcpSocket& socket) { return socket.connect_to(convert_address(*address)); });
}

REPLACE_FUNCTION(int, accept4, int number, sockaddr*, socklen_t*, int) {
  return call_with_socket(number, [](TcpSocket& socket) { return socket.accept_connection(); });
}

REPLACE_FUNCTION(int, shutdown, int number, int direction) {
  return call_with_socket(number, [&](TcpSocket& socket) { return socket.shut_down(direction); });
}

REPLACE_FUNCTION(ssize_t, recv, int number, char* data, std::size_t size, int flags) {
  return call_with_socket(number, [&](TcpSocket& socket) {
    return socket.receive_bytes({data, size}, (flags & MSG_PEEK) != 0);
  });
}

REPLACE_FUNCTION(ssize_t, send, int number, const char* data, std::size_t size, int) {
  return call_with_socket(number,
                          [&](TcpSocket& socket) { return socket.write_bytes({data, size}); });
}

REPLACE_FUNCTION(ssize_t, sendmsg, int number, const msghdr* message, int flags) {
  std::string bytes;
  for (const iovec& part : std::span(message->msg_iov, message->msg_iovlen)) {
    bytes.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  return replace_send(number, bytes.data(), bytes.size(), flags);
}

REPLACE_FUNCTION(int, getsockname, int number, sockaddr_in* address, socklen_t* size) {
  return call_with_socket(
      number, [&](TcpSocket& socket) { return store_address(socket.endpoint, address, size); });
}

REPLACE_FUNCTION(int, getpeername, int number, sockaddr_in* address, socklen_t* size) {
  return call_with_socket(number, [&](TcpSocket& socket) {
    return socket.peer ? store_address(socket.peer->endpoint, address, size) : fail_call(ENOTCONN);
  });
}

REPLACE_FUNCTION(int, setsockopt, int, int, int, const void*, socklen_t) { return 0; }

REPLACE_FUNCTION(int, getsockopt, int number, int level, int name, void* value, socklen_t* size) {
  return call_with_socket(number, [&](TcpSocket& socket) {
    std::memset(value, 0, *size);
    if (level == SOL_SOCKET && name == SO_ERROR) {
      *static_cast<int*>(value) = socket.error_number;
    } else if (level == IPPROTO_TCP && name == TCP_INFO) {
      static_cast<tcp_info*>(value)->tcpi_last_data_recv =
          (get_time() - socket.last_receive_time) / 1ms;
    }
    return 0;
  });
}

}  // namespace nearcut::cluster_simulation
