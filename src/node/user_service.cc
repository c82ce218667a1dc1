#include "node/user_service.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/log.h"
#include "catalog/records/user_rights.h"
#include "catalog/records/users.h"
#include "catalog/replication/catalog_lease.h"
#include "service/catalog_memory.h"
#include "service/write_requests.h"

namespace nearcut {
namespace {

constexpr int kMaxRemovalTryCount = 32;
constexpr std::size_t kUserIdBytes = 6;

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
        write.transaction.puts.push_back({get_user_id_key(name), ""});
      }
      if (record && !entry) {
        write.transaction.puts.push_back(
            {get_user_id_key(name), generate_random_hex(kUserIdBytes)});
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
      if (!entry) {
        // A deletion may have been interrupted, or have overlapped a write of the deleted user.
        NEARCUT_RETURN_IF_ERROR(remove_rights(name));
      }
      return record;
    };
    return write_user(exchange, name, (is_new ? "add " : "update ") + format_json(changes),
                      apply_changes);
  }

  Status delete_user(HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const std::string name, get_user_name(exchange));
    const auto plan_deletion = [&](const CatalogCache::Entry& entry) -> UserChange::result_type {
      // An interrupted deletion, or that of an earlier release, leaves rights without a user.
      if (!entry && !context_.catalog.find_entry(get_user_id_key(name)) &&
          plan_rights_removal(context_.catalog, name, /*should_remove_access=*/true).empty()) {
        return make_unknown_user_error(name);
      }
      return std::nullopt;
    };
    NEARCUT_RETURN_IF_ERROR(write_user(exchange, name, "delete", plan_deletion));
    NEARCUT_RETURN_IF_ERROR(remove_rights(name));
    return context_.catalog_lease.publish_writes();
  }

  /// Keeps a later user named `name` from inheriting the rights of a deleted one. A restriction may
  /// name a future user, so restrictions change only while a deletion is unfinished.
  Status remove_rights(const std::string& name) {
    const std::string user_key = get_user_key(name);
    const std::string id_key = get_user_id_key(name);
    for (int try_index = 0; try_index < kMaxRemovalTryCount; ++try_index) {
      const CatalogCache::Entry id_entry = context_.catalog.find_entry(id_key);
      const std::vector<KeyValue> changes =
          plan_rights_removal(context_.catalog, name, /*should_remove_access=*/id_entry != nullptr);
      if (context_.catalog.find_entry(user_key) || (changes.empty() && !id_entry)) {
        return {};
      }
      const Transaction::Condition no_user{user_key, 0};
      const Transaction::Condition same_id{id_key, id_entry ? id_entry->mod_revision : 0};
      for (const KeyValue& change : changes) {
        NEARCUT_RETURN_IF_ERROR(context_.etcd.commit_transaction(
            {.conditions = {no_user, same_id, {change.key, change.mod_revision}},
             .puts = {{change.key, change.value}}}));
      }
      if (changes.empty()) {
        NEARCUT_RETURN_IF_ERROR(context_.etcd.commit_transaction(
            {.conditions = {no_user, same_id}, .deleted_keys = {id_key}}));
      }
      NEARCUT_RETURN_IF_ERROR(context_.catalog.refresh());
    }
    return make_error(
        ErrorCode::unavailable,
        "a record of user '{}' changed during each of {} transactions; repeat the command", name,
        kMaxRemovalTryCount);
  }

  NodeContext& context_;
};

}  // namespace

std::unique_ptr<Service> create_user_service(NodeContext& context) {
  return std::make_unique<UserService>(context);
}

}  // namespace nearcut
