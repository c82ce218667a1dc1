#include "result/partition_layout.h"

#include <algorithm>

namespace nearcut {
namespace {

IndexRange find_enclosing_tiles(const std::vector<std::int64_t>& tile_edges, std::int64_t tile) {
  const auto end = std::ranges::upper_bound(tile_edges, tile);
  return {*std::prev(end), *end};
}

}  // namespace

IndexRange PartitionLayout::get_ranks(std::int64_t partition_index) const {
  const IndexRange tiles = get_tiles(partition_index);
  return {tiles.begin * time_tile_count, tiles.end * time_tile_count};
}

std::int64_t PartitionLayout::get_rank(std::int64_t segment_id) const {
  const std::int64_t time_tile = segment_id / tile_edges.back();
  const std::int64_t tile = segment_id % tile_edges.back();
  if (is_time_innermost) {
    return tile * time_tile_count + time_tile;
  }
  const IndexRange tiles = find_enclosing_tiles(tile_edges, tile);
  return tiles.begin * time_tile_count + time_tile * tiles.size() + tile - tiles.begin;
}

std::int64_t PartitionLayout::get_segment_id(std::int64_t rank) const {
  if (is_time_innermost) {
    return rank % time_tile_count * tile_edges.back() + rank / time_tile_count;
  }
  const IndexRange tiles = find_enclosing_tiles(tile_edges, rank / time_tile_count);
  const std::int64_t offset = rank - tiles.begin * time_tile_count;
  return offset / tiles.size() * tile_edges.back() + tiles.begin + offset % tiles.size();
}

}  // namespace nearcut
