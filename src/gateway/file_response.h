#pragma once

#include <string_view>

#include "base/file.h"
#include "gateway/gateway.h"
#include "gateway/response_file_budget.h"

namespace nearcut {

/// Returns ErrorCode::cancelled once the client has disconnected.
[[nodiscard]] Status check_client_connection(const HttpExchange& exchange);

/// Answers queries with whole NetCDF, CSV or PNG files. A file is complete on disk before its
/// response starts, so every failure is an HTTP error or a body shorter than its Content-Length.
/// Thread-safe.
class FileResponder {
 public:
  explicit FileResponder(Gateway& gateway);

  [[nodiscard]] Status serve_query(QueryRequest request, std::string_view format_name,
                                   HttpExchange& exchange);

 private:
  Gateway& gateway_;
  ResponseFileBudget disk_budget_;
};

}  // namespace nearcut
