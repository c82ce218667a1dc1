#include "filters/expression/threshold_rounder.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace nearcut {
namespace {

constexpr std::size_t kMaxCachedRangeCount = 1024;
constexpr double kMaxError = 1e299;

/// Returns the value of the left operand, nearest to `left`, at which the result of `opcode` jumps.
double find_nearest_threshold(Opcode opcode, double left, double right) {
  switch (opcode) {
    case Opcode::floor:
    case Opcode::ceiling:
      // The addition turns -0.0 into 0.0.
      return std::rint(left) + 0.0;
    case Opcode::round:
      return std::floor(left) + 0.5;
    case Opcode::floor_divide:
    case Opcode::modulo:
      return std::rint(left / right) * right;
    case Opcode::numeric_and:
    case Opcode::numeric_or:
      return 0;
    default:
      return right;
  }
}

/// Returns false only if no cell of one validity word is near a threshold of `opcode` without
/// equalling it. Unlike the rounding itself, this test is vectorized.
bool may_need_rounding(Opcode opcode, PackingErrorBound bound, const std::uint64_t* left_values,
                       const std::uint64_t* right_values) {
  const auto has_near_cell = [&](const auto& find_threshold) {
    double near_count = 0;
#pragma omp simd reduction(+ : near_count)
    for (std::size_t cell = 0; cell < kCellsPerValidityWord; ++cell) {
      const auto left = std::bit_cast<double>(left_values[cell]);
      const double distance =
          std::abs(left - find_threshold(left, std::bit_cast<double>(right_values[cell])));
      const double is_different = distance > 0 ? 1 : 0;
      near_count += distance <= bound.absolute + bound.relative * std::abs(left) ? is_different : 0;
    }
    return near_count > 0;
  };
  if (is_comparison(opcode)) {
    return has_near_cell([](double /*left*/, double right) { return right; });
  }
  // Adding and subtracting this rounds to an integer. Numbers that are too large for that have an
  // error bound above the distance.
  constexpr double kRoundingShift = 0x1.8p52;
  return (opcode != Opcode::floor && opcode != Opcode::ceiling) ||
         has_near_cell(
             [](double left, double /*right*/) { return left + kRoundingShift - kRoundingShift; });
}

}  // namespace

std::size_t count_rounded_operands(Opcode opcode) {
  constexpr Opcode kOpcodes[] = {Opcode::floor,        Opcode::ceiling, Opcode::round,
                                 Opcode::floor_divide, Opcode::modulo,  Opcode::numeric_and,
                                 Opcode::numeric_or};
  return is_comparison(opcode) ? 2 : std::ranges::count(kOpcodes, opcode);
}

ThresholdRounder::ThresholdRounder(const ExpressionProgram& program) : program_(program) {
  for (const Instruction& instruction : program.instructions) {
    const PackingErrorBound left = get_packing_error_bound(instruction.operand_origins[0]);
    const PackingErrorBound right = get_packing_error_bound(instruction.operand_origins[1]);
    error_bounds_.push_back({left.absolute + right.absolute, left.relative + right.relative});
  }
}

void ThresholdRounder::round_operands(std::size_t instruction_index, OperandSlots slots) {
  const Instruction& instruction = program_.instructions[instruction_index];
  const Opcode opcode = instruction.opcode;
  const bool is_division = opcode == Opcode::floor_divide || opcode == Opcode::modulo;
  const PackingErrorBound bound = error_bounds_[instruction_index];
  std::uint64_t* const left_slot = slots.first;
  std::uint64_t* const right_slot = left_slot + (get_operand_count(opcode) - 1) * slots.stride;
  for (std::size_t cell = 0; cell < slots.word_count * kCellsPerValidityWord; ++cell) {
    if (cell % kCellsPerValidityWord == 0 &&
        !may_need_rounding(opcode, bound, left_slot + cell, right_slot + cell)) {
      cell += kCellsPerValidityWord - 1;
      continue;
    }
    const auto left = std::bit_cast<double>(left_slot[cell]);
    const auto right = std::bit_cast<double>(right_slot[cell]);
    const double threshold = find_nearest_threshold(opcode, left, right);
    const double max_error = bound.absolute + bound.relative * std::abs(left);
    // This is false for NaN and infinities.
    const bool is_near = std::abs(left - threshold) <= max_error &&
                         (left != threshold || is_division) && max_error < kMaxError;
    if (!is_near || !(is_comparison(opcode)
                          ? are_operands_equal(instruction, left, right, max_error)
                          : equals_threshold(instruction.operand_origins[0], left, threshold))) {
      if (opcode == Opcode::modulo) {
        left_slot[cell] =
            std::bit_cast<std::uint64_t>(round_dividend(instruction, left, right, max_error));
      }
      continue;
    }
    left_slot[cell] = std::bit_cast<std::uint64_t>(threshold);
    if (is_division) {
      // `threshold` is a rounded product, so it need not be a multiple of `right`.
      const double sign = std::copysign(1.0, right);
      left_slot[cell] = std::bit_cast<std::uint64_t>(std::rint(left / right) * sign + 0.0);
      right_slot[cell] = std::bit_cast<std::uint64_t>(sign);
    }
  }
}

double ThresholdRounder::round_dividend(const Instruction& instruction, double dividend,
                                        double divisor, double max_error) {
  const auto equals_dividend = [&](double value) {
    return std::abs(dividend - value) <= max_error &&
           equals_threshold(instruction.operand_origins[0], dividend, value);
  };
  if (const auto remainder = std::bit_cast<double>(instruction.constant_bits);
      remainder / divisor > 0 && remainder / divisor < 1 &&
      equals_dividend(std::rint((dividend - remainder) / divisor) * divisor + remainder)) {
    return remainder;
  }
  // The remainder of an integer is exact, also between the multiples of the divisor.
  return equals_dividend(std::rint(dividend)) ? std::rint(dividend) : dividend;
}

bool ThresholdRounder::equals_threshold(const Origins& origins, double value, double threshold) {
  if (origins.empty() || value == threshold) {
    return !origins.empty();
  }
  if (equal_values_.size() == kMaxCachedRangeCount) {
    equal_values_.clear();
  }
  const auto [entry, is_new] = equal_values_.try_emplace({&origins, threshold});
  if (is_new) {
    entry->second = find_equal_values(origins, threshold);
  }
  const ValueRange range = entry->second;
  return range.inclusive_min < range.inclusive_max && range.contains(value);
}

bool ThresholdRounder::are_operands_equal(const Instruction& instruction, double left, double right,
                                          double max_error) {
  const Origins& left_origins = instruction.operand_origins[0];
  const Origins& right_origins = instruction.operand_origins[1];
  if (equals_threshold(left_origins, left, right) || equals_threshold(right_origins, right, left)) {
    return true;
  }
  // A packed value is a short decimal in its decoded units, but may be none after a conversion.
  const auto equals_common_decimal = [&](const PackedOrigin& origin) {
    const double error = max_error / std::abs(origin.scale);
    if (!std::isnormal(error) || error >= kMaxError) {
      return false;
    }
    const double decimal =
        round_to_shortest_decimal((left - origin.offset) / origin.scale, 2 * error);
    const double threshold = decimal * origin.scale + origin.offset;
    return std::isfinite(threshold) && equals_threshold(left_origins, left, threshold) &&
           equals_threshold(right_origins, right, threshold);
  };
  return equals_common_decimal(PackedOrigin()) ||
         std::ranges::any_of(left_origins, equals_common_decimal) ||
         std::ranges::any_of(right_origins, equals_common_decimal);
}

}  // namespace nearcut
