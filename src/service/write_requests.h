#pragma once

#include <string_view>

#include "catalog/write_log.h"
#include "net/http_server.h"

namespace nearcut {

/// GET /v1/write-tokens/ROLE, for each role that can write. The tokens do not depend on the role.
void add_write_token_routes(HttpServer& server, EtcdClient& etcd);

/// Returns the token of a write request whose body has been read. `operation` is any text that
/// determines the write, so that reusing a token for another write does not count as a repetition.
///
/// A request without a token gets a new one, unless its client may have given up and made later
/// writes: the client has disconnected, or the request has waited in this process.
[[nodiscard]] Result<WriteToken> read_write_token(const HttpExchange& exchange, EtcdClient& etcd,
                                                  std::string_view operation);

}  // namespace nearcut
