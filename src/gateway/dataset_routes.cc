#include <nlohmann/json.hpp>

#include "base/json_memory.h"
#include "catalog/records/dataset_codec.h"
#include "catalog/records/detached_jobs.h"
#include "catalog/replication/catalog_lease.h"
#include "executor/capacity.h"
#include "gateway/data_routes.h"
#include "gateway/dataset_description.h"
#include "gateway/reserved_version.h"
#include "grid/tag_name.h"
#include "service/path_parameters.h"
#include "sources/profile/profile_toml.h"

namespace nearcut {
namespace {

struct DatasetSources {
  DataCatalog& catalog;
  CatalogLease& lease;
  VersionResolver& resolver;
};

Result<VersionRecord> find_requested_version(const DatasetSources& data,
                                             const HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  std::optional<std::int64_t> version;
  if (const auto text = exchange.find_query_parameter("version")) {
    NEARCUT_ASSIGN_OR_RETURN(
        version, is_tag_name(*text) ? data.resolver.resolve_tag(name, *text, exchange.get_user())
                                    : parse_index_parameter("version", *text));
  }
  Result<VersionRecord> record = data.resolver.find_version(name, version);
  NEARCUT_RETURN_IF_ERROR(
      check_dataset_access(*data.catalog.get_snapshot(), name, exchange.get_user()));
  return record;
}

std::size_t estimate_listing_text_bytes(const DataSnapshot& snapshot) {
  std::size_t text_bytes = 0;
  snapshot.visit_datasets([&](const DatasetRecord& record) {
    text_bytes += record.has_latest() ? estimate_summary_text_bytes(record.latest()) : 0;
    return true;
  });
  return text_bytes;
}

Status list_datasets(const DatasetSources& data, HttpExchange& exchange) {
  NEARCUT_RETURN_IF_ERROR(data.lease.confirm_catalog());
  const std::size_t text_bytes = estimate_listing_text_bytes(*data.catalog.get_snapshot());
  NEARCUT_RETURN_IF_ERROR(exchange.reserve_json_memory(text_bytes));
  const auto snapshot = data.catalog.get_snapshot();
  Json datasets = Json::array();
  snapshot->visit_datasets([&](const DatasetRecord& record) {
    if (is_listed_dataset(*snapshot, record, exchange.get_user())) {
      datasets.push_back(summarize_version(record.latest()));
    }
    return true;
  });
  return exchange.send_json(datasets);
}

Status show_dataset(const DatasetSources& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const bool has_coordinates,
                           read_flag_parameter(exchange, "coordinates"));
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord version, find_requested_version(data, exchange));
  const auto estimate_bytes = [&](const Dataset& dataset) {
    return (has_coordinates ? estimate_document_memory_bytes(dataset, has_coordinates)
                            : estimate_summary_memory_bytes(dataset)) +
           (dataset.provenance ? estimate_parsed_json_bytes(dataset.provenance->query_text) : 0);
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset,
                           load_reserved_version(data.resolver, version, exchange, estimate_bytes));
  return exchange.send_json(
      describe_dataset(*data.catalog.get_snapshot(), version, *dataset, has_coordinates));
}

Status show_source_profile(const DatasetSources& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord version, find_requested_version(data, exchange));
  const auto estimate_bytes = [](const Dataset& dataset) {
    // The parsed document is several times larger than its text.
    return kKibibyte * dataset.variables.size() + 32 * dataset.source_profile.size();
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset,
                           load_reserved_version(data.resolver, version, exchange, estimate_bytes,
                                                 get_last_time_index(version)));
  NEARCUT_ASSIGN_OR_RETURN(const std::string profile, format_dataset_profile(*dataset));
  return exchange.send_json({{"version", version.version()}, {"profile", profile}});
}

Status send_binary_metadata(const DatasetSources& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const bool is_suffix, read_flag_parameter(exchange, "suffix"));
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord version, find_requested_version(data, exchange));
  const auto estimate_bytes = [](const Dataset& dataset) {
    // The blobs and their concatenation.
    return 2 * estimate_metadata_memory_bytes(dataset);
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset,
                           load_reserved_version(data.resolver, version, exchange, estimate_bytes,
                                                 is_suffix ? get_last_time_index(version) : 0));
  return exchange.send_response(kBinaryContentType, serialize_dataset(*dataset));
}

Status locate_segment(const DatasetSources& data, HttpExchange& exchange) {
  constexpr std::int64_t kMaxSegmentId = std::int64_t{1} << 40;
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t segment_id, get_path_index(exchange, "segment_id"));
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord version, find_requested_version(data, exchange));
  const auto estimate_bytes = [](const Dataset& dataset) {
    return kKibibyte * dataset.variables.size();
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset,
                           load_reserved_version(data.resolver, version, exchange, estimate_bytes));
  if (segment_id > kMaxSegmentId ||
      get_segment_region(*dataset, get_segment_position(*dataset, segment_id)).empty()) {
    return make_error(ErrorCode::not_found, "dataset '{}' has no segment_id={}: segment_count={}",
                      dataset->name, segment_id, get_segment_count(*dataset));
  }
  return exchange.send_json(
      describe_segment(*data.catalog.get_snapshot()->placement, *dataset, segment_id));
}

}  // namespace

bool is_listed_dataset(const DataSnapshot& snapshot, const DatasetRecord& record,
                       const User& user) {
  return record.has_latest() && !is_job_result_name(record.latest().name()) &&
         is_user_allowed(record, user) &&
         (!record.has_saved_versions() ||
          check_dataset_access(snapshot, record.latest().name(), user));
}

void add_dataset_routes(HttpServer& server, DataCatalog& catalog, CatalogLease& lease,
                        VersionResolver& resolver) {
  const auto add_route = [&](const char* pattern, Role role,
                             Status (*handler)(const DatasetSources&, HttpExchange&)) {
    server.add_route("GET", pattern, role,
                     std::bind_front(handler, DatasetSources{catalog, lease, resolver}));
  };
  add_route("/v1/datasets", Role::read, list_datasets);
  add_route("/v1/datasets/{dataset}", Role::read, show_dataset);
  add_route("/v1/datasets/{dataset}/profile", Role::read, show_source_profile);
  add_route("/v1/datasets/{dataset}/segments/{segment_id}", Role::read, locate_segment);
  add_route("/v1/datasets/{dataset}/metadata", Role::ingest, send_binary_metadata);
}

}  // namespace nearcut
