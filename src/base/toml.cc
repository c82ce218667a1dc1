#include "base/toml.h"

#include <toml++/toml.h>

#include <nlohmann/json.hpp>
#include <sstream>

namespace nearcut {

Result<Json> parse_toml(std::string_view text, std::string_view description) {
  try {
    std::ostringstream json_text;
    json_text << toml::json_formatter(toml::parse(text));
    return parse_json(json_text.view(), description);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::invalid_argument, "{} is not valid TOML: line {}: {}", description,
                      error.source().begin.line, error.description());
  }
}

}  // namespace nearcut
