#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace nearcut {

struct ExpressionToken {
  /// A symbol is an operator, a punctuation mark or a keyword.
  enum class Kind : std::uint8_t { boolean, integer, real, string, name, symbol, end };

  Kind kind = Kind::end;
  /// Without quotes. Keywords are in lower case.
  std::string text;
  /// The offset of the first byte in the expression.
  std::size_t offset = 0;
  std::int64_t integer_value = 0;
  double real_value = 0;
};

/// Returns the tokens of `text`, the last of which has Kind::end.
[[nodiscard]] Result<std::vector<ExpressionToken>> tokenize_expression(std::string_view text);

/// Returns ErrorCode::invalid_argument with `message` and the position of byte `offset`.
[[nodiscard]] tl::unexpected<Error> make_expression_error(std::size_t offset,
                                                          std::string_view message);

}  // namespace nearcut
