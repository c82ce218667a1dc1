#include "node/authenticator.h"

#include <algorithm>

#include "catalog/records/users.h"

namespace nearcut {

Status RequestRateLimiter::admit_request(const std::string& user_name,
                                         std::int64_t requests_per_second,
                                         std::chrono::steady_clock::time_point now) {
  constexpr std::chrono::nanoseconds kSecond = std::chrono::seconds(1);
  const std::lock_guard lock(mutex_);
  auto& finish_time = finish_times_[user_name];
  const auto next_finish_time = std::max(finish_time, now) + kSecond / requests_per_second;
  if (next_finish_time > now + kSecond) {
    return make_error(ErrorCode::resource_exhausted,
                      "user '{}' exceeds max_requests_per_second={}; retry in 1 s", user_name,
                      requests_per_second);
  }
  finish_time = next_finish_time;
  return {};
}

struct TokenAuthenticator::ParsedUser {
  std::string key;
  std::string value;
  UserRecord record;
};

Result<std::shared_ptr<const TokenAuthenticator::ParsedUser>> TokenAuthenticator::parse_user(
    const KeyValue& entry) {
  auto& cached = parsed_users_[std::hash<std::string>()(entry.key) % parsed_users_.size()];
  if (const std::scoped_lock lock(mutex_);
      cached && cached->key == entry.key && cached->value == entry.value) {
    return cached;
  }
  NEARCUT_ASSIGN_OR_RETURN(UserRecord record, parse_user_record(entry));
  auto parsed =
      std::make_shared<const ParsedUser>(ParsedUser{entry.key, entry.value, std::move(record)});
  const std::scoped_lock lock(mutex_);
  return cached = parsed;
}

Result<User> TokenAuthenticator::authenticate_token(std::string_view token) {
  // Earlier releases configured the hash of an empty root.token, which is also that of no token.
  if (token.empty()) {
    return make_error(ErrorCode::unauthenticated, "the token is empty");
  }
  // Comparing hashes in variable time reveals nothing about a token.
  const std::string token_sha256 = hash_token(token);
  if (token_sha256 == config_.root_token_sha256) {
    return User{.name = std::string(kRootUserName), .roles = {Role::admin}, .is_unlimited = true};
  }
  NEARCUT_RETURN_IF_ERROR(lease_.confirm_catalog());
  UserRecord record;
  if (const auto entry = catalog_.find_entry(get_user_key(token.substr(0, token.rfind('.'))))) {
    NEARCUT_ASSIGN_OR_RETURN(const auto parsed, parse_user(*entry));
    record = parsed->record;
  }
  if (record.token_sha256 != token_sha256) {
    return make_error(ErrorCode::unauthenticated, "the token is wrong or has been revoked");
  }
  // Uploads to storage nodes are paced by the memory that they reserve.
  if (config_.role == NodeRole::compute || !record.user.has_role(Role::ingest)) {
    NEARCUT_RETURN_IF_ERROR(rate_limiter_.admit_request(
        record.user.name,
        record.user.limits.max_requests_per_second.value_or(config_.user_requests_per_second),
        std::chrono::steady_clock::now()));
  }
  return std::move(record.user);
}

}  // namespace nearcut
