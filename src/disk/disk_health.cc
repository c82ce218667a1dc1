#include "disk/disk_health.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

namespace nearcut {
namespace {

constexpr int kBackoffFactor = 4;
constexpr int kMaxRecoveryProbeCount = 131072;
constexpr std::chrono::minutes kBackoffResetTime{30};

}  // namespace

std::string_view get_disk_state_name(DiskState state) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"healthy", "unwritable", "slow", "blocked", "failing", "replaced"});
  return kNames.at(static_cast<std::size_t>(state));
}

void AccessHealth::advance_time(Duration elapsed, const QueueSample& sample, bool is_disk_syncing) {
  if (state_ != DiskState::healthy) {
    // An abandoned deletion must not take effect after the check that follows the recovery.
    if (sample.has_old_request) {
      successful_probe_count_ = 0;
    }
    return;
  }
  healthy_time_ += elapsed;
  if (healthy_time_ >= kBackoffResetTime) {
    required_probe_count_ = kRecoveryProbeCount;
  }
  completion_count_ += sample.completion_count;
  busy_time_ += sample.is_busy ? elapsed : Duration{};
  if (sample.has_overdue_request) {
    record_failure(DiskState::blocked, "a request has exceeded its timeout");
  } else if (completion_count_ >= (is_disk_syncing ? 1 : kMinCompletionCount)) {
    reset_window();
  } else if (busy_time_ >= stall_timeout_) {
    record_failure(
        completion_count_ == 0 ? DiskState::blocked : DiskState::slow,
        fmt::format("{} requests completed in {} ms", completion_count_, busy_time_.count()));
  } else if (busy_time_ == Duration{}) {
    completion_count_ = 0;
  }
}

void AccessHealth::record_failure(DiskState state, std::string reason) {
  state_ = state;
  reason_ = std::move(reason);
  successful_probe_count_ = 0;
  reset_window();
}

void AccessHealth::record_successful_probe(Duration latency) {
  if (latency >= stall_timeout_ / kMinCompletionCount) {
    record_failed_probe();
  } else if (state_ != DiskState::healthy && ++successful_probe_count_ >= required_probe_count_) {
    state_ = DiskState::healthy;
    reason_.clear();
    healthy_time_ = {};
    if (!std::exchange(has_failed_probe_, false)) {
      required_probe_count_ =
          std::min(kBackoffFactor * required_probe_count_, kMaxRecoveryProbeCount);
    }
  }
}

void AccessHealth::record_failed_probe() {
  if (state_ != DiskState::healthy) {
    has_failed_probe_ = true;
    successful_probe_count_ = 0;
    required_probe_count_ = kRecoveryProbeCount;
  }
}

bool AccessHealth::needs_probes() const {
  return state_ != DiskState::healthy || busy_time_ >= stall_timeout_ / 4;
}

void AccessHealth::reset_window() {
  busy_time_ = {};
  completion_count_ = 0;
}

}  // namespace nearcut
