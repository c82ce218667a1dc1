#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <limits>
#include <memory>

#include "base/result.h"
#include "disk/disk_client.h"
#include "disk/page_cache.h"

namespace nearcut {

/// A read or a write makes a few system calls and moves at most kDiskPieceBytes. A sync waits for
/// any amount of writeback.
enum class DiskAccess : std::uint8_t { read, write, sync };

/// Reads parts of a file into the page cache, with one operation per `max_operation_bytes`.
struct CacheLoad {
  std::shared_ptr<const File> file;
  /// A result of coalesce_ranges().
  ByteRanges ranges;
  std::int64_t max_operation_bytes = 0;
  /// True if the file supports is_range_cached().
  bool can_query_cache = false;
  /// A range that reaches this offset is read with load_huge_page() where it is aligned.
  std::int64_t huge_page_end_offset = std::numeric_limits<std::int64_t>::max();
};

/// Has either a `function` or a `load`.
struct DiskRequest {
  DiskAccess access = DiskAccess::read;
  DiskClient client = get_thread_disk_client();
  /// Owns everything that it uses, because it can outlive its caller and the disk.
  std::function<Status()> function;
  /// What `function` reads from the device, if that is known.
  std::int64_t function_bytes = 0;
  CacheLoad load;
  /// Unless empty, the request is dropped while one with an equal key waits or runs.
  std::string deduplication_key;
  /// A probe does not wait for other requests. A queue runs one at a time.
  bool is_probe = false;

  /// These are valid once RequestQueue::wait_for_request() has returned true.
  Status status;
  int error_number = 0;
  /// The sum of the ticks during which it ran since its last operation ended.
  std::chrono::milliseconds running_time{};

  /// These belong to the IoScheduler.
  std::int64_t next_load_offset = 0;
  int running_operation_count = 0;

  bool is_finished = false;
  std::condition_variable finished;
};

}  // namespace nearcut
