#include "net/http_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <list>

#include "base/log.h"
#include "base/thread.h"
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
/// Lets a handler see the progress of a slow client, and bounds the kernel's copy of a response.
constexpr int kMaxUnsentBytes = 512 * kKibibyte;

class ThreadedHttpServer final : public HttpServer {
 public:
  ThreadedHttpServer(HttpServerOptions options, Socket listener)
      : options_(std::move(options)),
        listener_(std::move(listener)),
        url_(fmt::format("{}://{}", options_.tls ? "https" : "http",
                         format_address(listener_.get_local_address()))) {}
  ~ThreadedHttpServer() override { stop(); }

  void add_route(std::string_view method, std::string_view pattern,
                 std::optional<Role> required_role, HttpHandler handler) override {
    routes_.push_back(
        {{std::string(method), std::string(pattern), required_role}, std::move(handler)});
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
    Socket socket;
    /// From this time on a new connection may replace this one. Absent during a request.
    std::optional<Clock::time_point> idle_time;
    /// Whether the connection counts against the limit; others serve no request.
    bool is_admitted = false;
    std::jthread thread;
    std::string user_name;
    TcpFlow flow{socket.get_descriptor()};
  };
  using ClientIterator = std::list<Client>::iterator;

  std::size_t get_connection_limit() const {
    return options_.max_connection_count - options_.count_reserved_connections();
  }

  void accept_clients();
  void add_client(Socket socket);
  bool acquire_connection_slot();
  void serve_client(Client& client);
  Status begin_request(Client& client);
  bool end_request(Client& client);
  void remove_client(ClientIterator client);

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
  /// Each finishing thread joins the one that finished before it.
  std::jthread finished_thread_;
  std::jthread accept_thread_;
};

void ThreadedHttpServer::accept_clients() {
  set_thread_name("http-accept");
  while (true) {
    if (!listener_.wait_for_events(POLLIN, std::chrono::hours(1))) {
      continue;
    }
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [this] {
      return is_stopping_ || clients_.size() < std::max(get_connection_limit(), admitted_count_) +
                                                   kMaxRefusingCount;
    });
    if (is_stopping_) {
      return;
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

void ThreadedHttpServer::add_client(Socket socket) {
  socket.set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  const auto client = clients_.insert(
      clients_.end(),
      Client{std::move(socket), Clock::now() + kFirstRequestTimeout, acquire_connection_slot()});
  try {
    client->thread = std::jthread([this, client] {
      set_thread_name("http");
      serve_client(*client);
      remove_client(client);
    });
  } catch (const std::system_error& error) {
    log_warning("cannot start a thread for an HTTP connection: {}", error.what());
    admitted_count_ -= client->is_admitted ? 1 : 0;
    clients_.erase(client);
  }
}

bool ThreadedHttpServer::acquire_connection_slot() {
  if (admitted_count_ < get_connection_limit()) {
    ++admitted_count_;
    return true;
  }
  const auto get_idle_time = [](const Client& client) {
    return client.is_admitted && client.idle_time ? *client.idle_time : Clock::time_point::max();
  };
  Client& longest_idle = *std::ranges::min_element(clients_, {}, get_idle_time);
  if (get_idle_time(longest_idle) > Clock::now()) {
    return false;
  }
  longest_idle.is_admitted = false;
  longest_idle.socket.shut_down(SHUT_RDWR);
  return true;
}

void ThreadedHttpServer::serve_client(Client& client) {
  HttpSession session(client.socket, options_, spools_);
  std::unique_lock lock(mutex_);
  const auto header_timeout = client.is_admitted ? options_.idle_timeout : kFirstRequestTimeout;
  lock.unlock();
  const Authenticator authenticate = [&](std::string_view token) {
    Result<User> user = authenticator_(token);
    if (user && user->name != client.user_name) {
      const std::lock_guard name_lock(mutex_);
      client.user_name = user->name;
    }
    return user;
  };
  while (true) {
    Status status = session.read_request_header(header_timeout);
    if (!status && status.error().code == ErrorCode::cancelled) {
      return;
    }
    ++request_count_;
    status = status.and_then([&] { return begin_request(client); }).and_then([&] {
      return dispatch_request(routes_, authenticate, session);
    });
    failed_request_count_ += status ? 0 : 1;
    if (!session.finish_exchange(std::move(status)) || !end_request(client)) {
      return;
    }
  }
}

Status ThreadedHttpServer::begin_request(Client& client) {
  const std::lock_guard lock(mutex_);
  client.idle_time.reset();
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
bool ThreadedHttpServer::end_request(Client& client) {
  const std::lock_guard lock(mutex_);
  client.idle_time = Clock::now();
  return client.is_admitted && !is_stopping_;
}

void ThreadedHttpServer::remove_client(ClientIterator client) {
  std::jthread previous_thread;
  const std::lock_guard lock(mutex_);
  previous_thread = std::exchange(finished_thread_, std::move(client->thread));
  admitted_count_ -= client->is_admitted ? 1 : 0;
  clients_.erase(client);
  state_changed_.notify_all();
}

void ThreadedHttpServer::close_connections(std::chrono::milliseconds grace_period) {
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

void ThreadedHttpServer::stop() {
  close_connections({});
  accept_thread_ = {};
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return clients_.empty(); });
  finished_thread_ = {};
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::create(HttpServerOptions options) {
  NEARCUT_ASSIGN_OR_RETURN(Socket listener, Socket::listen_on(options.listen_address));
  return std::make_unique<ThreadedHttpServer>(std::move(options), std::move(listener));
}

}  // namespace nearcut
