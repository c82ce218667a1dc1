#pragma once

#include <compare>
#include <cstdint>
#include <iterator>

#include "schedule/job_description.h"

namespace nearcut::schedule {

/// The node of a result segment's merge tree that covers the tasks [begin, end). Two subtrees are
/// disjoint, or one contains the other.
struct Subtree {
  std::int64_t segment_id = 0;
  std::int64_t begin = 0;
  std::int64_t end = 0;

  [[nodiscard]] std::int64_t get_task_count() const { return end - begin; }
  [[nodiscard]] IndexRange get_tasks() const { return {begin, end}; }
  [[nodiscard]] TaskId get_first_task() const { return {segment_id, begin}; }
  [[nodiscard]] bool contains(const Subtree& other) const {
    return segment_id == other.segment_id && begin <= other.begin && other.end <= end;
  }
  auto operator<=>(const Subtree&) const = default;
};

[[nodiscard]] inline Subtree make_leaf(TaskId task) {
  return {task.segment_id, task.task_index, task.task_index + 1};
}

/// These two require that `subtree` is a node of `tree`, and not its root.
[[nodiscard]] inline Subtree get_parent(const Subtree& subtree, const MergeTree& tree) {
  const auto [begin, end] = tree.get_parent(subtree.get_tasks());
  return {subtree.segment_id, begin, end};
}

[[nodiscard]] inline Subtree get_sibling(const Subtree& subtree, const MergeTree& tree) {
  const auto [begin, end] = tree.get_sibling(subtree.get_tasks());
  return {subtree.segment_id, begin, end};
}

/// Returns the number of partials with which a combiner can always finish tasks that start in
/// order: those of a merged prefix, the next task's, and one for a hedged execution.
[[nodiscard]] inline std::int64_t get_min_slot_count(const MergeTree& tree) {
  return tree.get_max_prefix_node_count() + 2;
}

/// Returns the memory of one partial of a result segment, with its bookkeeping.
[[nodiscard]] inline std::size_t get_slot_bytes(const JobDescription& job,
                                                std::int64_t segment_id) {
  constexpr std::size_t kBookkeepingBytes = 256;
  return job.get_partial_memory_bytes(segment_id) + kBookkeepingBytes;
}

/// Returns the least memory with which a combiner accepts a result segment.
[[nodiscard]] inline std::size_t get_min_combine_bytes(const JobDescription& job,
                                                       std::int64_t segment_id) {
  return get_min_slot_count(job.build_merge_tree(segment_id)) * get_slot_bytes(job, segment_id);
}

/// Returns the entry of `disjoint`, a map from disjoint subtrees, that contains `subtree`.
template <typename Map>
[[nodiscard]] auto find_covering_entry(Map& disjoint, const Subtree& subtree) {
  const auto next = disjoint.lower_bound({subtree.segment_id, subtree.begin + 1, 0});
  const bool is_covered = next != disjoint.begin() && std::prev(next)->first.contains(subtree);
  return is_covered ? std::prev(next) : disjoint.end();
}

/// Inserts `subtree` in place of its descendants. Requires that no entry contains it.
template <typename Map>
auto& replace_descendants(Map& disjoint, const Subtree& subtree) {
  disjoint.erase(disjoint.lower_bound({subtree.segment_id, subtree.begin, 0}),
                 disjoint.lower_bound({subtree.segment_id, subtree.end, 0}));
  return disjoint[subtree];
}

}  // namespace nearcut::schedule
