#include <algorithm>

#include "base/hash.h"
#include "catalog/data_transactions.h"
#include "catalog/dataset_codec.h"
#include "catalog/dataset_validation.h"
#include "catalog/placement_transactions.h"
#include "node/data/data_messages.h"
#include "node/data/ingest_commit.h"
#include "node/data/path_parameters.h"
#include "node/data/routes.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxBeginRequestBytes = 64 * kMebibyte;
constexpr std::size_t kIdentifierBytes = 12;
/// Every node receives each renewal, so clients do not decide how often one is written.
constexpr std::int64_t kMaxRenewalIntervalSeconds = 10;

bool has_synthetic_structure(const Dataset& dataset) {
  return dataset.variables.size() == 2 && dataset.variables[0].stored_type == DataType::int16 &&
         dataset.variables[1].stored_type == DataType::int8 && dataset.grid.level->size() == 1 &&
         dataset.grid.lon->size() == 2 * dataset.grid.lat->size();
}

/// Gives `dataset` the version number, and unless it is an append the uuid, of a new attempt.
Status assign_identity(DataContext& data, const DataSnapshot& snapshot, Dataset& dataset) {
  const DatasetRecord& record = snapshot.get_dataset(dataset.name);
  if (dataset.extents.size() == 1) {
    dataset.uuid = generate_random_hex(kIdentifierBytes);
  } else {
    if (!record.has_latest() || record.latest().uuid() != dataset.uuid ||
        record.last_version() != dataset.version) {
      return make_changed_dataset_error(dataset.name, dataset.version);
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto base, data.resolver.load_version(record.latest()));
    NEARCUT_RETURN_IF_ERROR(validate_append(*base, dataset));
  }
  dataset.version = record.last_version() + 1;
  dataset.extents.back().generation = generate_random_hex(kIdentifierBytes);
  return {};
}

/// Writes the blobs of `ingest` that the latest version does not have. A request that joins the
/// attempt writes them again, because the one that began it may have failed first.
Status send_metadata(DataContext& data, const DataSnapshot& snapshot, const IngestRecord& ingest,
                     Dataset dataset) {
  const auto& base_ids = snapshot.get_dataset(dataset.name).latest().blob_ids();
  const std::set<std::string_view> stored_ids(base_ids.begin(), base_ids.end());
  dataset.uuid = ingest.version().uuid();
  dataset.extents.back().generation = ingest.extent().generation();
  const IngestPlan plan = plan_ingest_attempt(std::move(dataset));
  std::vector<std::string_view> blobs;
  for (int index = 0; index < std::ssize(plan.blobs); ++index) {
    if (!stored_ids.contains(plan.record.version().blob_ids(index))) {
      blobs.emplace_back(plan.blobs[index]);
    }
  }
  NEARCUT_RETURN_IF_ERROR(data.blobs.send_blobs(*snapshot.placement, blobs));
  return {};
}

IngestState describe_ingest(const DataContext& data, const IngestRecord& ingest) {
  IngestState state;
  state.set_uuid(ingest.version().uuid());
  state.set_version(ingest.version().version());
  state.set_generation(ingest.extent().generation());
  state.set_renewal_interval_seconds(std::clamp<std::int64_t>(
      data.node.config.ingest_timeout.count() / 4, 1, kMaxRenewalIntervalSeconds));
  state.set_placement_map(serialize_placement_map(*data.catalog.get_snapshot()->placement));
  const auto members = data.node.membership.get_members();
  for (const Member& member : *members) {
    if (member.role == NodeRole::storage) {
      IngestState::Node& node = *state.add_storage_nodes();
      node.set_id(member.id);
      node.set_url(member.http_url);
    }
  }
  return state;
}

Result<IngestState> open_attempt(DataContext& data, const BeginIngestRequest& request,
                                 const std::string& request_hash, const User& user) {
  NEARCUT_ASSIGN_OR_RETURN(Dataset dataset, parse_dataset(request.dataset()));
  if (request.has_synthetic_seed() && !has_synthetic_structure(dataset)) {
    return make_error(ErrorCode::invalid_argument,
                      "dataset '{}' lacks the grid or variables of synthetic data", dataset.name);
  }
  NEARCUT_ASSIGN_OR_RETURN(auto snapshot, update_placement(data.catalog, data.node.membership));
  NEARCUT_RETURN_IF_ERROR(check_dataset_access(*snapshot, dataset.name, user));
  NEARCUT_RETURN_IF_ERROR(assign_identity(data, *snapshot, dataset));
  IngestRecord proposal = plan_ingest_attempt(dataset).record;
  if (request.has_synthetic_seed()) {
    proposal.set_synthetic_seed(request.synthetic_seed());
  }
  proposal.set_placement_epoch(snapshot->placement->epoch);
  proposal.set_renewal_time(get_record_time());

  const std::string key = get_ingest_key(fmt::format("{}-{}", request_hash, dataset.version));
  IngestRecord ingest;
  const auto create_unless_open = [&](const DataSnapshot& current) {
    const auto open = current.ingests.find(key);
    ingest = open == current.ingests.end() ? proposal : open->second;
    ingest.set_renewal_time(std::max(ingest.renewal_time(), proposal.renewal_time()));
    if (open != current.ingests.end() && open->second.renewal_time() == ingest.renewal_time()) {
      return Transaction{};
    }
    return Transaction{{current.require_unchanged(key)}, {{key, ingest.SerializeAsString()}}};
  };
  NEARCUT_ASSIGN_OR_RETURN(snapshot, data.catalog.update_records(create_unless_open));
  NEARCUT_RETURN_IF_ERROR(send_metadata(data, *snapshot, ingest, std::move(dataset)));
  IngestState state = describe_ingest(data, ingest);
  state.set_is_joined(ingest.extent().generation() != proposal.extent().generation());
  return state;
}

Status begin_ingest(DataContext& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string body, exchange.read_text(kMaxBeginRequestBytes));
  BeginIngestRequest request;
  if (!request.ParseFromString(body)) {
    return make_error(ErrorCode::invalid_argument, "the body is not a BeginIngestRequest");
  }
  NEARCUT_ASSIGN_OR_RETURN(
      const IngestState state,
      open_attempt(data, request, compute_sha256(as_byte_span(body)), exchange.get_user()));
  return exchange.send_response(kBinaryContentType, state.SerializeAsString());
}

/// Returns the open attempt that the request's path names, if its user may change the dataset.
Result<IngestRecord> find_requested_ingest(DataContext& data, const HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, data.catalog.read_snapshot());
  NEARCUT_ASSIGN_OR_RETURN(const auto entry,
                           snapshot->find_ingest(exchange.get_path_parameter("generation")));
  NEARCUT_RETURN_IF_ERROR(
      check_dataset_access(*snapshot, entry.second.version().name(), exchange.get_user()));
  return entry.second;
}

Status renew_ingest(DataContext& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const IngestRecord ingest, find_requested_ingest(data, exchange));
  const IngestState state = describe_ingest(data, ingest);
  const auto renew_if_due = [&](const DataSnapshot& snapshot) -> Result<Transaction> {
    NEARCUT_ASSIGN_OR_RETURN(auto entry, snapshot.find_ingest(ingest.extent().generation()));
    auto& [key, record] = entry;
    if (get_record_time() - record.renewal_time() < state.renewal_interval_seconds()) {
      return Transaction{};
    }
    record.set_renewal_time(get_record_time());
    return Transaction{{snapshot.require_unchanged(key)}, {{key, record.SerializeAsString()}}};
  };
  NEARCUT_RETURN_IF_ERROR(data.catalog.update_records(renew_if_due));
  return exchange.send_response(kBinaryContentType, state.SerializeAsString());
}

/// One complete replica is enough, because the commit copies it to the other.
Status list_durable_segments(DataContext& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const IngestRecord ingest, find_requested_ingest(data, exchange));
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t time_index, get_path_index(exchange, "time_index"));
  ListSegmentsRequest request;
  request.set_generation(ingest.extent().generation());
  request.set_time_index(std::min(time_index, ingest.extent().time_end()));
  const std::set<NodeId> nodes = list_replica_nodes(*data.catalog.get_snapshot()->placement);
  // The concatenation of protobuf messages is a message with the elements of all.
  std::string segment_list;
  for (const auto& response :
       data.node.rpc.call_all_and_wait({nodes.begin(), nodes.end()}, kListSegments,
                                       request.SerializeAsString(), kWriteRequestTimeout)) {
    segment_list += response ? response->header : "";
  }
  return exchange.send_response(kBinaryContentType, segment_list);
}

Status commit_ingest(DataContext& data, HttpExchange& exchange) {
  // advance_commit() tells a committed attempt from one that is closed for another reason.
  if (const auto ingest = find_requested_ingest(data, exchange);
      !ingest && ingest.error().code != ErrorCode::failed_precondition) {
    return tl::make_unexpected(ingest.error());
  }
  NEARCUT_ASSIGN_OR_RETURN(const CommitProgress progress,
                           advance_commit(data, exchange.get_path_parameter("generation"),
                                          exchange.get_path_parameter("commit_id")));
  return exchange.send_response(kBinaryContentType, progress.SerializeAsString());
}

}  // namespace

void add_ingest_routes(DataContext& data) {
  data.add_route("POST", "/v1/ingests", Role::ingest, begin_ingest);
  data.add_route("POST", "/v1/ingests/{generation}/renewal", Role::ingest, renew_ingest);
  data.add_route("GET", "/v1/ingests/{generation}/segments/{time_index}", Role::ingest,
                 list_durable_segments);
  data.add_route("PUT", "/v1/ingests/{generation}/commits/{commit_id}", Role::ingest,
                 commit_ingest);
}

}  // namespace nearcut
