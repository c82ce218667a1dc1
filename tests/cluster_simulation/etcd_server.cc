#include "cluster_simulation/etcd_server.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "cluster_simulation/blocking_socket.h"
#include "net/http.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr auto kLeaseCheckInterval = 500ms;
constexpr auto kWatchProgressInterval = 2s;

/// Returns the text after `prefix` up to the next whitespace, or `fallback`.
std::string find_word(const std::string& text, std::string_view prefix, const char* fallback) {
  const std::size_t offset = text.find(prefix);
  if (offset == std::string::npos) {
    return fallback;
  }
  const std::size_t begin = offset + prefix.size();
  return text.substr(begin, text.find_first_of(" \r", begin) - begin);
}

std::string format_stream_message(const Json& response) {
  return fmt::format("{{\"result\":{}}}\n", format_json(response));
}

}  // namespace

Status EtcdServer::serve_clients(const Address& address) {
  NEARCUT_ASSIGN_OR_RETURN(const Socket listener, Socket::listen_on(address));
  store.renew_all_leases();
  while (true) {
    std::ignore = listener.wait_for_events(POLLIN, kLeaseCheckInterval);
    NEARCUT_ASSIGN_OR_RETURN(std::optional<Socket> connection, listener.accept_connection({}));
    if (connection) {
      std::thread([this, socket = *std::move(connection)]() mutable {
        std::ignore = serve_connection(socket);
      }).detach();
    }
    if (quorum_loss_count > 0) {
      store.renew_all_leases();
    }
    store.expire_leases(get_time());
    notify_watchers();
  }
}

void EtcdServer::revoke_all_leases() {
  store.expire_leases(kNoDeadline);
  notify_watchers();
}

Status EtcdServer::serve_connection(Socket& socket) {
  constexpr std::string_view kHeaderEnd = "\r\n\r\n";
  while (true) {
    std::string header;
    while (header.find(kHeaderEnd) == std::string::npos) {
      NEARCUT_RETURN_IF_ERROR(receive_text(socket, header));
    }
    std::string body = header.substr(header.find(kHeaderEnd) + kHeaderEnd.size());
    while (body.size() < std::stoul(find_word(header, "Content-Length: ", "0"))) {
      NEARCUT_RETURN_IF_ERROR(receive_text(socket, body));
    }
    NEARCUT_ASSIGN_OR_RETURN(const Json request, parse_json(body, "the request to etcd"));
    const std::string method = find_word(header, " /v3/", "");
    if (method == "watch" && quorum_loss_count == 0) {
      return serve_watch(socket, request.at("create_request"));
    }
    NEARCUT_RETURN_IF_ERROR(serve_call(socket, method, request));
  }
}

Status EtcdServer::serve_call(Socket& socket, const std::string& method, const Json& request) {
  const Result<Json> response = quorum_loss_count == 0
                                    ? store.call_method(method, request)
                                    : make_error(ErrorCode::unavailable, "etcdserver: no leader");
  notify_watchers();
  std::string body;
  if (!response) {
    body = fmt::format(R"({{"error":"{0}","message":"{0}"}})", response.error().message);
  } else {
    body = method == "lease/keepalive" ? format_stream_message(*response) : format_json(*response);
  }
  return send_text(socket, fmt::format("HTTP/1.1 {} \r\nContent-Length: {}\r\n\r\n{}",
                                       response ? 200 : get_http_status(response.error().code),
                                       body.size(), body));
}

Status EtcdServer::serve_watch(Socket& socket, const Json& watch) {
  NEARCUT_RETURN_IF_ERROR(send_text(socket, "HTTP/1.1 200 \r\nConnection: close\r\n\r\n"));
  NEARCUT_RETURN_IF_ERROR(send_text(socket, format_stream_message({{"created", true}})));
  std::int64_t next_revision = get_etcd_integer(watch, "start_revision");
  if (next_revision == 0) {
    next_revision = store.get_revision() + 1;
  }
  while (quorum_loss_count == 0) {
    const Json response = store.list_events(watch, next_revision);
    next_revision = std::max(next_revision, store.get_revision() + 1);
    NEARCUT_RETURN_IF_ERROR(send_text(socket, format_stream_message(response)));
    if (store.get_revision() < next_revision) {
      wait_for_key(this, get_time() + kWatchProgressInterval);
    }
  }
  return {};
}

void EtcdServer::notify_watchers() {
  if (std::exchange(notified_revision_, store.get_revision()) != store.get_revision()) {
    wake_threads(this);
  }
}

}  // namespace nearcut::cluster_simulation
