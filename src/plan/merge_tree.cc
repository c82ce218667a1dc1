#include "plan/merge_tree.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace nearcut {
namespace {

constexpr int kTileBitCount = 32;

}  // namespace

bool MergeTree::is_node(IndexRange tasks) const {
  return tasks.begin >= 0 && tasks.begin < tasks.end && tasks.end <= get_task_count() &&
         find_ancestor(tasks.begin, get_common_height(tasks.begin, tasks.end - 1)) == tasks;
}

IndexRange MergeTree::get_parent(IndexRange node) const {
  int height = std::numeric_limits<int>::max();
  for (const std::int64_t neighbour : {node.begin - 1, node.end}) {
    if (IndexRange{0, get_task_count()}.contains(neighbour)) {
      height = std::min(height, get_common_height(node.begin, neighbour));
    }
  }
  return find_ancestor(node.begin, height);
}

IndexRange MergeTree::get_sibling(IndexRange node) const {
  const IndexRange parent = get_parent(node);
  return parent.begin == node.begin ? IndexRange{node.end, parent.end}
                                    : IndexRange{parent.begin, node.begin};
}

IndexRange MergeTree::get_left_child(IndexRange node) const {
  return find_ancestor(node.begin, get_common_height(node.begin, node.end - 1) - 1);
}

std::int64_t MergeTree::get_max_prefix_node_count() const {
  // Bit h is set while a node of the prefix waits for its sibling below a parent of height h + 1.
  std::uint32_t waiting_heights = 0;
  int max_window_node_count = 0;
  for (std::size_t index = 1; index < window_ordinals_.size(); ++index) {
    const std::uint32_t bit =
        std::bit_floor<std::uint32_t>(window_ordinals_[index - 1] ^ window_ordinals_[index]);
    waiting_heights = (waiting_heights & ~(bit - 1)) | bit;
    max_window_node_count = std::max(max_window_node_count, std::popcount(waiting_heights));
  }
  return max_window_node_count +
         static_cast<std::int64_t>(std::bit_width<std::uint64_t>(tile_count_)) - 1;
}

std::uint64_t MergeTree::get_key(std::int64_t task_index) const {
  return static_cast<std::uint64_t>(window_ordinals_[task_index / tile_count_]) << kTileBitCount |
         static_cast<std::uint64_t>(task_index % tile_count_);
}

int MergeTree::get_common_height(std::int64_t first_index, std::int64_t second_index) const {
  return static_cast<int>(std::bit_width(get_key(first_index) ^ get_key(second_index)));
}

IndexRange MergeTree::find_ancestor(std::int64_t task_index, int height) const {
  const std::int64_t window_index = task_index / tile_count_;
  if (height <= kTileBitCount) {
    const std::int64_t first_tile = task_index % tile_count_ >> height << height;
    return shift_range(
        {first_tile, std::min(first_tile + (std::int64_t{1} << height), tile_count_)},
        window_index * tile_count_);
  }
  const auto get_prefix = [&](std::int32_t ordinal) { return ordinal >> (height - kTileBitCount); };
  const auto windows = std::ranges::equal_range(
      window_ordinals_, get_prefix(window_ordinals_[window_index]), {}, get_prefix);
  return {(windows.begin() - window_ordinals_.begin()) * tile_count_,
          (windows.end() - window_ordinals_.begin()) * tile_count_};
}

}  // namespace nearcut
