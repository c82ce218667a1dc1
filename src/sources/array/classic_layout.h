#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "sources/array/array_source.h"

namespace nearcut {

/// The position of a variable's values in a NetCDF-3 file.
struct ClassicVariableLayout {
  std::uint64_t begin_offset = 0;
  /// The distance between records, or 0 for a variable without the record dimension.
  std::uint64_t record_stride = 0;
};

/// Reads the header of a CDF-1, CDF-2 or CDF-5 file and returns one element per variable id.
/// Returns ErrorCode::data_loss for a truncated file, from which libnetcdf would read zeros.
[[nodiscard]] Result<std::vector<ClassicVariableLayout>> read_classic_layout(const File& file);

/// Requires each chunk of `array` to be contiguous in the file.
[[nodiscard]] Result<SourceChunkReader> make_classic_chunk_reader(
    std::shared_ptr<const File> file, const ClassicVariableLayout& layout,
    const SourceArray& array);

}  // namespace nearcut
