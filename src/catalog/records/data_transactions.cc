#include "catalog/records/data_transactions.h"

#include "base/hash.h"
#include "catalog/records/dataset_codec.h"
#include "catalog/records/dataset_versions.h"
#include "catalog/records/saved_datasets.h"
#include "catalog/records/stored_bytes.h"
#include "grid/axis_kind.h"
#include "grid/swath/granule_page.h"
#include "grid/time_segments.h"

namespace nearcut {
namespace {

constexpr std::size_t kRecordIdBytes = 12;

ExtentRecord convert_to_record(const TimeExtent& extent) {
  ExtentRecord record;
  record.set_time_begin(extent.time.begin);
  record.set_time_end(extent.time.end);
  record.set_generation(extent.generation);
  return record;
}

/// Of a swath, counts only the pixels of the steps that are not omitted.
std::uint64_t count_uncompressed_bytes(const Dataset& dataset) {
  const Grid& grid = dataset.grid;
  const std::uint64_t cell_count =
      is_swath(dataset)
          ? count_swath_pixels(dataset)
          : get_step_count(dataset) * grid.level->size() * grid.lat->size() * grid.lon->size();
  std::uint64_t byte_count = 0;
  for (const DatasetVariable& variable : dataset.variables) {
    byte_count += cell_count * get_element_bytes(variable.stored_type);
  }
  return byte_count;
}

void summarize_dataset(const Dataset& dataset, VersionRecord& version) {
  version.set_name(dataset.name);
  version.set_uuid(dataset.uuid);
  version.set_version(dataset.version);
  const Grid& grid = dataset.grid;
  for (const auto& axis : {grid.time, grid.level, grid.lat, grid.lon}) {
    const std::int64_t size = axis == grid.time ? get_step_count(dataset) : axis->size();
    version.add_shape(axis->is_dimension && (axis == grid.time || !is_swath(dataset)) ? size : 0);
    if (!has_kind(*grid.time, AxisKind::time) || !has_kind(*grid.lon, AxisKind::lon)) {
      version.add_axis_names(axis->name);
    }
  }
  if (dataset.provenance) {
    const std::vector<std::string>& names = dataset.provenance->input_names;
    version.mutable_input_names()->Add(names.begin(), names.end());
  }
  for (const DatasetVariable& variable : dataset.variables) {
    version.add_variable_names(variable.name);
  }
  version.set_uncompressed_bytes(count_uncompressed_bytes(dataset));
}

/// `base` has the pages of the steps that `dataset` omits.
IngestPlan plan_version(const Dataset& dataset, const TimeExtent& upload,
                        const VersionRecord& base) {
  IngestPlan plan;
  *plan.record.mutable_extent() = convert_to_record(upload);
  VersionRecord& version = *plan.record.mutable_version();
  summarize_dataset(dataset, version);
  version.set_generation(upload.generation);
  plan.blobs = split_dataset_into_blobs(dataset);
  version.add_blob_ids(compute_sha256(as_byte_span(plan.blobs.front())));
  for (int index = 1; index <= dataset.omitted_step_count / kTimeStepsPerPage; ++index) {
    version.add_blob_ids(base.blob_ids(index));
  }
  for (const std::string& blob : std::span(plan.blobs).subspan(1)) {
    version.add_blob_ids(compute_sha256(as_byte_span(blob)));
  }
  return plan;
}

}  // namespace

std::string generate_record_id() { return generate_random_hex(kRecordIdBytes); }

std::string get_version_owner(const DatasetRecord& record, std::int64_t version) {
  std::string owner;
  for (const DatasetRecord::Ownership& ownership : record.owners()) {
    if (ownership.first_version() <= version) {
      owner = ownership.user();
    }
  }
  return owner;
}

void set_latest_version(DatasetRecord& record, const VersionRecord& version,
                        const std::string& owner, std::int64_t now) {
  *record.mutable_latest() = version;
  record.mutable_latest()->set_commit_time(now);
  record.set_last_version(version.version());
  if (get_version_owner(record, version.version()) != owner) {
    DatasetRecord::Ownership& ownership = *record.add_owners();
    ownership.set_first_version(version.version());
    ownership.set_user(owner);
  }
}

Transaction build_dataset_transaction(const DataSnapshot& snapshot, std::string_view name,
                                      const DatasetRecord& record, const Retirement& retirement) {
  const std::string key = get_dataset_key(name);
  Transaction transaction{.conditions = {snapshot.require_unchanged(key)}};
  if (const DatasetRecord& previous = snapshot.get_dataset(name);
      previous.has_latest() && previous.latest().version() != record.latest().version()) {
    VersionRecord retired = previous.latest();
    retired.set_retirement_time(retirement.time);
    retired.set_is_extended(retirement.is_extended);
    transaction.puts.push_back({get_retired_version_key(retired), retired.SerializeAsString()});
  }
  transaction.puts.push_back({key, record.SerializeAsString()});
  return transaction;
}

TimeExtent get_upload_extent(const IngestRecord& ingest, const Dataset& dataset) {
  const ExtentRecord& record = ingest.extent();
  TimeExtent extent{{record.time_begin(), record.time_end()}, record.generation()};
  for (const DatasetVariable& variable : dataset.variables) {
    extent.stored_types.emplace_back(variable.stored_type);
  }
  for (const std::size_t index : ingest.change().kept_variable_indices()) {
    extent.stored_types[index].reset();
  }
  return extent;
}

IngestPlan plan_ingest_attempt(const Dataset& dataset) {
  return plan_version(dataset, dataset.extents.back(), {});
}

IngestPlan plan_change_attempt(const VersionRecord& base_record, const Dataset& base,
                               const DatasetChange& change, const std::string& generation) {
  SplicedDataset spliced = splice_dataset(base, change, generation);
  spliced.dataset.version = base_record.version() + 1;
  IngestPlan plan = plan_version(spliced.dataset, {spliced.upload_time, generation}, base_record);
  if (is_swath(base) && base.omitted_step_count > 0) {
    plan.record.mutable_version()->set_uncompressed_bytes(
        base_record.uncompressed_bytes() + count_uncompressed_bytes(spliced.dataset) -
        count_uncompressed_bytes(base));
  }
  IngestRecord::Change& record = *plan.record.mutable_change();
  record.set_first_time_index(spliced.first_time_index);
  record.set_discards_data(spliced.discards_data);
  record.set_is_append(spliced.is_append);
  for (const IndexRange steps : spliced.uploaded_steps) {
    record.add_uploaded_step_edges(steps.begin);
    record.add_uploaded_step_edges(steps.end);
  }
  for (std::size_t index = 0; change.source && index < change.source->variables.size(); ++index) {
    if (!find_stored_type(*change.source, change.source->extents.back(), index)) {
      record.add_kept_variable_indices(index);
    }
  }
  plan.record.mutable_version()->set_has_all_variables(base_record.has_all_variables());
  if (spliced.is_append) {
    record_append(base_record, spliced.has_corrected_bounds, *plan.record.mutable_version());
  }
  return plan;
}

std::int64_t find_committed_version(const DataSnapshot& snapshot, std::string_view generation) {
  std::int64_t number = 0;
  // A commit ends its attempt, so an open one needs no search.
  if (!snapshot.find_ingest(generation)) {
    std::ignore = snapshot.search_versions(generation, [&](const VersionRecord& version) {
      number = number == 0 && version.generation() == generation ? version.version() : number;
      return Status{};
    });
  }
  return number;
}

tl::unexpected<Error> make_changed_dataset_error(std::string_view name, std::int64_t base_version) {
  return make_error(ErrorCode::failed_precondition,
                    "dataset '{}' was changed or deleted after version {}, on which this ingest is "
                    "based; repeat the ingest",
                    name, base_version);
}

Status check_ingest_base(const DataSnapshot& snapshot, const IngestRecord& ingest) {
  const VersionRecord& version = ingest.version();
  const DatasetRecord& dataset = snapshot.get_dataset(version.name());
  // Such an append was begun by a release whose commit compacted in another way.
  const bool is_outdated = ingest.extent().time_begin() > 0 && !ingest.has_change();
  if (is_outdated || dataset.last_version() + 1 != version.version() ||
      (ingest.has_change() && dataset.latest().uuid() != version.uuid())) {
    return make_changed_dataset_error(version.name(), version.version() - 1);
  }
  if (dataset.abort_count() != ingest.abort_count()) {
    return make_error(
        ErrorCode::failed_precondition,
        "the ingests of dataset '{}' were aborted, or it was deleted; repeat the ingest",
        version.name());
  }
  return {};
}

Result<PlannedWrite> plan_attempt_opening(const DataSnapshot& snapshot, const std::string& key,
                                          const IngestRecord& proposal) {
  NEARCUT_RETURN_IF_ERROR(check_ingest_base(snapshot, proposal));
  const auto open = snapshot.ingests.find(key);
  const bool is_joined = open != snapshot.ingests.end();
  IngestRecord ingest = is_joined ? open->second : proposal;
  PlannedWrite write{{.conditions = {snapshot.require_unchanged(key)}},
                     ingest.extent().generation(),
                     /*has_own_precondition=*/is_joined};
  if (!is_joined || ingest.renewal_time() < proposal.renewal_time()) {
    ingest.set_renewal_time(proposal.renewal_time());
    write.transaction.puts.push_back({key, ingest.SerializeAsString()});
  }
  return write;
}

Result<Transaction> build_commit_transaction(const DataSnapshot& snapshot,
                                             std::string_view generation,
                                             std::int64_t verified_epoch, std::int64_t now) {
  if (find_committed_version(snapshot, generation) != 0 ||
      snapshot.placement->epoch != verified_epoch) {
    return Transaction{};
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto entry, snapshot.find_ingest(generation));
  const auto& [key, ingest] = entry;
  NEARCUT_RETURN_IF_ERROR(check_ingest_base(snapshot, ingest));
  const VersionRecord& version = ingest.version();
  DatasetRecord record = snapshot.get_dataset(version.name());
  const std::string owner = get_ingest_owner(snapshot, ingest);
  restrict_saved_dataset(version, owner, record);
  set_latest_version(record, version, owner, now);
  Transaction transaction = build_dataset_transaction(
      snapshot, version.name(), record, {now, /*is_extended=*/ingest.change().is_append()});
  transaction.conditions.push_back(snapshot.require_unchanged(get_placement_key()));
  transaction.conditions.push_back(snapshot.require_unchanged(key));
  transaction.deleted_keys.push_back(key);
  return transaction;
}

}  // namespace nearcut
