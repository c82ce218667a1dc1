#pragma once

#include <cstdint>
#include <optional>

namespace nearcut {

/// How a filter that reads several variables treats their units.
enum class OperandUnits : std::uint8_t {
  /// It combines the numbers as they are.
  ignored,
  /// It first converts them to the same units.
  converted,
  /// Its result does not depend on them.
  irrelevant,
};

/// What the planner knows about a filter with given parameters. No rule tests a filter's name.
struct FilterTraits {
  /// It turns stored values into decoded ones. A chain has one such filter, its first.
  bool decodes_values = false;
  /// It only makes cells missing, in all variables, by a condition on their values.
  bool is_predicate = false;
  /// An output cell depends on one input cell, at the same coordinates.
  bool is_cellwise = false;
  /// It keeps only the cells at given positions or in a given region, so the query needs no box.
  bool selects_positions = false;
  /// It evaluates an expression of the query, in which a flag is a code.
  bool evaluates_expression = false;
  /// It runs code of a user in another process.
  bool is_external = false;
  /// It computes means, sums or other moments of all its input variables.
  bool averages_values = false;
  /// An output cell depends on horizontally adjacent input cells.
  bool combines_cells = false;
  /// It passes its input on unchanged, and adds columns with StreamVariable::is_joined.
  bool joins_columns = false;
  /// It makes valid cells missing.
  bool removes_cells = false;
  /// It changes the units of the variables that it computes.
  bool converts_units = false;
  OperandUnits operand_units = OperandUnits::ignored;

  /// It replaces the horizontal grid by another one over the same region.
  bool resamples_cells = false;
  /// A resampled cell is valid if any of its input is.
  bool fills_partial_cells = false;
  /// A resampled cell is missing if any of its input is, and the query has not asked for that.
  bool erodes_valid_area = false;
  /// It can add the coverage columns of filters/regrid/coverage.h.
  bool measures_coverage = false;
  /// Coverage columns stay true of the variables that pass through it.
  bool preserves_coverage = false;
  /// It weights cells by their areas. On a native grid, its input then has an area column; see
  /// filters/space/area_weights.h.
  bool weights_by_area = false;
  /// It computes an area or an area integral.
  bool integrates_area = false;
  /// The axes of that integral, if it takes coverage columns into account.
  bool integrates_covered_rows = false;
  bool integrates_covered_columns = false;

  /// The cells around an output cell that it reads whether or not they are adjacent on the Earth.
  std::int64_t halo = 0;
  /// The most time steps, absent ones included, between an output step and one on which it depends.
  std::int64_t time_halo = 0;
  /// Its parameter "baseline" is omitted, and thus the period of the box.
  bool has_default_baseline = false;
  /// If it changes the time axis by keeping every n-th step of a range, this is n.
  std::optional<std::int64_t> time_stride;
};

}  // namespace nearcut
