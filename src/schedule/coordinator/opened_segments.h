#pragma once

#include <cstddef>
#include <cstdint>
#include <set>

namespace nearcut::schedule {

/// The result segments that a job has ever opened: a prefix of the ids, and a bounded number of
/// later ones that were opened early to join a shared scan.
class OpenedSegments {
 public:
  void add_segment(std::int64_t segment_id) {
    early_ids_.insert(segment_id);
    while (early_ids_.erase(next_id_) > 0) {
      ++next_id_;
    }
  }

  [[nodiscard]] bool has_segment(std::int64_t segment_id) const {
    return segment_id < next_id_ || early_ids_.contains(segment_id);
  }
  /// Returns the first segment that has not been opened.
  [[nodiscard]] std::int64_t get_next_id() const { return next_id_; }
  [[nodiscard]] bool can_add_early_segment() const { return early_ids_.size() < kMaxEarlyCount; }

 private:
  /// Bounds the number of ranges in the client's cursor.
  static constexpr std::size_t kMaxEarlyCount = 2048;

  std::int64_t next_id_ = 0;
  std::set<std::int64_t> early_ids_;
};

}  // namespace nearcut::schedule
