#include "net/server_connection.h"

#include <netdb.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <future>
#include <thread>
#include <vector>

#include "base/text.h"
#include "net/client_tls.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;
using IpAddresses = std::vector<std::string>;

/// The delay before a host's next address is tried as well (RFC 8305).
constexpr milliseconds kNextAddressDelay{200};

Result<IpAddresses> look_up_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries); error != 0) {
    return make_error(ErrorCode::unavailable, "cannot resolve host '{}': {}", host,
                      gai_strerror(error));
  }
  IpAddresses addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0,
                NI_NUMERICHOST);
    addresses.emplace_back(text.data());
  }
  freeaddrinfo(entries);
  return addresses;
}

/// The steps of one connect_to_server(), which share a deadline.
class Connector {
 public:
  Connector(const ServerUrl& url, const ConnectOptions& options) : url_(url), options_(options) {}

  Result<Socket> open_connection() {
    NEARCUT_ASSIGN_OR_RETURN(const IpAddresses addresses, resolve_host());
    TlsContext tls;
    if (url_.is_tls) {
      NEARCUT_ASSIGN_OR_RETURN(tls, load_client_tls_context(options_.tls));
    }
    NEARCUT_ASSIGN_OR_RETURN(Socket socket, connect_to_any(addresses, tls));
    if (tls) {
      NEARCUT_RETURN_IF_ERROR(run_handshake(socket));
    }
    return socket;
  }

 private:
  /// Returns the duration of the next wait, or the reason to stop waiting.
  [[nodiscard]] Result<milliseconds> get_wait_time() const {
    const auto remaining_time = std::chrono::ceil<milliseconds>(deadline_ - Clock::now());
    if (remaining_time <= milliseconds::zero()) {
      return make_error(ErrorCode::unavailable, "cannot connect within {} ms",
                        options_.timeout.count());
    }
    if (options_.is_cancelled && options_.is_cancelled()) {
      return make_error(ErrorCode::cancelled, "cancelled");
    }
    return std::min(remaining_time, options_.poll_interval);
  }

  [[nodiscard]] Result<IpAddresses> resolve_host() const {
    if (is_ip_address(url_.host)) {
      return IpAddresses{url_.host};
    }
    // Clients send their token to this name without TLS, so no name server may define it.
    if (url_.host == "localhost") {
      return IpAddresses{"127.0.0.1", "::1"};
    }
    // getaddrinfo() has no timeout and cannot be cancelled.
    std::packaged_task<Result<IpAddresses>()> task(std::bind_front(look_up_host, url_.host));
    auto addresses = task.get_future();
    std::thread(std::move(task)).detach();
    for (milliseconds wait_time{}; addresses.wait_for(wait_time) != std::future_status::ready;) {
      NEARCUT_ASSIGN_OR_RETURN(wait_time, get_wait_time());
    }
    return addresses.get();
  }

  Result<Socket> connect_to_any(std::span<const std::string> addresses, const TlsContext& tls) {
    Clock::time_point next_address_time;
    while (!addresses.empty() || !pending_sockets_.empty()) {
      if (!addresses.empty() && (pending_sockets_.empty() || Clock::now() >= next_address_time)) {
        start_connection(addresses.front(), tls);
        addresses = addresses.subspan(1);
        next_address_time = Clock::now() + kNextAddressDelay;
        continue;
      }
      NEARCUT_ASSIGN_OR_RETURN(const milliseconds wait_time, get_wait_time());
      if (auto socket = poll_pending_sockets(std::min(wait_time, kNextAddressDelay))) {
        return *std::move(socket);
      }
    }
    return make_error(ErrorCode::unavailable, "cannot connect: {}", last_failure_);
  }

  void start_connection(const std::string& address, const TlsContext& tls) {
    const char* wildcard_host = address.find(':') == std::string::npos ? "0.0.0.0" : "::";
    Result<Socket> socket = Socket::connect_to(
        {address, url_.port}, options_.source_host.empty() ? wildcard_host : options_.source_host,
        tls);
    if (socket) {
      pending_sockets_.push_back(*std::move(socket));
    } else {
      last_failure_ = socket.error().message;
    }
  }

  /// Removes the first socket that connects or fails, and returns it if it has connected.
  std::optional<Socket> poll_pending_sockets(milliseconds timeout) {
    std::vector<pollfd> requests(pending_sockets_.size());
    std::ranges::transform(pending_sockets_, requests.begin(), [](const Socket& socket) {
      return pollfd{.fd = socket.get_descriptor(), .events = POLLOUT};
    });
    ::poll(requests.data(), requests.size(), static_cast<int>(timeout.count()));
    const auto ready_request = std::ranges::find_if(requests, &pollfd::revents);
    if (ready_request == requests.end()) {
      return std::nullopt;
    }
    const auto position = pending_sockets_.begin() + (ready_request - requests.begin());
    Socket socket = std::move(*position);
    pending_sockets_.erase(position);
    if (const Status status = socket.check_connection(); !status) {
      last_failure_ = status.error().message;
      return std::nullopt;
    }
    return socket;
  }

  Status run_handshake(Socket& socket) const {
    SSL* session = socket.get_tls_session();
    SSL_set_verify(session, options_.should_verify_server ? SSL_VERIFY_PEER : SSL_VERIFY_NONE,
                   nullptr);
    SSL_set_hostflags(session, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
    // Certificates omit the final dot of a fully qualified name.
    const std::string name = url_.host.substr(0, url_.host.find_last_not_of('.') + 1);
    if (name.empty() || SSL_set1_host(session, name.c_str()) != 1 ||
        (!is_ip_address(name) && SSL_set_tlsext_host_name(session, name.c_str()) != 1)) {
      return make_error(ErrorCode::invalid_argument, "invalid host name '{}'", url_.host);
    }
    Result<Transfer> step;
    while ((step = socket.continue_handshake()) && step->awaited_events != 0) {
      NEARCUT_ASSIGN_OR_RETURN(const milliseconds wait_time, get_wait_time());
      std::ignore = socket.wait_for_events(step->awaited_events, wait_time);
    }
    if (const long result = SSL_get_verify_result(session);
        options_.should_verify_server && result != X509_V_OK) {
      // An expiry is a failure of this one server, so the caller may use another.
      return make_error(result == X509_V_ERR_CERT_HAS_EXPIRED ? ErrorCode::unavailable
                                                              : ErrorCode::failed_precondition,
                        "the server's certificate is refused: {}",
                        X509_verify_cert_error_string(result));
    }
    return step.map([](const Transfer&) {});
  }

  const ServerUrl& url_;
  const ConnectOptions& options_;
  const Clock::time_point deadline_ = Clock::now() + options_.timeout;
  std::vector<Socket> pending_sockets_;
  std::string last_failure_;
};

}  // namespace

Result<ServerUrl> parse_server_url(std::string_view text) {
  const std::string scheme = to_lower_case(text.substr(0, text.find("//") + 2));
  text = text.substr(scheme.size());
  text = text.substr(0, text.find('#'));
  std::string_view host = text.substr(0, text.find_first_of("/?"));
  const std::string_view target = text.substr(host.size());
  ServerUrl url{.is_tls = scheme == "https://",
                .authority = std::string(host),
                .target = fmt::format("{}{}", target.starts_with('/') ? "" : "/", target)};
  std::string_view port = url.is_tls ? "443" : "80";
  if (const std::size_t colon = host.rfind(':'); colon != host.npos && !host.ends_with(']')) {
    port = host.substr(colon + 1);
    host = host.substr(0, colon);
  }
  url.host = to_lower_case(
      host.starts_with('[') && host.ends_with(']') ? host.substr(1, host.size() - 2) : host);
  const auto [port_end, port_error] = std::from_chars(port.begin(), port.end(), url.port);
  if ((!url.is_tls && scheme != "http://") || url.host.empty() || port_error != std::errc() ||
      port_end != port.end() ||
      std::ranges::any_of(text, [](unsigned char character) { return character <= ' '; })) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid URL: expected http[s]://HOST[:PORT][/PATH] without spaces");
  }
  return url;
}

Result<Socket> connect_to_server(const ServerUrl& url, const ConnectOptions& options) {
  return Connector(url, options).open_connection();
}

}  // namespace nearcut
