#include "net/http_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <set>

#include "base/log.h"
#include "base/thread.h"
#include "net/descriptor_thread_pool.h"
#include "net/http_router.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

/// Connections beyond the limit, up to this count, get an error response; others stay in the
/// kernel's backlog.
constexpr std::size_t kMaxRefusingCount = 16;
/// A new connection has this long to send its request before another may replace it.
constexpr std::chrono::seconds kFirstRequestTimeout{2};
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};
constexpr std::chrono::milliseconds kTimeoutCheckInterval{500};
/// Lets a handler see the progress of a slow client, and bounds the kernel's copy of a response.
constexpr int kMaxUnsentBytes = 512 * kKibibyte;

class PooledHttpServer final : public HttpServer {
 public:
  PooledHttpServer(HttpServerOptions options, Socket listener)
      : options_(std::move(options)),
        listener_(std::move(listener)),
        url_(fmt::format("{}://{}", options_.tls ? "https" : "http",
                         format_address(listener_.get_local_address()))) {}
  ~PooledHttpServer() override { stop(); }

  Status start_threads() {
    NEARCUT_ASSIGN_OR_RETURN(threads_, DescriptorThreadPool::create("http", [this](void* client) {
                               serve_client(*static_cast<Client*>(client));
                             }));
    return {};
  }

  void add_route(std::string_view method, std::string_view pattern,
                 std::optional<Role> required_role, HttpHandler handler,
                 HttpRouteOptions options) override {
    routes_.push_back({{std::string(method), std::string(pattern), required_role},
                       std::move(handler),
                       std::move(options)});
  }

  void start(Authenticator authenticator) override {
    authenticator_ = std::move(authenticator);
    accept_thread_ = std::jthread([this] { accept_clients(); });
  }

  void close_connections(std::chrono::milliseconds grace_period) override;
  void stop() override;

  void visit_connections(
      const std::function<void(const std::string&, TcpFlow&)>& visitor) override {
    const std::lock_guard lock(mutex_);
    for (Client& client : clients_) {
      if (!client.user_name.empty()) {
        visitor(client.user_name, client.flow);
      }
    }
  }

  std::string get_url() const override { return url_; }
  std::vector<HttpRouteSummary> list_routes() const override {
    return {routes_.begin(), routes_.end()};
  }

  HttpServerStatistics get_statistics() const override {
    const std::lock_guard lock(mutex_);
    return {clients_.size(), request_count_, failed_request_count_};
  }

 private:
  struct Client {
    Client(Socket accepted_socket, const HttpServerOptions& options, SpoolStore& spools)
        : socket(std::move(accepted_socket)), session(socket, options, spools) {}

    Socket socket;
    /// Belongs to the thread that serves the connection.
    HttpSession session;
    std::list<Client>::iterator position;
    /// From this time on a new connection may replace this one. Absent during a request.
    std::optional<Clock::time_point> idle_time;
    /// The connection is closed unless its next header is complete by then.
    Clock::time_point header_deadline;
    /// Whether the connection counts against the limit; others serve no request.
    bool is_admitted = false;
    std::string user_name;
    TcpFlow flow{socket.get_descriptor()};
  };

  std::size_t get_connection_limit() const {
    return options_.max_connection_count - options_.count_reserved_connections();
  }

  void accept_clients();
  /// Serves the requests that have arrived.
  void serve_client(Client& client);
  Status begin_request(Client& client);
  bool end_request(Client& client);

  // These require `mutex_`.
  void add_client(Socket socket);
  bool acquire_connection_slot();
  /// Closes an idle connection. Its thread refuses a request that has just arrived.
  void evict_client(Client& client);
  void close_expired_connections();
  void set_idle_time(Client& client, std::optional<Clock::time_point> idle_time);
  /// Passes `client` to the next thread, or removes it after an error.
  void watch_client(Client& client, int poll_events, bool is_new);
  void remove_client(Client& client);

  const HttpServerOptions options_;
  SpoolStore spools_{options_.spool};
  const Socket listener_;
  const std::string url_;
  std::vector<HttpRoute> routes_;
  Authenticator authenticator_;
  std::atomic<std::uint64_t> request_count_ = 0;
  std::atomic<std::uint64_t> failed_request_count_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  std::list<Client> clients_;
  std::size_t admitted_count_ = 0;
  bool is_stopping_ = false;
  /// The admitted connections without a request, by Client::idle_time.
  std::set<std::pair<Clock::time_point, Client*>> idle_clients_;
  Clock::time_point timeout_check_time_;
  std::unique_ptr<DescriptorThreadPool> threads_;
  std::jthread accept_thread_;
};

void PooledHttpServer::accept_clients() {
  set_thread_name("http-accept");
  while (true) {
    const bool is_ready = listener_.wait_for_events(POLLIN, kTimeoutCheckInterval);
    std::unique_lock lock(mutex_);
    close_expired_connections();
    const bool has_room = is_ready && state_changed_.wait_for(lock, kTimeoutCheckInterval, [this] {
      return is_stopping_ || clients_.size() < std::max(get_connection_limit(), admitted_count_) +
                                                   kMaxRefusingCount;
    });
    if (is_stopping_) {
      return;
    }
    if (!has_room) {
      continue;
    }
    Result<std::optional<Socket>> socket = listener_.accept_connection(options_.tls);
    if (!socket) {
      log_warning("{}", socket.error().message);
      state_changed_.wait_for(lock, kAcceptRetryDelay);
    } else if (*socket) {
      add_client(**std::move(socket));
    }
  }
}

void PooledHttpServer::add_client(Socket socket) {
  socket.set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  Client& client = clients_.emplace_back(std::move(socket), options_, spools_);
  client.position = std::prev(clients_.end());
  client.is_admitted = acquire_connection_slot();
  const Clock::time_point now = Clock::now();
  set_idle_time(client, now + kFirstRequestTimeout);
  client.header_deadline =
      now + (client.is_admitted ? options_.idle_timeout : kFirstRequestTimeout);
  watch_client(client, POLLIN, /*is_new=*/true);
}

bool PooledHttpServer::acquire_connection_slot() {
  if (admitted_count_ < get_connection_limit()) {
    ++admitted_count_;
    return true;
  }
  if (idle_clients_.empty() || idle_clients_.begin()->first > Clock::now()) {
    return false;
  }
  evict_client(*idle_clients_.begin()->second);
  ++admitted_count_;
  return true;
}

void PooledHttpServer::evict_client(Client& client) {
  idle_clients_.erase({*client.idle_time, &client});
  admitted_count_ -= std::exchange(client.is_admitted, false) ? 1 : 0;
  client.socket.shut_down(SHUT_RDWR);
}

void PooledHttpServer::close_expired_connections() {
  const Clock::time_point now = Clock::now();
  if (now < timeout_check_time_) {
    return;
  }
  timeout_check_time_ = now + kTimeoutCheckInterval;
  for (Client& client : clients_) {
    // After a stall of this process, a request may be waiting for its thread.
    if (client.idle_time && client.header_deadline < now &&
        !client.socket.wait_for_events(POLLIN, {})) {
      evict_client(client);
    }
  }
}

void PooledHttpServer::set_idle_time(Client& client, std::optional<Clock::time_point> idle_time) {
  if (client.idle_time) {
    idle_clients_.erase({*client.idle_time, &client});
  }
  client.idle_time = idle_time;
  if (idle_time && client.is_admitted) {
    idle_clients_.emplace(*idle_time, &client);
  }
}

void PooledHttpServer::watch_client(Client& client, int poll_events, bool is_new) {
  if (const Status status =
          threads_->watch_descriptor(client.socket.get_descriptor(), poll_events, &client, is_new);
      !status) {
    log_warning("closing an HTTP connection: {}", status.error().message);
    remove_client(client);
  }
}

void PooledHttpServer::serve_client(Client& client) {
  HttpSession& session = client.session;
  const Authenticator authenticate = [&](std::string_view token) {
    Result<User> user = authenticator_(token);
    if (user && user->name != client.user_name) {
      const std::lock_guard name_lock(mutex_);
      client.user_name = user->name;
    }
    return user;
  };
  for (bool is_ready = true;; is_ready = false) {
    const Result<int> awaited_events = session.read_request_header(is_ready);
    if (awaited_events && *awaited_events != 0) {
      const std::lock_guard lock(mutex_);
      watch_client(client, *awaited_events, /*is_new=*/false);
      return;
    }
    if (!awaited_events && awaited_events.error().code == ErrorCode::cancelled) {
      break;
    }
    ++request_count_;
    Status status =
        awaited_events.and_then([&](int) { return begin_request(client); }).and_then([&] {
          return dispatch_request(routes_, authenticate, session);
        });
    failed_request_count_ += status ? 0 : 1;
    if (!status) {
      status = send_route_error(routes_, std::move(status).error(), session);
    }
    if (!session.finish_exchange(std::move(status)) || !end_request(client)) {
      break;
    }
  }
  const std::lock_guard lock(mutex_);
  remove_client(client);
}

Status PooledHttpServer::begin_request(Client& client) {
  const std::lock_guard lock(mutex_);
  set_idle_time(client, std::nullopt);
  if (is_stopping_) {
    return make_error(ErrorCode::unavailable, "{} is stopping", url_);
  }
  if (!client.is_admitted) {
    return make_error(ErrorCode::unavailable,
                      "{} has reached its limit of {} connections; retry in 1 s", url_,
                      get_connection_limit());
  }
  return {};
}

/// Returns whether the connection stays open.
bool PooledHttpServer::end_request(Client& client) {
  const std::lock_guard lock(mutex_);
  set_idle_time(client, Clock::now());
  client.header_deadline = *client.idle_time + options_.idle_timeout;
  return client.is_admitted && !is_stopping_;
}

void PooledHttpServer::remove_client(Client& client) {
  set_idle_time(client, std::nullopt);
  admitted_count_ -= client.is_admitted ? 1 : 0;
  clients_.erase(client.position);
  state_changed_.notify_all();
}

void PooledHttpServer::close_connections(std::chrono::milliseconds grace_period) {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_all();
  listener_.shut_down(SHUT_RDWR);
  for (const Client& client : clients_) {
    if (client.idle_time) {
      client.socket.shut_down(SHUT_RDWR);
    }
  }
  state_changed_.wait_for(lock, grace_period, [this] { return clients_.empty(); });
  for (const Client& client : clients_) {
    client.socket.shut_down(SHUT_RDWR);
  }
}

void PooledHttpServer::stop() {
  close_connections({});
  accept_thread_ = {};
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return clients_.empty(); });
  lock.unlock();
  threads_.reset();
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::create(HttpServerOptions options) {
  NEARCUT_ASSIGN_OR_RETURN(Socket listener, Socket::listen_on(options.listen_address));
  auto server = std::make_unique<PooledHttpServer>(std::move(options), std::move(listener));
  NEARCUT_RETURN_IF_ERROR(server->start_threads());
  return server;
}

}  // namespace nearcut
