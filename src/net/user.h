#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/result.h"

namespace nearcut {

/// `admin` includes the other roles. Every user has `any`, which cannot be assigned.
enum class Role : std::uint8_t { read, ingest, register_filters, admin, any };

/// Returns "read", "ingest", "register", "admin" or "any".
[[nodiscard]] std::string_view get_role_name(Role role);
[[nodiscard]] Result<Role> parse_role(std::string_view name);

/// An absent limit takes the default from the node's configuration.
struct UserLimits {
  std::optional<std::int64_t> max_running_queries;
  std::optional<std::int64_t> max_queued_queries;
  std::optional<std::int64_t> max_requests_per_second;
  std::optional<std::int64_t> max_stored_bytes;
};

/// The authenticated sender of an HTTP request.
struct User {
  std::string name;
  std::set<Role> roles;
  UserLimits limits;
  /// Set for the cluster's root token, to which no per-user limit applies.
  bool is_unlimited = false;

  [[nodiscard]] bool has_role(Role role) const {
    return role == Role::any || roles.contains(role) || roles.contains(Role::admin);
  }
};

}  // namespace nearcut
