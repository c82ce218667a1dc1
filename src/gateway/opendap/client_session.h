#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "grid/dataset.h"
#include "net/http_exchange.h"

namespace nearcut {

[[nodiscard]] bool is_libnetcdf_request(const HttpExchange& exchange);

/// The state of a client's open dataset, which a cookie carries between its requests. It pins the
/// version that the client opened, because data requests have only indices.
///
/// libnetcdf opens a dataset with requests for .dds, .das and .dds, and continues without
/// attributes if the .das fails. The session then refuses the second .dds, which fails the opening.
class DapSession {
 public:
  /// Reads the cookie of a request whose path ends in `suffix`. `resource` identifies the rest of
  /// the path. Call it on the handler's thread.
  [[nodiscard]] static Result<DapSession> begin_request(HttpExchange& exchange,
                                                        std::string_view resource,
                                                        std::string_view suffix);

  [[nodiscard]] std::optional<std::int64_t> get_pinned_version() const { return pinned_version_; }

  /// Returns ErrorCode::not_found if another dataset has taken the name of the pinned one.
  [[nodiscard]] Status check_dataset(const Dataset& dataset) const;

  /// Call it for a successful .dds or .das response.
  void set_cookie(const Dataset& dataset, HttpExchange& exchange) const;

 private:
  std::string resource_;
  std::optional<std::int64_t> pinned_version_;
  std::string pinned_uuid_;
  std::string_view next_stage_;
  /// Empty if the next request may arrive on any connection.
  std::string connection_id_;
};

}  // namespace nearcut
