#include "disk/io_scheduler.h"

#include <algorithm>
#include <utility>

namespace nearcut {
namespace {

/// The cost of an operation besides its transfer.
constexpr std::int64_t kOperationCost = 512 * kKibibyte;
/// Indexed by IoClass.
constexpr std::array<std::int64_t, kIoClassCount> kClassWeights{12, 3, 1};
/// The cost by which interactive requests may run ahead of their share.
constexpr std::int64_t kInteractiveBurstCost = 64 * kMebibyte;

std::int64_t get_weight(const DiskRequest& request) {
  return kClassWeights.at(static_cast<std::size_t>(request.client.io_class));
}

std::int64_t get_load_cost(const CacheLoad& load) {
  return kOperationCost * std::ssize(load.ranges) + count_bytes(load.ranges);
}

bool is_congestion_controlled(const DiskRequest& request) {
  return request.access == DiskAccess::read && request.client.io_class != IoClass::interactive;
}

bool has_unstarted_ranges(const DiskRequest& request) {
  return request.load.file && request.next_load_offset < request.load.ranges.back().end;
}

IndexRange take_load_range(DiskRequest& request) {
  IndexRange range = *std::ranges::upper_bound(request.load.ranges, request.next_load_offset, {},
                                               &IndexRange::end);
  range.begin = std::max(range.begin, request.next_load_offset);
  const std::int64_t max_bytes = request.load.max_operation_bytes;
  const std::int64_t aligned_offset = round_up(range.begin, kHugePageBytes);
  const bool has_huge_page =
      range.end >= request.load.huge_page_end_offset && range.end - aligned_offset > max_bytes;
  if (has_huge_page && range.begin == aligned_offset) {
    range = get_leading_pages(range, kHugePageBytes);
  } else {
    range = get_leading_pages({range.begin, has_huge_page ? aligned_offset : range.end}, max_bytes);
  }
  request.next_load_offset = range.end;
  return range;
}

/// Returns whether `request` has started, or can still start, all of `ranges`.
bool can_include_ranges(const DiskRequest& request, const ByteRanges& ranges) {
  return std::ranges::all_of(ranges, [&](IndexRange range) {
    const IndexRange passed = intersect_ranges(range, {0, request.next_load_offset});
    return passed.empty() || std::ranges::any_of(request.load.ranges, [&](IndexRange included) {
             return intersect_ranges(included, passed) == passed;
           });
  });
}

}  // namespace

std::shared_ptr<DiskRequest> IoScheduler::add_request(std::shared_ptr<DiskRequest> request) {
  if (request->is_probe) {
    waiting_probe_ = request;
    return request;
  }
  ClassQueue& queue = get_queue(*request);
  const bool is_interactive = request->client.io_class == IoClass::interactive;
  if (queue.requests.empty()) {
    const std::int64_t credit = is_interactive ? kInteractiveBurstCost / get_weight(*request) : 0;
    class_clock_.limit_lag(queue.flow, credit);
  }
  if (!request->load.file) {
    queue.requests.add_urgent_request(request);
  } else if (auto merged_request = merge_load(queue, *request)) {
    return merged_request;
  } else {
    queue.requests.add_request(request, request->client.user_id, get_load_cost(request->load));
  }
  return request;
}

void IoScheduler::remove_request(const std::shared_ptr<DiskRequest>& request) {
  if (request->load.file) {
    return;
  }
  auto& requests = get_queue(*request).requests;
  const auto match = std::ranges::find_if(
      requests, [&](const auto& entry) { return entry.second.request == request; });
  if (match != requests.end()) {
    requests.remove_request(match);
  }
}

std::optional<IoScheduler::Time> IoScheduler::get_next_start_time() const {
  std::optional<Time> next_time = waiting_probe_ ? std::optional(Time{}) : std::nullopt;
  for (const ClassQueue& queue : queues_) {
    if (const std::optional<Time> time = get_start_time(queue)) {
      next_time = std::min(*time, next_time.value_or(*time));
    }
  }
  return next_time;
}

std::optional<DiskOperation> IoScheduler::start_operation(Time now) {
  if (waiting_probe_) {
    return DiskOperation{.request = std::exchange(waiting_probe_, nullptr)};
  }
  ClassQueue* selected = nullptr;
  for (ClassQueue& queue : queues_) {
    if (get_start_time(queue).value_or(Time::max()) <= now &&
        (selected == nullptr || queue.flow.finish_tag < selected->flow.finish_tag)) {
      selected = &queue;
    }
  }
  if (selected == nullptr) {
    return std::nullopt;
  }
  const std::shared_ptr<DiskRequest> request = selected->requests.front();
  selected->requests.advance_clock(selected->requests.begin()->first);
  const IndexRange range = request->load.file ? take_load_range(*request) : IndexRange{};
  if (!has_unstarted_ranges(*request)) {
    selected->requests.remove_request(selected->requests.begin());
  }
  class_clock_.advance_to(selected->flow.finish_tag);
  selected->flow.finish_tag += (kOperationCost + range.size()) / get_weight(*request);
  ++request->running_operation_count;
  ++running_count_;
  if (is_congestion_controlled(*request)) {
    ++controlled_count_;
  } else if (request->access == DiskAccess::read) {
    congestion_.record_interactive_start(now);
  }
  return DiskOperation{request, range, now};
}

bool IoScheduler::finish_operation(const DiskOperation& operation, std::int64_t loaded_bytes,
                                   Time now) {
  DiskRequest& request = *operation.request;
  if (request.is_probe) {
    return true;
  }
  --running_count_;
  if (is_congestion_controlled(request)) {
    --controlled_count_;
    congestion_.record_completion(operation.start_time, now, loaded_bytes,
                                  /*has_backlog=*/get_waiting_count() + controlled_count_ > 0);
  } else if (request.access == DiskAccess::read) {
    congestion_.record_interactive_completion(now, loaded_bytes);
  }
  return --request.running_operation_count == 0 && !has_unstarted_ranges(request);
}

bool IoScheduler::is_saturated() const {
  return running_count_ >= max_running_count_ || controlled_count_ >= congestion_.get_depth();
}

std::size_t IoScheduler::get_waiting_count() const {
  std::size_t count = 0;
  for (const ClassQueue& queue : queues_) {
    count += queue.requests.size();
  }
  return count;
}

IoScheduler::ClassQueue& IoScheduler::get_queue(const DiskRequest& request) {
  return queues_.at(static_cast<std::size_t>(request.client.io_class));
}

std::optional<IoScheduler::Time> IoScheduler::get_start_time(const ClassQueue& queue) const {
  if (queue.requests.empty() || running_count_ >= max_running_count_) {
    return std::nullopt;
  }
  const DiskRequest& request = *queue.requests.front();
  if (!is_congestion_controlled(request)) {
    return Time{};
  }
  if (is_saturated()) {
    return std::nullopt;
  }
  if (!request.load.file) {
    return Time{};
  }
  const bool is_held = queues_.front().flow.finish_tag <= queue.flow.finish_tag;
  return std::max(congestion_.get_paced_time(), is_held ? congestion_.get_hold_end_time() : Time{});
}

std::shared_ptr<DiskRequest> IoScheduler::merge_load(ClassQueue& queue,
                                                     const DiskRequest& new_request) {
  const CacheLoad& load = new_request.load;
  const auto match = std::ranges::find_if(queue.requests, [&](const auto& entry) {
    const DiskRequest& queued = *entry.second.request;
    return queued.load.file == load.file && can_include_ranges(queued, load.ranges);
  });
  if (match == queue.requests.end()) {
    return nullptr;
  }
  std::shared_ptr<DiskRequest> request = match->second.request;
  ByteRanges& ranges = request->load.ranges;
  ranges.insert(ranges.end(), load.ranges.begin(), load.ranges.end());
  coalesce_ranges(ranges);
  queue.requests.promote_request(match, new_request.client.user_id);
  return request;
}

}  // namespace nearcut
