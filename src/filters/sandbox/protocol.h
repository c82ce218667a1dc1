#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/simd_target.h"
#include "stream/buffer_storage.h"

// The interface between a node and nearcut-filter-host. The node fills the ControlBlock at the
// start of their shared memory and sends one Request byte; the host answers with one Reply byte.
// Once the filter's code is loaded, nothing that the host writes can be trusted.

namespace nearcut::sandbox {

inline constexpr std::uint64_t kProtocolVersion = 4;
inline constexpr const char* kHostName = "nearcut-filter-host";

/// The only descriptors that the host inherits.
inline constexpr int kSocketDescriptor = 0;
inline constexpr int kSharedMemoryDescriptor = 1;
inline constexpr int kCodeDescriptor = 2;
using HostDescriptors = std::array<int, 3>;

inline constexpr std::size_t kMaxPlaneCount = 16;
inline constexpr std::size_t kMaxParameterCount = 16;
inline constexpr std::int64_t kMaxBatchStepCount = 64;

/// The first request is `load`, whose reply has the filter's manifest as its text.
enum class Request : std::uint8_t { load, process, merge, finalize };
enum class Reply : std::uint8_t { success, failure };

/// Offsets and strides count doubles from the end of the ControlBlock.
struct PlaneSet {
  std::int64_t offset = 0;
  std::int64_t plane_stride = 0;
  std::int64_t row_stride = 0;

  [[nodiscard]] std::int64_t get_offset(std::int64_t plane_index, std::int64_t row = 0) const {
    return offset + plane_index * plane_stride + row * row_stride;
  }
  [[nodiscard]] PlaneSet shift_origin(std::int64_t row, std::int64_t column = 0) const {
    return {get_offset(0, row) + column, plane_stride, row_stride};
  }
};

/// The planes of a nearcut_block.
struct BlockLayout {
  std::int64_t row_count = 0;
  std::int64_t column_count = 0;
  PlaneSet inputs;
  PlaneSet outputs;
};

/// One input of a batch, in the form of a Column.
struct PackedInput {
  DataType type = DataType::float64;
  std::int64_t value_offset = 0;
  std::int64_t validity_offset = 0;
};

/// The request `process` covers the rows of its BlockLayout at several time steps. The inputs stay
/// packed in shared memory; the host decodes and passes on one small block at a time.
struct BatchLayout {
  std::int64_t step_count = 0;
  std::int64_t rows_per_block = 0;
  std::int64_t input_count = 0;
  std::int64_t halo = 0;
  std::array<PackedInput, kMaxPlaneCount> packed_inputs{};
  /// In cells.
  std::int64_t packed_row_stride = 0;
  std::int64_t packed_rows_per_step = 0;
  /// Receives the packed rows of a block, halo included.
  PlaneSet decoded_inputs;
  /// 0 for a reducer, whose steps update the same state.
  std::int64_t output_rows_per_step = 0;
  /// Those of the first cell.
  std::int64_t latitude_offset = 0;
  std::int64_t longitude_offset = 0;
  double level = 0;
  /// If true, each row is the series of one cell. Its inputs are doubles already, so `input_count`
  /// is 0, and the longitudes too have one element per row.
  bool has_series = false;
  std::int64_t coordinate_offset = 0;

  /// `row` counts from the first row of the halo.
  [[nodiscard]] MutableColumn get_packed_row(double* shared_values, std::int64_t input_index,
                                             std::int64_t step, std::int64_t row) const {
    const PackedInput& input = packed_inputs[input_index];
    const std::size_t cell = (step * packed_rows_per_step + row) * packed_row_stride;
    return {reinterpret_cast<std::byte*>(shared_values + input.value_offset) +
                cell * get_element_bytes(input.type),
            reinterpret_cast<std::uint64_t*>(shared_values + input.validity_offset) +
                cell / kCellsPerValidityWord};
  }
};

struct BatchStep {
  struct InputPacking {
    double scale = 1;
    double offset = 0;
  };

  double time = 0;
  std::array<InputPacking, kMaxPlaneCount> packings{};
};

struct alignas(64) ControlBlock {
  std::int64_t parent_process_id = 0;
  /// The address space that the host may add to that which it has before it loads the code.
  std::uint64_t private_bytes = 0;
  std::array<double, kMaxParameterCount> parameters{};
  SimdTarget simd_target = SimdTarget::scalar;
  BlockLayout block;
  BatchLayout batch;
  std::array<BatchStep, kMaxBatchStepCount> steps{};
  /// The progress of the current request.
  std::int64_t completed_block_count = 0;
  std::uint64_t text_size = 0;
  /// A manifest or an error message.
  std::array<char, 16384> text{};

  [[nodiscard]] double* get_values() { return reinterpret_cast<double*>(this + 1); }
};

}  // namespace nearcut::sandbox
