#include "base/json.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>
#include <stdexcept>

#include "base/text.h"

namespace nearcut {
namespace {

/// Each overload returns the expected type's name if `value` has another type, else nullptr.
const char* convert_value(const Json& value, bool& output) {
  if (!value.is_boolean()) {
    return "true or false";
  }
  output = value.get<bool>();
  return nullptr;
}

const char* convert_value(const Json& value, double& output) {
  if (!value.is_number()) {
    return "a number";
  }
  output = value.get<double>();
  return nullptr;
}

const char* convert_value(const Json& value, std::int64_t& output) {
  double number = 0;
  if (convert_value(value, number) != nullptr || number != std::floor(number) ||
      std::abs(number) >= 0x1p63) {
    return "an integer";
  }
  output = value.get<std::int64_t>();
  return nullptr;
}

const char* convert_value(const Json& value, std::string& output) {
  if (!value.is_string()) {
    return "a string";
  }
  output = value.get<std::string>();
  return nullptr;
}

template <typename T>
const char* convert_value(const Json& value, std::vector<T>& output) {
  if (!value.is_array()) {
    return convert_value(value, output.emplace_back());
  }
  for (const Json& element : value) {
    if (const char* expected_type = convert_value(element, output.emplace_back())) {
      return expected_type;
    }
  }
  return nullptr;
}

/// Builds a document, and throws on excessive nesting or a repeated key.
class CheckingParser : public nlohmann::detail::json_sax_dom_parser<Json> {
 public:
  using json_sax_dom_parser::json_sax_dom_parser;

  bool start_object(std::size_t size) {
    enter_container();
    return json_sax_dom_parser::start_object(size);
  }
  bool start_array(std::size_t size) {
    enter_container();
    return json_sax_dom_parser::start_array(size);
  }
  bool end_object() {
    keys_by_depth_.pop_back();
    return json_sax_dom_parser::end_object();
  }
  bool end_array() {
    keys_by_depth_.pop_back();
    return json_sax_dom_parser::end_array();
  }
  bool key(std::string& name) {
    if (!keys_by_depth_.back().insert(name).second) {
      throw std::invalid_argument(fmt::format("key '{}' appears twice in one object", name));
    }
    return json_sax_dom_parser::key(name);
  }

 private:
  void enter_container() {
    if (keys_by_depth_.size() == kMaxJsonDepth) {
      throw std::invalid_argument(fmt::format("nesting exceeds the limit of {}", kMaxJsonDepth));
    }
    keys_by_depth_.emplace_back();
  }

  std::vector<std::set<std::string>> keys_by_depth_;
};

}  // namespace

Result<Json> parse_json(std::string_view text, std::string_view description) {
  try {
    Json document;
    CheckingParser parser(document);
    Json::sax_parse(text, &parser);
    return Result<Json>(tl::in_place, std::move(document));
  } catch (const std::exception& exception) {
    std::string_view cause = exception.what();
    cause.remove_prefix(cause.starts_with("[json.exception") ? cause.find(' ') + 1 : 0);
    return make_error(ErrorCode::invalid_argument, "{} is not valid JSON: {:.300}", description,
                      cause);
  }
}

std::string format_json(const Json& value, int indent) {
  return value.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

JsonObjectReader::JsonObjectReader(const Json& object, std::string description)
    : object_(&object), description_(std::move(description)) {}

const Json* JsonObjectReader::find_member(std::string_view key) {
  if (std::ranges::find(requested_keys_, key) == requested_keys_.end()) {
    requested_keys_.emplace_back(key);
  }
  const auto member = object_->find(key);
  return member == object_->end() || member->is_null() ? nullptr : &*member;
}

template <typename T>
std::optional<T> JsonObjectReader::get_optional(std::string_view key) {
  const Json* member = find_member(key);
  if (member == nullptr) {
    return std::nullopt;
  }
  T value{};
  if (const char* expected_type = convert_value(*member, value)) {
    record_error(
        fmt::format("'{}' is {:.80}; expected {}", key, format_json(*member), expected_type));
    return std::nullopt;
  }
  return value;
}

template std::optional<bool> JsonObjectReader::get_optional(std::string_view);
template std::optional<std::int64_t> JsonObjectReader::get_optional(std::string_view);
template std::optional<double> JsonObjectReader::get_optional(std::string_view);
template std::optional<std::string> JsonObjectReader::get_optional(std::string_view);
template std::optional<std::vector<std::int64_t>> JsonObjectReader::get_optional(std::string_view);
template std::optional<std::vector<double>> JsonObjectReader::get_optional(std::string_view);
template std::optional<std::vector<std::string>> JsonObjectReader::get_optional(std::string_view);

std::optional<std::string> JsonObjectReader::get_choice(std::string_view key,
                                                        const std::vector<std::string>& choices) {
  const auto value = get_optional<std::string>(key);
  if (!value) {
    return std::nullopt;
  }
  const auto choice = std::ranges::find(choices, to_lower_case(trim_whitespace(*value)));
  if (choice == choices.end()) {
    record_error(
        fmt::format("unknown {} '{}'; valid choices: {}", key, *value, join_names(choices)));
    return std::nullopt;
  }
  return *choice;
}

void JsonObjectReader::record_error(std::string message) {
  if (!first_error_) {
    first_error_ = std::move(message);
  }
}

Status JsonObjectReader::check_members() const {
  if (!object_->is_object()) {
    return make_error(ErrorCode::invalid_argument, "{} must be a JSON object, not {:.80}",
                      description_, format_json(*object_));
  }
  for (const auto& member : object_->items()) {
    if (std::ranges::find(requested_keys_, member.key()) == requested_keys_.end()) {
      return make_error(ErrorCode::invalid_argument, "{}: unknown key '{}'; valid keys: {}",
                        description_, member.key(), join_names(requested_keys_));
    }
  }
  if (first_error_) {
    return make_error(ErrorCode::invalid_argument, "{}: {}", description_, *first_error_);
  }
  return {};
}

}  // namespace nearcut
