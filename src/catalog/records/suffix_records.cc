#include "catalog/records/suffix_records.h"

#include <algorithm>

#include "catalog/records/dataset_codec.h"
#include "catalog/records/dataset_versions.h"

namespace nearcut {
namespace {

/// Each record takes a deletion and a put, and etcd allows 128 operations and 1.5 MiB.
constexpr std::size_t kMaxRecordCount = 50;
constexpr std::size_t kMaxTransactionBytes = 500'000;
/// Nodes cache the metadata of a record under its generation, which must therefore differ.
constexpr std::string_view kGenerationMarker = "-suffix";

/// `successor` has the blobs of a record that outlasts `version`.
VersionRecord make_suffix_record(const VersionRecord& version, const VersionRecord& successor) {
  VersionRecord suffix;
  suffix.set_name(version.name());
  suffix.set_uuid(version.uuid());
  suffix.set_version(-version.version());
  suffix.set_generation(fmt::format("{}{}", version.generation(), kGenerationMarker));
  suffix.set_retirement_time(version.retirement_time());
  suffix.set_is_extended(true);
  suffix.set_is_prefix(version.is_prefix());
  *suffix.mutable_shape() = version.shape();
  const auto& blob_ids = version.blob_ids();
  const auto last_page = blob_ids.begin() + 1 + (version.shape(0) - 1) / kTimeStepsPerPage;
  const auto first_page =
      std::mismatch(blob_ids.begin() + 1, last_page, successor.blob_ids().begin() + 1,
                    successor.blob_ids().end())
          .first;
  suffix.add_blob_ids(blob_ids[0]);
  suffix.mutable_blob_ids()->Add(first_page, blob_ids.end());
  return suffix;
}

}  // namespace

std::string_view get_attempt_generation(const VersionRecord& record) {
  std::string_view generation = record.generation();
  generation.remove_suffix(is_suffix_record(record) ? kGenerationMarker.size() : 0);
  return generation;
}

Transaction build_suffix_transaction(const DataSnapshot& snapshot, std::string_view name) {
  Transaction transaction;
  std::size_t byte_count = 0;
  for (const VersionRecord* record : snapshot.list_versions(name)) {
    const VersionRecord& version = *record;
    const std::string key = get_retired_version_key(version);
    if (!version.is_extended() || record == &snapshot.get_dataset(name).latest() ||
        is_version_retained(snapshot, version)) {
      continue;
    }
    const VersionRecord successor = select_longest_lived_record(snapshot, version);
    if (successor.generation() == version.generation()) {
      continue;
    }
    const VersionRecord suffix = make_suffix_record(version, successor);
    transaction.conditions.push_back(snapshot.require_unchanged(key));
    transaction.deleted_keys.push_back(key);
    transaction.puts.push_back({get_retired_version_key(suffix), suffix.SerializeAsString()});
    byte_count += transaction.puts.back().value.size();
    if (transaction.puts.size() == kMaxRecordCount || byte_count >= kMaxTransactionBytes) {
      break;
    }
  }
  return transaction;
}

}  // namespace nearcut
