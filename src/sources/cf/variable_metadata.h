#pragma once

#include "sources/cf/cf_file.h"

namespace nearcut {

/// Drops the attributes that describe storage, refer to other variables or hold for one file only.
[[nodiscard]] Attributes select_descriptive_attributes(const SourceAttributes& attributes);

/// Makes a signed integer array unsigned if its attributes state or imply that, as a valid range of
/// 0 to 255 does for bytes (CF 2.2). Fails if the values or the history contradict that and
/// `options` do not decide.
[[nodiscard]] Status infer_signedness(const SourceAttributes& global_attributes,
                                      const DecodingOptions& options, SourceArray& array);

/// Refuses a valid range that removes measurements from an array that `ncpdq` may have repacked.
[[nodiscard]] Status check_range_of_repacked_values(const SourceAttributes& global_attributes,
                                                    const SourceArray& array,
                                                    const Packing& packing);

/// Interprets packing, missing values and the valid range of a gridded array. The result has one
/// packing. Reads values only if the attributes have two readings, and returns
/// ErrorCode::invalid_argument, naming the option that decides, if the readings differ on them.
[[nodiscard]] Result<DatasetVariable> read_variable_metadata(const SourceArray& array,
                                                             const DecodingOptions& options,
                                                             std::vector<std::string>& warnings);

/// Returns the reader of the values to store for `array`, whose metadata has `packing`. Returns
/// ErrorCode::invalid_argument if records that the file lacks would be valid values.
[[nodiscard]] Result<SourceChunkReader> make_variable_reader(const SourceArray& array,
                                                             const DecodingOptions& options,
                                                             const Packing& packing);

/// Returns the scale, offset and missing values of a coordinate, without a valid range.
[[nodiscard]] Result<Packing> read_coordinate_packing(const SourceArray& array);

/// Returns the unpacked values of a coordinate or its bounds, or ErrorCode::invalid_argument if one
/// is missing. The valid range of a coordinate is often wrong, so it is not applied.
[[nodiscard]] Result<std::vector<double>> read_coordinate_values(const SourceArray& array);

}  // namespace nearcut
