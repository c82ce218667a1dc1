#include "storage/shard_cache.h"

namespace nearcut {

std::size_t ShardCache::Entry::get_memory_bytes() const {
  return ShardFile::kOverheadBytes + file->get_metadata().get_memory_bytes();
}

Result<std::shared_ptr<const ShardFile>> ShardCache::open_file(Disk& disk, const std::string& path,
                                                               std::int64_t prefix_bytes) {
  // If the file changes after this, the version is outdated and the next call opens it again.
  const Result<FileVersion> version = find_file_version(disk, path);
  if (!version) {
    evict_files(path);
    return tl::make_unexpected(version.error());
  }
  if (auto cached_file = find_file(path, *version)) {
    return cached_file;
  }
  NEARCUT_ASSIGN_OR_RETURN(DiskFile file, DiskFile::open(disk, path));
  auto shard = ShardFile::open(std::move(file), read_meter_, prefix_bytes);
  if (!shard) {
    return make_error(shard.error().code, "'{}': {}", path, shard.error().message);
  }
  insert_entry({path, *version, *shard});
  // Concurrent callers get one object, so that the disk can merge their loads.
  auto cached_file = find_file(path, *version);
  return cached_file ? std::move(cached_file) : *std::move(shard);
}

bool ShardCache::contains_file(std::string_view path) {
  const std::lock_guard lock(mutex_);
  return entries_by_path_.contains(path);
}

void ShardCache::evict_files(std::string_view path_prefix) {
  const std::lock_guard lock(mutex_);
  auto match = entries_by_path_.lower_bound(path_prefix);
  while (match != entries_by_path_.end() && match->first.starts_with(path_prefix)) {
    erase_entry((match++)->second);
  }
}

std::shared_ptr<const ShardFile> ShardCache::find_file(std::string_view path,
                                                       const FileVersion& version) {
  const std::lock_guard lock(mutex_);
  const auto match = entries_by_path_.find(path);
  if (match == entries_by_path_.end()) {
    return nullptr;
  }
  if (match->second->version != version) {
    erase_entry(match->second);
    return nullptr;
  }
  entries_.splice(entries_.end(), entries_, match->second);
  return match->second->file;
}

void ShardCache::insert_entry(Entry entry) {
  const std::lock_guard lock(mutex_);
  if (entry.get_memory_bytes() > limit_bytes_ || entries_by_path_.contains(entry.path)) {
    return;
  }
  cached_bytes_ += entry.get_memory_bytes();
  const auto inserted = entries_.insert(entries_.end(), std::move(entry));
  entries_by_path_.emplace(inserted->path, inserted);
  while (cached_bytes_ > limit_bytes_ || entries_.size() > max_file_count_) {
    erase_entry(entries_.begin());
  }
}

void ShardCache::erase_entry(std::list<Entry>::iterator entry) {
  cached_bytes_ -= entry->get_memory_bytes();
  entries_by_path_.erase(entry->path);
  entries_.erase(entry);
}

}  // namespace nearcut
