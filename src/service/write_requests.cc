#include "service/write_requests.h"

#include "base/hash.h"
#include "base/text.h"
#include "catalog/replication/lease_protocol.h"

namespace nearcut {
namespace {

/// While a gateway is paused, no write is acknowledged before that gateway's catalog lease expires.
constexpr std::chrono::milliseconds kMaxDelayWithoutToken = kLeaseDuration;
constexpr std::size_t kWriteIdLength = 32;

}  // namespace

void add_write_token_routes(HttpServer& server, EtcdClient& etcd) {
  for (const Role role : {Role::ingest, Role::register_filters, Role::admin, Role::any}) {
    server.add_route("GET", fmt::format("{}{}", kWriteTokenPath, get_role_name(role)), role,
                     [&etcd](HttpExchange& exchange) -> Status {
                       NEARCUT_ASSIGN_OR_RETURN(const WriteToken token, issue_write_token(etcd));
                       exchange.set_header("Cache-Control", "no-store");
                       return exchange.send_response("text/plain", format_write_token(token));
                     });
  }
}

Result<WriteToken> read_write_token(const HttpExchange& exchange, EtcdClient& etcd,
                                    std::string_view operation) {
  NEARCUT_ASSIGN_OR_RETURN(WriteToken token, read_optional_write_token(exchange, etcd, operation));
  if (!exchange.find_header(kWriteTokenHeader)) {
    token.revision = 0;
  }
  return token;
}

Result<WriteToken> read_optional_write_token(const HttpExchange& exchange, EtcdClient& etcd,
                                             std::string_view operation) {
  if (const auto text = exchange.find_header(kWriteTokenHeader)) {
    NEARCUT_ASSIGN_OR_RETURN(WriteToken token, parse_write_token(trim_whitespace(*text)));
    const std::string identity = fmt::format("{} {} {}", token.write_id, exchange.get_user().name,
                                             compute_sha256(as_byte_span(operation)));
    token.write_id = compute_sha256(as_byte_span(identity)).substr(0, kWriteIdLength);
    return token;
  }
  // The checks follow the read, so the revision is from a time at which the client was waiting.
  NEARCUT_ASSIGN_OR_RETURN(WriteToken token, issue_write_token(etcd));
  if (!exchange.is_client_connected()) {
    return make_error(ErrorCode::cancelled, "the client has disconnected");
  }
  if (const std::chrono::milliseconds delay = exchange.get_idle_time();
      delay > kMaxDelayWithoutToken) {
    return make_error(ErrorCode::unavailable,
                      "the request was not applied, because it waited for {} ms and has no {} "
                      "header; repeat it",
                      delay.count(), kWriteTokenHeader);
  }
  return token;
}

}  // namespace nearcut
