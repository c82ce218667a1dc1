#include "replica/version_resolver.h"

#include <algorithm>

#include "base/text.h"
#include "catalog/records/dataset_codec.h"
#include "catalog/records/dataset_splice.h"
#include "catalog/records/dataset_validation.h"
#include "catalog/records/dataset_versions.h"

namespace nearcut {
namespace {

/// The cache takes this fraction of the node's memory, out of its fixed overhead.
constexpr std::size_t kCacheMemoryDivisor = 64;
constexpr std::size_t kMaxListedDatasetCount = 20;

}  // namespace

std::int64_t get_last_time_index(const VersionRecord& record) {
  return std::max<std::int64_t>(record.shape(0) - 1, 0);
}

tl::unexpected<Error> make_unknown_dataset_error(const DataSnapshot& snapshot,
                                                 const std::string& name) {
  std::vector<std::string> names;
  snapshot.visit_datasets([&](const DatasetRecord& dataset) {
    if (dataset.has_latest() && dataset.allowed_users().empty()) {
      names.push_back(dataset.latest().name());
    }
    return names.size() <= kMaxListedDatasetCount;
  });
  if (names.size() > kMaxListedDatasetCount) {
    names.resize(kMaxListedDatasetCount);
    names.emplace_back("...");
  }
  return make_error(ErrorCode::not_found, "unknown dataset '{}'; valid datasets: {}", name,
                    names.empty() ? "none" : join_names(names));
}

Result<VersionRecord> VersionResolver::find_version(const std::string& name,
                                                    std::optional<std::int64_t> version) {
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(name));
  NEARCUT_RETURN_IF_ERROR(lease_.confirm_catalog());
  // Another gateway may have pinned a version that is committed, but not published yet.
  if (version > catalog_.get_snapshot()->get_dataset(name).last_version() &&
      !catalog_cache_.refresh_quickly()) {
    return make_error(ErrorCode::unavailable,
                      "this gateway lacks version {} of dataset '{}', and cannot reach etcd",
                      *version, name);
  }
  const auto snapshot = catalog_.get_snapshot();
  const DatasetRecord& record = snapshot->get_dataset(name);
  if (!version && record.has_latest()) {
    return record.latest();
  }
  if (!version || record.last_version() == 0) {
    return make_unknown_dataset_error(*snapshot, name);
  }
  NEARCUT_ASSIGN_OR_RETURN(ReadableVersion readable,
                           find_readable_version(*snapshot, name, *version));
  return std::move(readable.record);
}

Result<VersionRecord> VersionResolver::find_queried_version(const std::string& name,
                                                            std::optional<std::int64_t> version) {
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord record, find_version(name, version));
  return version ? select_longest_lived_record(*catalog_.get_snapshot(), record) : record;
}

bool VersionResolver::has_append_only_history(const VersionRecord& record) const {
  if (record.retained_versions().empty()) {
    return get_first_prefix_version(record) == 1;
  }
  const auto oldest =
      find_readable_version(*catalog_.get_snapshot(), record.name(), record.retained_versions(0));
  return oldest && get_first_prefix_version(oldest->record) == 1;
}

Result<std::int64_t> VersionResolver::resolve_tag(const std::string& name, const std::string& tag,
                                                  const User& user) {
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(name));
  NEARCUT_RETURN_IF_ERROR(lease_.confirm_catalog());
  const auto snapshot = catalog_.get_snapshot();
  NEARCUT_RETURN_IF_ERROR(check_dataset_access(*snapshot, name, user));
  if (snapshot->get_dataset(name).last_version() == 0) {
    return make_unknown_dataset_error(*snapshot, name);
  }
  return find_tagged_version(*snapshot, name, tag);
}

Result<std::shared_ptr<const Dataset>> VersionResolver::load_version(const VersionRecord& record,
                                                                     std::int64_t time_index) {
  return running_loads_.run_or_join({record.generation(), time_index}, [&] {
    const std::shared_ptr<const Dataset> cached = find_cached_version(record, time_index);
    return cached ? cached : read_version(record, time_index);
  });
}

VersionResolver::LoadResult VersionResolver::read_version(const VersionRecord& record,
                                                          std::int64_t time_index) {
  const auto blobs = load_suffix_blobs(record.blob_ids_size(), time_index, [&](std::int64_t index) {
    return blobs_.load_blob(record.blob_ids(static_cast<int>(index)));
  });
  if (!blobs) {
    return make_error(blobs.error().code,
                      "the metadata of dataset '{}', and with it every segment, is unreadable: {}",
                      record.name(), blobs.error().message);
  }
  NEARCUT_ASSIGN_OR_RETURN(Dataset assembled,
                           assemble_dataset_from_blobs(record.name(), record.version(), *blobs));
  if (record.is_prefix()) {
    truncate_dataset(assembled, record.shape(0));
  }
  auto dataset = std::make_shared<const Dataset>(std::move(assembled));
  std::size_t blob_bytes = 0;
  for (const std::string& blob : *blobs) {
    blob_bytes += blob.size();
  }
  // Vectors and small allocations take up to three times the encoded size.
  add_to_cache({{record.generation(), time_index}, 3 * blob_bytes, dataset});
  return dataset;
}

Result<std::shared_ptr<const Dataset>> VersionResolver::load_suffix(const VersionRecord& record) {
  return load_version(record, get_last_time_index(record));
}

std::shared_ptr<const Dataset> VersionResolver::find_cached_version(const VersionRecord& record,
                                                                    std::int64_t time_index) {
  const CacheKey key{record.generation(), time_index};
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(cache_, key, &CacheEntry::key);
  if (entry == cache_.end()) {
    return nullptr;
  }
  cache_.splice(cache_.begin(), cache_, entry);
  return entry->dataset;
}

void VersionResolver::add_to_cache(CacheEntry entry) {
  const std::lock_guard lock(mutex_);
  std::size_t total_bytes = entry.byte_count;
  cache_.remove_if([&](const CacheEntry& older) {
    if (older.key == entry.key) {
      return true;
    }
    total_bytes += older.byte_count;
    return total_bytes > node_memory_bytes_ / kCacheMemoryDivisor;
  });
  cache_.push_front(std::move(entry));
}

}  // namespace nearcut
