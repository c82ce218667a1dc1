#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/fair_queue.h"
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
  std::shared_ptr<DiskRequest> add_request(std::shared_ptr<DiskRequest> request);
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
  /// Costs and tags are in bytes of transfer.
  struct ClassQueue {
    /// The flows are users.
    FairQueue<std::uint32_t, std::shared_ptr<DiskRequest>> requests;
    /// Is charged the cost of the class's operations over its weight.
    FairFlow flow;
  };

  [[nodiscard]] ClassQueue& get_queue(const DiskRequest& request);
  [[nodiscard]] std::optional<Time> get_start_time(const ClassQueue& queue) const;
  [[nodiscard]] static std::shared_ptr<DiskRequest> merge_load(ClassQueue& queue,
                                                               const DiskRequest& new_request);

  const std::size_t max_running_count_;
  CongestionControl congestion_;
  std::array<ClassQueue, kIoClassCount> queues_;
  std::shared_ptr<DiskRequest> waiting_probe_;
  FairClock class_clock_;
  /// Neither counts probes.
  std::size_t running_count_ = 0;
  std::size_t controlled_count_ = 0;
};

}  // namespace nearcut
