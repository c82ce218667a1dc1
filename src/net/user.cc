#include "net/user.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace nearcut {
namespace {

constexpr std::array kRoleNames = {"read", "ingest", "register", "admin"};

}  // namespace

std::string_view get_role_name(Role role) {
  return role == Role::any ? "any" : kRoleNames.at(static_cast<std::size_t>(role));
}

Result<Role> parse_role(std::string_view name) {
  const auto* match =
      std::find(kRoleNames.begin(), kRoleNames.end(), to_lower_case(trim_whitespace(name)));
  if (match == kRoleNames.end()) {
    return make_error(ErrorCode::invalid_argument, "unknown role '{}'; valid roles: {}", name,
                      join_names({kRoleNames.begin(), kRoleNames.end()}));
  }
  return static_cast<Role>(match - kRoleNames.begin());
}

}  // namespace nearcut
