#pragma once

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstddef>

#include "net/framing.h"

namespace nearcut {

/// Sizes the fragments of one connection to at most 6 ms of its rate, since a control message waits
/// for two or three of them. Only the time in which the socket is full counts, so an idle
/// connection keeps its size. A new one starts with the smallest, and doubles it until it waits.
class FragmentSizer {
 public:
  static constexpr std::size_t kMinFragmentBytes = 4 * kKibibyte;

  void record_write(std::size_t byte_count) {
    recent_bytes_ = std::min(recent_bytes_ + static_cast<double>(byte_count), kMaxRecentBytes);
  }

  void record_wait(std::chrono::duration<double> duration) {
    const double decay = std::exp(-duration / kAveragingTime);
    recent_bytes_ *= decay;
    recent_fragment_count_ = std::lerp(kFragmentsPerAveragingTime, recent_fragment_count_, decay);
  }

  /// Returns a power of two, which changes rarely.
  [[nodiscard]] std::size_t get_fragment_bytes() const {
    const auto byte_count = static_cast<std::size_t>(recent_bytes_ / recent_fragment_count_);
    return std::clamp(std::bit_floor(byte_count), kMinFragmentBytes, kMaxFragmentBytes);
  }

 private:
  static constexpr std::chrono::milliseconds kAveragingTime{48};
  static constexpr double kFragmentsPerAveragingTime = 8;
  static constexpr double kMaxRecentBytes = 2 * kFragmentsPerAveragingTime * kMaxFragmentBytes;

  double recent_bytes_ = 0;
  /// The waiting time in which `recent_bytes_` were written, in units of a fragment's duration.
  double recent_fragment_count_ = 1;
};

}  // namespace nearcut
