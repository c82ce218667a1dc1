#include "catalog/data_transactions.h"

#include "base/hash.h"
#include "catalog/dataset_codec.h"

namespace nearcut {
namespace {

ExtentRecord convert_to_record(const TimeExtent& extent) {
  ExtentRecord record;
  record.set_time_begin(extent.time.begin);
  record.set_time_end(extent.time.end);
  record.set_generation(extent.generation);
  return record;
}

/// Gives the segment that the last extent fills one extent, and returns the earlier extents in it.
std::vector<TimeExtent> compact_extents(Dataset& dataset) {
  const TimeExtent appended = dataset.extents.back();
  const std::int64_t length = dataset.layout.segment_shape.time;
  const std::int64_t segment_begin = appended.time.begin / length * length;
  const IndexRange segment{segment_begin, segment_begin + length};
  if (appended.time.begin == segment.begin || appended.time.end < segment.end) {
    return {};
  }
  dataset.extents.pop_back();
  std::vector<TimeExtent> tails;
  for (TimeExtent& extent : dataset.extents) {
    if (extent.time.end > segment.begin) {
      tails.push_back({intersect_ranges(extent.time, segment), extent.generation});
      extent.time.end = segment.begin;
    }
  }
  dataset.extents.push_back({segment, appended.generation + "-compacted"});
  dataset.extents.push_back({{segment.end, appended.time.end}, appended.generation});
  std::erase_if(dataset.extents, [](const TimeExtent& extent) { return extent.time.empty(); });
  return tails;
}

void summarize_dataset(const Dataset& dataset, VersionRecord& version) {
  version.set_name(dataset.name);
  version.set_uuid(dataset.uuid);
  version.set_version(dataset.version);
  const Grid& grid = dataset.grid;
  std::uint64_t cell_count = 1;
  for (const auto& axis : {grid.time, grid.level, grid.lat, grid.lon}) {
    const std::int64_t size = axis == grid.time ? get_step_count(dataset) : axis->size();
    version.add_shape(axis->is_dimension ? size : 0);
    cell_count *= size;
  }
  for (const DatasetVariable& variable : dataset.variables) {
    version.add_variable_names(variable.name);
    version.set_uncompressed_bytes(version.uncompressed_bytes() +
                                   cell_count * get_element_bytes(variable.stored_type));
  }
}

/// Makes `next`, which is null for a deletion, the latest version of dataset `name`.
Transaction replace_latest_version(const DataSnapshot& snapshot, std::string_view name,
                                   const VersionRecord* next, std::int64_t now) {
  const std::string key = get_dataset_key(name);
  Transaction transaction{.conditions = {snapshot.require_unchanged(key)}};
  DatasetRecord dataset = snapshot.get_dataset(name);
  if (dataset.has_latest()) {
    VersionRecord& retired = *dataset.mutable_latest();
    retired.set_retirement_time(now);
    transaction.puts.push_back({get_retired_version_key(retired), retired.SerializeAsString()});
    dataset.clear_latest();
  }
  if (next != nullptr) {
    *dataset.mutable_latest() = *next;
    dataset.mutable_latest()->set_commit_time(now);
    dataset.set_last_version(next->version());
  }
  transaction.puts.push_back({key, dataset.SerializeAsString()});
  return transaction;
}

}  // namespace

TimeExtent convert_to_extent(const ExtentRecord& record) {
  return {{record.time_begin(), record.time_end()}, record.generation()};
}

IngestPlan plan_ingest_attempt(Dataset dataset, const VersionRecord& base) {
  IngestPlan plan;
  *plan.record.mutable_extent() = convert_to_record(dataset.extents.back());
  for (const TimeExtent& tail : compact_extents(dataset)) {
    *plan.record.add_tail_extents() = convert_to_record(tail);
  }
  VersionRecord& version = *plan.record.mutable_version();
  summarize_dataset(dataset, version);
  version.set_generation(plan.record.extent().generation());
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

const VersionRecord* find_committed_version(const DataSnapshot& snapshot,
                                            std::string_view generation) {
  for (const VersionRecord* version : snapshot.list_versions()) {
    if (version->generation() == generation) {
      return version;
    }
  }
  return nullptr;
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
  const bool is_append = ingest.extent().time_begin() > 0;
  if (dataset.last_version() + 1 != version.version() ||
      (is_append && dataset.latest().uuid() != version.uuid())) {
    return make_changed_dataset_error(version.name(), version.version() - 1);
  }
  return {};
}

Result<Transaction> build_commit_transaction(const DataSnapshot& snapshot,
                                             std::string_view generation,
                                             std::int64_t verified_epoch, std::int64_t now) {
  if (find_committed_version(snapshot, generation) != nullptr ||
      snapshot.placement->epoch != verified_epoch) {
    return Transaction{};
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto entry, snapshot.find_ingest(generation));
  const auto& [key, ingest] = entry;
  NEARCUT_RETURN_IF_ERROR(check_ingest_base(snapshot, ingest));
  Transaction transaction =
      replace_latest_version(snapshot, ingest.version().name(), &ingest.version(), now);
  transaction.conditions.push_back(snapshot.require_unchanged(get_placement_key()));
  transaction.conditions.push_back(snapshot.require_unchanged(key));
  transaction.deleted_keys.push_back(key);
  return transaction;
}

Transaction build_deletion_transaction(const DataSnapshot& snapshot, std::string_view name,
                                       std::int64_t now) {
  return snapshot.get_dataset(name).has_latest()
             ? replace_latest_version(snapshot, name, nullptr, now)
             : Transaction{};
}

}  // namespace nearcut
