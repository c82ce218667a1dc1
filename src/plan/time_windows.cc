#include "plan/time_windows.h"

#include <algorithm>
#include <bit>

namespace nearcut {
namespace {

using Edges = std::vector<std::int64_t>;

int get_common_height(std::span<const std::int32_t> ordinals, std::int64_t first_step,
                      std::int64_t last_step) {
  return static_cast<int>(
      std::bit_width<std::uint32_t>(ordinals[first_step] ^ ordinals[last_step]));
}

/// Returns the first step of the right child of the lowest node that has `steps`, or `steps.begin`
/// if that is a leaf.
std::int64_t find_split_step(std::span<const std::int32_t> ordinals, IndexRange steps) {
  const int shift = std::max(get_common_height(ordinals, steps.begin, steps.end - 1) - 1, 0);
  return std::lower_bound(ordinals.begin() + steps.begin, ordinals.begin() + steps.end,
                          ordinals[steps.end - 1] >> shift << shift) -
         ordinals.begin();
}

/// Appends the upper edges of the largest nodes below `node` that `should_divide` rejects.
template <typename Predicate>
void divide_node(std::span<const std::int32_t> ordinals, IndexRange node,
                 const Predicate& should_divide, Edges& edges) {
  const std::int64_t step = should_divide(node) ? find_split_step(ordinals, node) : node.begin;
  if (step == node.begin) {
    edges.push_back(node.end);
    return;
  }
  divide_node(ordinals, {node.begin, step}, should_divide, edges);
  divide_node(ordinals, {step, node.end}, should_divide, edges);
}

std::span<const std::int64_t> get_inner_edges(std::span<const std::int64_t> edges) {
  return edges.subspan(1, edges.size() - 2);
}

}  // namespace

Edges align_windows(std::span<const std::int64_t> edges, std::span<const Boundary> boundaries,
                    std::span<const std::int32_t> ordinals) {
  // A filter with a halo in time removes boundaries, at distances that count from the query's
  // start.
  Edges required_edges;
  for (const std::int64_t edge : get_inner_edges(edges)) {
    std::int64_t previous = edge - 1;
    while (previous > 0 && boundaries[previous] < Boundary::segment) {
      --previous;
    }
    if (const std::int64_t step = find_split_step(ordinals, {previous, edge + 1});
        step > previous) {
      required_edges.push_back(step);
    }
  }
  const auto has_required_edge = [&](IndexRange node) {
    const auto next = std::ranges::upper_bound(required_edges, node.begin);
    return next != required_edges.end() && *next < node.end;
  };
  Edges aligned_edges = {0};
  divide_node(ordinals, {0, std::ssize(ordinals)}, has_required_edge, aligned_edges);
  return aligned_edges;
}

Edges divide_windows(std::span<const std::int64_t> edges, std::int64_t max_step_count,
                     std::span<const std::int32_t> ordinals) {
  const auto is_long = [&](IndexRange node) { return node.size() > max_step_count; };
  Edges divided_edges = {0};
  for (const std::int64_t end : edges.subspan(1)) {
    divide_node(ordinals, {divided_edges.back(), end}, is_long, divided_edges);
  }
  return divided_edges;
}

bool has_shared_periods(std::span<const std::int64_t> window_edges, const TimeGroups& groups) {
  return std::ranges::any_of(get_inner_edges(window_edges), [&](std::int64_t edge) {
    return groups.get_group(edge - 1) == groups.get_group(edge);
  });
}

Edges separate_shared_periods(std::span<const std::int64_t> window_edges,
                              const TimeGroups& groups) {
  Edges edges = {0};
  const auto add_edge = [&](std::int64_t edge) {
    if (edge > edges.back()) {
      edges.push_back(edge);
    }
  };
  for (const std::int64_t window_edge : get_inner_edges(window_edges)) {
    const std::int64_t group = groups.get_group(window_edge);
    add_edge(group);
    if (groups.get_group(window_edge - 1) == group) {
      add_edge(group + 1);
    }
  }
  add_edge(groups.get_group_count());
  return edges;
}

Edges join_tiles(std::span<const std::int64_t> edges, std::int64_t max_extent) {
  Edges joined_edges = {0};
  for (std::size_t index = 1; index < edges.size(); ++index) {
    if (index + 1 == edges.size() || edges[index + 1] - joined_edges.back() > max_extent) {
      joined_edges.push_back(edges[index]);
    }
  }
  return joined_edges;
}

}  // namespace nearcut
