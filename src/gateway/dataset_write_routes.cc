#include "gateway/dataset_write_routes.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/text.h"
#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_validation.h"
#include "catalog/records/dataset_versions.h"
#include "catalog/records/record_removal.h"
#include "catalog/records/users.h"
#include "gateway/dataset_description.h"
#include "service/path_parameters.h"
#include "service/write_requests.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxBodyBytes = 64 * kKibibyte;

/// The owner of a saved result needs neither the role `ingest` nor access to its inputs.
Status check_write_permission(const DataSnapshot& snapshot, const HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  const User& user = exchange.get_user();
  const DatasetRecord& record = snapshot.get_dataset(name);
  const auto is_saved = [](const VersionRecord* version) { return is_saved_version(*version); };
  if (record.has_saved_versions() &&
      get_version_owner(record, record.last_version()) == user.name &&
      std::ranges::all_of(list_readable_versions(snapshot, name), is_saved)) {
    return check_restriction(snapshot, name, user);
  }
  if (!user.has_role(Role::ingest)) {
    return make_error(ErrorCode::permission_denied,
                      "user '{}' lacks the role 'ingest', and has saved no dataset named '{}'",
                      user.name, name);
  }
  return check_dataset_access(snapshot, name, user);
}

/// Commits and publishes a write to the dataset in the request's path, and returns its response.
Result<std::string> write_dataset(const DatasetWriteRoutes& routes, const HttpExchange& exchange,
                                  const std::string& operation,
                                  const DataCatalog::WritePlanner& plan_write,
                                  ResourceKind kind = ResourceKind::dataset,
                                  decltype(&read_write_token) read_token = read_write_token) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(name));
  NEARCUT_ASSIGN_OR_RETURN(const WriteToken token, read_token(exchange, routes.etcd, operation));
  const auto plan_if_permitted = [&](const DataSnapshot& snapshot) -> Result<PlannedWrite> {
    NEARCUT_RETURN_IF_ERROR(check_write_permission(snapshot, exchange));
    return plan_write(snapshot);
  };
  NEARCUT_ASSIGN_OR_RETURN(
      std::string response,
      routes.catalog.commit_write(get_write_log_key(kind, name), token, plan_if_permitted));
  log_info("user '{}' changed dataset '{}' with write_id={}: {}", exchange.get_user().name, name,
           token.write_id, operation);
  const auto snapshot = routes.catalog.get_snapshot();
  const RemovalFilter ended_records{
      [&](const IngestRecord& ingest) { return is_ingest_ended(*snapshot, ingest); },
      [&](const VersionRecord& version) { return is_version_purged(*snapshot, version); }};
  NEARCUT_RETURN_IF_ERROR(
      remove_records(routes.catalog, name, ended_records, routes.resolver.get_loader()));
  NEARCUT_RETURN_IF_ERROR(routes.lease.publish_writes());
  return response;
}

Status list_versions(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(name));
  // The list must be at least as new as any write token that the client holds.
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, routes.catalog.read_snapshot());
  NEARCUT_RETURN_IF_ERROR(check_write_permission(*snapshot, exchange));
  const DatasetRecord& record = snapshot->get_dataset(name);
  const auto readable_versions = list_readable_versions(*snapshot, name);
  NEARCUT_RETURN_IF_ERROR(
      exchange.reserve_json_memory(kSummaryTextBytes * readable_versions.size()));
  Json versions = Json::array();
  for (const VersionRecord* version : readable_versions) {
    Json& summary = versions.emplace_back(summarize_version(*version));
    summary.erase("variable_names");
    summary["owner"] = get_version_owner(record, version->version());
    summary["is_latest"] = version == &record.latest();
    if (const Status permission =
            check_version_owner(*snapshot, *version, exchange.get_user(), "discard or restore");
        !permission) {
      summary["denial_reason"] = permission.error().message;
    }
    summary["tags"] = version->tags();
    summary["first_prefix_version"] = get_first_prefix_version(*version);
    summary["has_all_variables"] = version->has_all_variables();
    if (version != &record.latest() && !is_version_retained(*snapshot, *version)) {
      summary["expiry_time"] = format_time_value(
          Calendar::standard, static_cast<double>(routes.retention.get_expiry_time(*version)));
    }
  }
  return exchange.send_json({{"versions", versions},
                             {"discarded_retention_seconds", routes.retention.discarded.count()}});
}

Status delete_dataset(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_ASSIGN_OR_RETURN(const bool is_purge, read_flag_parameter(exchange, "purge"));
  const auto plan_deletion = [&](const DataSnapshot& snapshot) -> Result<PlannedWrite> {
    NEARCUT_ASSIGN_OR_RETURN(Transaction transaction,
                             build_deletion_transaction(snapshot, name, is_purge,
                                                        exchange.get_user(), get_record_time()));
    const auto versions = list_deleted_versions(snapshot, name, is_purge);
    std::uint64_t largest_bytes = 0;
    for (const VersionRecord* version : versions) {
      largest_bytes = std::max(largest_bytes, version->uncompressed_bytes());
    }
    return PlannedWrite{std::move(transaction),
                        format_json({{"name", name},
                                     {"is_purged", is_purge},
                                     {"discarded_version_count", versions.size()},
                                     {"discarded_bytes", largest_bytes}})};
  };
  NEARCUT_ASSIGN_OR_RETURN(
      const std::string response,
      write_dataset(routes, exchange, is_purge ? "purge" : "delete", plan_deletion));
  return exchange.send_response(kJsonContentType, response);
}

Status abort_ingests(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  NEARCUT_RETURN_IF_ERROR(
      write_dataset(routes, exchange, "abort ingests", [&](const DataSnapshot& snapshot) {
        return build_abort_transaction(snapshot, exchange.get_path_parameter("dataset"),
                                       exchange.get_user())
            .map(make_planned_write);
      }));
  return {};
}

Status restore_version(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kMaxBodyBytes));
  JsonObjectReader reader(body, "the restore request");
  const auto version = reader.get_required<std::int64_t>("version");
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  const auto plan_restore = [&](const DataSnapshot& snapshot) -> Result<PlannedWrite> {
    NEARCUT_ASSIGN_OR_RETURN(
        Transaction transaction,
        build_restore_transaction(snapshot, name, version, generate_record_id(),
                                  exchange.get_user(), get_record_time()));
    NEARCUT_RETURN_IF_ERROR(routes.capacity.check_transaction(transaction, CatalogGrowth::restore));
    // Restoring the latest version writes at most the dataset's record.
    const std::int64_t latest_version =
        snapshot.get_dataset(name).last_version() + (transaction.puts.size() <= 1 ? 0 : 1);
    return PlannedWrite{
        std::move(transaction),
        format_json({{"name", name}, {"version", latest_version}, {"restored_version", version}})};
  };
  NEARCUT_ASSIGN_OR_RETURN(
      const std::string response,
      write_dataset(routes, exchange, fmt::format("restore version {}", version), plan_restore));
  return exchange.send_response(kJsonContentType, response);
}

Status tag_version(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  const std::string& tag = exchange.get_path_parameter("tag");
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kMaxBodyBytes));
  JsonObjectReader reader(body, "the tag request");
  const auto requested_version = reader.get_optional<std::int64_t>("version");
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  const auto plan_tag = [&](const DataSnapshot& snapshot) -> Result<PlannedWrite> {
    const DatasetRecord& record = snapshot.get_dataset(name);
    if (!requested_version && !record.has_latest()) {
      return make_unknown_dataset_error(snapshot, name);
    }
    const std::int64_t version = requested_version.value_or(record.last_version());
    NEARCUT_ASSIGN_OR_RETURN(Transaction transaction,
                             build_tag_transaction(snapshot, name, version, tag));
    NEARCUT_RETURN_IF_ERROR(routes.capacity.check_transaction(transaction));
    return PlannedWrite{std::move(transaction),
                        format_json({{"name", name}, {"tag", tag}, {"version", version}})};
  };
  const std::string operation = fmt::format(
      "tag {} as '{}'",
      requested_version ? fmt::format("version {}", *requested_version) : "the latest version",
      tag);
  NEARCUT_ASSIGN_OR_RETURN(const std::string response,
                           write_dataset(routes, exchange, operation, plan_tag,
                                         ResourceKind::dataset, read_optional_write_token));
  return exchange.send_response(kJsonContentType, response);
}

Status remove_tag(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  const std::string& tag = exchange.get_path_parameter("tag");
  const auto plan_removal = [&](const DataSnapshot& snapshot) {
    return build_untag_transaction(snapshot, exchange.get_path_parameter("dataset"), tag,
                                   exchange.get_user(), get_record_time())
        .map(make_planned_write);
  };
  NEARCUT_RETURN_IF_ERROR(
      write_dataset(routes, exchange, fmt::format("untag '{}'", tag), plan_removal));
  return {};
}

Status transfer_dataset(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kMaxBodyBytes));
  JsonObjectReader reader(body, "the transfer request");
  const auto owner_text = reader.get_required<std::string>("owner");
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  NEARCUT_ASSIGN_OR_RETURN(const std::string owner, normalize_user_name(owner_text));
  const auto plan_transfer = [&](const DataSnapshot& snapshot) -> Result<PlannedWrite> {
    if (owner != kRootUserName && !routes.cache.find_entry(get_user_key(owner))) {
      return make_unknown_user_error(owner);
    }
    return build_transfer_transaction(snapshot, exchange.get_path_parameter("dataset"), owner)
        .map(make_planned_write);
  };
  NEARCUT_RETURN_IF_ERROR(write_dataset(routes, exchange, "owner=" + owner, plan_transfer));
  return {};
}

/// Reads the member `key` of the request's body.
Result<std::vector<std::string>> read_user_names(HttpExchange& exchange, std::string_view key) {
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kMaxBodyBytes));
  JsonObjectReader reader(body, "the access list");
  auto names = reader.get_required<std::vector<std::string>>(key);
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  for (std::string& name : names) {
    NEARCUT_ASSIGN_OR_RETURN(name, normalize_user_name(name));
  }
  return names;
}

Result<std::vector<User>> find_users(const CatalogCache& cache,
                                     const std::vector<std::string>& names) {
  std::vector<User> users;
  for (const std::string& name : names) {
    if (name != kRootUserName) {
      const CatalogCache::Entry entry = cache.find_entry(get_user_key(name));
      NEARCUT_ASSIGN_OR_RETURN(UserRecord record,
                               entry ? parse_user_record(*entry) : make_unknown_user_error(name));
      users.push_back(std::move(record.user));
    }
  }
  return users;
}

Status change_grants(const DatasetWriteRoutes& routes, HttpExchange& exchange, bool is_grant) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_ASSIGN_OR_RETURN(const auto names, read_user_names(exchange, "users"));
  const auto plan_change = [&](const DataSnapshot& snapshot) -> Result<PlannedWrite> {
    const User& user = exchange.get_user();
    // A misspelled name must not look like a revocation.
    NEARCUT_ASSIGN_OR_RETURN(const auto users, find_users(routes.cache, names));
    NEARCUT_ASSIGN_OR_RETURN(Transaction transaction,
                             is_grant ? build_grant_transaction(snapshot, name, users, user)
                                      : build_revocation_transaction(snapshot, name, names, user));
    NEARCUT_RETURN_IF_ERROR(routes.capacity.check_transaction(transaction));
    return PlannedWrite{std::move(transaction)};
  };
  NEARCUT_RETURN_IF_ERROR(write_dataset(
      routes, exchange, fmt::format("{} [{}]", is_grant ? "grant" : "revoke", join_names(names)),
      plan_change, ResourceKind::access_list));
  const auto snapshot = routes.catalog.get_snapshot();
  return exchange.send_json({{"allowed_users", snapshot->get_dataset(name).allowed_users()}});
}

Status grant_access(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  return change_grants(routes, exchange, /*is_grant=*/true);
}

Status revoke_access(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  return change_grants(routes, exchange, /*is_grant=*/false);
}

Status restrict_dataset(const DatasetWriteRoutes& routes, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_ASSIGN_OR_RETURN(const auto users, read_user_names(exchange, "allowed_users"));
  const auto plan_restriction = [&](const DataSnapshot& snapshot) -> Result<PlannedWrite> {
    DatasetRecord record = snapshot.get_dataset(name);
    record.mutable_allowed_users()->Assign(users.begin(), users.end());
    Transaction transaction = build_dataset_transaction(snapshot, name, record, {});
    NEARCUT_RETURN_IF_ERROR(routes.capacity.check_transaction(transaction));
    return PlannedWrite{std::move(transaction)};
  };
  NEARCUT_RETURN_IF_ERROR(write_dataset(routes, exchange,
                                        fmt::format("allowed_users=[{}]", join_names(users)),
                                        plan_restriction, ResourceKind::access_list));
  return exchange.send_json(
      {{"allowed_users", users},
       {"exists", routes.catalog.get_snapshot()->get_dataset(name).has_latest()}});
}

}  // namespace

void DatasetWriteRoutes::add_routes(HttpServer& server) const {
  const auto add_route = [&](const char* method, const char* suffix, Role role,
                             Status (*handler)(const DatasetWriteRoutes&, HttpExchange&)) {
    server.add_route(method, std::string("/v1/datasets/{dataset}") + suffix, role,
                     std::bind_front(handler, *this));
  };
  add_route("GET", "/versions", Role::any, list_versions);
  add_route("DELETE", "", Role::any, delete_dataset);
  add_route("DELETE", "/ingests", Role::ingest, abort_ingests);
  add_route("POST", "/restore", Role::any, restore_version);
  add_route("PUT", "/tags/{tag}", Role::any, tag_version);
  add_route("DELETE", "/tags/{tag}", Role::any, remove_tag);
  add_route("POST", "/grant", Role::any, grant_access);
  add_route("POST", "/revoke", Role::any, revoke_access);
  add_route("PUT", "/owner", Role::admin, transfer_dataset);
  add_route("PUT", "/access", Role::admin, restrict_dataset);
}

}  // namespace nearcut
