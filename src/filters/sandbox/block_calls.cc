#include "filters/sandbox/block_calls.h"

#include <algorithm>
#include <atomic>

#include "filters/common/column_kernels.h"

namespace nearcut::sandbox {
namespace {

const char* call_with_block(nearcut_function function, const BlockLayout& layout,
                            ControlBlock& control, nearcut_block block = {}) {
  std::array<const double*, kMaxPlaneCount> inputs{};
  std::array<double*, kMaxPlaneCount> outputs{};
  for (std::int64_t index = 0; index < std::ssize(inputs); ++index) {
    inputs[index] = control.get_values() + layout.inputs.get_offset(index);
    outputs[index] = control.get_values() + layout.outputs.get_offset(index);
  }
  block.row_count = layout.row_count;
  block.column_count = layout.column_count;
  block.inputs = inputs.data();
  block.input_stride = layout.inputs.row_stride;
  block.outputs = outputs.data();
  block.output_stride = layout.outputs.row_stride;
  block.parameters = control.parameters.data();
  return function(&block);
}

/// Decodes `rows` of one time step of the batch, and their halo.
void decode_inputs(std::int64_t step, IndexRange rows, ControlBlock& control) {
  const BatchLayout& batch = control.batch;
  for (std::int64_t index = 0; index < batch.input_count; ++index) {
    const auto [scale, offset] = control.steps[step].packings[index];
    for (std::int64_t row = 0; row < rows.size() + 2 * batch.halo; ++row) {
      const MutableColumn packed =
          batch.get_packed_row(control.get_values(), index, step, rows.begin + row);
      unpack_column_with_fill(
          {batch.packed_inputs[index].type, scale, offset, packed.values, packed.validity},
          std::numeric_limits<double>::quiet_NaN(),
          std::span(control.get_values() + batch.decoded_inputs.get_offset(index, row),
                    batch.packed_row_stride));
    }
  }
}

/// Takes each band of rows through all time steps, so that a reducer's state stays in the cache.
const char* process_batch(nearcut_function process, ControlBlock& control) {
  const BatchLayout& batch = control.batch;
  for (std::int64_t row = 0; row < control.block.row_count; row += batch.rows_per_block) {
    BlockLayout layout = control.block;
    layout.row_count = std::min(batch.rows_per_block, layout.row_count - row);
    for (std::int64_t step = 0; step < batch.step_count; ++step) {
      decode_inputs(step, {row, row + layout.row_count}, control);
      layout.outputs = control.block.outputs.shift_origin(step * batch.output_rows_per_step + row);
      if (const char* message =
              call_with_block(process, layout, control,
                              {.latitudes = control.get_values() + batch.latitude_offset + row,
                               .longitudes = control.get_values() + batch.longitude_offset,
                               .time = control.steps[step].time,
                               .level = batch.level})) {
        return message;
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
  return call_with_block(request == Request::merge ? filter.merge : filter.finalize, control.block,
                         control);
}

}  // namespace nearcut::sandbox
