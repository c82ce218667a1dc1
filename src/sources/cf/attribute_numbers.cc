#include "sources/cf/attribute_numbers.h"

#include <cmath>
#include <limits>

namespace nearcut {

std::pair<double, double> get_type_range(DataType type) {
  return visit_data_type(type, []<typename T>(T) {
    return std::pair(static_cast<double>(std::numeric_limits<T>::lowest()),
                     static_cast<double>(std::numeric_limits<T>::max()));
  });
}

template <typename Number>
Result<std::vector<Number>> read_numbers(const SourceArray& array, std::string_view name) {
  const auto attribute = array.attributes.find(name);
  if (attribute == array.attributes.end()) {
    return {};
  }
  std::vector<Number> numbers(attribute->second.numbers.begin(), attribute->second.numbers.end());
  const std::string& text = attribute->second.text;
  constexpr const char* kSeparators = " ,fF";
  for (std::size_t offset = text.find_first_not_of(kSeparators); offset != std::string::npos;) {
    char* end = nullptr;
    numbers.push_back(std::is_same_v<Number, double> ? std::strtod(&text[offset], &end)
                                                     : std::strtold(&text[offset], &end));
    if (end == &text[offset]) {
      return make_error(ErrorCode::invalid_argument, "attribute {}:{} is '{}', expected a number",
                        array.name, name, text);
    }
    offset = text.find_first_not_of(kSeparators, end - text.data());
  }
  return numbers;
}

template Result<std::vector<double>> read_numbers(const SourceArray&, std::string_view);
template Result<std::vector<ExactNumber>> read_numbers(const SourceArray&, std::string_view);

std::optional<double> find_single_number(const SourceArray& array, std::string_view name) {
  const Result<std::vector<double>> numbers = read_numbers(array, name);
  return numbers && numbers->size() == 1 ? std::optional(numbers->front()) : std::nullopt;
}

Status assign_numbers(const SourceArray& array, std::string_view name,
                      std::initializer_list<double*> destinations) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<double> numbers, read_numbers(array, name));
  if (!numbers.empty() && numbers.size() != destinations.size()) {
    return make_error(ErrorCode::invalid_argument, "attribute {}:{} has {} values, expected {}",
                      array.name, name, numbers.size(), destinations.size());
  }
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    *destinations.begin()[index] = numbers[index];
  }
  return {};
}

double convert_to_stored_value(const SourceArray& array, double number) {
  if (array.type == DataType::float32) {
    return static_cast<float>(number);
  }
  if (is_floating_point(array.type) || !array.attributes.contains("_Unsigned")) {
    return number;
  }
  const auto [lowest, highest] = get_type_range(array.type);
  const double modulus = highest - lowest + 1;
  if (lowest == 0) {
    return number < 0 && number >= -modulus / 2 ? number + modulus : number;
  }
  return number > highest && number < modulus ? number - modulus : number;
}

Result<Packing> read_scale_and_offset(const SourceArray& array) {
  Packing packing;
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "scale_factor", {&packing.scale}));
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "add_offset", {&packing.offset}));
  if (!std::isfinite(packing.scale) || !std::isfinite(packing.offset)) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{}' has scale_factor={} and add_offset={}; both must be finite",
                      array.name, packing.scale, packing.offset);
  }
  return packing;
}

}  // namespace nearcut
