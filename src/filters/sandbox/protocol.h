#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

// The interface between a node and nearcut-filter-host. The node fills the ControlBlock at the
// start of their shared memory and sends one Request byte; the host answers with one Reply byte.
// Once the filter's code is loaded, nothing that the host writes can be trusted.

namespace nearcut::sandbox {

inline constexpr std::uint64_t kProtocolVersion = 1;

/// The only descriptors that the host inherits.
inline constexpr int kSocketDescriptor = 0;
inline constexpr int kSharedMemoryDescriptor = 1;
inline constexpr int kCodeDescriptor = 2;

inline constexpr std::size_t kMaxPlaneCount = 16;
inline constexpr std::size_t kMaxParameterCount = 16;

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

/// A nearcut_block without pointers.
struct BlockLayout {
  std::int64_t row_count = 0;
  std::int64_t column_count = 0;
  PlaneSet inputs;
  PlaneSet outputs;
  std::int64_t latitude_offset = 0;
  std::int64_t longitude_offset = 0;
  double time = 0;
  double level = 0;
};

struct alignas(64) ControlBlock {
  std::uint64_t protocol_version = kProtocolVersion;
  std::int64_t parent_process_id = 0;
  /// The address space that the host may add to that which it has before it loads the code.
  std::uint64_t private_bytes = 0;
  std::array<double, kMaxParameterCount> parameters{};
  BlockLayout block;
  std::uint64_t text_size = 0;
  /// A manifest or an error message.
  std::array<char, 16384> text{};
};

}  // namespace nearcut::sandbox
