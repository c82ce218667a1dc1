#pragma once

#include <array>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "catalog/replication/catalog_cache.h"
#include "catalog/replication/catalog_lease.h"
#include "net/user.h"
#include "service/config.h"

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

/// Checks tokens against the cached catalog, once the lease has confirmed it. Thread-safe.
class TokenAuthenticator {
 public:
  /// The arguments must outlive the authenticator.
  TokenAuthenticator(const NodeConfig& config, const CatalogCache& catalog, CatalogLease& lease)
      : config_(config), catalog_(catalog), lease_(lease) {}

  /// Returns ErrorCode::unauthenticated, resource_exhausted above the user's request rate, or
  /// unavailable if the lease cannot be renewed. The root token needs no lease.
  [[nodiscard]] Result<User> authenticate_token(std::string_view token);

 private:
  struct ParsedUser;

  [[nodiscard]] Result<std::shared_ptr<const ParsedUser>> parse_user(const KeyValue& entry);

  const NodeConfig& config_;
  const CatalogCache& catalog_;
  CatalogLease& lease_;
  RequestRateLimiter rate_limiter_;
  std::mutex mutex_;
  /// Indexed by the hash of the key.
  std::array<std::shared_ptr<const ParsedUser>, 1024> parsed_users_;
};

}  // namespace nearcut
