#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace nearcut::cluster_simulation {

/// The model of a resource whose writes begin one after the other. A write that was not
/// acknowledged may take effect at any time, but not after a later one was acknowledged.
template <typename Value>
class RegisterModel {
 public:
  /// Call this before the first request that can make `value` visible.
  void begin_write(Value value) { values_.push_back(std::move(value)); }
  void acknowledge_last_write() { acknowledged_index_ = values_.size() - 1; }

  /// Call this before the first request of a read.
  [[nodiscard]] std::size_t get_acknowledged_index() const { return acknowledged_index_; }

  /// Returns the permitted results of a read that began at `acknowledged_index` and ends now.
  [[nodiscard]] std::span<const Value> list_permitted_values(std::size_t acknowledged_index) const {
    return std::span(values_).subspan(acknowledged_index);
  }

  [[nodiscard]] bool is_permitted(const Value& value, std::size_t acknowledged_index) const {
    return std::ranges::count(list_permitted_values(acknowledged_index), value) > 0;
  }

 private:
  std::vector<Value> values_{Value()};
  std::size_t acknowledged_index_ = 0;
};

/// Identifies a write. Counts from 1.
using WriteId = std::int64_t;

/// The write that produced each day of a dataset, or 0 for a day that it lacks. The last is not 0.
/// Empty if the dataset does not exist.
using StepWrites = std::vector<WriteId>;

}  // namespace nearcut::cluster_simulation
