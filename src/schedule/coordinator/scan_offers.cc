#include "schedule/coordinator/scan_offers.h"

#include <algorithm>
#include <numeric>

namespace nearcut::schedule {
namespace {

/// These bound the time and memory of a look-up. A job with longer axes opens its segments in
/// order.
constexpr std::int64_t kMaxAxisBoxCount = 2048;
constexpr std::size_t kMaxSegmentsPerKey = 256;

}  // namespace

bool ScanOffers::add_offer(const ScanOffer& offer, const SegmentPredicate& lacks_tasks) {
  const std::vector<std::int64_t> segment_ids = list_segments(offer.key);
  const auto segment_id = std::ranges::find_if(segment_ids, lacks_tasks);
  if (segment_id == segment_ids.end()) {
    return false;
  }
  offers_by_segment_[*segment_id].push_back(offer);
  return true;
}

void ScanOffers::remove_offer(const Session& node, const ScanKey& key) {
  for (const std::int64_t segment_id : list_segments(key)) {
    const auto entry = offers_by_segment_.find(segment_id);
    if (entry == offers_by_segment_.end()) {
      continue;
    }
    std::erase_if(entry->second,
                  [&](const ScanOffer& offer) { return offer.node == &node && offer.key == key; });
    if (entry->second.empty()) {
      offers_by_segment_.erase(entry);
    }
  }
}

void ScanOffers::remove_node(const Session& node) {
  for (auto& [segment_id, offers] : offers_by_segment_) {
    std::erase_if(offers, [&](const ScanOffer& offer) { return offer.node == &node; });
  }
  std::erase_if(offers_by_segment_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<ScanOffer> ScanOffers::take_offers(std::int64_t segment_id) {
  const auto entry = offers_by_segment_.extract(segment_id);
  return entry ? std::move(entry.mapped()) : std::vector<ScanOffer>();
}

std::optional<std::int64_t> ScanOffers::select_segment(const SegmentPredicate& is_eligible) const {
  std::optional<std::int64_t> selected_id;
  Time oldest_time = Time::max();
  for (const auto& [segment_id, offers] : offers_by_segment_) {
    if (offers.front().receive_time < oldest_time && is_eligible(segment_id)) {
      selected_id = segment_id;
      oldest_time = offers.front().receive_time;
    }
  }
  return selected_id;
}

std::vector<std::int64_t> ScanOffers::list_segments(const ScanKey& key) {
  if (axis_boxes_.front().empty()) {
    build_axis_boxes();
  }
  std::vector<std::int64_t> segment_ids = {0};
  for (std::size_t axis = 0; axis < axis_boxes_.size(); ++axis) {
    const std::vector<ScanBox>& boxes = axis_boxes_[axis];
    for (const std::int64_t prefix : std::exchange(segment_ids, {})) {
      for (std::int64_t index = 0;
           index < std::ssize(boxes) && segment_ids.size() < kMaxSegmentsPerKey; ++index) {
        if (boxes.size() == 1 || boxes[index].contains_index(axis, key.indices[axis])) {
          segment_ids.push_back(prefix * std::ssize(boxes) + index);
        }
      }
    }
  }
  for (std::int64_t& id : segment_ids) {
    id = description_.get_segment_id(id);
  }
  return segment_ids;
}

void ScanOffers::build_axis_boxes() {
  const AxisValues& counts = description_.get_chain_profile().segment_counts;
  if (std::reduce(counts.begin(), counts.end()) > kMaxAxisBoxCount) {
    return;
  }
  std::int64_t stride = description_.get_segment_count();
  for (std::size_t axis = 0; axis < counts.size(); ++axis) {
    stride /= counts[axis];
    for (std::int64_t index = 0; index < counts[axis]; ++index) {
      const std::int64_t segment_id = description_.get_segment_id(index * stride);
      const TaskId last_task{segment_id, description_.get_task_count(segment_id) - 1};
      axis_boxes_[axis].push_back({.first = description_.get_scan_key({segment_id, 0}).indices,
                                   .last = description_.get_scan_key(last_task).indices});
    }
  }
}

}  // namespace nearcut::schedule
