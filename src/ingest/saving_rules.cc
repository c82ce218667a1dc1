#include "ingest/saving_rules.h"

#include <algorithm>

#include "catalog/records/dataset_changes.h"
#include "catalog/records/detached_jobs.h"
#include "catalog/records/saved_datasets.h"
#include "catalog/records/users.h"

namespace nearcut {
namespace {

Status check_prefix(const CatalogCache& cache, const std::string& name, const User& user) {
  if (user.has_role(Role::admin) || name.starts_with(user.name + ".") || is_job_result_name(name)) {
    return {};
  }
  for (std::size_t end = name.find('.'); end != std::string::npos; end = name.find('.', end + 1)) {
    if (const std::string prefix = name.substr(0, end); cache.find_entry(get_user_key(prefix))) {
      return make_error(ErrorCode::permission_denied,
                        "saved datasets whose names begin with '{0}.' are reserved for user '{0}'",
                        prefix);
    }
  }
  return {};
}

/// A save would discard the ingested version, and reset the name's access list. That list also
/// governs the retired versions and, even after a purge, the results computed from them.
bool is_ingested_name(const DataSnapshot& snapshot, const std::string& name) {
  const DatasetRecord& record = snapshot.get_dataset(name);
  if (record.has_latest()) {
    return !is_saved_version(record.latest());
  }
  const auto is_saved = [](const VersionRecord* version) { return is_saved_version(*version); };
  return (record.last_version() > 0 && !record.has_saved_versions()) ||
         !std::ranges::all_of(list_readable_versions(snapshot, name), is_saved);
}

}  // namespace

Status check_saving_rules(const DataSnapshot& snapshot, const CatalogCache& cache,
                          const BeginIngestRequest& request, const Dataset& dataset, bool is_change,
                          bool is_job, const User& user) {
  const DatasetRecord& record = snapshot.get_dataset(dataset.name);
  if (!is_job && is_change && is_saved_version(record.latest())) {
    return make_saved_change_error(dataset.name);
  }
  if (!is_job) {
    return dataset.provenance || request.lifetime_seconds() != 0
               ? make_error(ErrorCode::invalid_argument,
                            "only a job can give dataset '{}' a provenance or a lifetime",
                            dataset.name)
               : Status();
  }
  if (is_ingested_name(snapshot, dataset.name)) {
    return make_error(ErrorCode::already_exists,
                      "the name '{}' is that of ingested data, which a saved result cannot "
                      "replace, even after a deletion; choose another name",
                      dataset.name);
  }
  if (record.has_latest() && !request.may_discard_data()) {
    return make_error(ErrorCode::already_exists,
                      "dataset '{}' already exists; choose another name, or replace it with "
                      "--replace, replace=True in Python, or \"replace\": true over HTTP",
                      dataset.name);
  }
  return record.has_latest() ? Status() : check_prefix(cache, dataset.name, user);
}

}  // namespace nearcut
