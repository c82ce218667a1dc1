#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/text.h"
#include "catalog/data_transactions.h"
#include "catalog/dataset_codec.h"
#include "catalog/dataset_validation.h"
#include "catalog/record_removal.h"
#include "gateway/data_routes.h"
#include "gateway/dataset_description.h"
#include "service/catalog_lease.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxAccessListBytes = 64 * kKibibyte;

Result<bool> read_flag_parameter(const HttpExchange& exchange, std::string_view name) {
  const std::string text = to_lower_case(exchange.find_query_parameter(name).value_or("false"));
  if (text != "true" && text != "false") {
    return make_error(ErrorCode::invalid_argument, "{}='{}' is neither true nor false", name, text);
  }
  return text == "true";
}

Result<VersionRecord> find_requested_version(DataContext& data, const HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  std::optional<std::int64_t> version;
  if (const auto text = exchange.find_query_parameter("version")) {
    NEARCUT_ASSIGN_OR_RETURN(version, parse_index_parameter("version", *text));
  }
  Result<VersionRecord> record = data.resolver.find_version(name, version);
  NEARCUT_RETURN_IF_ERROR(
      check_dataset_access(*data.catalog.get_snapshot(), name, exchange.get_user()));
  return record;
}

Status list_datasets(DataContext& data, HttpExchange& exchange) {
  NEARCUT_RETURN_IF_ERROR(data.node.catalog_lease.confirm_catalog());
  const auto snapshot = data.catalog.get_snapshot();
  Json datasets = Json::array();
  for (const auto& [key, record] : snapshot->datasets) {
    if (record.has_latest() &&
        check_dataset_access(*snapshot, record.latest().name(), exchange.get_user())) {
      datasets.push_back(summarize_version(record.latest()));
    }
  }
  return exchange.send_json(datasets);
}

Status show_dataset(DataContext& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const bool has_coordinates,
                           read_flag_parameter(exchange, "coordinates"));
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord version, find_requested_version(data, exchange));
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset, data.resolver.load_version(version));
  return exchange.send_json(
      describe_dataset(*data.catalog.get_snapshot(), version, *dataset, has_coordinates));
}

Status send_binary_metadata(DataContext& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const bool is_suffix, read_flag_parameter(exchange, "suffix"));
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord version, find_requested_version(data, exchange));
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset, is_suffix ? data.resolver.load_suffix(version)
                                                         : data.resolver.load_version(version));
  return exchange.send_response(kBinaryContentType, serialize_dataset(*dataset));
}

Status locate_segment(DataContext& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t segment_id, get_path_index(exchange, "segment_id"));
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord version, find_requested_version(data, exchange));
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset, data.resolver.load_version(version));
  if (segment_id >= get_segment_count(*dataset)) {
    return make_error(ErrorCode::not_found, "dataset '{}' has no segment_id={}: segment_count={}",
                      dataset->name, segment_id, get_segment_count(*dataset));
  }
  return exchange.send_json(
      describe_segment(*data.catalog.get_snapshot()->placement, *dataset, segment_id));
}

RemovalFilter select_dataset_records(const std::string& name, bool includes_retired_versions) {
  return {[=](const IngestRecord& ingest) { return ingest.version().name() == name; },
          [=](const VersionRecord& version) {
            return includes_retired_versions && version.name() == name;
          }};
}

Status abort_ingests(DataContext& data, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, data.catalog.read_snapshot());
  NEARCUT_RETURN_IF_ERROR(check_dataset_access(*snapshot, name, exchange.get_user()));
  const RemovalFilter filter = select_dataset_records(name, /*includes_retired_versions=*/false);
  if (!filter.selects_records(*snapshot)) {
    return make_error(ErrorCode::not_found, "dataset '{}' has no unfinished ingest", name);
  }
  return remove_records(data.catalog, filter, data.resolver.get_loader());
}

Status delete_dataset(DataContext& data, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_ASSIGN_OR_RETURN(const bool is_purge, read_flag_parameter(exchange, "purge"));
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, data.catalog.read_snapshot());
  NEARCUT_RETURN_IF_ERROR(check_dataset_access(*snapshot, name, exchange.get_user()));
  const RemovalFilter filter = select_dataset_records(name, is_purge);
  if (!snapshot->get_dataset(name).has_latest() && !filter.selects_records(*snapshot)) {
    return make_unknown_dataset_error(*snapshot, name);
  }
  NEARCUT_RETURN_IF_ERROR(data.catalog.update_records([&](const DataSnapshot& current) {
    return build_deletion_transaction(current, name, get_record_time());
  }));
  NEARCUT_RETURN_IF_ERROR(remove_records(data.catalog, filter, data.resolver.get_loader()));
  NEARCUT_RETURN_IF_ERROR(data.node.catalog_lease.publish_writes());
  log_info("user '{}' deleted dataset '{}': purge={}", exchange.get_user().name, name, is_purge);
  return exchange.send_json({{"name", name}, {"is_purged", is_purge}});
}

Status restrict_dataset(DataContext& data, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(name));
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kMaxAccessListBytes));
  JsonObjectReader reader(body, "the access list");
  auto users = reader.get_required<std::vector<std::string>>("allowed_users");
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  for (std::string& user : users) {
    user = to_lower_case(user);
    NEARCUT_RETURN_IF_ERROR(check_portable_name(user, "user name"));
  }
  const std::string key = get_dataset_key(name);
  const auto set_users = [&](const DataSnapshot& current) {
    DatasetRecord record = current.get_dataset(name);
    record.mutable_allowed_users()->Assign(users.begin(), users.end());
    return Transaction{{current.require_unchanged(key)}, {{key, record.SerializeAsString()}}};
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, data.catalog.update_records(set_users));
  log_info("user '{}' set allowed_users=[{}] on dataset '{}'", exchange.get_user().name,
           join_names(users), name);
  NEARCUT_RETURN_IF_ERROR(data.node.catalog_lease.publish_writes());
  return exchange.send_json(
      {{"allowed_users", users}, {"exists", snapshot->get_dataset(name).has_latest()}});
}

}  // namespace

void add_dataset_routes(DataContext& data) {
  data.add_route("GET", "/v1/datasets", Role::read, list_datasets);
  data.add_route("GET", "/v1/datasets/{dataset}", Role::read, show_dataset);
  data.add_route("GET", "/v1/datasets/{dataset}/segments/{segment_id}", Role::read, locate_segment);
  data.add_route("GET", "/v1/datasets/{dataset}/metadata", Role::ingest, send_binary_metadata);
  data.add_route("DELETE", "/v1/datasets/{dataset}", Role::ingest, delete_dataset);
  data.add_route("DELETE", "/v1/datasets/{dataset}/ingests", Role::ingest, abort_ingests);
  data.add_route("PUT", "/v1/datasets/{dataset}/access", Role::admin, restrict_dataset);
}

}  // namespace nearcut
