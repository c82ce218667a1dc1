#include "gateway/filter_service.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/text.h"
#include "catalog/records/user_rights.h"
#include "catalog/replication/catalog_lease.h"
#include "service/catalog_memory.h"
#include "service/write_requests.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kMaxIdleTime{1000};

std::string get_filter_prefix(std::string_view name) {
  return fmt::format("{}{}/", kFiltersPrefix, name);
}

/// Keys sort by version.
std::string get_version_key(std::string_view name, std::int64_t version) {
  return fmt::format("{}{:010}", get_filter_prefix(name), version);
}

Result<Json> parse_record(const CatalogCache::Entry& entry) {
  return parse_json(entry->value, entry->key);
}

std::map<std::string, CatalogCache::Entry> list_latest_entries(const CatalogCache& catalog) {
  std::map<std::string, CatalogCache::Entry> entries_by_name;
  for (const CatalogCache::Entry& entry : catalog.list_entries(kFiltersPrefix)) {
    const std::string path = entry->key.substr(kFiltersPrefix.size());
    entries_by_name[path.substr(0, path.find('/'))] = entry;
  }
  return entries_by_name;
}

/// Keeps one user from replacing the code that the queries of others run.
Status check_owner(const CatalogCache::Entry& first_version, const User& user) {
  NEARCUT_ASSIGN_OR_RETURN(const Json record, parse_record(first_version));
  const std::string owner = get_filter_owner(record);
  if (owner != user.name && !user.has_role(Role::admin)) {
    return make_error(ErrorCode::permission_denied,
                      "filter '{}' belongs to user '{}'; choose another name",
                      record.at("name").get<std::string>(), owner);
  }
  return {};
}

Status send_records(const char* member_name, const std::vector<CatalogCache::Entry>& entries,
                    HttpExchange& exchange) {
  NEARCUT_RETURN_IF_ERROR(exchange.reserve_json_memory(count_stored_bytes(entries)));
  Json records = Json::array();
  for (const CatalogCache::Entry& entry : entries) {
    NEARCUT_ASSIGN_OR_RETURN(records.emplace_back(), parse_record(entry));
  }
  return exchange.send_json({{member_name, std::move(records)}});
}

}  // namespace

FilterService::FilterService(NodeContext& context, DataService& data)
    : context_(context),
      data_(data),
      pool_(std::make_shared<sandbox::ProcessPool>(context.memory.filter)) {
  if (context.config.role == NodeRole::compute) {
    HttpServer& server = context.http_server;
    server.add_route("POST", "/v1/filters", Role::register_filters,
                     std::bind_front(&FilterService::register_filter, this));
    server.add_route("GET", "/v1/filters", Role::read,
                     std::bind_front(&FilterService::list_filters, this));
    server.add_route("GET", "/v1/filters/{filter}", Role::read,
                     std::bind_front(&FilterService::show_filter, this));
  }
}

Status FilterService::start() {
  idle_process_collector_.start("filter-idle", kMaxIdleTime, [this](const std::stop_token&) {
    pool_->end_idle_processes(kMaxIdleTime);
    return Status();
  });
  return {};
}

void FilterService::stop() {
  idle_process_collector_.stop();
  pool_->end_idle_processes({});
}

Result<FilterDefinition> FilterService::resolve_filter(const std::string& name,
                                                       std::optional<std::int64_t> version) {
  if (name == kAppliedFilterName) {
    return define_applied_filter(pool_);
  }
  NEARCUT_ASSIGN_OR_RETURN(const Json record, find_record(name, version));
  NEARCUT_ASSIGN_OR_RETURN(const FilterManifest manifest,
                           parse_filter_manifest(record.at("manifest")));
  return define_registered_filter(
      manifest, record.at("version"),
      std::bind_front(&DataService::load_blob, &data_, manifest.code_sha256), pool_);
}

Result<Json> FilterService::find_record(const std::string& name,
                                        std::optional<std::int64_t> version) {
  CatalogCache& catalog = context_.catalog;
  const auto find_version = [&] {
    return version ? catalog.find_entry(get_version_key(name, *version)) : nullptr;
  };
  if (!find_version()) {
    NEARCUT_RETURN_IF_ERROR(context_.catalog_lease.confirm_catalog());
  }
  // A gateway may have pinned a version that is committed, but not published yet.
  if (version && !find_version() && !catalog.refresh_quickly()) {
    return make_error(ErrorCode::unavailable,
                      "node '{}' lacks version {} of filter '{}', and cannot reach etcd",
                      context_.self.id, *version, name);
  }
  if (const CatalogCache::Entry entry = find_version()) {
    return parse_record(entry);
  }
  if (const auto entries = catalog.list_entries(get_filter_prefix(name)); !entries.empty()) {
    if (!version) {
      return parse_record(entries.back());
    }
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}' has no version {}; the latest is {}", name, *version,
                      entries.size());
  }
  std::vector<std::string> names;
  for (const auto& [known_name, entry] : list_latest_entries(catalog)) {
    names.push_back(known_name);
  }
  return make_error(ErrorCode::not_found, "'{}' is not among the registered filters: {}", name,
                    names.empty() ? "there are none" : join_names(names));
}

Result<PlannedWrite> FilterService::plan_registration(const Json& manifest,
                                                      const User& user) const {
  const std::string name = manifest.at("name");
  const auto entries = context_.catalog.list_entries(get_filter_prefix(name));
  if (!entries.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(const Json latest, parse_record(entries.back()));
    if (latest.at("manifest").at("code_sha256") == manifest.at("code_sha256")) {
      return PlannedWrite{.response = entries.back()->key};
    }
    NEARCUT_RETURN_IF_ERROR(check_owner(entries.front(), user));
  }
  const std::int64_t version = std::ssize(entries) + 1;
  const std::string key = get_version_key(name, version);
  const Json record = {
      {"name", name}, {"version", version}, {"user", user.name}, {"manifest", manifest}};
  Transaction transaction{.conditions = {{key, 0}}, .puts = {{key, format_json(record)}}};
  const CatalogCapacity capacity{context_.catalog, context_.membership};
  NEARCUT_RETURN_IF_ERROR(capacity.check_transaction(transaction));
  return PlannedWrite{std::move(transaction), key};
}

Status FilterService::register_filter(HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string code, exchange.read_text(kMaxFilterCodeBytes));
  NEARCUT_ASSIGN_OR_RETURN(const WriteToken token, read_write_token(exchange, context_.etcd, code));
  const std::string label =
      escape_control_characters(exchange.find_query_parameter("file").value_or("upload"));
  NEARCUT_ASSIGN_OR_RETURN(const Reservation reservation,
                           pool_->reserve_memory(label, get_inspection_memory_bytes(code.size())));
  NEARCUT_ASSIGN_OR_RETURN(const Json manifest, inspect_filter_code(label, code));
  NEARCUT_RETURN_IF_ERROR(data_.store_blob(code));
  const std::string name = manifest.at("name");
  NEARCUT_ASSIGN_OR_RETURN(
      const std::string key,
      commit_write(context_.etcd, context_.catalog, get_write_log_key(ResourceKind::filter, name),
                   token, [&] { return plan_registration(manifest, exchange.get_user()); }));
  NEARCUT_ASSIGN_OR_RETURN(const Json record, parse_record(context_.catalog.find_entry(key)));
  log_info("user '{}' registered version {} of filter '{}'", exchange.get_user().name,
           format_json(record.at("version")), name);
  NEARCUT_RETURN_IF_ERROR(context_.catalog_lease.publish_writes());
  return exchange.send_json(record);
}

Status FilterService::list_filters(HttpExchange& exchange) {
  NEARCUT_RETURN_IF_ERROR(context_.catalog_lease.confirm_catalog());
  std::vector<CatalogCache::Entry> entries;
  for (const auto& [name, entry] : list_latest_entries(context_.catalog)) {
    entries.push_back(entry);
  }
  return send_records("filters", entries, exchange);
}

Status FilterService::show_filter(HttpExchange& exchange) {
  const std::string name = to_lower_case(exchange.get_path_parameter("filter"));
  NEARCUT_RETURN_IF_ERROR(find_record(name, std::nullopt));
  return send_records("versions", context_.catalog.list_entries(get_filter_prefix(name)), exchange);
}

}  // namespace nearcut
