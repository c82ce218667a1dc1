#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace nearcut {

using Json = nlohmann::json;

inline constexpr int kMaxJsonDepth = 64;

/// Returns ErrorCode::invalid_argument for malformed `text`, a repeated key, or nesting deeper
/// than kMaxJsonDepth. `description` names the document in the message.
[[nodiscard]] Result<Json> parse_json(std::string_view text, std::string_view description);

/// Serializes `value`, replacing invalid UTF-8. A negative `indent` gives one line.
[[nodiscard]] std::string format_json(const Json& value, int indent = -1);

/// Reads the members of a JSON object that a user wrote. A getter never fails: it records the
/// first error and returns a default value, and check_members() reports that error. A null member
/// is absent. `T` is bool, std::int64_t, double, std::string, or a std::vector of the last three;
/// a scalar is accepted as a vector of one element.
class JsonObjectReader {
 public:
  /// `object` must outlive the reader. `description` is a phrase such as "filter 'regrid'".
  JsonObjectReader(const Json& object, std::string description);

  template <typename T>
  [[nodiscard]] std::optional<T> get_optional(std::string_view key);

  template <typename T>
  [[nodiscard]] T get_required(std::string_view key) {
    std::optional<T> value = get_optional<T>(key);
    if (!value) {
      record_error(fmt::format("'{}' is required", key));
      return T{};
    }
    return *std::move(value);
  }

  /// Returns the member, and records an error if it is outside the bounds.
  template <typename T>
  [[nodiscard]] std::optional<T> get_in_range(std::string_view key, T inclusive_min,
                                              T inclusive_max) {
    const std::optional<T> value = get_optional<T>(key);
    if (value && !(inclusive_min <= *value && *value <= inclusive_max)) {
      record_error(
          fmt::format("'{}' is {}; expected {} to {}", key, *value, inclusive_min, inclusive_max));
      return std::nullopt;
    }
    return value;
  }

  /// Returns the element of `choices` that equals the member, ignoring letter case.
  [[nodiscard]] std::optional<std::string> get_choice(std::string_view key,
                                                      const std::vector<std::string>& choices);

  /// Returns the member of any type, or nullptr.
  [[nodiscard]] const Json* find_member(std::string_view key);

  void record_error(std::string message);

  /// Returns ErrorCode::invalid_argument for a member that no getter requested, listing the valid
  /// keys, or else for the first recorded error.
  [[nodiscard]] Status check_members() const;

 private:
  const Json* object_;
  std::string description_;
  std::vector<std::string> requested_keys_;
  std::optional<std::string> first_error_;
};

}  // namespace nearcut
