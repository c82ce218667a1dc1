#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <optional>

#include "sources/cf/variable_metadata.h"
#include "sources/profile/open_question.h"

// What the checks of one gridded variable share.

namespace nearcut {

/// The values that a check reads of a variable whose attributes give no cause for doubt.
inline constexpr std::int64_t kSampleValueCount = std::int64_t{1} << 22;

struct LintedField {
  /// Has the attributes of the profile, but not those of the conventions.
  const SourceArray& stated;
  VariableProfile profile;
  DecodedArray decoded;
  /// Unlike a grid, a swath keeps its failed retrievals, which its valid range is meant to remove.
  bool is_swath = false;

  [[nodiscard]] const Packing& get_packing() const { return decoded.metadata.packings.front(); }
};

using LintResult = Result<std::optional<OpenQuestion>>;

/// In unpacked units.
struct ValueSummary {
  std::int64_t valid_count = 0;
  double minimum = std::numeric_limits<double>::infinity();
  double maximum = -std::numeric_limits<double>::infinity();
  double sum = 0;
};

[[nodiscard]] Result<ValueSummary> summarize_values(const DecodedArray& decoded,
                                                    std::int64_t max_value_count);

/// Like contains_row(), for single stored values.
[[nodiscard]] Result<bool> contains_value(const SourceArray& array,
                                          const std::function<bool(double)>& predicate,
                                          std::int64_t max_value_count = INT64_MAX);

/// Returns whether producers use `value` to mark cells without a measurement: 0, -1, a number of
/// nines, a huge number, or one at either end of an integer type.
[[nodiscard]] bool is_typical_sentinel(DataType type, double value);

/// Completes each of `readings` that has no result, by decoding the field with its options.
[[nodiscard]] LintResult make_field_question(const LintedField& field, std::string problem,
                                             std::vector<Reading> readings);

/// Returns an option such as --attribute sst:units=K. `setting` is the text after the name.
[[nodiscard]] OptionValue make_field_option(const LintedField& field, const char* option,
                                            std::string_view setting);

}  // namespace nearcut
