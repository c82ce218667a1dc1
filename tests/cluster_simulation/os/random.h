#pragma once

#include <chrono>
#include <cstdint>
#include <iterator>

#include "base/mix_bits.h"

namespace nearcut::cluster_simulation {

/// The only source of randomness, for the simulation and for the code under test.
inline constinit std::uint64_t random_state = 0;

inline std::uint64_t draw_bits() { return mix_bits(1, mix_bits(0, ++random_state)); }

inline std::int64_t draw_integer(std::int64_t inclusive_min, std::int64_t inclusive_max) {
  return inclusive_min +
         static_cast<std::int64_t>(draw_bits() % (inclusive_max - inclusive_min + 1));
}

/// Returns true once in `period` calls on average, and never if `period` is 0.
inline bool draw_one_in(std::int64_t period) { return period > 0 && draw_bits() % period == 0; }

inline std::chrono::nanoseconds draw_duration(std::chrono::nanoseconds inclusive_min,
                                              std::chrono::nanoseconds inclusive_max) {
  return std::chrono::nanoseconds(draw_integer(inclusive_min.count(), inclusive_max.count()));
}

template <typename Range>
auto& draw_element(Range& range) {
  return *std::next(std::begin(range), draw_integer(0, std::ssize(range) - 1));
}

template <typename T>
T draw_choice(std::initializer_list<T> choices) {
  return draw_element(choices);
}

/// Draws an element with a probability proportional to its member `weight`.
template <typename Range>
auto& draw_weighted_element(Range& range) {
  auto* selected = &*std::begin(range);
  std::int64_t total_weight = 0;
  for (auto& element : range) {
    total_weight += element.weight;
    if (element.weight > 0 && draw_integer(1, total_weight) <= element.weight) {
      selected = &element;
    }
  }
  return *selected;
}

}  // namespace nearcut::cluster_simulation
