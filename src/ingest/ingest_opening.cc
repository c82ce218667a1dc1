#include "ingest/ingest_opening.h"

#include <algorithm>

#include "base/hash.h"
#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_changes.h"
#include "catalog/records/dataset_codec.h"
#include "catalog/records/dataset_validation.h"
#include "catalog/records/detached_jobs.h"
#include "catalog/records/placement_transactions.h"
#include "catalog/records/replica_counts.h"
#include "grid/appended_attributes.h"
#include "grid/swath/granule_page.h"
#include "ingest/ingest_attempt.h"
#include "ingest/saving_rules.h"

namespace nearcut {
namespace {

/// Every node receives each renewal, so clients do not decide how often one is written.
constexpr std::int64_t kMaxRenewalIntervalSeconds = 10;

bool has_synthetic_structure(const Dataset& dataset) {
  return dataset.variables.size() == 2 && dataset.variables[0].stored_type == DataType::int16 &&
         dataset.variables[1].stored_type == DataType::int8 && dataset.grid.level->size() == 1 &&
         dataset.grid.lon->size() == 2 * dataset.grid.lat->size();
}

DataOrigin get_origin(bool is_synthetic) {
  return is_synthetic ? DataOrigin::synthetic : DataOrigin::ingested;
}

/// Equal requests share a key until the dataset changes or its attempts are aborted.
std::string get_attempt_key(BeginIngestRequest request, const DatasetRecord& record) {
  // The permission does not change what the attempt writes, so it does not prevent joining it.
  request.clear_may_discard_data();
  request.clear_is_dry_run();
  return get_ingest_key(fmt::format("{}-{}",
                                    compute_sha256(as_byte_span(request.SerializeAsString())),
                                    record.last_version() + 1 + record.abort_count()));
}

/// The attributes of a variable also describe its stored steps, so only the owner changes them. For
/// other users, gives `source` those of `base` and its own with kAppendedPrefix, and refuses
/// another standard name, kind or scale. Their options do not change the stored source profile.
Status protect_stored_attributes(const DataSnapshot& snapshot, const Dataset& base,
                                 const User& user, Dataset& source) {
  Status ownership = check_version_owner(snapshot, snapshot.get_dataset(base.name).latest(), user,
                                         "change a standard name of");
  for (std::size_t index = 0; !ownership && index < base.variables.size(); ++index) {
    const Attributes& stored = base.variables[index].attributes;
    Attributes& requested = source.variables[index].attributes;
    if (get_attribute<std::string>(stored, "standard_name") !=
        get_attribute<std::string>(requested, "standard_name")) {
      return ownership;
    }
    // The stored steps would change their type too, so that flag() could no longer read them.
    if (base.variables[index].is_flag && !source.variables[index].is_flag) {
      return check_version_owner(
          snapshot, snapshot.get_dataset(base.name).latest(), user,
          fmt::format("add packed or floating-point values to the integer variable '{}' of",
                      base.variables[index].name));
    }
    std::erase_if(requested,
                  [](const auto& entry) { return !entry.first.starts_with(kAppendedPrefix); });
    requested.insert(stored.begin(), stored.end());
    if (base.variables[index].kind != source.variables[index].kind ||
        base.variables[index].scale != source.variables[index].scale) {
      return check_version_owner(snapshot, snapshot.get_dataset(base.name).latest(), user,
                                 "change the kind or scale of a variable of");
    }
  }
  if (!ownership) {
    source.source_profile = base.source_profile;
    const auto time = std::make_shared<Axis>(*source.grid.time);
    time->has_ambiguous_durations |= base.grid.time->has_ambiguous_durations;
    source.grid.time = time;
  }
  return {};
}

/// Returns the transaction that gives dataset `name` the `replica_count` of a request. An ingest
/// that fails must not leave the stored versions with fewer replicas, so it cannot lower the count.
Result<Transaction> plan_replica_count(const DataSnapshot& snapshot, const Membership& membership,
                                       const std::string& name, std::int64_t replica_count,
                                       const User& user) {
  if (replica_count == 0) {
    return Transaction{};
  }
  NEARCUT_RETURN_IF_ERROR(validate_replica_count(replica_count));
  const auto current_count = static_cast<std::int64_t>(snapshot.placement->get_replica_count(name));
  const auto versions = list_readable_versions(snapshot, name);
  if (!versions.empty() && replica_count != current_count) {
    NEARCUT_RETURN_IF_ERROR(
        check_version_owner(snapshot, *versions.back(), user, "change the replica count of"));
    if (replica_count < current_count) {
      return make_error(ErrorCode::failed_precondition,
                        "dataset '{0}' has {1} replicas, which an ingest cannot lower; run "
                        "`nearcut dataset set-replicas {0} {2}` first",
                        name, current_count, replica_count);
    }
  }
  const auto has_name = [&](const auto& entry) { return entry.second.version().name() == name; };
  if (replica_count < current_count && std::ranges::any_of(snapshot.ingests, has_name)) {
    return make_error(ErrorCode::failed_precondition,
                      "an unfinished ingest of dataset '{0}' has {1} replicas, which another "
                      "cannot lower; finish it, or run `nearcut dataset abort {0}` first",
                      name, current_count);
  }
  return build_replica_count_transaction(snapshot, *membership.get_members(), name, replica_count);
}

/// A time axis that exceeds `budget` takes all of it.
Result<Reservation> reserve_time_axis(MemoryBudget& budget, std::size_t step_count) {
  // A time and its bounds in the stored dataset, the changed one, and the blobs of both.
  constexpr std::size_t kBytesPerStep = 4 * (3 * sizeof(double));
  constexpr std::chrono::seconds kReservationTimeout{10};
  return budget
      .reserve_bytes(std::min(kBytesPerStep * step_count, budget.get_limit_bytes()),
                     kReservationTimeout)
      .map_error(
          [](Error error) { return Error{ErrorCode::unavailable, std::move(error.message)}; });
}

}  // namespace

IngestOpener::IngestOpener(DataCatalog& catalog, const Membership& membership,
                           VersionResolver& resolver, BlobService& blobs, CatalogCapacity capacity,
                           StorageLimits limits, MemoryBudget& metadata_memory,
                           std::chrono::seconds ingest_timeout)
    : catalog_(catalog),
      membership_(membership),
      resolver_(resolver),
      blobs_(blobs),
      capacity_(capacity),
      limits_(limits),
      metadata_memory_(metadata_memory),
      renewal_interval_seconds_(
          std::clamp<std::int64_t>(ingest_timeout.count() / 4, 1, kMaxRenewalIntervalSeconds)) {}

Result<IngestOpener::Planner> IngestOpener::prepare_creation(
    const DatasetRecord& record, Dataset dataset, const BeginIngestRequest& request) const {
  if (record.has_latest() && !request.may_discard_data()) {
    NEARCUT_ASSIGN_OR_RETURN(const auto existing, resolver_.load_version(record.latest()));
    NEARCUT_RETURN_IF_ERROR(
        validate_replacement(*existing, get_origin(record.latest().is_synthetic()), dataset,
                             get_origin(request.has_synthetic_seed())));
  }
  dataset.version = record.last_version() + 1;
  dataset.free_segment_time = 0;
  dataset.version_stamps.clear();
  if (!dataset.provenance) {
    dataset.step_ids.clear();
  }
  return [dataset = std::move(dataset), has_all_variables = request.has_all_variables()](
             const std::string& uuid, const std::string& generation) mutable {
    dataset.uuid = uuid;
    dataset.extents = {{{0, get_step_count(dataset)}, generation}};
    IngestPlan plan = plan_ingest_attempt(dataset);
    plan.record.mutable_version()->set_has_all_variables(has_all_variables);
    return plan;
  };
}

Result<IngestOpener::Planner> IngestOpener::prepare_change(const DataSnapshot& snapshot,
                                                           Dataset source,
                                                           const BeginIngestRequest& request,
                                                           const User& user) const {
  const DatasetRecord& record = snapshot.get_dataset(source.name);
  const VersionRecord& latest = record.latest();
  if (!record.has_latest() || latest.uuid() != source.uuid || latest.version() != source.version) {
    return make_changed_dataset_error(source.name, source.version);
  }
  if (request.has_synthetic_seed() && !latest.is_synthetic()) {
    return make_error(
        ErrorCode::invalid_argument,
        "dataset '{}' holds ingested data, to which synthetic steps cannot be appended",
        source.name);
  }
  DatasetChange change;
  if (const IndexRange steps{request.removed_time_begin(), request.removed_time_end()};
      !steps.empty()) {
    change.removed_steps = {steps};
  } else {
    const bool may_remove_steps = source.provenance || is_swath(source);
    for (int index = 1; may_remove_steps && index < request.removed_step_edges_size(); index += 2) {
      change.removed_steps.push_back(
          {request.removed_step_edges(index - 1), request.removed_step_edges(index)});
    }
    change.source = std::move(source);
  }
  NEARCUT_ASSIGN_OR_RETURN(auto base, resolver_.load_suffix(latest));
  NEARCUT_RETURN_IF_ERROR(validate_change(*base, change));
  if (change.source) {
    NEARCUT_RETURN_IF_ERROR(protect_stored_attributes(snapshot, *base, user, *change.source));
  }
  if (!can_splice_suffix(*base, change)) {
    if (request.has_synthetic_seed()) {
      return make_error(ErrorCode::invalid_argument,
                        "synthetic steps must follow the last step of dataset '{}'", base->name);
    }
    NEARCUT_ASSIGN_OR_RETURN(base, resolver_.load_version(latest));
  }
  return [latest, base, change = std::move(change)](const std::string&,
                                                    const std::string& generation) {
    return plan_change_attempt(latest, *base, change, generation);
  };
}

Status IngestOpener::send_metadata(const PlacementMap& map, const IngestPlan& plan,
                                   const VersionRecord& base) const {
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
  state.set_upload_time_begin(ingest.extent().time_begin());
  state.set_renewal_interval_seconds(renewal_interval_seconds_);
  // The names of other datasets may be restricted.
  PlacementMap map = *catalog_.get_snapshot()->placement;
  const std::size_t pool_size = map.get_pool_size();
  std::erase_if(map.three_replica_datasets,
                [&](const std::string& name) { return name != ingest.version().name(); });
  if (map.three_replica_datasets.empty()) {
    map.groups.resize(pool_size);
  }
  state.set_placement_map(serialize_placement_map(map));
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
                                               const WriteToken& token,
                                               const std::string& job_id) const {
  NEARCUT_ASSIGN_OR_RETURN(Dataset dataset, parse_dataset(request.dataset()));
  NEARCUT_ASSIGN_OR_RETURN(const auto base, update_placement(catalog_, membership_));
  const std::string name = dataset.name;
  if (is_job_result_name(name) && name != get_job_result_name(job_id)) {
    return make_error(ErrorCode::invalid_argument,
                      "the name '{}' is reserved for the result of a detached job", name);
  }
  const DatasetRecord& record = base->get_dataset(name);
  const bool is_change =
      request.is_change() || dataset.extents.size() > 1 || dataset.omitted_step_count > 0;
  NEARCUT_RETURN_IF_ERROR(check_ingest_permission(*base, name, /*discards_data=*/!is_change, user));
  NEARCUT_RETURN_IF_ERROR(check_saving_rules(*base, capacity_.cache, request, dataset, is_change,
                                             /*is_job=*/!job_id.empty(), user));
  if (request.has_synthetic_seed() && !has_synthetic_structure(dataset)) {
    return make_error(ErrorCode::invalid_argument,
                      "dataset '{}' lacks the grid or variables of synthetic data", name);
  }
  const std::int64_t step_count =
      std::max(get_step_count(dataset), record.has_latest() ? record.latest().shape(0) : 0);
  NEARCUT_ASSIGN_OR_RETURN(const Reservation reservation,
                           reserve_time_axis(metadata_memory_, step_count));
  NEARCUT_ASSIGN_OR_RETURN(const Planner plan_attempt,
                           is_change ? prepare_change(*base, std::move(dataset), request, user)
                                     : prepare_creation(record, std::move(dataset), request));
  IngestRecord proposal = plan_attempt(generate_record_id(), generate_record_id()).record;
  proposal.set_user(user.name);
  proposal.mutable_version()->set_lifetime_seconds(request.lifetime_seconds());
  if (proposal.change().discards_data()) {
    NEARCUT_RETURN_IF_ERROR(check_ingest_permission(*base, name, /*discards_data=*/true, user));
    if (!request.may_discard_data()) {
      return make_error(ErrorCode::already_exists,
                        "an append cannot change the existing time steps of dataset '{}'", name);
    }
  }
  const auto plan_replicas = [&, count = request.replica_count()](const DataSnapshot& snapshot) {
    return plan_replica_count(snapshot, membership_, name, count, user);
  };
  const std::string key = get_attempt_key(request, record);
  if (!base->ingests.contains(key)) {
    Transaction unused_transaction;
    NEARCUT_RETURN_IF_ERROR(limits_.check_owner_quota(*base, proposal, unused_transaction));
    NEARCUT_RETURN_IF_ERROR(limits_.check_space(*base, proposal));
  }
  if (request.is_dry_run()) {
    NEARCUT_RETURN_IF_ERROR(plan_replicas(*base));
    return IngestState();
  }
  if (request.has_synthetic_seed()) {
    proposal.set_synthetic_seed(request.synthetic_seed());
    proposal.mutable_version()->set_is_synthetic(true);
  }
  proposal.set_renewal_time(get_record_time());
  proposal.set_job_id(job_id);
  proposal.set_abort_count(record.abort_count());

  const auto plan_opening = [&](const DataSnapshot& current) -> Result<PlannedWrite> {
    // The count may have been lowered since a joined attempt was opened.
    const bool keeps_count =
        current.ingests.contains(key) &&
        std::cmp_less_equal(request.replica_count(), current.placement->get_replica_count(name));
    NEARCUT_ASSIGN_OR_RETURN(const Transaction placement,
                             keeps_count ? Transaction{} : plan_replicas(current));
    NEARCUT_ASSIGN_OR_RETURN(
        const PlacementMap map,
        placement.puts.empty() ? *current.placement : parse_placement_map(placement.puts[0].value));
    proposal.set_placement_epoch(map.epoch);
    NEARCUT_ASSIGN_OR_RETURN(PlannedWrite write, plan_attempt_opening(current, key, proposal));
    std::ranges::copy(placement.conditions, std::back_inserter(write.transaction.conditions));
    std::ranges::copy(placement.puts, std::back_inserter(write.transaction.puts));
    if (!current.ingests.contains(key)) {
      NEARCUT_RETURN_IF_ERROR(limits_.check_owner_quota(current, proposal, write.transaction));
    }
    NEARCUT_RETURN_IF_ERROR(capacity_.check_transaction(
        write.transaction,
        proposal.change().is_append() ? CatalogGrowth::append : CatalogGrowth::ordinary));
    return write;
  };
  NEARCUT_ASSIGN_OR_RETURN(
      const std::string generation,
      catalog_.commit_write(get_write_log_key(ResourceKind::dataset, name), token, plan_opening));
  const auto snapshot = catalog_.get_snapshot();
  NEARCUT_ASSIGN_OR_RETURN(const IngestRecord ingest,
                           find_permitted_ingest(*snapshot, generation, user));
  NEARCUT_RETURN_IF_ERROR(send_metadata(
      *snapshot->placement, plan_attempt(ingest.version().uuid(), generation), record.latest()));
  IngestState state = describe_ingest(ingest);
  state.set_is_joined(generation != proposal.extent().generation());
  return state;
}

Result<IngestState> IngestOpener::renew_attempt(const std::string& generation,
                                                const User& user) const {
  IngestRecord ingest;
  const auto renew_if_due = [&](const DataSnapshot& snapshot) -> Result<Transaction> {
    NEARCUT_ASSIGN_OR_RETURN(ingest, find_permitted_ingest(snapshot, generation, user));
    // The previous renewal may be from a gateway whose clock is ahead.
    if (std::abs(get_record_time() - ingest.renewal_time()) < renewal_interval_seconds_) {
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
