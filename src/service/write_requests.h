#pragma once

#include <string_view>

#include "catalog/replication/write_log.h"
#include "net/http_server.h"

namespace nearcut {

/// GET /v1/write-tokens/ROLE, for each role that can write. The tokens do not depend on the role.
void add_write_token_routes(HttpServer& server, EtcdClient& etcd);

/// Returns the token of a write request whose body has been read. `operation` is any text that
/// determines the write, so that reusing a token for another write does not count as a repetition.
///
/// A proxy may have delayed a request without a token for any time. Its token therefore has
/// revision 0, which permits only the first write to a resource.
[[nodiscard]] Result<WriteToken> read_write_token(const HttpExchange& exchange, EtcdClient& etcd,
                                                  std::string_view operation);

/// For writes that are valid without a token: tags, and the ingests of earlier releases. Such a
/// request gets a new token, unless its client has disconnected or it has waited in this process.
[[nodiscard]] Result<WriteToken> read_optional_write_token(const HttpExchange& exchange,
                                                           EtcdClient& etcd,
                                                           std::string_view operation);

}  // namespace nearcut
