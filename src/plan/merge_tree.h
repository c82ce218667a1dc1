#pragma once

#include <cstdint>
#include <vector>

#include "grid/region.h"

namespace nearcut {

/// The order in which the partials of a result segment's tasks are merged. A node is a range of
/// task indices, and its partial is that of its left child merged with that of its right child.
///
/// The tree is the binary trie of the tasks' keys. A key holds the ordinal of the task's time
/// window and, in its low bits, the index of its spatial tile. A node over several time windows
/// thus covers those of the ordinals [index << height, (index + 1) << height) that the query has.
class MergeTree {
 public:
  /// Has one time window.
  explicit MergeTree(std::int64_t task_count = 1) : MergeTree({0}, task_count) {}
  /// `window_ordinals` is not empty and strictly ascending. Tasks are ordered by window, then tile.
  MergeTree(std::vector<std::int32_t> window_ordinals, std::int64_t tile_count)
      : window_ordinals_(std::move(window_ordinals)), tile_count_(tile_count) {}

  [[nodiscard]] std::int64_t get_task_count() const {
    return std::ssize(window_ordinals_) * tile_count_;
  }
  [[nodiscard]] bool is_node(IndexRange tasks) const;
  /// These two require that `node` is not the root.
  [[nodiscard]] IndexRange get_parent(IndexRange node) const;
  [[nodiscard]] IndexRange get_sibling(IndexRange node) const;
  /// Requires that `node` has several tasks.
  [[nodiscard]] IndexRange get_left_child(IndexRange node) const;
  /// Returns at least the number of nodes that the tasks before any one task merge into.
  [[nodiscard]] std::int64_t get_max_prefix_node_count() const;

 private:
  [[nodiscard]] std::uint64_t get_key(std::int64_t task_index) const;
  /// Returns the height of the lowest node that has both tasks.
  [[nodiscard]] int get_common_height(std::int64_t first_index, std::int64_t second_index) const;
  [[nodiscard]] IndexRange find_ancestor(std::int64_t task_index, int height) const;

  std::vector<std::int32_t> window_ordinals_;
  std::int64_t tile_count_;
};

}  // namespace nearcut
