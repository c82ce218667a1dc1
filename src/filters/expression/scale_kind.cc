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
  if (!may_be_temperature(variable) || variable.scale == VariableScale::difference) {
    return 0;
  }
  if (has_temperature_units(variable) && has_cell_method(variable, "sum")) {
    return kNan;
  }
  const bool is_known =
      variable.scale == VariableScale::absolute &&
      (has_temperature_units(variable) || variable.attributes.contains("units_metadata"));
  return is_known ? std::optional(1.0) : std::nullopt;
}

struct ScaleChange {
  double scale = 1;
  /// The constants that a formula for this change may subtract.
  std::vector<double> zero_points;
  /// A smaller constant that is subtracted from a temperature is a correction.
  double min_threshold = 0;
};

ScaleChange find_scale_change(const std::string& result_units, const std::string& operand_units) {
  const UnitConversion conversion =
      find_unit_conversion(result_units, operand_units).value_or(UnitConversion());
  // No temperature is within a few kelvins of absolute zero, but any number of degrees may be one.
  const double min_threshold = are_units_equal(operand_units, "K") ? 4 : 0;
  if (conversion.scale == 1) {
    return {1, {conversion.offset}, min_threshold};
  }
  // A formula for degF subtracts before or after scaling, and may pass through degC or K.
  constexpr double kFreezingPointKelvins = 273.15;
  const double freezing_point =
      find_unit_conversion("degC", operand_units).value_or(UnitConversion()).offset;
  return {conversion.scale,
          {conversion.offset, conversion.offset / conversion.scale, freezing_point,
           kFreezingPointKelvins},
          min_threshold};
}

/// Returns the possible conversions from `result_units` to the units of the first temperature
/// operand. Absent units may be those of any temperature scale.
std::vector<ScaleChange> list_scale_changes(const Schema& schema, std::span<const double> shifts,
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
/// degree days.
bool subtracts_threshold(Opcode opcode, const Term& left, const Term& right,
                         const ScaleChange& change) {
  // Allows 273 for 273.15.
  constexpr double kRelativeZeroPointTolerance = 1e-3;
  if ((opcode != Opcode::subtract && opcode != Opcode::add) || left.shift + right.shift == 0) {
    return false;
  }
  const double constant = (left.is_constant ? left : right).constant;
  const double threshold = opcode == Opcode::add ? -constant : constant;
  return threshold > change.min_threshold &&
         std::ranges::all_of(change.zero_points, [&](double zero_point) {
           return std::abs(threshold - zero_point) > kRelativeZeroPointTolerance * threshold;
         });
}

/// `shifts` has the Term::shift of each variable of `program`. With `change`, the subtraction of a
/// threshold has the shift NaN.
double compute_shift(const ExpressionProgram& program, std::span<const double> shifts,
                     const ScaleChange* change = nullptr) {
  std::vector<Term> stack;
  for (const Instruction& instruction : program.instructions) {
    const std::size_t first = stack.size() - get_operand_count(instruction.opcode);
    Term term;
    if (first < stack.size()) {
      term = combine_terms(instruction.opcode, std::span(stack).subspan(first));
      if (change != nullptr &&
          subtracts_threshold(instruction.opcode, stack[first], stack.back(), *change)) {
        term.shift = kNan;
      }
    } else if (instruction.opcode == Opcode::load_constant) {
      term.constant = instruction.type == ExpressionType::real
                          ? std::bit_cast<double>(instruction.constant_bits)
                          : static_cast<double>(instruction.constant_bits);
      term.is_constant = true;
    } else if (instruction.opcode == Opcode::load_variable) {
      term.shift = shifts[instruction.variable_index];
    }
    stack.resize(first);
    stack.push_back(term);
  }
  return stack.back().shift;
}

bool is_absolute_temperature(const ExpressionProgram& program, const Schema& schema,
                             std::span<const double> shifts, const std::string& result_units) {
  return std::ranges::any_of(
      list_scale_changes(schema, shifts, result_units), [&](const ScaleChange& change) {
        // Covers rounded weights and the slope of a calibration, but distinguishes 1/2 from 5/9.
        const double tolerance = change.scale == 1 ? 0.1 : 0.09;
        return std::abs(compute_shift(program, shifts, &change) * change.scale - 1) < tolerance;
      });
}

}  // namespace

VariableScale infer_result_scale(const ExpressionProgram& program, const Schema& schema,
                                 const std::string& result_units) {
  constexpr std::size_t kMaxUnknownOperandCount = 6;
  std::vector<double> shifts(schema.variables.size());
  std::vector<std::size_t> unknown_indices;
  bool may_have_temperature = false;
  for (const std::size_t index : program.list_variable_indices()) {
    may_have_temperature |= may_be_temperature(schema.variables[index]);
    if (const std::optional<double> shift = find_variable_shift(schema.variables[index])) {
      shifts[index] = *shift;
    } else {
      unknown_indices.push_back(index);
    }
  }
  if (!may_have_temperature || unknown_indices.size() > kMaxUnknownOperandCount) {
    return VariableScale::unknown;
  }
  // Each operand of unknown scale is read as a difference and as a temperature, in all
  // combinations.
  const std::size_t reading_count = std::size_t{1} << unknown_indices.size();
  std::size_t difference_count = 0;
  bool may_be_absolute = false;
  for (std::size_t reading = 0; reading < reading_count; ++reading) {
    for (std::size_t bit = 0; bit < unknown_indices.size(); ++bit) {
      shifts[unknown_indices[bit]] = static_cast<double>(reading >> bit & 1);
    }
    if (std::abs(compute_shift(program, shifts)) < 1e-9) {
      ++difference_count;
    } else if (difference_count == 0 && !may_be_absolute) {
      may_be_absolute = is_absolute_temperature(program, schema, shifts, result_units);
    }
  }
  if (difference_count == reading_count) {
    return VariableScale::difference;
  }
  return difference_count == 0 && may_be_absolute ? VariableScale::absolute
                                                  : VariableScale::unknown;
}

}  // namespace nearcut
