#include "filters/expression/parser.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace nearcut {
namespace {

using Kind = ExpressionToken::Kind;

enum Precedence : std::uint8_t {
  kNoOperator,
  kOr,
  kAnd,
  kNot,
  kComparison,
  kBitOr,
  kBitXor,
  kBitAnd,
  kShift,
  kSum,
  kProduct,
  kUnary,
  kPower
};

constexpr std::pair<std::string_view, Precedence> kBinaryOperators[] = {
    {"or", kOr},        {"and", kAnd},       {"<", kComparison},  {"<=", kComparison},
    {">", kComparison}, {">=", kComparison}, {"==", kComparison}, {"!=", kComparison},
    {"|", kBitOr},      {"^", kBitXor},      {"&", kBitAnd},      {"<<", kShift},
    {">>", kShift},     {"+", kSum},         {"-", kSum},         {"*", kProduct},
    {"/", kProduct},    {"//", kProduct},    {"%", kProduct},     {"**", kPower}};

Status append_operand(SyntaxNode& node, SyntaxNode operand) {
  node.node_count += operand.node_count;
  node.operands.push_back(std::move(operand));
  if (node.node_count > kMaxExpressionNodeCount) {
    return make_expression_error(
        node.token.offset,
        fmt::format("the number of operators and operands exceeds the limit of {}",
                    kMaxExpressionNodeCount));
  }
  return {};
}

Result<SyntaxNode> make_binary_node(const ExpressionToken& token, SyntaxNode left,
                                    SyntaxNode right) {
  SyntaxNode node{token};
  NEARCUT_RETURN_IF_ERROR(append_operand(node, std::move(left)));
  NEARCUT_RETURN_IF_ERROR(append_operand(node, std::move(right)));
  return node;
}

/// A precedence-climbing parser.
class Parser {
 public:
  explicit Parser(const std::vector<ExpressionToken>& tokens) : next_(tokens.data()) {}

  Result<SyntaxNode> parse_all_tokens() {
    NEARCUT_ASSIGN_OR_RETURN(SyntaxNode root, parse_operators(kOr, 0));
    if (next_->kind != Kind::end) {
      return make_token_error("an operator");
    }
    return root;
  }

 private:
  /// Parses an expression whose operators have at least `min_precedence`.
  Result<SyntaxNode> parse_operators(int min_precedence, int depth) {
    if (depth > kMaxExpressionDepth) {
      return make_expression_error(
          next_->offset, fmt::format("nesting depth exceeds the limit of {}", kMaxExpressionDepth));
    }
    Result<SyntaxNode> left = parse_operand(min_precedence, depth + 1);
    while (left && get_next_precedence() >= min_precedence) {
      left = get_next_precedence() == kComparison ? parse_comparisons(*std::move(left), depth + 1)
                                                  : parse_binary(*std::move(left), depth + 1);
    }
    return left;
  }

  Result<SyntaxNode> parse_binary(SyntaxNode left, int depth) {
    const Precedence precedence = get_next_precedence();
    const ExpressionToken& token = *next_++;
    // `**` associates to the right, and its exponent may have a sign.
    NEARCUT_ASSIGN_OR_RETURN(
        SyntaxNode right, parse_operators(precedence == kPower ? kUnary : precedence + 1, depth));
    return make_binary_node(token, std::move(left), std::move(right));
  }

  Result<SyntaxNode> parse_comparisons(SyntaxNode left, int depth) {
    std::optional<SyntaxNode> chain;
    while (get_next_precedence() == kComparison) {
      const ExpressionToken& token = *next_++;
      NEARCUT_ASSIGN_OR_RETURN(SyntaxNode right, parse_operators(kComparison + 1, depth));
      NEARCUT_ASSIGN_OR_RETURN(SyntaxNode pair, make_binary_node(token, std::move(left), right));
      if (chain) {
        const ExpressionToken conjunction{Kind::symbol, "and", token.offset};
        NEARCUT_ASSIGN_OR_RETURN(chain,
                                 make_binary_node(conjunction, *std::move(chain), std::move(pair)));
      } else {
        chain = std::move(pair);
      }
      left = std::move(right);
    }
    return *std::move(chain);
  }

  Result<SyntaxNode> parse_operand(int min_precedence, int depth) {
    const bool is_negation = is_next_symbol("not") && min_precedence <= kNot;
    if (is_negation || is_next_symbol("-") || is_next_symbol("+") || is_next_symbol("~")) {
      SyntaxNode node{*next_++};
      NEARCUT_RETURN_IF_ERROR(parse_next_operand(node, is_negation ? kNot : kUnary, depth));
      return node;
    }
    if (accept_symbol("(")) {
      NEARCUT_ASSIGN_OR_RETURN(SyntaxNode node, parse_operators(kOr, depth));
      return close_parenthesis(std::move(node));
    }
    if (next_->kind == Kind::symbol || next_->kind == Kind::end) {
      return make_token_error("a variable, a number or '('");
    }
    SyntaxNode node{*next_++};
    if (node.token.kind != Kind::name || !accept_symbol("(")) {
      return node;
    }
    do {
      NEARCUT_RETURN_IF_ERROR(parse_next_operand(node, kOr, depth));
    } while (accept_symbol(","));
    return close_parenthesis(std::move(node));
  }

  Status parse_next_operand(SyntaxNode& node, int min_precedence, int depth) {
    NEARCUT_ASSIGN_OR_RETURN(SyntaxNode operand, parse_operators(min_precedence, depth));
    return append_operand(node, std::move(operand));
  }

  Result<SyntaxNode> close_parenthesis(SyntaxNode node) {
    if (!accept_symbol(")")) {
      return make_token_error("')'");
    }
    return node;
  }

  bool is_next_symbol(std::string_view symbol) const {
    return next_->kind == Kind::symbol && next_->text == symbol;
  }

  bool accept_symbol(std::string_view symbol) {
    const bool is_present = is_next_symbol(symbol);
    next_ += is_present ? 1 : 0;
    return is_present;
  }

  Precedence get_next_precedence() const {
    for (const auto& [symbol, precedence] : kBinaryOperators) {
      if (is_next_symbol(symbol)) {
        return precedence;
      }
    }
    return kNoOperator;
  }

  tl::unexpected<Error> make_token_error(std::string_view expected) const {
    const std::string actual =
        next_->kind == Kind::end ? "the end of the expression" : fmt::format("'{}'", next_->text);
    return make_expression_error(next_->offset,
                                 fmt::format("expected {}, found {}", expected, actual));
  }

  const ExpressionToken* next_;
};

void collect_variables(const SyntaxNode& node, std::vector<std::string>& names) {
  if (node.is_variable() && std::ranges::count(names, node.token.text) == 0) {
    names.push_back(node.token.text);
  }
  for (const SyntaxNode& operand : node.operands) {
    collect_variables(operand, names);
  }
}

}  // namespace

Result<SyntaxNode> parse_expression(std::string_view text) {
  if (text.size() > kMaxExpressionBytes) {
    return make_expression_error(kMaxExpressionBytes,
                                 fmt::format("the length of {} bytes exceeds the limit of {}",
                                             text.size(), kMaxExpressionBytes));
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto tokens, tokenize_expression(text));
  return Parser(tokens).parse_all_tokens();
}

std::vector<std::string> list_expression_variables(std::string_view text) {
  std::vector<std::string> names;
  if (const Result<SyntaxNode> root = parse_expression(text)) {
    collect_variables(*root, names);
  }
  return names;
}

}  // namespace nearcut
