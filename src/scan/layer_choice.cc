#include "scan/layer_choice.h"

#include <algorithm>

namespace nearcut {

LayerChoice choose_layers(const SegmentScan& scan, std::size_t shard_index,
                          const ShardLayers& layers) {
  const auto [variable_index, upper_range] = layers.rule;
  ShardKey quality_key = scan.shards[shard_index].key;
  quality_key.variable_index = variable_index;
  const auto is_on_quality = [&](const ShardConstraint& entry) {
    return scan.shards[entry.constraint.variable_index].key == quality_key;
  };
  const auto quality = std::ranges::find_if(scan.constraints, is_on_quality);
  if (quality == scan.constraints.end()) {
    return {};
  }
  const DataType type = scan.shards[quality->constraint.variable_index].type;
  const auto dropped_quality = static_cast<std::uint8_t>(upper_range.first - 1);
  if (get_element_bytes(type) != 1 || upper_range.contains(dropped_quality)) {
    return {};
  }
  const ByteSet lower_bytes = ~get_range_bytes(upper_range);
  const ByteSet member_bytes = get_range_bytes({upper_range.first, layers.last_member_quality});
  bool is_exact = std::ranges::count_if(scan.constraints, is_on_quality) == 1;
  for (const Packing& packing : quality->packings) {
    const ByteSet kept_bytes = compute_selected_bytes(type, packing, quality->constraint);
    if ((kept_bytes & lower_bytes).any()) {
      return {};
    }
    is_exact = is_exact && (member_bytes & ~kept_bytes).none();
  }
  return {is_exact ? ChunkScope::kept_exactly : ChunkScope::kept_superset, &quality->constraint,
          dropped_quality, upper_range.first};
}

}  // namespace nearcut
