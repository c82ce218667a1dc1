#include "plan/result_encoder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>

#include "filters/common/column_kernels.h"
#include "plan/work_regions.h"
#include "stream/result_compression.h"

namespace nearcut {
namespace {

/// Bounds the open frames of a result with many variables.
constexpr std::size_t kMaxOpenFrameBytes = 2 * kMaxFrameBytes;
constexpr std::size_t kMinFrameBytes = 64 * kKibibyte;

struct FrameShape {
  std::int64_t step_count = 1;
  std::int64_t row_count = 1;
};

FrameShape get_frame_shape(const Schema& schema, const StreamVariable& variable,
                           const Region& region) {
  const std::size_t frame_bytes = std::clamp(
      std::bit_floor(kMaxOpenFrameBytes / schema.variables.size()), kMinFrameBytes, kMaxFrameBytes);
  const auto row_count =
      std::max<std::int64_t>(1, (frame_bytes - sizeof(ResultBufferHeader)) /
                                    (region.lon.size() * get_element_bytes(variable.output_type)));
  // Bands of equal height avoid a short last frame, which costs nearly as much as a full one.
  const std::int64_t band_count = divide_rounding_up(region.lat.size(), row_count);
  return {std::clamp<std::int64_t>(row_count / region.lat.size(), 1, region.time.size()),
          divide_rounding_up(region.lat.size(), band_count)};
}

std::size_t get_frame_bytes(const StreamVariable& variable, std::int64_t cell_count) {
  return sizeof(ResultBufferHeader) + cell_count * get_element_bytes(variable.output_type);
}

/// Cells are widened to 64 bits in batches that stay in the L1 cache.
constexpr std::size_t kBatchCellCount = 512;

template <typename Wide, typename Output>
void narrow_cells(const Wide* __restrict input, Output* __restrict output, std::size_t cell_count) {
  // A constant trip count lets the compiler vectorize.
  constexpr std::size_t kGroupSize = 16;
  std::size_t index = 0;
  for (; index + kGroupSize <= cell_count; index += kGroupSize) {
    for (std::size_t lane = 0; lane < kGroupSize; ++lane) {
      output[index + lane] = static_cast<Output>(input[index + lane]);
    }
  }
  std::copy(input + index, input + cell_count, output + index);
}

template <typename Output>
void convert_batch(const Column& column, const StreamVariable& variable, std::span<Output> output) {
  const std::size_t padded_count = round_up(output.size(), kCellsPerValidityWord);
  alignas(Arena::kAlignment)
      std::array<std::conditional_t<std::is_integral_v<Output>, std::int64_t, double>,
                 kBatchCellCount>
          wide;
  if constexpr (std::is_integral_v<Output>) {
    unpack_integer_column(column, std::span(wide).first(padded_count));
    const std::int64_t fill_value = variable.fill_value.value_or(0);
    for (std::size_t base = 0; base < padded_count; base += kCellsPerValidityWord) {
      for (auto missing = ~column.validity[base / kCellsPerValidityWord]; missing != 0;
           missing &= missing - 1) {
        wide[base + std::countr_zero(missing)] = fill_value;
      }
    }
  } else {
    unpack_column_with_fill(column, std::numeric_limits<double>::quiet_NaN(),
                            std::span(wide).first(padded_count));
  }
  narrow_cells(wide.data(), output.data(), output.size());
}

void convert_row(const Column& column, std::int64_t first_cell, std::size_t cell_count,
                 const StreamVariable& variable, std::byte* destination) {
  visit_data_type(variable.output_type, [&]<typename Output>(Output) {
    const std::span output(reinterpret_cast<Output*>(destination), cell_count);
    for (std::size_t index = 0; index < cell_count; index += kBatchCellCount) {
      convert_batch(slice_column(column, first_cell + index), variable,
                    output.subspan(index, std::min(kBatchCellCount, cell_count - index)));
    }
  });
}

}  // namespace

ResultEncoder::ResultEncoder(const QueryPlan& plan, std::int64_t segment_id,
                             FrameWriter write_frame)
    : plan_(plan),
      region_(plan.get_result_region(segment_id)),
      write_frame_(std::move(write_frame)),
      header_{.segment_id = plan.get_tile_index(segment_id),
              .input_segments = get_input_segments(plan, region_)},
      frames_(plan.result_schema.variables.size()) {
  for (const StreamVariable& variable : plan.result_schema.variables) {
    const FrameShape shape = get_frame_shape(plan.result_schema, variable, region_);
    header_.buffer_count += divide_rounding_up(region_.time.size(), shape.step_count) *
                            divide_rounding_up(region_.lat.size(), shape.row_count);
  }
}

std::size_t ResultEncoder::get_memory_bytes(const QueryPlan& plan, const Region& result_region) {
  std::size_t memory_bytes = 0;
  std::int64_t max_cell_count = 0;
  for (const StreamVariable& variable : plan.result_schema.variables) {
    const FrameShape shape = get_frame_shape(plan.result_schema, variable, result_region);
    const std::int64_t cell_count = shape.step_count * shape.row_count * result_region.lon.size();
    memory_bytes += get_block_capacity(get_frame_bytes(variable, cell_count));
    max_cell_count = std::max(max_cell_count, cell_count);
  }
  return memory_bytes + get_compressor_memory_bytes(max_cell_count);
}

Status ResultEncoder::write_buffer(const Buffer& buffer) {
  // With rows outermost, the order of frames does not depend on how rows are grouped in buffers.
  for (std::int64_t row = 0; row < buffer.lat.size(); ++row) {
    for (std::size_t variable_index = 0; variable_index < frames_.size(); ++variable_index) {
      NEARCUT_RETURN_IF_ERROR(append_row(variable_index, buffer, row));
    }
  }
  return {};
}

Status ResultEncoder::finish() const {
  if (header_.sequence_number != header_.buffer_count) {
    return make_error(ErrorCode::internal,
                      "filter '{}' produced {} frames of segment_id={}; expected {}",
                      plan_.stages.back().name, header_.sequence_number, header_.segment_id,
                      header_.buffer_count);
  }
  return {};
}

Status ResultEncoder::append_row(std::size_t variable_index, const Buffer& buffer,
                                 std::int64_t row) {
  const StreamVariable& variable = plan_.result_schema.variables[variable_index];
  OpenFrame& frame = frames_[variable_index];
  if (frame.block.empty()) {
    const FrameShape shape = get_frame_shape(plan_.result_schema, variable, region_);
    const std::int64_t lat_index = buffer.lat.begin + row;
    frame.region =
        intersect_regions(region_, {{buffer.time_index, buffer.time_index + shape.step_count},
                                    region_.level_index,
                                    {lat_index, lat_index + shape.row_count},
                                    region_.lon});
    frame.block = Block(get_frame_bytes(variable, frame.region.get_cell_count()));
    frame.offset = sizeof(ResultBufferHeader);
  }
  convert_row(buffer.columns[plan_.result_columns[variable_index]], row * buffer.get_row_stride(),
              region_.lon.size(), variable, frame.block.data() + frame.offset);
  frame.offset += region_.lon.size() * get_element_bytes(variable.output_type);
  if (frame.offset < frame.block.size()) {
    return {};
  }
  header_.variable_index = static_cast<std::int64_t>(variable_index);
  header_.region = frame.region;
  std::memcpy(frame.block.data(), &header_, sizeof(header_));
  ++header_.sequence_number;
  return write_frame_(std::exchange(frame.block, Block()));
}

}  // namespace nearcut
