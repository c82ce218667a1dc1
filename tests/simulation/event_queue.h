#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <vector>

namespace nearcut::simulation {

using Time = std::chrono::nanoseconds;
using namespace std::chrono_literals;

[[nodiscard]] inline double to_seconds(Time time) {
  return std::chrono::duration<double>(time).count();
}
[[nodiscard]] inline Time from_seconds(double seconds) {
  return Time(static_cast<Time::rep>(seconds * 1e9));
}

/// Combines two values; neither commutative nor associative.
[[nodiscard]] inline std::uint64_t mix_hash(std::uint64_t left, std::uint64_t right) {
  std::uint64_t hash = left * 0x9e3779b97f4a7c15 + right + 1;
  for (int round = 0; round < 2; ++round) {
    hash = (hash ^ (hash >> 31)) * 0xd6e8feb86659fd93;
  }
  return hash ^ (hash >> 32);
}

/// Gives the same numbers with every standard library.
class RandomSource {
 public:
  explicit RandomSource(std::uint64_t seed) : seed_(seed) {}

  std::int64_t draw_integer(std::int64_t inclusive_min, std::int64_t inclusive_max) {
    const auto count = static_cast<std::uint64_t>(inclusive_max - inclusive_min + 1);
    return inclusive_min +
           static_cast<std::int64_t>(mix_hash(mix_hash(seed_, 0), ++draw_count_) % count);
  }
  Time draw_time(Time min, Time max) { return Time(draw_integer(min.count(), max.count())); }
  bool draw_boolean(int percent) { return draw_integer(0, 99) < percent; }
  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return choices.begin()[draw_integer(0, std::ssize(choices) - 1)];
  }

 private:
  std::uint64_t seed_;
  std::uint64_t draw_count_ = 0;
};

/// The simulated clock. Events of equal time run in the order in which they were scheduled.
class EventQueue {
 public:
  using Action = std::function<void()>;

  [[nodiscard]] Time get_time() const { return now_; }

  void schedule_at(Time time, Action action) {
    events_.push_back({std::max(time, now_), ++scheduled_count_, std::move(action)});
    std::ranges::push_heap(events_, is_later);
  }
  void schedule_after(Time delay, Action action) { schedule_at(now_ + delay, std::move(action)); }

  /// Requires a scheduled event.
  void run_next_event() {
    std::ranges::pop_heap(events_, is_later);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    event.action();
  }

 private:
  struct Event {
    Time time;
    std::uint64_t sequence_number;
    Action action;
  };

  static constexpr auto is_later = [](const Event& left, const Event& right) {
    return std::tie(left.time, left.sequence_number) > std::tie(right.time, right.sequence_number);
  };

  Time now_{};
  std::uint64_t scheduled_count_ = 0;
  std::vector<Event> events_;
};

/// A disk or a link: serves transfers in order at a fixed rate.
struct RateLimit {
  double bytes_per_second = 1;
  Time free_time{};
  double total_bytes = 0;

  /// Returns the time at which the transfer ends.
  Time reserve_bytes(double byte_count, Time now) {
    total_bytes += byte_count;
    return free_time = std::max(free_time, now) + from_seconds(byte_count / bytes_per_second);
  }
};

}  // namespace nearcut::simulation
