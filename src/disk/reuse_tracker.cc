#include "disk/reuse_tracker.h"

#include <fcntl.h>

#include <algorithm>

#include "memory/block_pool.h"

namespace nearcut {

void ReuseTracker::record_read(const std::string& path, IndexRange bytes) {
  const auto overlaps_read = [&](const FileRange& range) {
    return !intersect_ranges(range.bytes, bytes).empty() && range.path == path;
  };
  const std::lock_guard lock(mutex_);
  if (const auto reused = std::ranges::find_if(reused_ranges_, overlaps_read);
      reused != reused_ranges_.end()) {
    reused_bytes_ -= reused->bytes.size();
    reused_ranges_.splice(reused_ranges_.begin(), reused_ranges_, reused);
  } else if (const auto earlier = std::ranges::find_if(new_ranges_, overlaps_read);
             earlier != new_ranges_.end()) {
    reused_ranges_.splice(reused_ranges_.begin(), new_ranges_, earlier);
  } else {
    new_ranges_.push_front({path, bytes});
    new_ranges_.resize(std::min(new_ranges_.size(), kMaxRangeCount));
    return;
  }
  IndexRange& merged = reused_ranges_.front().bytes;
  merged = {std::min(merged.begin, bytes.begin), std::max(merged.end, bytes.end)};
  reused_bytes_ += merged.size();
  while (reused_bytes_ > kMaxReusedBytes || reused_ranges_.size() > kMaxRangeCount) {
    reused_bytes_ -= reused_ranges_.back().bytes.size();
    reused_ranges_.pop_back();
  }
}

std::vector<FileRange> ReuseTracker::list_reused_ranges() const {
  const std::lock_guard lock(mutex_);
  return {reused_ranges_.begin(), reused_ranges_.end()};
}

void touch_cached_ranges(const std::vector<FileRange>& ranges) {
  constexpr std::int64_t kBufferBytes = 128 * kKibibyte;
  const Block buffer(kBufferBytes);
  for (const auto& [path, bytes] : ranges) {
    const std::optional<Result<File>> file = File::open_if_cached(path, O_RDONLY | O_NONBLOCK);
    if (!file || !*file || !is_range_cached(**file, bytes)) {
      continue;
    }
    disable_implicit_io(**file);
    for (std::int64_t offset = bytes.begin; offset < bytes.end; offset += kBufferBytes) {
      std::ignore = (*file)->read_at(
          offset, buffer.get_bytes().first(std::min(kBufferBytes, bytes.end - offset)));
    }
  }
}

}  // namespace nearcut
