#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "grid/units.h"
#include "stream/schema.h"

// The types and CF attributes of the variables that filters produce.

namespace nearcut {

/// Returns true for flags and counts, whose values are integers whatever the column's type.
[[nodiscard]] inline bool is_integer_variable(const StreamVariable& variable) {
  return !is_floating_point(variable.output_type);
}

/// Returns an empty string if the attribute is absent or numeric.
[[nodiscard]] std::string get_text_attribute(const StreamVariable& variable, std::string_view name);

[[nodiscard]] bool has_cell_method(const StreamVariable& variable, const std::string& method);

/// Sets the scale, and states it in the attribute units_metadata.
void set_variable_scale(StreamVariable& variable, VariableScale scale);

/// Returns the indices of the variables `names`, ascending and distinct. Without names, returns the
/// floating-point outputs, or all outputs if none is floating-point.
[[nodiscard]] Result<std::vector<std::size_t>> select_variables(const Schema& schema,
                                                                std::span<const std::string> names);

/// Returns the optional member "variables".
[[nodiscard]] std::vector<std::string> read_variable_names(JsonObjectReader& parameters);

/// Returns the optional member "variable", as a list of at most one name.
[[nodiscard]] std::vector<std::string> read_single_variable_name(JsonObjectReader& parameters);

/// Like select_variables(), but returns an error unless that gives exactly one variable.
[[nodiscard]] Result<std::size_t> select_single_variable(const Schema& schema,
                                                         std::span<const std::string> names);

struct VariablePair {
  std::size_t variable_index = 0;
  std::size_t other_index = 0;
};

/// Returns the optional member "variable", followed by the required member "other".
[[nodiscard]] std::vector<std::string> read_pair_names(JsonObjectReader& parameters);
[[nodiscard]] Result<VariablePair> select_pair(Schema schema, std::span<const std::string> names);

/// Describes floating-point values computed from `source`: a float64 column, without the attributes
/// that describe particular values, such as flag_masks and actual_range.
[[nodiscard]] StreamVariable make_computed_variable(const StreamVariable& source);

/// Like make_computed_variable(), for means of values of `source`.
[[nodiscard]] StreamVariable make_averaged_variable(const StreamVariable& source);

/// Describes `<source>_<suffix>`, floating-point values of another quantity than `source`. `title`
/// is a phrase such as "linear trend". The default units are those of `source`.
[[nodiscard]] StreamVariable make_related_variable(const StreamVariable& source,
                                                   std::string_view suffix, std::string_view title,
                                                   std::string units = "");

/// Returns `variable`, marked so that a unit conversion applies no offset to it.
[[nodiscard]] StreamVariable make_difference_variable(StreamVariable variable);

/// Returns the conversion of `variable` from `units`. It has no offset if the variable is a
/// difference, which its scale decides unless `is_difference` does.
[[nodiscard]] Result<UnitConversion> find_variable_conversion(const StreamVariable& variable,
                                                              const std::string& units,
                                                              const std::string& target_units,
                                                              std::optional<bool> is_difference);

/// Prepares `variable` for missing cells. An integer variable without a fill value gets a wider
/// output type, and a fill value outside the range of its former type.
void ensure_fill_value(StreamVariable& variable);

/// Appends an entry such as "time: mean" to the attribute cell_methods.
void append_cell_method(StreamVariable& variable, std::string_view method);

/// Returns `units` in a form that UDUNITS accepts as a factor or as the base of a power.
[[nodiscard]] std::string parenthesize_units(const std::string& units);

}  // namespace nearcut
