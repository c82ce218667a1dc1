#pragma once

// The canonical order of a reduction over time (docs/internals/scheduling.md). The steps of one
// group in one stored segment are a leaf, and are added in order of time. Leaves merge in the
// binary trie of their segments' ordinals, so a group's bits do not depend on the query around it,
// or on how its input is divided between tasks.

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "filters/time/periods.h"

namespace nearcut {

/// Returns for each time step of `schema` the rank in time of the dataset's segment that spans it.
[[nodiscard]] std::vector<std::int32_t> compute_segment_ordinals(const Schema& schema);

/// Consecutive steps of one leaf. A climatology of long segments has several spans in a leaf.
struct LeafSpan {
  std::int32_t first_step = 0;
  std::int32_t end_step = 0;
  std::int32_t group = 0;
  /// The first step of the group's next span, or INT32_MAX.
  std::int32_t next_step = INT32_MAX;
  /// The heights of the lowest nodes that also have the group's previous and its next span.
  std::uint8_t previous_height = 0;
  std::uint8_t next_height = 0;
};

/// Returns the spans in order of time.
[[nodiscard]] std::vector<LeafSpan> list_leaf_spans(const TimeGroups& groups,
                                                    std::span<const std::int32_t> ordinals);

/// Returns the index of the span that has `step`.
[[nodiscard]] std::size_t find_leaf_span(std::span<const LeafSpan> spans, std::int64_t step);

/// Assigns accumulators to the unmerged subtrees of some groups, while their spans arrive in order
/// of time. The first subtree of a group is in the group's own accumulator, and each further one is
/// in a numbered slot.
class SubtreeSlots {
 public:
  static constexpr std::int32_t kGroupSlot = -1;

  struct Assignment {
    std::int32_t slot = kGroupSlot;
    /// True if the slot must be reset.
    bool is_new = false;
  };
  using MergeFunction = std::function<void(std::int32_t left_slot, std::int32_t right_slot)>;

  SubtreeSlots() = default;
  /// No step from `end_step` on will arrive.
  SubtreeSlots(IndexRange groups, std::int64_t end_step)
      : groups_(groups), end_step_(end_step), last_slots_(groups.size(), kNoSlot) {}

  [[nodiscard]] Assignment begin_span(const LeafSpan& span);
  /// Calls `merge_slots` for each subtree that `span` completes. After the last span of a group,
  /// its own accumulator has the root.
  void end_span(const LeafSpan& span, const MergeFunction& merge_slots);

  /// Returns the most slots that have been in use at once.
  [[nodiscard]] std::int64_t get_slot_count() const { return std::ssize(slots_); }

 private:
  static constexpr std::int32_t kNoSlot = -2;

  struct Slot {
    /// The slot of the group's previous subtree, or else the next free slot.
    std::int32_t link = kNoSlot;
    /// LeafSpan::previous_height of the subtree's first span.
    std::uint8_t height = 0;
  };

  IndexRange groups_;
  std::int64_t end_step_ = 0;
  /// For each group, the slot of its latest subtree.
  std::vector<std::int32_t> last_slots_;
  std::vector<Slot> slots_;
  std::int32_t free_slot_ = kNoSlot;
};

/// Returns the slots that the spans of `groups` within `steps` need.
[[nodiscard]] std::int64_t count_subtree_slots(std::span<const LeafSpan> spans, IndexRange groups,
                                               IndexRange steps);

}  // namespace nearcut
