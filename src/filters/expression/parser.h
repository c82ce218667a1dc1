#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "filters/expression/tokenizer.h"

namespace nearcut {

inline constexpr std::size_t kMaxExpressionBytes = 4096;
inline constexpr int kMaxExpressionDepth = 64;
inline constexpr std::size_t kMaxExpressionNodeCount = 512;

/// A literal, a variable, or an operator or function applied to operands. A chained comparison is
/// represented as the conjunction of its pairs.
struct SyntaxNode {
  ExpressionToken token;
  std::vector<SyntaxNode> operands;
  /// The size of this subtree.
  std::size_t node_count = 1;

  [[nodiscard]] bool is_variable() const {
    return token.kind == ExpressionToken::Kind::name && operands.empty();
  }
};

/// Parses `text` with Python's precedence. Returns ErrorCode::invalid_argument, with the position,
/// for a syntax error or an exceeded limit.
[[nodiscard]] Result<SyntaxNode> parse_expression(std::string_view text);

/// Returns the distinct variable names in `text`, or none if it is malformed.
[[nodiscard]] std::vector<std::string> list_expression_variables(std::string_view text);

}  // namespace nearcut
