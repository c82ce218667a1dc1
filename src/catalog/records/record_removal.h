#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/records/data_catalog.h"
#include "catalog/records/removal.pb.h"

// The transaction that removes an ingest attempt or a retired version also writes a RemovalRecord.
// A storage node keeps every file that no such record has ended, so a catalog that lacks a dataset
// cannot destroy it.

namespace nearcut {

/// Includes the format version. Nodes do not cache these keys.
inline constexpr std::string_view kRemovalPrefix = "removals/v1/";

/// Selects records whose files are no longer needed.
struct RemovalFilter {
  std::function<bool(const IngestRecord&)> is_aborted;
  std::function<bool(const VersionRecord&)> is_expired;
};

using VersionLoader = std::function<Result<std::shared_ptr<const Dataset>>(const VersionRecord&)>;

[[nodiscard]] std::string format_generation_path(std::string_view uuid,
                                                 std::string_view generation);
[[nodiscard]] std::string format_blob_path(std::string_view blob_id);

/// Returns whether an element of RemovalRecord::paths covers `path`: itself, a generation of that
/// dataset, or a generation "G-SUFFIX" that attempt G derived.
[[nodiscard]] bool covers_path(std::string_view removed_path, std::string_view path);

/// Removes selected records of dataset `uuid`, which has `name`, as many as one transaction holds.
/// `load_version` is called only if a version of `uuid` remains.
[[nodiscard]] Result<Transaction> build_removal_transaction(
    const DataSnapshot& snapshot, std::string_view name, const std::string& uuid,
    const RemovalFilter& filter, const VersionLoader& load_version, std::int64_t now);

/// Removes the selected ingest attempts and retired versions of dataset `name`. Needs etcd only if
/// there are any. A uuid whose metadata cannot be loaded does not stop the others.
[[nodiscard]] Status remove_records(DataCatalog& catalog, std::string_view name,
                                    const RemovalFilter& filter, const VersionLoader& load_version);

/// Records an operator's decision to delete files that the catalog does not know.
[[nodiscard]] Status discard_files(EtcdClient& etcd, const std::vector<std::string>& paths);

/// Returns whether discard_files() has stored `entry`. A restore drops such records, because they
/// also cover the files that only the restore makes unknown.
[[nodiscard]] bool is_discard_record(const KeyValue& entry);

/// Deletes the removal records that are over 30 days old. A node that returns after that time
/// reports their files as unknown.
[[nodiscard]] Status prune_removal_records(EtcdClient& etcd, std::int64_t now);

}  // namespace nearcut
