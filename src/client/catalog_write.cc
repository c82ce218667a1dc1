#include "client/catalog_write.h"

#include <nlohmann/json.hpp>

#include "catalog/replication/write_log.h"
#include "client/retry.h"

namespace nearcut {

Result<CatalogWrite> CatalogWrite::begin(const Connection& connection, Role role) {
  NEARCUT_ASSIGN_OR_RETURN(HttpResponse response,
                           connection.send_to_gateway(
                               {.url = fmt::format("{}{}", kWriteTokenPath, get_role_name(role))}));
  NEARCUT_RETURN_IF_ERROR(check_retryable_response(response));
  return CatalogWrite(connection, std::move(response.body));
}

Result<HttpResponse> CatalogWrite::send_request(HttpRequest request) const {
  request.headers.emplace(kWriteTokenHeader, token_);
  Result<HttpResponse> response = send_during_failover(connection_, request);
  if (!response && response.error().code == ErrorCode::unavailable) {
    response.error().message += "; the change may or may not have been applied";
  }
  return response;
}

Result<Json> CatalogWrite::send_json(std::string_view method, std::string_view path,
                                     const Json& body) const {
  const std::string text = body.is_null() ? "" : format_json(body);
  return send_request(
             {.method = std::string(method), .url = std::string(path), .body = as_byte_span(text)})
      .and_then(parse_json_response);
}

Result<Json> write_json(const Connection& connection, Role role, std::string_view method,
                        std::string_view path, const Json& body) {
  NEARCUT_ASSIGN_OR_RETURN(const CatalogWrite write, CatalogWrite::begin(connection, role));
  return write.send_json(method, path, body);
}

}  // namespace nearcut
