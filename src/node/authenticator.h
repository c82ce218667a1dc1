#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "catalog/catalog_cache.h"
#include "net/user.h"
#include "node/config.h"

namespace nearcut {

/// Limits each user's request rate, allowing a burst of one second's requests. Thread-safe.
class RequestRateLimiter {
 public:
  [[nodiscard]] Status admit_request(const std::string& user_name, std::int64_t requests_per_second,
                                     std::chrono::steady_clock::time_point now);

 private:
  std::mutex mutex_;
  /// When each user's admitted requests would have ended at exactly the permitted rate.
  std::map<std::string, std::chrono::steady_clock::time_point> finish_times_;
};

/// Checks tokens against the cached catalog, without a request to etcd. Thread-safe.
class TokenAuthenticator {
 public:
  /// Both arguments must outlive the authenticator.
  TokenAuthenticator(const NodeConfig& config, const CatalogCache& catalog)
      : config_(config), catalog_(catalog) {}

  /// Returns ErrorCode::unauthenticated, or resource_exhausted above the user's request rate.
  [[nodiscard]] Result<User> authenticate_token(std::string_view token);

 private:
  const NodeConfig& config_;
  const CatalogCache& catalog_;
  RequestRateLimiter rate_limiter_;
};

}  // namespace nearcut
