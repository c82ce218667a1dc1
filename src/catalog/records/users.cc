#include "catalog/records/users.h"

#include <array>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/text.h"

namespace nearcut {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::size_t kTokenBytes = 32;
constexpr std::size_t kSha256DigitCount = 64;

struct LimitField {
  const char* key;
  std::optional<std::int64_t> UserLimits::* member;
  std::int64_t minimum;
  std::int64_t maximum = INT32_MAX;
};

constexpr auto kLimitFields = std::to_array<LimitField>({
    {"max_running_queries", &UserLimits::max_running_queries, 1},
    {"max_queued_queries", &UserLimits::max_queued_queries, 0},
    {"max_requests_per_second", &UserLimits::max_requests_per_second, 1},
    {"max_stored_bytes", &UserLimits::max_stored_bytes, 0, std::int64_t{1} << 60},
});

void read_limits(JsonObjectReader& reader, UserLimits& limits) {
  for (const auto& [key, member, minimum, maximum] : kLimitFields) {
    if (const Json* value = reader.find_member(key); value != nullptr && *value == "default") {
      (limits.*member).reset();
    } else if (const auto limit = reader.get_optional<std::int64_t>(key)) {
      limits.*member = limit;
      if (*limit < minimum || *limit > maximum) {
        reader.record_error(
            fmt::format("{}={} is outside the range {} to {}", key, *limit, minimum, maximum));
      }
    }
  }
}

Json describe_settings(const User& user) {
  Json settings = {{"roles", Json::array()}};
  for (const Role role : user.roles) {
    settings["roles"].push_back(get_role_name(role));
  }
  for (const LimitField& field : kLimitFields) {
    if (const auto limit = user.limits.*field.member) {
      settings[field.key] = *limit;
    }
  }
  return settings;
}

}  // namespace

Result<std::string> normalize_user_name(std::string_view name) {
  NEARCUT_RETURN_IF_ERROR(check_portable_name(name, "user name"));
  return to_lower_case(name);
}

tl::unexpected<Error> make_unknown_user_error(std::string_view name) {
  return make_error(ErrorCode::not_found, "unknown user '{}'; see `nearcut user list`", name);
}

std::string generate_token(std::string_view user_name) {
  return fmt::format("{}.{}", user_name, generate_random_hex(kTokenBytes));
}

std::string hash_token(std::string_view token) { return compute_sha256(as_byte_span(token)); }

Json describe_user(const UserRecord& record) {
  Json description = describe_settings(record.user);
  description["name"] = record.user.name;
  description["is_revoked"] = record.token_sha256.empty();
  return description;
}

Status apply_user_changes(const Json& changes, UserRecord& record) {
  JsonObjectReader reader(changes, fmt::format("user '{}'", record.user.name));
  if (const auto role_names = reader.get_optional<std::vector<std::string>>("roles")) {
    record.user.roles.clear();
    for (const std::string& role_name : *role_names) {
      NEARCUT_ASSIGN_OR_RETURN(const Role role, parse_role(role_name));
      record.user.roles.insert(role);
    }
  }
  if (const auto hash = reader.get_optional<std::string>("token_sha256")) {
    record.token_sha256 = to_lower_case(*hash);
    if ((!hash->empty() && hash->size() != kSha256DigitCount) ||
        record.token_sha256.find_first_not_of("0123456789abcdef") != std::string::npos) {
      reader.record_error("'token_sha256' must be empty or 64 hexadecimal digits");
    }
  }
  read_limits(reader, record.user.limits);
  return reader.check_members();
}

std::optional<std::uint64_t> find_quota(const User& user, std::uint64_t default_bytes) {
  if (user.limits.max_stored_bytes) {
    return *user.limits.max_stored_bytes;
  }
  return user.has_role(Role::ingest) ? std::nullopt : std::optional(default_bytes);
}

std::string get_user_key(std::string_view name) { return fmt::format("{}{}", kUsersPrefix, name); }

std::string serialize_user_record(const UserRecord& record) {
  Json settings = describe_settings(record.user);
  settings["token_sha256"] = record.token_sha256;
  settings["format_version"] = kFormatVersion;
  return format_json(settings);
}

Result<UserRecord> parse_user_record(const KeyValue& entry) {
  NEARCUT_ASSIGN_OR_RETURN(Json settings, parse_json(entry.value, entry.key));
  if (!settings.contains("format_version") || settings["format_version"] != kFormatVersion) {
    return make_error(ErrorCode::data_loss, "the format_version of '{}' is not {}", entry.key,
                      kFormatVersion);
  }
  settings.erase("format_version");
  UserRecord record{.user = {.name = entry.key.substr(kUsersPrefix.size())}};
  NEARCUT_RETURN_IF_ERROR(apply_user_changes(settings, record));
  return record;
}

std::string get_user_id_key(std::string_view name) {
  return fmt::format("catalog/user-ids/v1/{}", name);
}

std::string get_user_id(const CatalogCache& catalog, std::string_view name) {
  const CatalogCache::Entry entry = catalog.find_entry(get_user_id_key(name));
  return entry ? entry->value : "";
}

}  // namespace nearcut
