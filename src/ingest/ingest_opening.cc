#include "ingest/ingest_opening.h"

#include <algorithm>

#include "base/hash.h"
#include "catalog/data_transactions.h"
#include "catalog/dataset_codec.h"
#include "catalog/dataset_validation.h"
#include "catalog/placement_transactions.h"

namespace nearcut {
namespace {

constexpr std::size_t kIdentifierBytes = 12;
/// Every node receives each renewal, so clients do not decide how often one is written.
constexpr std::int64_t kMaxRenewalIntervalSeconds = 10;

bool has_synthetic_structure(const Dataset& dataset) {
  return dataset.variables.size() == 2 && dataset.variables[0].stored_type == DataType::int16 &&
         dataset.variables[1].stored_type == DataType::int8 && dataset.grid.level->size() == 1 &&
         dataset.grid.lon->size() == 2 * dataset.grid.lat->size();
}

bool is_append(const Dataset& dataset) {
  return dataset.extents.size() > 1 || dataset.omitted_step_count > 0;
}

Status check_append(DataContext& data, const DatasetRecord& record, const Dataset& dataset) {
  if (!record.has_latest() || record.latest().uuid() != dataset.uuid ||
      record.last_version() != dataset.version) {
    return make_changed_dataset_error(dataset.name, dataset.version);
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto base, dataset.omitted_step_count > 0
                                                ? data.resolver.load_suffix(record.latest())
                                                : data.resolver.load_version(record.latest()));
  return validate_append(*base, dataset);
}

Status check_replacement(DataContext& data, const DatasetRecord& record, const Dataset& dataset,
                         const BeginIngestRequest& request) {
  if (!record.has_latest() || request.may_discard_data()) {
    return {};
  }
  const auto get_origin = [](bool is_synthetic) {
    return is_synthetic ? DataOrigin::synthetic : DataOrigin::ingested;
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto existing, data.resolver.load_version(record.latest()));
  return validate_replacement(*existing, get_origin(record.latest().is_synthetic()), dataset,
                              get_origin(request.has_synthetic_seed()));
}

/// Writes the blobs of `ingest` that `base` does not have. A request that joins the attempt writes
/// them again, because the one that began it may have failed first.
Status send_metadata(DataContext& data, const PlacementMap& map, const IngestRecord& ingest,
                     Dataset dataset, const VersionRecord& base) {
  dataset.uuid = ingest.version().uuid();
  dataset.extents.back().generation = ingest.extent().generation();
  const IngestPlan plan = plan_ingest_attempt(std::move(dataset), base);
  std::vector<std::string_view> blobs;
  for (const std::string& blob : plan.blobs) {
    if (std::ranges::count(base.blob_ids(), compute_sha256(as_byte_span(blob))) == 0) {
      blobs.emplace_back(blob);
    }
  }
  NEARCUT_RETURN_IF_ERROR(data.blobs.send_blobs(map, blobs));
  return {};
}

}  // namespace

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

Result<IngestState> open_attempt(DataContext& data, BeginIngestRequest request, const User& user) {
  NEARCUT_ASSIGN_OR_RETURN(Dataset dataset, parse_dataset(request.dataset()));
  if (request.has_synthetic_seed() && !has_synthetic_structure(dataset)) {
    return make_error(ErrorCode::invalid_argument,
                      "dataset '{}' lacks the grid or variables of synthetic data", dataset.name);
  }
  NEARCUT_ASSIGN_OR_RETURN(auto snapshot, update_placement(data.catalog, data.node.membership));
  NEARCUT_RETURN_IF_ERROR(check_dataset_access(*snapshot, dataset.name, user));
  const DatasetRecord record = snapshot->get_dataset(dataset.name);
  if (is_append(dataset)) {
    NEARCUT_RETURN_IF_ERROR(check_append(data, record, dataset));
  } else {
    NEARCUT_RETURN_IF_ERROR(check_replacement(data, record, dataset, request));
    dataset.uuid = generate_random_hex(kIdentifierBytes);
  }
  dataset.version = record.last_version() + 1;
  dataset.extents.back().generation = generate_random_hex(kIdentifierBytes);
  IngestRecord proposal = plan_ingest_attempt(dataset, record.latest()).record;
  if (request.has_synthetic_seed()) {
    proposal.set_synthetic_seed(request.synthetic_seed());
    proposal.mutable_version()->set_is_synthetic(true);
  }
  proposal.set_placement_epoch(snapshot->placement->epoch);
  proposal.set_renewal_time(get_record_time());

  // The permission does not change what the attempt writes, so it does not prevent joining it.
  request.clear_may_discard_data();
  const std::string request_hash = compute_sha256(as_byte_span(request.SerializeAsString()));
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
  NEARCUT_RETURN_IF_ERROR(
      send_metadata(data, *snapshot->placement, ingest, std::move(dataset), record.latest()));
  IngestState state = describe_ingest(data, ingest);
  state.set_is_joined(ingest.extent().generation() != proposal.extent().generation());
  return state;
}

}  // namespace nearcut
