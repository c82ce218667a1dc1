#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "schedule/coordinator/session_table.h"

namespace nearcut::schedule {

/// A wire::ScanOffer of `node`.
struct ScanOffer {
  Session* node = nullptr;
  ScanKey key;
  std::uint32_t placement_rank = 0;
  Time receive_time{};
};

/// The offers to one job whose tasks do not exist yet, by the result segment that they wait for.
class ScanOffers {
 public:
  using SegmentPredicate = std::function<bool(std::int64_t segment_id)>;

  explicit ScanOffers(const JobDescription& description) : description_(description) {}

  /// Stores `offer` under the first result segment that reads its input segment and satisfies
  /// `lacks_tasks`. Returns false if there is none.
  [[nodiscard]] bool add_offer(const ScanOffer& offer, const SegmentPredicate& lacks_tasks);
  void remove_offer(const Session& node, const ScanKey& key);
  void remove_node(const Session& node);
  [[nodiscard]] std::vector<ScanOffer> take_offers(std::int64_t segment_id);

  /// Returns the segment that satisfies `is_eligible` and has the oldest offer.
  [[nodiscard]] std::optional<std::int64_t> select_segment(
      const SegmentPredicate& is_eligible) const;

 private:
  /// Returns the result segments whose tasks read `key`. For a chain that rearranges cells, the
  /// answer can be wrong, which costs only sharing.
  [[nodiscard]] std::vector<std::int64_t> list_segments(const ScanKey& key);
  void build_axis_boxes();

  const JobDescription& description_;
  /// For each axis, the input of the result segments along it. Built for the first offer.
  std::array<std::vector<ScanBox>, 4> axis_boxes_;
  std::map<std::int64_t, std::vector<ScanOffer>> offers_by_segment_;
};

}  // namespace nearcut::schedule
