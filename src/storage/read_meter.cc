#include "storage/read_meter.h"

#include <algorithm>
#include <thread>

#include "base/background_pacer.h"
#include "base/blocking_scope.h"
#include "base/thread.h"

namespace nearcut {

ReadMeter::Clock::duration ReadMeter::schedule_read(std::uint64_t byte_count,
                                                    Clock::time_point now) {
  // Idle time is credited up to this bound, so late wake-ups and the processing between reads do
  // not lower the rate.
  constexpr std::chrono::milliseconds kMaxCredit{20};
  total_bytes_.fetch_add(byte_count, std::memory_order_relaxed);
  if (bytes_per_second_ == 0) {
    return {};
  }
  const std::chrono::duration<double> read_time(static_cast<double>(byte_count) /
                                                bytes_per_second_);
  const std::lock_guard lock(mutex_);
  busy_until_ =
      std::max(busy_until_, now - kMaxCredit) + std::chrono::round<Clock::duration>(read_time);
  return std::max(busy_until_, now) - now;
}

Status ReadMeter::throttle_read(std::uint64_t byte_count) {
  constexpr std::chrono::milliseconds kPollInterval{50};
  Clock::time_point now = Clock::now();
  const Clock::time_point end_time = now + schedule_read(byte_count, now);
  if (end_time == now) {
    return {};
  }
  const BlockingScope blocking(WaitCause::local_disk);
  for (; now < end_time; now = Clock::now()) {
    if (blocking.is_cancelled()) {
      return make_error(ErrorCode::cancelled, "the read was cancelled");
    }
    std::this_thread::sleep_for(std::min<Clock::duration>(end_time - now, kPollInterval));
  }
  return {};
}

void ReadMeter::pace_read(std::uint64_t byte_count, const std::stop_token& stop_token) {
  sleep_unless_stopped(stop_token, schedule_read(byte_count, Clock::now()));
  if (pacer_ != nullptr) {
    pacer_->wait_for_turn(pacer_->schedule_transfer(byte_count, Clock::now()), stop_token);
  }
}

}  // namespace nearcut
