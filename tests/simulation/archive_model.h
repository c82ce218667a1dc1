#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "plan/query_plan.h"
#include "simulation/event_queue.h"

namespace nearcut::simulation {

// An archive has the layout of the 0.1-degree dataset, in days and degrees.
inline constexpr std::int64_t kTileDegrees = 60;
inline constexpr std::int64_t kBytesPerSquareDegree = 300;

/// Consecutive time steps of one chunk position. Consecutive ids are adjacent on the disk.
struct StoredBlock {
  std::uint64_t id = 0;
  double byte_count = 0;
};

/// The input of a time mean, which has a result segment per tile and a task per input segment.
struct ArchiveBox {
  IndexRange days;
  IndexRange lat;
  IndexRange lon;
  /// The days of one task.
  std::int64_t segment_days = 64;
  /// The consecutive tasks of a tile that have one scan key.
  std::int64_t tasks_per_run = 1;
  /// The mean of the stored bytes that are read per selected byte.
  double stored_ratio = 0.2;

  [[nodiscard]] std::int64_t get_tile_count() const;
  [[nodiscard]] std::int64_t get_tiles_per_row() const;
  [[nodiscard]] std::int64_t get_tasks_per_tile() const;
  [[nodiscard]] std::uint64_t get_selected_bytes() const;
  /// These two are as in ChainProfile.
  [[nodiscard]] std::uint64_t get_scan_bytes() const;
  [[nodiscard]] std::uint64_t get_segment_chunk_bytes() const;
  [[nodiscard]] SegmentPosition locate_segment(TaskId task) const;
  [[nodiscard]] SegmentPosition locate_run(TaskId task) const;
  [[nodiscard]] ArchiveBox get_task_box(TaskId task) const;
  /// Returns what the task reads in step `step_index`. A run has `step_count` blocks in time.
  [[nodiscard]] std::vector<StoredBlock> list_blocks(TaskId task, std::int64_t step_index,
                                                     std::int64_t step_count) const;
};

/// The page cache of a disk with a cost per request. It evicts the oldest block.
class PageCache {
 public:
  PageCache(double limit_bytes, Time request_time)
      : limit_bytes_(limit_bytes), request_time_(request_time) {}

  /// Returns the time at which all `blocks` are in memory. Adjacent misses are one request.
  [[nodiscard]] Time read_blocks(const std::vector<StoredBlock>& blocks, RateLimit& disk, Time now);
  /// Returns the time that requests have cost beyond their transfers.
  [[nodiscard]] Time get_seek_time() const { return seek_time_; }

 private:
  double limit_bytes_;
  Time request_time_;
  Time seek_time_{};
  double used_bytes_ = 0;
  std::deque<StoredBlock> blocks_;
  std::unordered_map<std::uint64_t, Time> ready_times_;
  std::uint64_t last_read_id_ = 0;
};

}  // namespace nearcut::simulation
