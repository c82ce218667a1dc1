#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "disk/congestion_control.h"
#include "disk/disk_request.h"

namespace nearcut {

/// The function of a request, or one part of its load.
struct DiskOperation {
  std::shared_ptr<DiskRequest> request;
  IndexRange load_range;
  CongestionControl::Clock::time_point start_time;
};

/// Orders the requests of one disk. A state machine without I/O.
///
/// Classes that compete share the disk's time by weight, and interactive requests may run ahead of
/// their share. Within a class, functions come first, because a thread waits for each. Loads follow
/// in start-time fair order between users, one file at a time and by ascending offset.
class IoScheduler {
 public:
  using Time = CongestionControl::Clock::time_point;

  /// Bounds the memory and the descriptors of requests for which nobody waits.
  static constexpr std::size_t kMaxPrefetchCount = 256;

  /// Only a queue of reads has congestion control, since writes end in the page cache.
  explicit IoScheduler(std::size_t max_running_count)
      : max_running_count_(max_running_count), congestion_(max_running_count) {}

  /// Returns `request`, or an earlier load of the same file and class that now includes it.
  std::shared_ptr<DiskRequest> add_request(std::shared_ptr<DiskRequest> request, Time now);
  /// Discards a function that has not started. A load remains, since it may be shared.
  void remove_request(const std::shared_ptr<DiskRequest>& request);

  /// Returns the time from which start_operation() succeeds, or nothing if another call must
  /// precede that.
  [[nodiscard]] std::optional<Time> get_next_start_time() const;
  [[nodiscard]] std::optional<DiskOperation> start_operation(Time now);
  /// Returns true if the request has finished. `loaded_bytes` were not cached before.
  bool finish_operation(const DiskOperation& operation, std::int64_t loaded_bytes, Time now);

  /// Returns true if a bulk request would have to wait for a running one.
  [[nodiscard]] bool is_saturated() const;
  [[nodiscard]] std::size_t get_waiting_count() const;

 private:
  /// Costs and virtual times are in bytes of transfer.
  struct ClassQueue {
    /// Ordered by virtual start time, which is 0 for a function.
    std::multimap<std::int64_t, std::shared_ptr<DiskRequest>> requests;
    /// The virtual finish times that exceed `load_time`.
    std::map<std::uint32_t, std::int64_t> user_times;
    /// The virtual start time of the last load that ran.
    std::int64_t load_time = 1;
    /// The cost of the class's operations over its weight.
    std::int64_t class_time = 0;
  };

  [[nodiscard]] ClassQueue& get_queue(const DiskRequest& request);
  [[nodiscard]] std::optional<Time> get_start_time(const ClassQueue& queue) const;
  [[nodiscard]] static std::shared_ptr<DiskRequest> merge_load(ClassQueue& queue,
                                                               const CacheLoad& load,
                                                               std::int64_t start_time);

  const std::size_t max_running_count_;
  CongestionControl congestion_;
  std::array<ClassQueue, kIoClassCount> queues_;
  std::shared_ptr<DiskRequest> waiting_probe_;
  /// The highest `class_time` at which an operation has started.
  std::int64_t class_time_ = 0;
  /// Neither counts probes.
  std::size_t running_count_ = 0;
  std::size_t controlled_count_ = 0;
};

}  // namespace nearcut
