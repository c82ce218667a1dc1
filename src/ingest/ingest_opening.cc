#include "ingest/ingest_opening.h"

#include <algorithm>

#include "base/hash.h"
#include "catalog/data_transactions.h"
#include "catalog/dataset_codec.h"
#include "catalog/dataset_validation.h"
#include "catalog/placement_transactions.h"
#include "ingest/ingest_attempt.h"

namespace nearcut {
namespace {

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

DataOrigin get_origin(bool is_synthetic) {
  return is_synthetic ? DataOrigin::synthetic : DataOrigin::ingested;
}

/// Equal requests share a key until the dataset changes or its attempts are aborted.
std::string get_attempt_key(BeginIngestRequest request, const DatasetRecord& record) {
  // The permission does not change what the attempt writes, so it does not prevent joining it.
  request.clear_may_discard_data();
  return get_ingest_key(fmt::format("{}-{}",
                                    compute_sha256(as_byte_span(request.SerializeAsString())),
                                    record.last_version() + 1 + record.abort_count()));
}

}  // namespace

IngestOpener::IngestOpener(DataCatalog& catalog, const Membership& membership,
                           VersionResolver& resolver, BlobService& blobs,
                           std::chrono::seconds ingest_timeout)
    : catalog_(catalog),
      membership_(membership),
      resolver_(resolver),
      blobs_(blobs),
      renewal_interval_seconds_(
          std::clamp<std::int64_t>(ingest_timeout.count() / 4, 1, kMaxRenewalIntervalSeconds)) {}

Status IngestOpener::validate_successor(const DataSnapshot& snapshot, const Dataset& dataset,
                                        const BeginIngestRequest& request, const User& user) const {
  NEARCUT_RETURN_IF_ERROR(
      check_ingest_permission(snapshot, dataset.name, is_append(dataset), user));
  if (request.has_synthetic_seed() && !has_synthetic_structure(dataset)) {
    return make_error(ErrorCode::invalid_argument,
                      "dataset '{}' lacks the grid or variables of synthetic data", dataset.name);
  }
  const DatasetRecord& record = snapshot.get_dataset(dataset.name);
  const VersionRecord& latest = record.latest();
  if (is_append(dataset)) {
    if (!record.has_latest() || latest.uuid() != dataset.uuid ||
        latest.version() != dataset.version) {
      return make_changed_dataset_error(dataset.name, dataset.version);
    }
    if (request.has_synthetic_seed() && !latest.is_synthetic()) {
      return make_error(
          ErrorCode::invalid_argument,
          "dataset '{}' holds ingested data, to which synthetic steps cannot be appended",
          dataset.name);
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto base, dataset.omitted_step_count > 0
                                                  ? resolver_.load_suffix(latest)
                                                  : resolver_.load_version(latest));
    return validate_append(*base, dataset);
  }
  if (!record.has_latest() || request.may_discard_data()) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto existing, resolver_.load_version(latest));
  return validate_replacement(*existing, get_origin(latest.is_synthetic()), dataset,
                              get_origin(request.has_synthetic_seed()));
}

Status IngestOpener::send_metadata(const PlacementMap& map, const IngestRecord& ingest,
                                   Dataset dataset, const VersionRecord& base) const {
  dataset.uuid = ingest.version().uuid();
  dataset.extents.back().generation = ingest.extent().generation();
  const IngestPlan plan = plan_ingest_attempt(std::move(dataset), base);
  std::vector<std::string_view> blobs;
  for (const std::string& blob : plan.blobs) {
    if (std::ranges::count(base.blob_ids(), compute_sha256(as_byte_span(blob))) == 0) {
      blobs.emplace_back(blob);
    }
  }
  NEARCUT_RETURN_IF_ERROR(blobs_.send_blobs(map, blobs));
  return {};
}

IngestState IngestOpener::describe_ingest(const IngestRecord& ingest) const {
  IngestState state;
  state.set_uuid(ingest.version().uuid());
  state.set_version(ingest.version().version());
  state.set_generation(ingest.extent().generation());
  state.set_renewal_interval_seconds(renewal_interval_seconds_);
  state.set_placement_map(serialize_placement_map(*catalog_.get_snapshot()->placement));
  const auto members = membership_.get_members();
  for (const Member& member : *members) {
    if (member.role == NodeRole::storage) {
      IngestState::Node& node = *state.add_storage_nodes();
      node.set_id(member.id);
      node.set_url(member.http_url);
    }
  }
  return state;
}

Result<IngestState> IngestOpener::open_attempt(BeginIngestRequest request, const User& user,
                                               const WriteToken& token) const {
  NEARCUT_ASSIGN_OR_RETURN(Dataset dataset, parse_dataset(request.dataset()));
  NEARCUT_ASSIGN_OR_RETURN(const auto base, update_placement(catalog_, membership_));
  NEARCUT_RETURN_IF_ERROR(validate_successor(*base, dataset, request, user));
  if (request.is_dry_run()) {
    return IngestState();
  }
  const DatasetRecord& record = base->get_dataset(dataset.name);
  if (!is_append(dataset)) {
    dataset.uuid = generate_record_id();
  }
  dataset.version = record.last_version() + 1;
  dataset.extents.back().generation = generate_record_id();
  IngestRecord proposal = plan_ingest_attempt(dataset, record.latest()).record;
  if (request.has_synthetic_seed()) {
    proposal.set_synthetic_seed(request.synthetic_seed());
    proposal.mutable_version()->set_is_synthetic(true);
  }
  proposal.set_placement_epoch(base->placement->epoch);
  proposal.set_renewal_time(get_record_time());
  proposal.set_user(user.name);
  proposal.set_abort_count(record.abort_count());

  const std::string key = get_attempt_key(std::move(request), record);
  NEARCUT_ASSIGN_OR_RETURN(
      const std::string generation,
      catalog_.commit_write(get_write_log_key(ResourceKind::dataset, dataset.name), token,
                            [&](const DataSnapshot& current) {
                              return plan_attempt_opening(current, key, proposal);
                            }));
  const auto snapshot = catalog_.get_snapshot();
  NEARCUT_ASSIGN_OR_RETURN(const IngestRecord ingest,
                           find_permitted_ingest(*snapshot, generation, user));
  NEARCUT_RETURN_IF_ERROR(
      send_metadata(*snapshot->placement, ingest, std::move(dataset), record.latest()));
  IngestState state = describe_ingest(ingest);
  state.set_is_joined(generation != proposal.extent().generation());
  return state;
}

Result<IngestState> IngestOpener::renew_attempt(const std::string& generation,
                                                const User& user) const {
  IngestRecord ingest;
  const auto renew_if_due = [&](const DataSnapshot& snapshot) -> Result<Transaction> {
    NEARCUT_ASSIGN_OR_RETURN(ingest, find_permitted_ingest(snapshot, generation, user));
    if (get_record_time() - ingest.renewal_time() < renewal_interval_seconds_) {
      return Transaction{};
    }
    ingest.set_renewal_time(get_record_time());
    const std::string key = snapshot.find_ingest(generation)->first;
    return Transaction{{snapshot.require_unchanged(key)}, {{key, ingest.SerializeAsString()}}};
  };
  NEARCUT_RETURN_IF_ERROR(catalog_.update_records(renew_if_due));
  return describe_ingest(ingest);
}

}  // namespace nearcut
