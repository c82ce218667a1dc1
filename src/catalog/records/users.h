#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "catalog/replication/catalog_cache.h"
#include "net/user.h"

namespace nearcut {

inline constexpr std::string_view kUsersPrefix = "catalog/users/";
/// The user of the token in cluster.json. It has no record.
inline constexpr std::string_view kRootUserName = "root";

struct UserRecord {
  User user;
  /// Empty while the token is revoked.
  std::string token_sha256;
};

/// Returns `name` in lower case, or an error that states the rules for names.
[[nodiscard]] Result<std::string> normalize_user_name(std::string_view name);

[[nodiscard]] tl::unexpected<Error> make_unknown_user_error(std::string_view name);

/// Returns the user's name, a dot, and 256 random bits.
[[nodiscard]] std::string generate_token(std::string_view user_name);
[[nodiscard]] std::string hash_token(std::string_view token);

/// Returns the record without the token's hash.
[[nodiscard]] Json describe_user(const UserRecord& record);

/// Applies the members "roles", "token_sha256" and the limits that are present in `changes`. The
/// limit "default" removes a limit.
[[nodiscard]] Status apply_user_changes(const Json& changes, UserRecord& record);

/// Returns the bytes that the datasets of `user` may take. `default_bytes` applies to a user who
/// has neither a limit nor the role `ingest`.
[[nodiscard]] std::optional<std::uint64_t> find_quota(const User& user,
                                                      std::uint64_t default_bytes);

[[nodiscard]] std::string get_user_key(std::string_view name);
[[nodiscard]] std::string serialize_user_record(const UserRecord& record);
[[nodiscard]] Result<UserRecord> parse_user_record(const KeyValue& entry);

/// Returns the key of a random id that distinguishes the successive users named `name`. The key
/// remains without a user record until a deletion has removed the user's rights.
[[nodiscard]] std::string get_user_id_key(std::string_view name);
/// Returns "" for root, for an unknown user, and for one that an earlier release added.
[[nodiscard]] std::string get_user_id(const CatalogCache& catalog, std::string_view name);

}  // namespace nearcut
