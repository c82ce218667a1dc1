#include "storage/read_meter.h"

#include <algorithm>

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

}  // namespace nearcut
