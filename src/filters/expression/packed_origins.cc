#include "filters/expression/packed_origins.h"

#include <algorithm>
#include <bit>
#include <optional>

#include "filters/common/packed_thresholds.h"

namespace nearcut {
namespace {

/// Nested choices would multiply the origins without a bound.
constexpr std::size_t kMaxOriginCount = 16;

using Origins = std::vector<PackedOrigin>;

struct Operand {
  Origins origins;
  std::optional<double> constant;
};

Origins unite_origins(Origins left, const Origins& right) {
  for (const PackedOrigin& origin : right) {
    if (left.size() < kMaxOriginCount && std::ranges::count(left, origin) == 0) {
      left.push_back(origin);
    }
  }
  return left;
}

Origins combine_origins(Opcode opcode, std::span<const Operand> operands) {
  const Operand& left = operands.front();
  const Operand& right = operands.back();
  const std::optional<double> constant = left.constant ? left.constant : right.constant;
  const Origins& origins = left.constant ? right.origins : left.origins;
  switch (opcode) {
    case Opcode::negate:
      return transform_origins(origins, -1, 0);
    case Opcode::absolute:
      return unite_origins(origins, transform_origins(origins, -1, 0));
    case Opcode::minimum:
    case Opcode::maximum:
    case Opcode::numeric_and:
    case Opcode::numeric_or:
    case Opcode::select:
      return unite_origins(operands[operands.size() - 2].origins, right.origins);
    case Opcode::add:
      return constant ? transform_origins(origins, 1, *constant) : Origins();
    case Opcode::subtract:
      if (left.constant) {
        return transform_origins(origins, -1, *left.constant);
      }
      return constant ? transform_origins(origins, 1, -*constant) : Origins();
    case Opcode::multiply:
      return constant ? transform_origins(origins, *constant, 0) : Origins();
    case Opcode::divide:
      return right.constant ? transform_origins(origins, 1 / *right.constant, 0) : Origins();
    default:
      return {};
  }
}

}  // namespace

std::vector<PackedOrigin> infer_packed_origins(const ExpressionProgram& program,
                                               const Schema& schema) {
  std::vector<Operand> stack;
  for (const Instruction& instruction : program.instructions) {
    const std::size_t first = stack.size() - get_operand_count(instruction.opcode);
    Operand result;
    if (instruction.type == ExpressionType::real) {
      if (instruction.opcode == Opcode::load_constant) {
        result.constant = std::bit_cast<double>(instruction.constant_bits);
      } else if (instruction.opcode == Opcode::load_variable) {
        result.origins = schema.variables[instruction.variable_index].packed_origins;
      } else if (first < stack.size()) {
        result.origins = combine_origins(instruction.opcode, std::span(stack).subspan(first));
      }
    }
    stack.resize(first);
    stack.push_back(std::move(result));
  }
  return std::move(stack.back().origins);
}

}  // namespace nearcut
