#include "filters/expression/cf_flags.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "filters/common/variables.h"

namespace nearcut {
namespace {

std::vector<std::string> split_meanings(const std::string& text) {
  constexpr const char* kSeparators = " ,\t\r\n";
  std::vector<std::string> meanings;
  std::size_t begin = 0;
  while ((begin = text.find_first_not_of(kSeparators, begin)) != std::string::npos) {
    meanings.push_back(text.substr(begin, text.find_first_of(kSeparators, begin) - begin));
    begin += meanings.back().size();
  }
  return meanings;
}

/// Returns element `index` of an attribute, or nullopt if the attribute is absent.
Result<std::optional<std::int64_t>> read_flag_number(const StreamVariable& variable,
                                                     std::string_view attribute_name,
                                                     std::size_t index) {
  if (!variable.attributes.contains(attribute_name)) {
    return std::nullopt;
  }
  const auto numbers = get_attribute<std::vector<double>>(variable.attributes, attribute_name);
  if (index >= numbers.size() || !(numbers[index] >= -0x1p63 && numbers[index] < 0x1p63)) {
    return make_error(ErrorCode::invalid_argument,
                      "attribute {} of variable '{}' has no integer for word {} of flag_meanings",
                      attribute_name, variable.name, index + 1);
  }
  return static_cast<std::int64_t>(numbers[index]);
}

/// CF tests (cell & mask) == value, which never holds for a value with bits outside its mask. The
/// attributes then describe two different encodings.
Status check_flag_values_match_masks(const StreamVariable& variable) {
  const std::size_t flag_count =
      std::min(get_attribute<std::vector<double>>(variable.attributes, "flag_masks").size(),
               get_attribute<std::vector<double>>(variable.attributes, "flag_values").size());
  for (std::size_t index = 0; index < flag_count; ++index) {
    NEARCUT_ASSIGN_OR_RETURN(const auto mask, read_flag_number(variable, "flag_masks", index));
    NEARCUT_ASSIGN_OR_RETURN(const auto value, read_flag_number(variable, "flag_values", index));
    // The sign extension of a negative value is not among the variable's bits.
    const auto extra_bits = static_cast<std::uint64_t>(value.value_or(0) & ~mask.value_or(0));
    if (extra_bits << (64 - 8 * get_element_bytes(variable.column_type)) != 0) {
      return make_error(ErrorCode::invalid_argument,
                        "flag_values and flag_masks of variable '{0}' contradict each other: value "
                        "{1} has bits outside mask {2}; test its bits instead, or ingest it with "
                        "--attribute {0}:flag_values= or --attribute {0}:flag_masks=",
                        variable.name, value.value_or(0), mask.value_or(0));
    }
  }
  return {};
}

Result<CfFlag> read_flag(const StreamVariable& variable, std::size_t index) {
  NEARCUT_RETURN_IF_ERROR(check_flag_values_match_masks(variable));
  CfFlag flag;
  NEARCUT_ASSIGN_OR_RETURN(flag.bit_mask, read_flag_number(variable, "flag_masks", index));
  NEARCUT_ASSIGN_OR_RETURN(flag.value, read_flag_number(variable, "flag_values", index));
  if (!flag.bit_mask && !flag.value) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{}' has neither flag_masks nor flag_values", variable.name);
  }
  // The attributes of a variable with _Unsigned have the signed type.
  visit_data_type(variable.column_type, [&]<typename T>(T) {
    if (std::is_unsigned_v<T> && flag.value) {
      flag.value = static_cast<std::int64_t>(static_cast<T>(*flag.value));
    }
  });
  return flag;
}

}  // namespace

Result<CfFlag> find_cf_flag(const StreamVariable& variable, std::string_view meaning) {
  const auto meanings = split_meanings(get_text_attribute(variable, "flag_meanings"));
  if (meanings.empty() || !is_integer_variable(variable)) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{}' is not an integer variable with the attribute flag_meanings",
                      variable.name);
  }
  auto match = std::ranges::find(meanings, meaning);
  if (match == meanings.end()) {
    match = std::ranges::find(meanings, to_lower_case(meaning), to_lower_case);
  }
  if (match == meanings.end()) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{}' has no flag '{}'; valid flags: {}", variable.name, meaning,
                      join_names(meanings));
  }
  if (std::ranges::count(meanings, *match) > 1) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{}' has several flags named '{}'; test its bits instead",
                      variable.name, meaning);
  }
  return read_flag(variable, match - meanings.begin());
}

}  // namespace nearcut
