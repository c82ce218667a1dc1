#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace nearcut {

enum class DiskState : std::uint8_t {
  healthy,
  /// Writes fail or stall. This is the only failure in which the disk is still read.
  unwritable,
  slow,
  blocked,
  /// Reads return errors.
  failing,
  /// The directory was emptied, exchanged or unmounted.
  replaced,
};

[[nodiscard]] std::string_view get_disk_state_name(DiskState state);

/// The activity of a RequestQueue during one tick.
struct QueueSample {
  std::int64_t completion_count = 0;
  /// True if a request or a probe is running.
  bool is_busy = false;
  bool is_syncing = false;
  /// True if a request other than a probe has been running for a whole tick.
  bool has_old_request = false;
  bool has_overdue_request = false;
  /// The bytes that loads have added to the page cache.
  std::int64_t loaded_bytes = 0;
};

/// Decides whether the reads, or the writes, of one disk work. A state machine without I/O.
///
/// It measures throughput, not latency: a busy disk has long queues but completes many requests.
/// Time advances only by ticks, so a paused or starved process does not count against its disks.
class AccessHealth {
 public:
  using Duration = std::chrono::milliseconds;

  /// A disk must complete this many requests in each `stall_timeout` during which it is busy.
  static constexpr int kMinCompletionCount = 10;
  /// It recovers after this many consecutive probes that meet the same rate. A failure that no
  /// probe has noticed multiplies the number for the next one, until the disk has long been
  /// healthy.
  static constexpr int kRecoveryProbeCount = 8;

  explicit AccessHealth(Duration stall_timeout) : stall_timeout_(stall_timeout) {}

  /// While `is_disk_syncing`, writeback of unknown size competes, and one completion is enough.
  void advance_time(Duration elapsed, const QueueSample& sample, bool is_disk_syncing);
  void record_failure(DiskState state, std::string reason);
  void record_successful_probe(Duration latency);
  /// States that probes notice the current failure, and will therefore notice its end.
  void record_failed_probe();

  /// Returns true if the disk has failed or is suspected, and should be probed at every tick.
  [[nodiscard]] bool needs_probes() const;
  [[nodiscard]] DiskState get_state() const { return state_; }
  [[nodiscard]] const std::string& get_reason() const { return reason_; }

 private:
  void reset_window();

  const Duration stall_timeout_;
  DiskState state_ = DiskState::healthy;
  std::string reason_;
  Duration busy_time_{};
  std::int64_t completion_count_ = 0;
  int successful_probe_count_ = 0;
  int required_probe_count_ = kRecoveryProbeCount;
  bool has_failed_probe_ = false;
  Duration healthy_time_{};
};

}  // namespace nearcut
