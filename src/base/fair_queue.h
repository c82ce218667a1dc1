#pragma once

// Start-time fair queueing. A flow is whatever gets one share: a user, a job or an I/O class. A tag
// is a position on a virtual clock, which counts the cost that each backlogged flow has received.

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>

namespace nearcut {

struct FairFlow {
  /// Adding to it charges the flow, and subtracting refunds it.
  std::int64_t finish_tag = 0;
};

/// The virtual clock of one resource, which serves the lowest start tag first.
class FairClock {
 public:
  [[nodiscard]] std::int64_t get_tag() const { return tag_; }

  /// Call it with the start tag of each request that enters service.
  void advance_to(std::int64_t tag) { tag_ = std::max(tag_, tag); }

  /// Returns the start tag of the flow's next request. An idle flow saves at most `max_lag`.
  [[nodiscard]] std::int64_t get_start_tag(FairFlow flow, std::int64_t max_lag = 0) const {
    return std::max(flow.finish_tag, tag_ - max_lag);
  }

  /// Call it when a flow that is charged during or after service becomes backlogged.
  void limit_lag(FairFlow& flow, std::int64_t max_lag) const {
    flow.finish_tag = get_start_tag(flow, max_lag);
  }

  /// Charges `flow` for a request, and returns the request's start tag.
  std::int64_t charge_flow(FairFlow& flow, std::int64_t cost, std::int64_t max_lag = 0) const {
    const std::int64_t start_tag = get_start_tag(flow, max_lag);
    flow.finish_tag = start_tag + cost;
    return start_tag;
  }

  /// Returns true if `flow` has had more than its share, so that it must not be forgotten.
  [[nodiscard]] bool is_flow_ahead(FairFlow flow) const { return flow.finish_tag > tag_; }

 private:
  std::int64_t tag_ = 0;
};

/// Orders requests by start tag, and equal tags by arrival. While two flows are backlogged, their
/// service differs by at most the sum of their largest costs. Not thread-safe.
template <typename FlowId, typename Request>
class FairQueue {
 public:
  struct Entry {
    Request request;
    FlowId flow_id{};
    std::int64_t finish_tag = 0;
  };
  /// The key is the start tag. An iterator is valid until its entry is removed or promoted.
  using Iterator = typename std::multimap<std::int64_t, Entry>::const_iterator;

  Iterator add_request(Request request, const FlowId& flow_id, std::int64_t cost) {
    std::erase_if(flows_, [this](const auto& flow) { return !clock_.is_flow_ahead(flow.second); });
    const std::int64_t start_tag = clock_.charge_flow(flows_[flow_id], cost);
    return entries_.emplace(start_tag, Entry{std::move(request), flow_id, start_tag + cost});
  }

  /// Adds a request that precedes those of all flows and charges none.
  Iterator add_urgent_request(Request request) {
    return entries_.emplace(kUrgentTag, Entry{std::move(request)});
  }

  /// Moves a request that `flow_id` needs too to that flow's next position, if that is earlier.
  /// The flow is not charged.
  void promote_request(Iterator entry, const FlowId& flow_id) {
    const auto flow = flows_.find(flow_id);
    const std::int64_t tag = clock_.get_start_tag(flow == flows_.end() ? FairFlow{} : flow->second);
    if (tag < entry->first) {
      auto node = entries_.extract(entry);
      node.key() = tag;
      entries_.insert(std::move(node));
    }
  }

  /// See FairClock::advance_to().
  void advance_clock(std::int64_t tag) { clock_.advance_to(tag); }

  /// The flow remains charged.
  void remove_request(Iterator entry) { entries_.erase(entry); }

  /// The flow remains charged only up to its last queued request.
  void remove_and_refund_request(Iterator entry) {
    const FlowId flow_id = std::move(entries_.extract(entry).mapped().flow_id);
    FairFlow& flow = flows_[flow_id] = {};
    for (const auto& [start_tag, other] : entries_) {
      if (other.flow_id == flow_id) {
        flow.finish_tag = std::max(flow.finish_tag, other.finish_tag);
      }
    }
  }

  [[nodiscard]] Iterator begin() const { return entries_.begin(); }
  [[nodiscard]] Iterator end() const { return entries_.end(); }
  [[nodiscard]] const Request& front() const { return entries_.begin()->second.request; }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }

 private:
  static constexpr std::int64_t kUrgentTag = -1;

  FairClock clock_;
  std::map<FlowId, FairFlow> flows_;
  std::multimap<std::int64_t, Entry> entries_;
};

}  // namespace nearcut
