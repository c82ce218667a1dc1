#pragma once

#include <cstdint>
#include <span>

#include "filters/sandbox/manifest.h"
#include "filters/sandbox/protocol.h"
#include "grid/region.h"

namespace nearcut::sandbox {

/// The division of a process's shared values for one output region.
class SharedLayout {
 public:
  SharedLayout() = default;
  /// `source_region` is the input of `region`, halo included.
  SharedLayout(const FilterManifest& manifest, std::span<const DataType> input_types,
               const Region& region, const Region& source_region);

  /// Describes a full batch that starts at the region's first row.
  BatchLayout batch;
  /// The output rows of one time step in a batch. A batch of several steps has all rows.
  std::int64_t batch_row_count = 0;
  /// Ends at `outputs`. Its cells outside `batch.decoded_inputs` must be set to NaN.
  PlaneSet decoded_planes;
  /// The decoded inputs from the first cell of a block on.
  PlaneSet block_inputs;
  PlaneSet outputs;
  /// Ends at `value_count`.
  PlaneSet state;
  std::int64_t value_count = 0;

 private:
  /// Returns the offset of `count` more values.
  std::int64_t add_values(std::int64_t count);
  PlaneSet add_planes(std::int64_t plane_count, std::int64_t row_count, std::int64_t row_stride);
};

}  // namespace nearcut::sandbox
