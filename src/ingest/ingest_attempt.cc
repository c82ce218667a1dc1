#include "ingest/ingest_attempt.h"

#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_changes.h"
#include "catalog/records/dataset_versions.h"

namespace nearcut {

Result<IngestAttempt> load_ingest_attempt(DataCatalog& catalog, VersionResolver& resolver,
                                          const std::string& generation,
                                          std::int64_t min_placement_epoch) {
  auto snapshot = catalog.get_snapshot();
  if (!snapshot->find_ingest(generation) || snapshot->placement->epoch < min_placement_epoch) {
    NEARCUT_ASSIGN_OR_RETURN(snapshot, catalog.read_snapshot());
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto entry, snapshot->find_ingest(generation));
  const IngestRecord& record = entry.second;
  NEARCUT_RETURN_IF_ERROR(check_ingest_base(*snapshot, record));
  NEARCUT_ASSIGN_OR_RETURN(
      auto dataset, resolver.load_version(record.version(), record.change().first_time_index()));
  TimeExtent extent = get_upload_extent(record, *dataset);
  return IngestAttempt{record, std::move(dataset), std::move(extent), std::move(snapshot)};
}

Result<IngestRecord> find_permitted_ingest(const DataSnapshot& snapshot,
                                           std::string_view generation, const User& user) {
  NEARCUT_ASSIGN_OR_RETURN(const auto entry, snapshot.find_ingest(generation));
  const IngestRecord& ingest = entry.second;
  NEARCUT_RETURN_IF_ERROR(check_ingest_base(snapshot, ingest));
  NEARCUT_RETURN_IF_ERROR(
      check_ingest_permission(snapshot, ingest.version().name(),
                              !ingest.has_change() || ingest.change().discards_data(), user));
  return ingest;
}

Status check_ingest_permission(const DataSnapshot& snapshot, const std::string& name,
                               bool discards_data, const User& user) {
  NEARCUT_RETURN_IF_ERROR(check_restriction(snapshot, name, user));
  const DatasetRecord& record = snapshot.get_dataset(name);
  if (!discards_data) {
    return {};
  }
  if (record.has_latest()) {
    return check_version_owner(snapshot, record.latest(), user, "replace");
  }
  // The owner of a deleted dataset could not restore it over the dataset of another user.
  const auto versions = list_readable_versions(snapshot, name);
  if (versions.empty() || get_version_owner(record, versions.back()->version()).empty()) {
    return {};
  }
  return check_version_owner(snapshot, *versions.back(), user,
                             "reuse its name until it has expired, or purge");
}

}  // namespace nearcut
