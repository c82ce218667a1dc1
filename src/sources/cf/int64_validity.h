#pragma once

#include <vector>

#include "sources/cf/cf_file.h"

namespace nearcut {

/// The numbers that the attributes and options of a variable state, without rounding.
struct StatedValidity {
  std::vector<ExactNumber> fill_values;
  std::vector<ExactNumber> bounds;
};

/// Returns whether queries treat `value` as missing under `packing`.
[[nodiscard]] bool is_missing_int64(const Packing& packing, std::int64_t value);

/// Returns a reader of the int64 `array` whose cells are missing under `packing` exactly if they
/// are under `stated_numbers`, the fill values and bounds that `packing` has rounded to doubles.
///
/// The reader gives missing cells a value that `packing` denotes. It returns
/// ErrorCode::invalid_argument for a cell whose validity it cannot preserve.
[[nodiscard]] SourceChunkReader make_int64_reader(const SourceArray& array, const Packing& packing,
                                                  const StatedValidity& stated_numbers);

}  // namespace nearcut
