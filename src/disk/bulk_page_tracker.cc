#include "disk/bulk_page_tracker.h"

#include <algorithm>

namespace nearcut {
namespace {

ByteRanges subtract_range(const ByteRanges& ranges, IndexRange removed) {
  ByteRanges remainder;
  for (const IndexRange range : ranges) {
    for (const IndexRange part : {IndexRange{range.begin, std::min(range.end, removed.begin)},
                                  IndexRange{std::max(range.begin, removed.end), range.end}}) {
      if (part.begin < part.end) {
        remainder.push_back(part);
      }
    }
  }
  return remainder;
}

}  // namespace

void BulkPageTracker::set_limit_bytes(std::int64_t limit_bytes) {
  const std::lock_guard lock(mutex_);
  limit_bytes_ = limit_bytes;
}

std::vector<FileRanges> BulkPageTracker::record_bulk_load(const std::string& path,
                                                          const ByteRanges& ranges) {
  if (ranges.back().end <= kMaxHeaderBytes) {
    return {};
  }
  const std::lock_guard lock(mutex_);
  const auto entry = files_by_path_.find(path);
  FileRanges file = entry == files_by_path_.end() ? FileRanges{path} : remove_file(entry->second);
  file.ranges.insert(file.ranges.end(), ranges.begin(), ranges.end());
  coalesce_ranges(file.ranges);
  loaded_bytes_ += count_bytes(file.ranges);
  const auto added = files_.insert(files_.end(), std::move(file));
  files_by_path_.emplace(added->path, added);
  std::vector<FileRanges> evicted_files;
  while (loaded_bytes_ > limit_bytes_ && files_.size() > 1) {
    evicted_files.push_back(remove_file(files_.begin()));
  }
  if (files_.size() > max_file_count_) {
    remove_file(files_.begin());
  }
  return evicted_files;
}

void BulkPageTracker::record_interactive_read(const std::string& path, const ByteRanges& ranges) {
  const std::lock_guard lock(mutex_);
  const auto entry = files_by_path_.find(path);
  if (entry == files_by_path_.end()) {
    return;
  }
  ByteRanges& loaded = entry->second->ranges;
  loaded_bytes_ -= count_bytes(loaded);
  for (const IndexRange range : ranges) {
    loaded = subtract_range(loaded, range);
  }
  loaded_bytes_ += count_bytes(loaded);
}

FileRanges BulkPageTracker::remove_file(std::list<FileRanges>::iterator file) {
  files_by_path_.erase(file->path);
  FileRanges removed = std::move(*file);
  files_.erase(file);
  loaded_bytes_ -= count_bytes(removed.ranges);
  return removed;
}

}  // namespace nearcut
