#pragma once

#include <exception>
#include <string_view>
#include <type_traits>

#include "base/json.h"
#include "base/result.h"

namespace nearcut {

/// Returns `convert(document)`. The exceptions that the JSON library throws for a missing member or
/// a wrong type become an error with `code`, in which `description` names the document.
template <typename Convert>
[[nodiscard]] std::invoke_result_t<Convert, const Json&> convert_json_document(
    const Json& document, std::string_view description, ErrorCode code, const Convert& convert) {
  try {
    return convert(document);
  } catch (const std::exception& exception) {
    return make_error(code, "{} is malformed: {}", description, exception.what());
  }
}

}  // namespace nearcut
