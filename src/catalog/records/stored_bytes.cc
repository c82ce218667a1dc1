#include "catalog/records/stored_bytes.h"

#include <algorithm>

#include "base/bytes.h"
#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_changes.h"

namespace nearcut {
namespace {

StoredSeries& add_version(const VersionRecord& version, const std::string& owner, bool is_current,
                          StoredSeriesMap& map) {
  StoredSeries& series = map.try_emplace(version.uuid(), version.name(), owner).first->second;
  series.byte_count = std::max(series.byte_count, version.uncompressed_bytes());
  series.is_current |= is_current;
  return series;
}

/// The latest version of `replaced_name` counts as retired.
StoredSeriesMap collect_series(const DataSnapshot& snapshot, std::string_view replaced_name) {
  StoredSeriesMap map;
  snapshot.visit_datasets([&](const DatasetRecord& record) {
    if (const VersionRecord& latest = record.latest(); record.has_latest()) {
      add_version(latest, get_version_owner(record, latest.version()),
                  latest.name() != replaced_name || !latest.tags().empty(), map);
    }
    return true;
  });
  // Unlike get_dataset(), this keeps only one parsed record.
  std::string name;
  DatasetRecord record;
  std::ignore = snapshot.visit_retired_versions("", [&](const VersionRecord& version) {
    if (std::exchange(name, version.name()) != version.name()) {
      const CatalogState::Entry entry = snapshot.state.find_entry(get_dataset_key(name));
      record.ParseFromString(entry ? entry->value : "");
    }
    if (version.version() > record.purged_version()) {
      add_version(version, get_version_owner(record, version.version()), !version.tags().empty(),
                  map);
    }
    return Status{};
  });
  for (const auto& [key, ingest] : snapshot.ingests) {
    if (const VersionRecord& version = ingest.version(); !is_ingest_ended(snapshot, ingest)) {
      StoredSeries& series =
          add_version(version, get_ingest_owner(snapshot, ingest), /*is_current=*/true, map);
      series.pending_bytes += get_upload_bytes(ingest);
    }
  }
  return map;
}

}  // namespace

std::uint64_t get_upload_bytes(const IngestRecord& ingest) {
  const VersionRecord& version = ingest.version();
  const std::int64_t step_count = version.shape_size() > 0 ? version.shape(0) : 0;
  return version.uncompressed_bytes() / std::max<std::int64_t>(step_count, 1) *
         (ingest.extent().time_end() - ingest.extent().time_begin());
}

StoredSeriesMap list_stored_series(const DataSnapshot& snapshot) {
  return collect_series(snapshot, "");
}

std::string get_ingest_owner(const DataSnapshot& snapshot, const IngestRecord& ingest) {
  const DatasetRecord& record = snapshot.get_dataset(ingest.version().name());
  return record.has_latest() ? get_version_owner(record, record.last_version()) : ingest.user();
}

Status check_quota(const DataSnapshot& snapshot, const IngestRecord& proposal,
                   std::uint64_t max_stored_bytes) {
  const VersionRecord& version = proposal.version();
  StoredSeriesMap map = collect_series(snapshot, version.name());
  if (map.contains(version.uuid()) &&
      map.at(version.uuid()).byte_count >= version.uncompressed_bytes()) {
    return {};
  }
  map.erase(version.uuid());
  const std::string owner = get_ingest_owner(snapshot, proposal);
  std::uint64_t current_bytes = 0;
  std::uint64_t retired_bytes = 0;
  for (const auto& [uuid, series] : map) {
    (series.is_current ? current_bytes : retired_bytes) +=
        series.owner == owner ? series.byte_count : 0;
  }
  const std::uint64_t required_bytes = current_bytes + version.uncompressed_bytes();
  const std::string subject = fmt::format(
      "dataset '{}' of {} exceeds the quota max_stored_bytes={} of user '{}'", version.name(),
      format_byte_size(version.uncompressed_bytes()), format_byte_size(max_stored_bytes), owner);
  if (required_bytes > max_stored_bytes) {
    return make_error(ErrorCode::failed_precondition,
                      "{}, whose other datasets and kept results take {}; delete some (see "
                      "`nearcut usage --by dataset`), or ask an administrator for `nearcut user "
                      "update {} --max-stored-bytes SIZE`",
                      subject, format_byte_size(current_bytes), owner);
  }
  if (retired_bytes > 2 * max_stored_bytes - required_bytes) {
    return make_error(ErrorCode::failed_precondition,
                      "{}: with the {} of deleted and replaced versions that can still be "
                      "restored, the total may be at most twice the quota; run `nearcut dataset "
                      "delete NAME --purge` (see `nearcut usage --by dataset`)",
                      subject, format_byte_size(retired_bytes));
  }
  return {};
}

}  // namespace nearcut
