#include "filters/time/time_leaves.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace nearcut {

std::vector<std::int32_t> compute_segment_ordinals(const Schema& schema) {
  const std::vector<double>& times = schema.grid.time->values;
  std::vector<std::int32_t> ordinals(times.size());
  if (schema.segment_end_times) {
    const std::vector<double>& end_times = *schema.segment_end_times;
    std::int32_t ordinal = 0;
    for (std::size_t step = 0; step < times.size(); ++step) {
      while (ordinal < std::ssize(end_times) && end_times[ordinal] < times[step]) {
        ++ordinal;
      }
      ordinals[step] = ordinal;
    }
  }
  return ordinals;
}

std::vector<LeafSpan> list_leaf_spans(const TimeGroups& groups,
                                      std::span<const std::int32_t> ordinals) {
  std::vector<LeafSpan> spans;
  std::vector<std::int32_t> last_indices(groups.get_group_count(), -1);
  for (std::int32_t step = 0; step < std::ssize(ordinals); ++step) {
    const auto group = static_cast<std::int32_t>(groups.get_group(step));
    if (step > 0 && spans.back().group == group && ordinals[step - 1] == ordinals[step]) {
      ++spans.back().end_step;
      continue;
    }
    LeafSpan span{step, step + 1, group};
    if (const std::int32_t index =
            std::exchange(last_indices[group], static_cast<std::int32_t>(spans.size()));
        index >= 0) {
      LeafSpan& previous = spans[index];
      previous.next_step = step;
      previous.next_height = span.previous_height = static_cast<std::uint8_t>(
          std::bit_width<std::uint32_t>(ordinals[previous.first_step] ^ ordinals[step]));
    }
    spans.push_back(span);
  }
  return spans;
}

std::size_t find_leaf_span(std::span<const LeafSpan> spans, std::int64_t step) {
  return std::ranges::upper_bound(spans, step, {}, &LeafSpan::end_step) - spans.begin();
}

SubtreeSlots::Assignment SubtreeSlots::begin_span(const LeafSpan& span) {
  std::int32_t& last_slot = last_slots_[span.group - groups_.begin];
  if (last_slot == kNoSlot) {
    last_slot = kGroupSlot;
    return {};
  }
  if (span.previous_height == 0) {
    return {last_slot};
  }
  if (free_slot_ == kNoSlot) {
    free_slot_ = static_cast<std::int32_t>(slots_.size());
    slots_.emplace_back();
  }
  const std::int32_t slot = free_slot_;
  free_slot_ = slots_[slot].link;
  slots_[slot] = {std::exchange(last_slot, slot), span.previous_height};
  return {slot, /*is_new=*/true};
}

void SubtreeSlots::end_span(const LeafSpan& span, const MergeFunction& merge_slots) {
  std::int32_t& last_slot = last_slots_[span.group - groups_.begin];
  while (last_slot != kGroupSlot &&
         (span.next_step >= end_step_ || slots_[last_slot].height < span.next_height)) {
    const std::int32_t slot = last_slot;
    last_slot = std::exchange(slots_[slot].link, free_slot_);
    free_slot_ = slot;
    merge_slots(last_slot, slot);
  }
}

std::int64_t count_subtree_slots(std::span<const LeafSpan> spans, IndexRange groups,
                                 IndexRange steps) {
  SubtreeSlots slots(groups, steps.end);
  const SubtreeSlots::MergeFunction skip_merge = [](std::int32_t, std::int32_t) {};
  for (const LeafSpan& span : spans.subspan(find_leaf_span(spans, steps.begin))) {
    if (span.first_step >= steps.end) {
      break;
    }
    if (groups.contains(span.group)) {
      std::ignore = slots.begin_span(span);
      slots.end_span(span, skip_merge);
    }
  }
  return slots.get_slot_count();
}

}  // namespace nearcut
