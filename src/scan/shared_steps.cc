#include "scan/shared_steps.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

bool have_equal_shards(const Dataset& left, const Dataset& right, IndexRange time) {
  const auto get_identity = [time](const TimeExtent& extent) {
    return std::tuple_cat(std::tuple(intersect_ranges(extent.time, time)),
                          std::tie(extent.generation, extent.stored_offset, extent.segment_depth,
                                   extent.stored_types));
  };
  const auto has_steps = [time](const Dataset& dataset) {
    return intersect_ranges(
               time, {dataset.extents.front().time.begin, dataset.extents.back().time.end}) == time;
  };
  return left.uuid == right.uuid && left.layout.segment_shape == right.layout.segment_shape &&
         has_steps(left) && has_steps(right) &&
         std::ranges::equal(find_extents(left, time), find_extents(right, time), {}, get_identity,
                            get_identity);
}

bool have_equal_decoding(const DatasetVariable& left, const DatasetVariable& right,
                         IndexRange time) {
  const auto are_equal = [time](const Packing& first, const Packing& second) {
    const auto get_members = [time](const Packing& packing) {
      const auto& [time_begin, scale, offset, missing_values, valid_min, valid_max] = packing;
      return std::tuple(std::max(time_begin, time.begin), scale, offset, valid_min, valid_max);
    };
    const auto get_bits = [](double value) { return std::bit_cast<std::uint64_t>(value); };
    return get_members(first) == get_members(second) &&
           std::ranges::equal(first.missing_values, second.missing_values, {}, get_bits, get_bits);
  };
  return left.stored_type == right.stored_type && left.is_flag == right.is_flag &&
         std::ranges::equal(find_packings(left.packings, time), find_packings(right.packings, time),
                            are_equal);
}

}  // namespace

bool have_equal_steps(const ScanRequest& left, const ScanRequest& right, IndexRange time) {
  const auto is_decoded_alike = [&](std::size_t index) {
    return std::ranges::count(right.variable_indices, index) == 0 ||
           have_equal_decoding(left.dataset->variables[index], right.dataset->variables[index],
                               time);
  };
  return left.dataset == right.dataset ||
         (have_equal_shards(*left.dataset, *right.dataset, time) &&
          std::ranges::all_of(left.variable_indices, is_decoded_alike));
}

}  // namespace nearcut
