#include "job/detached/stored_progress.h"

#include <algorithm>
#include <numeric>

#include "ingest/cell_messages.h"

namespace nearcut {
namespace {

struct FullestReplica {
  const CellListing::OpenShard* shard = nullptr;
  std::int64_t cell_count = 0;

  [[nodiscard]] std::int64_t count_cells(std::int64_t result_segment_id) const {
    if (shard == nullptr) {
      return 0;
    }
    const auto& ids = shard->result_segment_ids();
    const auto position = std::lower_bound(ids.begin(), ids.end(), result_segment_id);
    return position != ids.end() && *position == result_segment_id
               ? shard->cell_counts(static_cast<int>(position - ids.begin()))
               : 0;
  }
};

}  // namespace

std::int64_t StoredProgress::count_segments(SegmentState state) const {
  return std::ranges::count(segment_states, state);
}

StoredProgress compute_stored_progress(const ResultTarget& target, const Tiling& result_tiling,
                                       const PlacementMap& map,
                                       const std::map<NodeId, CellListing>& listings) {
  const Dataset& dataset = target.get_dataset();
  const std::int64_t variable_count = std::ssize(dataset.variables);
  const std::int64_t shards_per_time = get_tile_count(dataset) * variable_count;
  const IndexRange times = get_segment_times(dataset, target.get_extent());
  const IndexRange indices{times.begin * shards_per_time, times.end * shards_per_time};
  const auto get_position = [&](std::int64_t index) {
    return get_segment_position(dataset, index / variable_count);
  };
  const auto get_group = [&](std::int64_t index) -> const PlacementGroup& {
    return map.groups[map.get_group_index(dataset, get_position(index))];
  };

  StoredProgress progress{std::vector(result_tiling.get_tile_count(), SegmentState::stored)};
  std::vector<bool> is_written(indices.size());
  std::map<std::int64_t, FullestReplica> fullest_replicas;
  for (const auto& [node_id, listing] : listings) {
    if (progress.error_message.empty() && !listing.error_message().empty()) {
      progress.error_message = fmt::format("storage node '{}' cannot store the result: {}", node_id,
                                           listing.error_message());
    }
    // The commit copies shards from any holder, whereas further cells go only to the replicas.
    for (const std::int64_t index : listing.stored_shard_indices()) {
      if (indices.contains(index) && get_group(index).has_holder(node_id)) {
        is_written[index - indices.begin] = true;
      }
    }
    for (const CellListing::OpenShard& shard : listing.open_shards()) {
      const std::int64_t index = shard.shard_index();
      if (indices.contains(index) && get_group(index).has_replica(node_id)) {
        const std::int64_t cell_count =
            std::reduce(shard.cell_counts().begin(), shard.cell_counts().end());
        if (FullestReplica& fullest = fullest_replicas[index]; cell_count > fullest.cell_count) {
          fullest = {&shard, cell_count};
        }
        progress.is_assembling |=
            listing.error_message().empty() &&
            cell_count == target.get_upload_region(get_position(index)).get_cell_count();
      }
    }
  }

  for (std::int64_t index = indices.begin; index < indices.end; ++index) {
    if (is_written[index - indices.begin]) {
      continue;
    }
    ++progress.unwritten_shard_count;
    const auto& replicas = get_group(index).replicas;
    const bool is_blocked =
        std::ranges::none_of(replicas, [&](const NodeId& id) { return listings.contains(id); });
    if (is_blocked) {
      progress.awaited_node_ids.insert(replicas.begin(), replicas.end());
    }
    const auto entry = fullest_replicas.find(index);
    const FullestReplica fullest =
        entry == fullest_replicas.end() ? FullestReplica{} : entry->second;
    for (const auto& [segment_id, cell_count] : target.list_result_segments(
             result_tiling, target.get_upload_region(get_position(index)))) {
      if (fullest.count_cells(segment_id) < cell_count) {
        SegmentState& state = progress.segment_states[segment_id];
        state = std::max(state, is_blocked ? SegmentState::blocked : SegmentState::missing);
      }
    }
  }
  return progress;
}

}  // namespace nearcut
