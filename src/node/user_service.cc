#include "node/user_service.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "catalog/data_catalog.h"
#include "catalog/users.h"
#include "service/catalog_lease.h"
#include "service/catalog_memory.h"
#include "service/write_requests.h"

namespace nearcut {
namespace {

constexpr int kMaxRemovalTryCount = 32;

/// Receives a user's current entry, or null. Returns the next record, or none for a deletion.
using UserChange = std::function<Result<std::optional<UserRecord>>(const CatalogCache::Entry&)>;

Result<std::string> get_user_name(const HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(std::string name,
                           normalize_user_name(exchange.get_path_parameter("user")));
  if (name == kRootUserName) {
    return make_error(ErrorCode::invalid_argument,
                      "the user '{}' is defined by root_token_sha256 in the node configurations",
                      name);
  }
  return name;
}

/// Returns whether `record` named the user. Root takes over, because an empty list admits everyone.
bool remove_dataset_rights(const std::string& name, DatasetRecord& record) {
  auto& allowed_users = *record.mutable_allowed_users();
  const auto removed = std::remove(allowed_users.begin(), allowed_users.end(), name);
  bool has_changed = removed != allowed_users.end();
  allowed_users.erase(removed, allowed_users.end());
  if (has_changed && allowed_users.empty()) {
    record.add_allowed_users(std::string(kRootUserName));
  }
  for (DatasetRecord::Ownership& ownership : *record.mutable_owners()) {
    if (ownership.user() == name) {
      ownership.set_user(std::string(kRootUserName));
      has_changed = true;
    }
  }
  return has_changed;
}

class UserService final : public Service {
 public:
  explicit UserService(NodeContext& context) : context_(context) {
    if (context.config.role != NodeRole::compute) {
      return;
    }
    HttpServer& server = context.http_server;
    server.add_route("GET", "/v1/users", Role::admin,
                     std::bind_front(&UserService::list_users, this));
    server.add_route("PUT", "/v1/users/{user}", Role::admin,
                     std::bind_front(&UserService::store_user, this, /*is_new=*/true));
    server.add_route("PATCH", "/v1/users/{user}", Role::admin,
                     std::bind_front(&UserService::store_user, this, /*is_new=*/false));
    server.add_route("DELETE", "/v1/users/{user}", Role::admin,
                     std::bind_front(&UserService::delete_user, this));
  }

 private:
  Status list_users(HttpExchange& exchange) {
    NEARCUT_RETURN_IF_ERROR(context_.catalog_lease.confirm_catalog());
    const auto entries = context_.catalog.list_entries(kUsersPrefix);
    NEARCUT_RETURN_IF_ERROR(exchange.reserve_json_memory(count_stored_bytes(entries)));
    Json users = Json::array();
    for (const CatalogCache::Entry& entry : entries) {
      NEARCUT_ASSIGN_OR_RETURN(const UserRecord record, parse_user_record(*entry));
      users.push_back(describe_user(record));
    }
    return exchange.send_json({{"users", users}});
  }

  Status write_user(HttpExchange& exchange, const std::string& name, const std::string& operation,
                    const UserChange& change_record) {
    NEARCUT_ASSIGN_OR_RETURN(const WriteToken token,
                             read_write_token(exchange, context_.etcd, operation));
    const std::string key = get_user_key(name);
    const auto plan_write = [&]() -> Result<PlannedWrite> {
      const CatalogCache::Entry entry = context_.catalog.find_entry(key);
      NEARCUT_ASSIGN_OR_RETURN(const auto record, change_record(entry));
      PlannedWrite write{{.conditions = {{key, entry ? entry->mod_revision : 0}}}};
      if (record) {
        write.transaction.puts.push_back({key, serialize_user_record(*record)});
        write.response = format_json(describe_user(*record));
      } else {
        write.transaction.deleted_keys.push_back(key);
      }
      if (!entry) {
        const CatalogCapacity capacity{context_.catalog, context_.membership};
        NEARCUT_RETURN_IF_ERROR(capacity.check_transaction(write.transaction));
      }
      return write;
    };
    NEARCUT_ASSIGN_OR_RETURN(
        const std::string response,
        commit_write(context_.etcd, context_.catalog, get_write_log_key(ResourceKind::user, name),
                     token, plan_write));
    log_info("user '{}' {}", exchange.get_user().name,
             response.empty() ? fmt::format("deleted the user '{}'", name) : "stored " + response);
    NEARCUT_RETURN_IF_ERROR(context_.catalog_lease.publish_writes());
    return response.empty() ? Status{} : exchange.send_response(kJsonContentType, response);
  }

  Status store_user(bool is_new, HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const std::string name, get_user_name(exchange));
    NEARCUT_ASSIGN_OR_RETURN(const Json changes, exchange.read_json());
    const auto apply_changes = [&](const CatalogCache::Entry& entry) -> UserChange::result_type {
      UserRecord record{.user = {.name = name, .roles = {Role::read}}};
      if (!is_new) {
        NEARCUT_ASSIGN_OR_RETURN(record,
                                 entry ? parse_user_record(*entry) : make_unknown_user_error(name));
      }
      NEARCUT_RETURN_IF_ERROR(apply_user_changes(changes, record));
      if (is_new && entry && entry->value != serialize_user_record(record)) {
        return make_error(ErrorCode::already_exists, "the user '{}' already exists", name);
      }
      return record;
    };
    return write_user(exchange, name, (is_new ? "add " : "update ") + format_json(changes),
                      apply_changes);
  }

  Status delete_user(HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const std::string name, get_user_name(exchange));
    const Status status =
        write_user(exchange, name, "delete", [&](const CatalogCache::Entry& entry) {
          return entry ? UserChange::result_type(std::nullopt) : make_unknown_user_error(name);
        });
    // An interrupted deletion, or that of an earlier release, has left the rights.
    if (status || status.error().code == ErrorCode::not_found) {
      NEARCUT_RETURN_IF_ERROR(remove_rights(name));
    }
    return status;
  }

  /// Keeps a later user named `name` from inheriting the datasets of the deleted one.
  Status remove_rights(const std::string& name) {
    const std::string user_key = get_user_key(name);
    for (int try_index = 0; try_index < kMaxRemovalTryCount; ++try_index) {
      bool has_rights = false;
      for (const CatalogCache::Entry& entry : context_.catalog.list_entries(get_dataset_key(""))) {
        if (DatasetRecord record; !context_.catalog.find_entry(user_key) &&
                                  record.ParseFromString(entry->value) &&
                                  remove_dataset_rights(name, record)) {
          has_rights = true;
          NEARCUT_RETURN_IF_ERROR(context_.etcd.commit_transaction(
              {.conditions = {{user_key, 0}, {entry->key, entry->mod_revision}},
               .puts = {{entry->key, record.SerializeAsString()}}}));
        }
      }
      if (!has_rights) {
        return try_index == 0 ? Status{} : context_.catalog_lease.publish_writes();
      }
      NEARCUT_RETURN_IF_ERROR(context_.catalog.refresh());
    }
    return make_error(
        ErrorCode::unavailable,
        "a dataset of user '{}' changed during each of {} transactions; repeat the command", name,
        kMaxRemovalTryCount);
  }

  NodeContext& context_;
};

}  // namespace

std::unique_ptr<Service> create_user_service(NodeContext& context) {
  return std::make_unique<UserService>(context);
}

}  // namespace nearcut
