#include "node/user_service.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "catalog/users.h"
#include "service/catalog_lease.h"

namespace nearcut {
namespace {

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

tl::unexpected<Error> make_unknown_user_error(std::string_view name) {
  return make_error(ErrorCode::not_found, "unknown user '{}'; see `nearcut user list`", name);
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
    Json users = Json::array();
    for (const CatalogCache::Entry& entry : context_.catalog.list_entries(kUsersPrefix)) {
      NEARCUT_ASSIGN_OR_RETURN(const UserRecord record, parse_user_record(*entry));
      users.push_back(describe_user(record));
    }
    return exchange.send_json({{"users", users}});
  }

  Result<CatalogCache::Entry> read_current_entry(const std::string& key) {
    NEARCUT_RETURN_IF_ERROR(context_.catalog.refresh(key));
    return context_.catalog.find_entry(key);
  }

  /// Repeating a request changes nothing and succeeds.
  Status store_user(bool is_new, HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const std::string name, get_user_name(exchange));
    NEARCUT_ASSIGN_OR_RETURN(const Json changes, exchange.read_json());
    const std::string key = get_user_key(name);
    UserRecord record{.user = {.name = name, .roles = {Role::read}}};
    for (TransactionResult result; !result.is_committed;) {
      NEARCUT_ASSIGN_OR_RETURN(const auto entry, read_current_entry(key));
      if (!is_new) {
        NEARCUT_ASSIGN_OR_RETURN(record,
                                 entry ? parse_user_record(*entry) : make_unknown_user_error(name));
      }
      NEARCUT_RETURN_IF_ERROR(apply_user_changes(changes, record));
      const std::string value = serialize_user_record(record);
      if (is_new && entry && entry->value != value) {
        return make_error(ErrorCode::already_exists, "the user '{}' already exists", name);
      }
      NEARCUT_ASSIGN_OR_RETURN(result, context_.etcd.commit_transaction(
                                           {.conditions = {{key, entry ? entry->mod_revision : 0}},
                                            .puts = {{key, value}}}));
    }
    log_info("user '{}' stored {}", exchange.get_user().name, format_json(describe_user(record)));
    // A new user invalidates no token, so it is safe if some nodes learn of it later.
    if (Status status = context_.catalog_lease.publish_writes(); !status && !is_new) {
      return status;
    }
    return exchange.send_json(describe_user(record));
  }

  Status delete_user(HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const std::string name, get_user_name(exchange));
    const std::string key = get_user_key(name);
    NEARCUT_ASSIGN_OR_RETURN(const auto entry, read_current_entry(key));
    if (entry) {
      NEARCUT_RETURN_IF_ERROR(context_.etcd.delete_key(key));
      log_info("user '{}' deleted the user '{}'", exchange.get_user().name, name);
    }
    // An earlier request may have deleted the user and then failed here.
    NEARCUT_RETURN_IF_ERROR(context_.catalog_lease.publish_writes());
    return entry ? Status{} : make_unknown_user_error(name);
  }

  NodeContext& context_;
};

}  // namespace

std::unique_ptr<Service> create_user_service(NodeContext& context) {
  return std::make_unique<UserService>(context);
}

}  // namespace nearcut
