#pragma once

#include <string_view>

#include "filters/expression/program.h"
#include "stream/schema.h"

namespace nearcut {

/// Parses `text`, resolves its names in `schema` and checks its types. Returns
/// ErrorCode::invalid_argument with the expression and the position of the cause.
[[nodiscard]] Result<ExpressionProgram> compile_expression(std::string_view text,
                                                           const Schema& schema);

/// Like compile_expression(), but the result is boolean: a number is true unless it is zero.
[[nodiscard]] Result<ExpressionProgram> compile_condition(std::string_view text,
                                                          const Schema& schema);

}  // namespace nearcut
