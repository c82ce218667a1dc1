#include "cli/duration_option.h"

#include <charconv>
#include <map>

namespace nearcut {

Result<std::int64_t> parse_duration_seconds(const Arguments& arguments, const std::string& option) {
  static const std::map<std::string_view, std::int64_t> kUnitSeconds = {
      {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  const std::string text = arguments.get_text(option);
  std::int32_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  const auto unit = kUnitSeconds.find(end);
  if (error != std::errc() || count < 1 || unit == kUnitSeconds.end()) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is '{}'; expected a positive integer and s, m, h or d, as in 30d", option,
                      text);
  }
  return count * unit->second;
}

}  // namespace nearcut
