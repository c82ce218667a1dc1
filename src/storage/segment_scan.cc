#include "storage/segment_scan.h"

namespace nearcut {
namespace {

/// Bounds the memory and the encoded size of SegmentScan::constraints. Constraints only save work,
/// so those that do not fit are omitted.
constexpr std::size_t kMaxConstraintBytes = 64 * kKibibyte;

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
