#include "filters/expression/scale_kind.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "filters/common/deterministic_math.h"
#include "filters/common/variables.h"

namespace nearcut {
namespace {

struct Term {
  /// The change of the value if all temperatures rise by 1. NaN if that is not constant.
  double shift = 0;
  double constant = kNan;
  bool is_constant = false;
};

Term combine_terms(Opcode opcode, std::span<const Term> operands) {
  const Term left = operands[opcode == Opcode::select ? 1 : 0];
  const Term right = operands.back();
  if (opcode == Opcode::promote) {
    return left;
  }
  if (is_comparison(opcode) || opcode == Opcode::test_nan ||
      (left.shift == 0 && right.shift == 0)) {
    return {};
  }
  switch (opcode) {
    case Opcode::add:
      return {left.shift + right.shift};
    case Opcode::subtract:
      return {left.shift - right.shift};
    case Opcode::negate:
      return {-left.shift};
    case Opcode::multiply:
      return {left.shift == 0 ? left.constant * right.shift : left.shift * right.constant};
    case Opcode::divide:
      return {left.shift / right.constant};
    case Opcode::minimum:
    case Opcode::maximum:
    case Opcode::select:
      // A constant that limits or replaces a value is of that value's kind.
      if (left.is_constant || right.is_constant) {
        return {left.shift + right.shift};
      }
      return {left.shift == right.shift ? left.shift : kNan};
    default:
      return {kNan};
  }
}

bool has_temperature_units(const StreamVariable& variable) {
  return find_temperature_origin(get_text_attribute(variable, "units")).has_value();
}

/// An earlier `derive` has no units unless the query states them.
bool may_be_temperature(const StreamVariable& variable) {
  return get_text_attribute(variable, "units").empty() ? !is_integer_variable(variable)
                                                       : has_temperature_units(variable);
}

/// Returns the Term::shift of `variable`, unless its metadata allow both 0 and 1.
std::optional<double> find_variable_shift(const StreamVariable& variable) {
  const ScaleKind kind = infer_scale_kind(variable);
  if (!may_be_temperature(variable) || kind == ScaleKind::difference) {
    return 0;
  }
  if (has_temperature_units(variable) && has_cell_method(variable, "sum")) {
    return kNan;
  }
  const bool is_known =
      kind == ScaleKind::on_scale && !is_scale_kind_assumed(variable) &&
      (has_temperature_units(variable) || variable.attributes.contains("units_metadata"));
  return is_known ? std::optional(1.0) : std::nullopt;
}

struct ScaleChange {
  double scale = 1;
  /// The constants that a formula for this change may subtract.
  std::vector<double> zero_points;
};

ScaleChange find_scale_change(const std::string& result_units, const std::string& operand_units) {
  const UnitConversion conversion =
      find_unit_conversion(result_units, operand_units).value_or(UnitConversion());
  if (conversion.scale == 1) {
    return {1, {conversion.offset}};
  }
  // A formula for degF subtracts before or after scaling, and may pass through degC or K.
  constexpr double kFreezingPointKelvins = 273.15;
  const double freezing_point =
      find_unit_conversion("degC", operand_units).value_or(UnitConversion()).offset;
  return {conversion.scale,
          {conversion.offset, conversion.offset / conversion.scale, freezing_point,
           kFreezingPointKelvins}};
}

/// Returns the possible conversions from `result_units` to the units of the first temperature
/// operand. Absent units may be those of any temperature scale.
std::vector<ScaleChange> list_scale_changes(const Schema& schema,
                                            std::span<const std::optional<double>> shifts,
                                            const std::string& result_units) {
  std::string operand_units;
  for (std::size_t index = 0; index < shifts.size() && operand_units.empty(); ++index) {
    if (shifts[index] == 1.0 && has_temperature_units(schema.variables[index])) {
      operand_units = get_text_attribute(schema.variables[index], "units");
    }
  }
  const auto list_possible_units = [](const std::string& units) {
    return units.empty() ? std::vector<std::string>{"K", "degC", "degF"} : std::vector{units};
  };
  std::vector<ScaleChange> changes;
  for (const std::string& source : list_possible_units(result_units)) {
    for (const std::string& target : list_possible_units(operand_units)) {
      changes.push_back(find_scale_change(source, target));
    }
  }
  return changes;
}

/// Returns whether the operation subtracts from a temperature a constant that may be one, as in
/// degree days. A small constant is a correction, and `zero_points` change the scale.
bool subtracts_threshold(Opcode opcode, const Term& left, const Term& right,
                         std::span<const double> zero_points) {
  constexpr double kMinThreshold = 4;
  constexpr double kZeroPointTolerance = 0.2;
  if ((opcode != Opcode::subtract && opcode != Opcode::add) || left.shift + right.shift == 0) {
    return false;
  }
  const double constant = (left.is_constant ? left : right).constant;
  const double threshold = opcode == Opcode::add ? -constant : constant;
  return threshold >= kMinThreshold && std::ranges::all_of(zero_points, [&](double zero_point) {
           return std::abs(threshold - zero_point) > kZeroPointTolerance;
         });
}

/// `shifts` has the result of find_variable_shift() for each variable of `program`. Unless
/// `zero_points` is empty, the subtraction of a threshold has the shift NaN.
double compute_shift(const ExpressionProgram& program,
                     std::span<const std::optional<double>> shifts, double default_shift,
                     std::span<const double> zero_points = {}) {
  std::vector<Term> stack;
  for (const Instruction& instruction : program.instructions) {
    const std::size_t first = stack.size() - get_operand_count(instruction.opcode);
    Term term;
    if (first < stack.size()) {
      term = combine_terms(instruction.opcode, std::span(stack).subspan(first));
      if (!zero_points.empty() &&
          subtracts_threshold(instruction.opcode, stack[first], stack.back(), zero_points)) {
        term.shift = kNan;
      }
    } else if (instruction.opcode == Opcode::load_constant) {
      term.constant = instruction.type == ExpressionType::real
                          ? std::bit_cast<double>(instruction.constant_bits)
                          : static_cast<double>(instruction.constant_bits);
      term.is_constant = true;
    } else if (instruction.opcode == Opcode::load_variable) {
      term.shift = shifts[instruction.variable_index].value_or(default_shift);
    }
    stack.resize(first);
    stack.push_back(term);
  }
  return stack.back().shift;
}

/// Returns whether `program` subtracts a threshold from its operands without units, or is not
/// linear in them.
bool may_compute_degree_days(const ExpressionProgram& program, const Schema& schema,
                             const std::string& result_units) {
  std::vector<std::optional<double>> shifts(schema.variables.size());
  for (const std::size_t index : program.list_variable_indices()) {
    const StreamVariable& variable = schema.variables[index];
    if (get_text_attribute(variable, "units").empty() && !is_categorical_variable(variable)) {
      shifts[index] = 1;
    }
  }
  return std::ranges::all_of(
      list_scale_changes(schema, shifts, result_units), [&](const ScaleChange& change) {
        return std::isnan(compute_shift(program, shifts, 0, change.zero_points));
      });
}

}  // namespace

std::optional<ScaleKind> infer_result_scale_kind(const ExpressionProgram& program,
                                                 const Schema& schema,
                                                 const std::string& result_units) {
  std::vector<std::optional<double>> shifts(schema.variables.size());
  bool may_have_temperature = false;
  bool has_temperature = false;
  bool has_known_kind = false;
  for (const Instruction& instruction : program.instructions) {
    if (instruction.opcode != Opcode::load_variable || shifts[instruction.variable_index]) {
      continue;
    }
    const StreamVariable& variable = schema.variables[instruction.variable_index];
    const auto shift = shifts[instruction.variable_index] = find_variable_shift(variable);
    if (may_be_temperature(variable)) {
      may_have_temperature = true;
      has_known_kind |= shift.has_value();
      has_temperature |= shift || infer_scale_kind(variable) == ScaleKind::ambiguous;
    }
  }
  // The variables of unknown kind are read as temperatures, and then as differences.
  const double first_shift = compute_shift(program, shifts, 1);
  const double second_shift = has_temperature ? compute_shift(program, shifts, 0) : first_shift;
  const auto allows_shift = [&](double shift) {
    return std::abs(first_shift - shift) < 1e-9 || std::abs(second_shift - shift) < 1e-9;
  };
  if (may_have_temperature && allows_shift(0)) {
    // `x * 1.8 + 32` is as ambiguous as `x`, and so is `x - y` if neither kind is known.
    const bool inherits_ambiguity = !has_known_kind || std::abs(first_shift) >= 1e-9;
    return allows_shift(1) || inherits_ambiguity ? ScaleKind::ambiguous : ScaleKind::difference;
  }
  if (!has_temperature) {
    return may_compute_degree_days(program, schema, result_units)
               ? std::optional(ScaleKind::ambiguous)
               : std::nullopt;
  }
  for (const ScaleChange& change : list_scale_changes(schema, shifts, result_units)) {
    // Covers rounded weights and the slope of a calibration, but distinguishes 1/2 from 5/9.
    const double shift_tolerance = change.scale == 1 ? 0.1 : 0.09;
    for (const double default_shift : {1.0, 0.0}) {
      const double shift = compute_shift(program, shifts, default_shift, change.zero_points);
      if (std::abs(shift * change.scale - 1) < shift_tolerance) {
        return ScaleKind::on_scale;
      }
    }
  }
  return ScaleKind::ambiguous;
}

}  // namespace nearcut
