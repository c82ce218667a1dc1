#include "filters/sandbox/block_calls.h"

#include <algorithm>
#include <atomic>

#include "filters/common/column_kernels.h"

namespace nearcut::sandbox {
namespace {

/// A nearcut_block and its arrays of pointers.
struct BlockArguments : nearcut_block {
  BlockArguments(const BlockLayout& layout, ControlBlock& control)
      : nearcut_block{.row_count = layout.row_count,
                      .column_count = layout.column_count,
                      .input_stride = layout.inputs.row_stride,
                      .output_stride = layout.outputs.row_stride,
                      .parameters = control.parameters.data()} {
    for (std::int64_t index = 0; index < std::ssize(input_planes); ++index) {
      input_planes[index] = control.get_values() + layout.inputs.get_offset(index);
      output_planes[index] = control.get_values() + layout.outputs.get_offset(index);
    }
    inputs = input_planes.data();
    outputs = output_planes.data();
  }
  BlockArguments(const BlockArguments&) = delete;
  BlockArguments& operator=(const BlockArguments&) = delete;

  std::array<const double*, kMaxPlaneCount> input_planes;
  std::array<double*, kMaxPlaneCount> output_planes;
};

void prefetch_bytes(const void* begin, const void* end) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (const auto* byte = static_cast<const std::byte*>(begin); byte < end;
       byte += kCacheLineBytes) {
    __builtin_prefetch(byte, /*rw=*/0, /*locality=*/2);
    // GCC removes a loop that only prefetches.
    asm volatile("");
  }
}

/// Decodes `rows` of one time step of the batch, and their halo.
void decode_inputs(std::int64_t step, IndexRange rows, ControlBlock& control) {
  const BatchLayout& batch = control.batch;
  for (std::int64_t index = 0; index < batch.input_count; ++index) {
    const auto [scale, offset] = control.steps[step].packings[index];
    // Without a halo, the decoded rows have no margins between them.
    const std::int64_t rows_per_call = batch.halo == 0 ? rows.size() : 1;
    for (std::int64_t row = 0; row < rows.size() + 2 * batch.halo; row += rows_per_call) {
      const MutableColumn packed =
          batch.get_packed_row(control.get_values(), index, step, rows.begin + row);
      unpack_column_with_fill(
          {batch.packed_inputs[index].type, scale, offset, packed.values, packed.validity},
          std::numeric_limits<double>::quiet_NaN(),
          std::span(control.get_values() + batch.decoded_inputs.get_offset(index, row),
                    rows_per_call * batch.packed_row_stride));
    }
  }
}

/// The rows of one block are too few for the processor's prefetcher.
void prefetch_inputs(std::int64_t step, IndexRange rows, ControlBlock& control) {
  const BatchLayout& batch = control.batch;
  for (std::int64_t index = 0; index < batch.input_count; ++index) {
    const auto get_row = [&](std::int64_t row) {
      return batch.get_packed_row(control.get_values(), index, step, row);
    };
    const MutableColumn first = get_row(rows.begin);
    const MutableColumn end = get_row(rows.end);
    prefetch_bytes(first.values, end.values);
    prefetch_bytes(first.validity, end.validity);
  }
}

/// Takes each band of rows through all time steps, so that a reducer's state stays in the cache.
const char* process_batch(nearcut_function process, ControlBlock& control) {
  const BatchLayout& batch = control.batch;
  for (std::int64_t row = 0; row < control.block.row_count; row += batch.rows_per_block) {
    BlockLayout layout = control.block;
    layout.row_count = std::min(batch.rows_per_block, layout.row_count - row);
    layout.outputs = layout.outputs.shift_origin(row);
    const std::int64_t series_index = batch.has_series ? row : 0;
    layout.inputs = layout.inputs.shift_origin(series_index);
    BlockArguments block(layout, control);
    block.latitudes = control.get_values() + batch.latitude_offset + row;
    block.longitudes = control.get_values() + batch.longitude_offset + series_index;
    block.coordinates = batch.has_series ? control.get_values() + batch.coordinate_offset : nullptr;
    block.level = batch.level;
    for (std::int64_t step = 0; step < batch.step_count; ++step) {
      decode_inputs(step, {row, row + layout.row_count}, control);
      if (step + 1 < batch.step_count) {
        prefetch_inputs(step + 1, {row, row + layout.row_count}, control);
      }
      block.time = control.steps[step].time;
      if (const char* message = process(&block)) {
        return message;
      }
      for (double*& plane : block.output_planes) {
        plane += batch.output_rows_per_step * layout.outputs.row_stride;
      }
      std::atomic_ref(control.completed_block_count)
          .store(control.completed_block_count + 1, std::memory_order_relaxed);
      control.text_size = 0;
    }
  }
  return nullptr;
}

}  // namespace

const char* call_filter_function(const nearcut_filter& filter, Request request,
                                 ControlBlock& control) {
  if (request == Request::process) {
    return process_batch(filter.process, control);
  }
  const BlockArguments block(control.block, control);
  return (request == Request::merge ? filter.merge : filter.finalize)(&block);
}

}  // namespace nearcut::sandbox
