#pragma once

#include "sources/cf/cf_file.h"

namespace nearcut {

/// Drops the attributes that describe storage, refer to other variables or hold for one file only.
[[nodiscard]] Attributes select_descriptive_attributes(const SourceAttributes& attributes);

struct DecodedArray {
  /// Has the type and the CF attributes that the conventions imply.
  SourceArray array;
  /// Has one packing, and neither a kind nor a scale.
  DatasetVariable metadata;
  /// True if only the valid range or the missing value states that the values are unsigned.
  bool is_unsigned_by_range = false;
};

/// Interprets the type, packing, missing values and valid range of a gridded array, whose
/// attributes `profile` has already replaced. It reads no value.
[[nodiscard]] Result<DecodedArray> decode_array(SourceArray array, const VariableProfile& profile);

/// Zarr v2 writers store the fill value 0 both by default and for a _FillValue of 0. Returns
/// whether no attribute shows which it is.
[[nodiscard]] bool has_only_default_zero_fill(const SourceArray& array);

/// Tools that unpack or repack a variable change its sentinels, but not its `flag_values`, whose
/// integer type is then narrower than the variable's.
[[nodiscard]] bool has_flags_of_narrower_type(const SourceArray& array, const Packing& packing);

/// The relative error of a number with six significant digits.
inline constexpr double kMaxFillRoundingError = 5e-6;

/// libnetcdf writes Zarr metadata with six significant digits, so the cells have 1.2676506e30 where
/// the fill value is 1.26765e30. Returns the large missing values with that many digits.
[[nodiscard]] std::vector<double> list_rounded_fill_values(const SourceArray& array,
                                                           const Packing& packing);

/// Returns the reader of the values to store for `array`, whose metadata has `packing`. Returns
/// ErrorCode::invalid_argument if records that the file lacks would be valid values.
[[nodiscard]] Result<SourceChunkReader> make_variable_reader(const SourceArray& array,
                                                             const VariableProfile& profile,
                                                             const Packing& packing);

/// Returns the scale, offset and missing values of a coordinate, without a valid range.
[[nodiscard]] Result<Packing> read_coordinate_packing(const SourceArray& array);

/// Returns the unpacked values of a coordinate or its bounds, or ErrorCode::invalid_argument if one
/// is missing. The valid range of a coordinate is often wrong, so it is not applied.
[[nodiscard]] Result<std::vector<double>> read_coordinate_values(const SourceArray& array);

}  // namespace nearcut
