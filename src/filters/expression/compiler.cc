#include "filters/expression/compiler.h"

#include <algorithm>
#include <bit>

#include "base/text.h"
#include "filters/common/packed_thresholds.h"
#include "filters/common/variables.h"
#include "filters/expression/cf_flags.h"
#include "filters/expression/packed_origins.h"
#include "filters/expression/parser.h"
#include "filters/expression/program_builder.h"
#include "filters/expression/threshold_rounder.h"

namespace nearcut {
namespace {

using enum ExpressionType;
using Kind = ExpressionToken::Kind;

/// Operands are promoted to their highest type, and at least to `min_type`.
struct Signature {
  std::string_view name;
  Opcode opcode;
  ExpressionType min_type = integer;
  ExpressionType max_type = real;
};

constexpr Signature kOperators[] = {
    {"not", Opcode::invert, boolean},
    {"and", Opcode::bit_and, boolean},
    {"or", Opcode::bit_or, boolean},
    {"~", Opcode::invert, boolean, integer},
    {"&", Opcode::bit_and, boolean, integer},
    {"|", Opcode::bit_or, boolean, integer},
    {"^", Opcode::bit_xor, boolean, integer},
    {"<<", Opcode::shift_left, integer, integer},
    {">>", Opcode::shift_right, integer, integer},
    {"-", Opcode::negate},
    {"+", Opcode::add},
    {"-", Opcode::subtract},
    {"*", Opcode::multiply},
    {"/", Opcode::divide, real},
    {"//", Opcode::floor_divide},
    {"%", Opcode::modulo},
    {"**", Opcode::power},
    {"<", Opcode::less},
    {"<=", Opcode::less_equal},
    {">", Opcode::greater},
    {">=", Opcode::greater_equal},
    {"==", Opcode::equal},
    {"!=", Opcode::not_equal},
};

constexpr Signature kFunctions[] = {
    {"abs", Opcode::absolute},
    {"atan2", Opcode::arctangent, real},
    {"ceil", Opcode::ceiling, real},
    {"cos", Opcode::cosine, real},
    {"degrees", Opcode::to_degrees, real},
    {"exp", Opcode::exponential, real},
    {"floor", Opcode::floor, real},
    {"hypot", Opcode::hypotenuse, real},
    {"isnan", Opcode::test_nan, real},
    {"log", Opcode::logarithm, real},
    {"log10", Opcode::decimal_logarithm, real},
    {"max", Opcode::maximum},
    {"min", Opcode::minimum},
    {"radians", Opcode::to_radians, real},
    {"round", Opcode::round, real},
    {"sin", Opcode::sine, real},
    {"sqrt", Opcode::square_root, real},
    {"where", Opcode::select},
};

constexpr std::string_view kFlagFunction = "flag";

bool is_symbol(const SyntaxNode& node, std::string_view symbol) {
  return node.token.kind == Kind::symbol && node.token.text == symbol;
}

Result<Signature> find_signature(const ExpressionToken& token, std::size_t operand_count) {
  for (const Signature& signature : kOperators) {
    if (token.kind == Kind::symbol && signature.name == token.text &&
        get_operand_count(signature.opcode) == operand_count) {
      return signature;
    }
  }
  std::vector<std::string> names;
  for (const Signature& signature : kFunctions) {
    names.emplace_back(signature.name);
    if (signature.name != to_lower_case(token.text)) {
      continue;
    }
    if (get_operand_count(signature.opcode) == operand_count) {
      return signature;
    }
    return make_expression_error(
        token.offset, fmt::format("function '{}' takes {} argument(s), not {}", token.text,
                                  get_operand_count(signature.opcode), operand_count));
  }
  names.emplace_back(kFlagFunction);
  return make_expression_error(
      token.offset,
      fmt::format("unknown function '{}'; valid functions: {}", token.text, join_names(names)));
}

ExpressionType get_operand_type(const Signature& signature,
                                std::span<const ExpressionProgram> operands) {
  if (signature.opcode == Opcode::power) {
    // A power of integers is an integer only if the exponent cannot be negative.
    const Instruction* exponent = find_constant(operands[1]);
    if (exponent == nullptr || exponent->constant_bits < 0) {
      return real;
    }
  }
  ExpressionType type = signature.min_type;
  for (const auto& operand : operands.subspan(signature.opcode == Opcode::select ? 1 : 0)) {
    type = std::max(type, operand.result_type);
  }
  return type;
}

Result<ExpressionProgram> compile_variable(const ExpressionToken& token, const Schema& schema) {
  const Result<std::size_t> index = find_variable(schema, token.text);
  if (!index) {
    return make_expression_error(token.offset, index.error().message);
  }
  const StreamVariable& variable = schema.variables[*index];
  const ExpressionType type = is_integer_variable(variable) ? integer : real;
  return ExpressionProgram{type, {{Opcode::load_variable, type, *index, variable.column_type}}};
}

Result<ExpressionProgram> compile_leaf(const ExpressionToken& token, const Schema& schema) {
  switch (token.kind) {
    case Kind::boolean:
      return build_boolean_constant(token.integer_value != 0);
    case Kind::integer:
      return build_integer_constant(token.integer_value);
    case Kind::real:
      return build_real_constant(token.real_value);
    case Kind::name:
      return compile_variable(token, schema);
    default:
      return make_expression_error(
          token.offset, fmt::format("a string is valid only in flag(variable, '{}')", token.text));
  }
}

Result<ExpressionProgram> compile_flag_test(const SyntaxNode& node, const Schema& schema) {
  if (node.operands.size() != 2 || !node.operands[0].is_variable() ||
      node.operands[1].token.kind != Kind::string) {
    return make_expression_error(
        node.token.offset,
        "function 'flag' takes a variable and a string: flag(l2p_flags, 'land')");
  }
  NEARCUT_ASSIGN_OR_RETURN(auto value, compile_variable(node.operands[0].token, schema));
  const Result<CfFlag> flag = find_cf_flag(schema.variables[value.instructions[0].variable_index],
                                           node.operands[1].token.text);
  if (!flag) {
    return make_expression_error(node.token.offset, flag.error().message);
  }
  const ExpressionProgram is_valid{
      boolean,
      {{.opcode = Opcode::test_range, .variable_index = value.instructions[0].variable_index}}};
  if (flag->bit_mask) {
    value =
        build_operation(Opcode::bit_and, integer, {value, build_integer_constant(*flag->bit_mask)});
  }
  const ExpressionProgram test =
      build_operation(flag->value ? Opcode::equal : Opcode::not_equal, integer,
                      {value, build_integer_constant(flag->value.value_or(0))});
  // `!=` is true for a missing operand, but no flag is set in it.
  return flag->value ? test : build_operation(Opcode::bit_and, boolean, {test, is_valid});
}

/// If one of two real `operands` is a constant that packed values of the other one equal, returns
/// the range of those values.
std::optional<ValueRange> find_threshold_values(std::span<const ExpressionProgram> operands,
                                                const Schema& schema) {
  const std::size_t constant_index = find_constant(operands[0]) == nullptr ? 1 : 0;
  if (find_constant(operands[constant_index]) == nullptr) {
    return std::nullopt;
  }
  const ExpressionProgram threshold = build_conversion(operands[constant_index], real);
  const ValueRange range =
      find_equal_values(infer_packed_origins(operands[1 - constant_index], schema),
                        std::bit_cast<double>(find_constant(threshold)->constant_bits));
  return range.inclusive_min < range.inclusive_max ? std::optional(range) : std::nullopt;
}

/// If one of two real `operands` is a constant and the other a remainder of packed values, lets the
/// remainder equal that constant where the dividend does, apart from multiples of the divisor.
void set_compared_remainder(std::span<ExpressionProgram> operands) {
  const std::size_t constant_index = find_constant(operands[0]) == nullptr ? 1 : 0;
  Instruction& last = operands[1 - constant_index].instructions.back();
  if (last.opcode == Opcode::modulo && last.has_packed_operands()) {
    const ExpressionProgram remainder = build_conversion(operands[constant_index], real);
    last.constant_bits = find_constant(remainder)->constant_bits;
  }
}

/// Returns whether a comparison of two variables needs no rounding, because neither is packed and
/// no decimal number has different values in them.
bool are_rounded_alike(const std::vector<PackedOrigin>& left,
                       const std::vector<PackedOrigin>& right) {
  return !has_packed_origin(left) && !has_packed_origin(right) &&
         (left.empty() || right.empty() ||
          list_origin_parameters(left) == list_origin_parameters(right));
}

/// Like build_operation(), but packed values that equal a threshold of `opcode` count as it.
ExpressionProgram build_packed_operation(Opcode opcode, ExpressionType type,
                                         std::vector<ExpressionProgram> operands,
                                         const Schema& schema) {
  if (type != real) {
    return build_operation(opcode, type, std::move(operands));
  }
  if (is_comparison(opcode) && std::ranges::any_of(operands, find_constant)) {
    set_compared_remainder(operands);
    const auto equal_values = find_threshold_values(operands, schema);
    return equal_values ? build_threshold_test(opcode, std::move(operands), *equal_values)
                        : build_operation(opcode, type, std::move(operands));
  }
  std::array<std::vector<PackedOrigin>, 2> origins;
  for (std::size_t index = 0; index < count_rounded_operands(opcode); ++index) {
    origins[index] = infer_packed_origins(operands[index], schema);
  }
  const bool is_exact = is_comparison(opcode) && are_rounded_alike(origins[0], origins[1]);
  for (std::vector<PackedOrigin>& operand_origins : origins) {
    if (is_exact || get_packing_error_bound(operand_origins).relative == 0) {
      operand_origins.clear();
    }
  }
  ExpressionProgram program = build_operation(opcode, type, std::move(operands));
  program.instructions.back().operand_origins = std::move(origins);
  return program;
}

ExpressionProgram build_nonzero_test(ExpressionProgram operand, const Schema& schema) {
  return operand.result_type == real
             ? build_packed_operation(Opcode::not_equal, real,
                                      {std::move(operand), build_integer_constant(0)}, schema)
             : build_conversion(std::move(operand), boolean);
}

Result<ExpressionProgram> compile_operation(const SyntaxNode& node, const Schema& schema,
                                            std::vector<ExpressionProgram> operands) {
  if (is_symbol(node, "+") && operands.size() == 1) {
    return build_conversion(operands[0], std::max(integer, operands[0].result_type));
  }
  NEARCUT_ASSIGN_OR_RETURN(Signature signature, find_signature(node.token, operands.size()));
  const ExpressionType type = get_operand_type(signature, operands);
  if (type > signature.max_type) {
    return make_expression_error(
        node.token.offset,
        fmt::format(
            "operator '{}' needs integer operands, but one is floating-point (packed, "
            "regridded and averaged variables are); to combine comparisons, use 'and', 'or' "
            "and 'not', or parentheses",
            node.token.text));
  }
  if (type != boolean && (is_symbol(node, "and") || is_symbol(node, "or"))) {
    signature.opcode = is_symbol(node, "and") ? Opcode::numeric_and : Opcode::numeric_or;
  }
  if (signature.opcode == Opcode::select) {
    operands[0] = build_nonzero_test(std::move(operands[0]), schema);
  }
  return build_packed_operation(signature.opcode, type, std::move(operands), schema);
}

Result<ExpressionProgram> compile_node(const SyntaxNode& node, const Schema& schema,
                                       bool is_condition) {
  Result<ExpressionProgram> program;
  if (node.operands.empty()) {
    program = compile_leaf(node.token, schema);
  } else if (to_lower_case(node.token.text) == kFlagFunction) {
    program = compile_flag_test(node, schema);
  } else {
    const bool has_condition_operands =
        is_symbol(node, "not") ||
        (is_condition && (is_symbol(node, "and") || is_symbol(node, "or")));
    std::vector<ExpressionProgram> operands;
    for (const SyntaxNode& operand : node.operands) {
      NEARCUT_ASSIGN_OR_RETURN(operands.emplace_back(),
                               compile_node(operand, schema, has_condition_operands));
    }
    program = compile_operation(node, schema, std::move(operands));
  }
  if (program && is_condition) {
    return build_nonzero_test(*std::move(program), schema);
  }
  return program;
}

Result<ExpressionProgram> compile_text(std::string_view text, const Schema& schema,
                                       bool is_condition) {
  Result<ExpressionProgram> program = parse_expression(text).and_then(
      [&](const SyntaxNode& root) { return compile_node(root, schema, is_condition); });
  if (!program) {
    constexpr std::size_t kMaxQuotedBytes = 200;
    return make_error(ErrorCode::invalid_argument, "invalid expression \"{}{}\" {}",
                      text.substr(0, kMaxQuotedBytes), text.size() > kMaxQuotedBytes ? "..." : "",
                      program.error().message);
  }
  return program;
}

}  // namespace

Result<ExpressionProgram> compile_expression(std::string_view text, const Schema& schema) {
  return compile_text(text, schema, /*is_condition=*/false);
}

Result<ExpressionProgram> compile_condition(std::string_view text, const Schema& schema) {
  return compile_text(text, schema, /*is_condition=*/true);
}

}  // namespace nearcut
