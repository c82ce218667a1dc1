#include "filters/sandbox/shared_layout.h"

#include <algorithm>

namespace nearcut::sandbox {
namespace {

/// The packed inputs and the outputs of one request, which should fit in a core's L2 cache.
constexpr std::int64_t kBatchBytes = 512 * kKibibyte;
/// A reducer's state passes through the cache once per batch, so its batches have twice the state's
/// size, up to this limit.
constexpr std::int64_t kMaxReducerBatchBytes = 2 * kMebibyte;
/// The planes of one block, which should stay in a core's L1 cache.
constexpr std::int64_t kBlockValueCount = 4096;
/// Bounds the share of halo rows, which are decoded for two blocks.
constexpr std::int64_t kBlockRowsPerHaloCell = 16;
constexpr std::int64_t kValueBytes = sizeof(double);
constexpr std::int64_t kValuesPerCacheLine = Arena::kAlignment / kValueBytes;

}  // namespace

SharedLayout::SharedLayout(const FilterManifest& manifest, std::span<const DataType> input_types,
                           const Region& region, const Region& source_region)
    : batch{.input_count = manifest.input_count,
            .halo = manifest.halo,
            .packed_row_stride = get_row_stride(source_region.lon.size())} {
  const std::int64_t output_count = std::ssize(manifest.outputs);
  const std::int64_t streamed_count = manifest.is_reducer() ? 0 : output_count;
  const std::int64_t stride = batch.packed_row_stride;
  std::int64_t cell_bytes = streamed_count * kValueBytes;
  for (const DataType type : input_types) {
    cell_bytes += static_cast<std::int64_t>(get_element_bytes(type));
  }
  const std::int64_t state_bytes = manifest.state_count * region.lat.size() * stride * kValueBytes;
  const std::int64_t batch_bytes = std::clamp(2 * state_bytes, kBatchBytes, kMaxReducerBatchBytes);
  const std::int64_t row_capacity = std::max<std::int64_t>(batch_bytes / cell_bytes / stride, 1);
  batch_row_count =
      divide_rounding_up(region.lat.size(), divide_rounding_up(region.lat.size(), row_capacity));
  batch.packed_rows_per_step = batch_row_count + 2 * manifest.halo;
  batch.step_count =
      std::clamp<std::int64_t>(row_capacity / batch.packed_rows_per_step, 1,
                               std::min(kMaxBatchStepCount, source_region.time.size()));
  batch.output_rows_per_step = manifest.is_reducer() ? 0 : batch_row_count;
  const std::int64_t plane_count = manifest.input_count + manifest.state_count + streamed_count;
  batch.rows_per_block = std::clamp<std::int64_t>(
      std::max(kBlockValueCount / plane_count / stride, kBlockRowsPerHaloCell * manifest.halo), 1,
      batch_row_count);

  const std::int64_t packed_cell_count = batch.step_count * batch.packed_rows_per_step * stride;
  for (std::size_t index = 0; index < input_types.size(); ++index) {
    const auto element_bytes = static_cast<std::int64_t>(get_element_bytes(input_types[index]));
    batch.packed_inputs[index] = {input_types[index],
                                  add_values(packed_cell_count * element_bytes / kValueBytes),
                                  add_values(packed_cell_count / kCellsPerValidityWord)};
  }
  // The cells at each end of a row that hold the halo beyond the axis.
  const std::int64_t margin = round_up(manifest.halo, kValuesPerCacheLine);
  batch.latitude_offset = add_values(region.lat.size() + 2 * margin) + margin;
  batch.longitude_offset = add_values(region.lon.size() + 2 * margin) + margin;
  decoded_planes = add_planes(manifest.input_count, batch.rows_per_block + 2 * manifest.halo,
                              stride + 2 * margin);
  batch.decoded_inputs = decoded_planes.shift_origin(0, margin);
  block_inputs =
      batch.decoded_inputs.shift_origin(manifest.halo, region.lon.begin - source_region.lon.begin);
  outputs = add_planes(
      output_count,
      manifest.is_reducer() ? get_max_buffer_rows(region) : batch.step_count * batch_row_count,
      get_row_stride(region.lon.size()));
  state = add_planes(manifest.state_count, region.lat.size(), region.lon.size());
}

std::int64_t SharedLayout::add_values(std::int64_t count) {
  const std::int64_t offset = round_up(value_count, kValuesPerCacheLine);
  value_count = offset + count;
  return offset;
}

PlaneSet SharedLayout::add_planes(std::int64_t plane_count, std::int64_t row_count,
                                  std::int64_t row_stride) {
  return {add_values(plane_count * row_count * row_stride), row_count * row_stride, row_stride};
}

}  // namespace nearcut::sandbox
