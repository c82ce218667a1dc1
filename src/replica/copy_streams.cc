#include "replica/copy_streams.h"

#include <algorithm>

namespace nearcut {

std::vector<CopyStream> plan_copy_streams(const PlacementMap& map, const std::string& node_id,
                                          std::vector<std::size_t> group_indices,
                                          std::size_t max_stream_count) {
  const auto count_copies = [&](std::size_t group_index) -> std::size_t {
    const PlacementGroup& group = map.groups[group_index];
    return std::ranges::count_if(group.get_holders(), [&](const std::string& id) {
      return id != node_id && !group.is_new_holder(id) && !map.excluded_nodes.contains(id);
    });
  };
  std::ranges::stable_sort(group_indices, {}, count_copies);
  std::vector<CopyStream> streams(
      std::max<std::size_t>(std::min(group_indices.size(), max_stream_count), 1));
  for (std::size_t index = 0; index < group_indices.size(); ++index) {
    const std::size_t group_index = group_indices[index];
    streams[index % streams.size()][count_copies(group_index)].push_back(group_index);
  }
  return streams;
}

}  // namespace nearcut
