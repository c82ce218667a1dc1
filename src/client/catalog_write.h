#pragma once

#include <string>

#include "client/connection.h"
#include "net/user.h"

namespace nearcut {

/// One write to the catalog. However often and however late its requests arrive, it takes effect at
/// most once, and only if its resource has not changed since begin().
class CatalogWrite {
 public:
  /// Fetches a write token. Read the state on which the write is based after this call. `role` is
  /// the role that the write needs.
  [[nodiscard]] static Result<CatalogWrite> begin(const Connection& connection, Role role);

  /// Sends `request` to the gateways, for long enough to outlast a failover. Returns a successful
  /// response, or ErrorCode::failed_precondition if the resource has changed.
  [[nodiscard]] Result<HttpResponse> send_request(HttpRequest request) const;

  /// Like send_request(). A null `body` is not sent.
  [[nodiscard]] Result<Json> send_json(std::string_view method, std::string_view path,
                                       const Json& body) const;

  [[nodiscard]] const std::string& get_token() const { return token_; }

 private:
  CatalogWrite(Connection connection, std::string token)
      : connection_(std::move(connection)), token_(std::move(token)) {}

  Connection connection_;
  std::string token_;
};

/// Begins and sends a write that is based on no earlier read.
[[nodiscard]] Result<Json> write_json(const Connection& connection, Role role,
                                      std::string_view method, std::string_view path,
                                      const Json& body);

}  // namespace nearcut
