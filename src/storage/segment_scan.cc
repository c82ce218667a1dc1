#include "storage/segment_scan.h"

#include "storage/quality_layers.h"

namespace nearcut {
namespace {

/// Bounds the memory and the encoded size of SegmentScan::constraints. Constraints only save work,
/// so those that do not fit are omitted.
constexpr std::size_t kMaxConstraintBytes = 64 * kKibibyte;

std::vector<ExpectedRead> list_expected_reads(const Dataset& dataset, const TimeExtent& extent,
                                              const SegmentScan& segment) {
  const std::optional<std::size_t> variable_index = find_quality_variable(dataset);
  const auto quality =
      std::ranges::find(segment.constraints, variable_index, [&](const ShardConstraint& entry) {
        return std::optional(segment.shards[entry.constraint.variable_index].key.variable_index);
      });
  if (quality == segment.constraints.end()) {
    return {};
  }
  const std::size_t quality_index = quality->constraint.variable_index;
  const ByteSet kept_bytes = compute_selected_bytes(segment.shards[quality_index].type,
                                                    quality->packings.back(), quality->constraint);
  std::vector<ExpectedRead> reads(segment.shards.size());
  for (std::size_t index = 0; index < reads.size(); ++index) {
    const auto rule = choose_layer_rule(dataset, segment.shards[index].key.variable_index, extent);
    if (rule && (kept_bytes & ~get_range_bytes(rule->upper_range)).none()) {
      reads[index] = ExpectedRead::upper_layer;
      if (quality->constraint.is_only_use && kept_bytes[rule->upper_range.first]) {
        reads[quality_index] = ExpectedRead::nothing;
      }
    }
  }
  return reads;
}

}  // namespace

SegmentScan describe_segment_scan(const ScanRequest& scan, const SegmentPosition& position,
                                  const TimeExtent& extent) {
  const Dataset& dataset = *scan.dataset;
  SegmentScan segment;
  segment.shards.reserve(scan.variable_indices.size());
  for (const std::size_t variable_index : scan.variable_indices) {
    segment.shards.push_back(describe_shard(dataset, variable_index, position, extent));
  }
  std::size_t constraint_bytes = 0;
  for (const ValueConstraint& constraint : scan.constraints) {
    const ShardDescriptor& shard = segment.shards[constraint.variable_index];
    const auto packings =
        find_packings(dataset.variables[shard.key.variable_index].packings, shard.region.time);
    constraint_bytes += sizeof(ShardConstraint);
    for (const Packing& packing : packings) {
      constraint_bytes += sizeof(Packing) + packing.missing_values.size() * sizeof(double);
    }
    if (constraint_bytes > kMaxConstraintBytes) {
      break;
    }
    segment.constraints.push_back({constraint, {packings.begin(), packings.end()}});
  }
  segment.expected_reads = list_expected_reads(dataset, extent, segment);
  return segment;
}

std::size_t estimate_segment_scan_bytes(const ScanRequest& scan) {
  const Dataset& dataset = *scan.dataset;
  std::size_t packing_count = 0;
  for (const ValueConstraint& constraint : scan.constraints) {
    const DatasetVariable& variable =
        dataset.variables[scan.variable_indices[constraint.variable_index]];
    packing_count +=
        std::min<std::size_t>(variable.packings.size(), dataset.layout.segment_shape.time);
  }
  // The factor covers the strings and vectors that the elements own.
  return 2 * (scan.variable_indices.size() * sizeof(ShardDescriptor) +
              std::min(packing_count * sizeof(Packing), kMaxConstraintBytes));
}

}  // namespace nearcut
