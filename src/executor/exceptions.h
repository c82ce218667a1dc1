#pragma once

#include <exception>

#include "base/result.h"

namespace nearcut {

/// Returns the Result of `function`, or ErrorCode::internal if it throws, so that a defect fails
/// one query instead of the node.
template <typename Function>
[[nodiscard]] auto convert_exceptions(const Function& function) -> decltype(function()) {
  try {
    return function();
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::internal, "unexpected exception: {}", exception.what());
  }
}

}  // namespace nearcut
