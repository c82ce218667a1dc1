#pragma once

#include <nlohmann/json.hpp>

#include "client/query/query_try.h"

namespace nearcut {

/// Sums the statistics of a job's responses, and counts its reconnections. Not thread-safe.
class ConnectionLog {
 public:
  void add_response(const QueryTry& query_try);
  /// `cause` is a name from docs/reference/jobs.md.
  void add_reconnection(std::string_view cause, const std::string& message);

  [[nodiscard]] Json get_statistics() const;

 private:
  Json statistics_;
  std::uint64_t transferred_bytes_ = 0;
  std::int64_t reconnect_count_ = 0;
  Json counts_by_cause_ = Json::object();
  std::vector<std::string> latest_reasons_;
};

}  // namespace nearcut
