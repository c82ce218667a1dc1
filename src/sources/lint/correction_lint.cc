#include "sources/lint/correction_lint.h"

#include <fmt/ranges.h>

#include "sources/lint/missing_value_lint.h"
#include "sources/lint/range_lint.h"
#include "sources/profile/profile_options.h"

namespace nearcut {
namespace {

/// Returns nothing if the correction was given for files that state what this one does.
std::optional<std::string> describe_other_statement(const SourceProfile& profile,
                                                    const ReplacedAttribute& attribute) {
  const auto* known = find_replaced_texts(profile, attribute.variable_name, attribute.name);
  if (attribute.stated_text.empty() || known == nullptr || known->contains(attribute.stated_text) ||
      known->size() >= kMaxReplacedTextCount) {
    return std::nullopt;
  }
  return fmt::format(
      "'{}', but the profile corrects files that state {}; --profile with a file that lacks the "
      "correction ends it",
      attribute.stated_text,
      known->empty() ? "nothing else" : fmt::format("'{}'", fmt::join(*known, "' or '")));
}

constexpr const char* kCorrectionCondition = "the correction suits this file too";
constexpr const char* kFileCondition = "the file is right";

LintResult check_fill_values(const LintedField& field, const std::string& statement) {
  LintedField own{field.stated, field.profile};
  own.profile.fill_values.reset();
  NEARCUT_ASSIGN_OR_RETURN(own.decoded, decode_array(own.stated, own.profile));
  const auto is_missing_only_in_file = [&](double value) {
    return own.get_packing().is_missing_value(value) &&
           !field.get_packing().is_missing_value(value);
  };
  NEARCUT_ASSIGN_OR_RETURN(const bool does_matter,
                           contains_value(field.decoded.array, is_missing_only_in_file));
  if (!does_matter) {
    return std::nullopt;
  }
  return make_field_question(field, "has the missing values " + statement,
                             {{kCorrectionCondition, {make_fill_option(field, {})}},
                              {kFileCondition, {make_fill_option(own, {})}}});
}

LintResult check_valid_range(const LintedField& field, const ValidRangeChoice& choice,
                             const std::string& statement) {
  LintedField own{field.stated, field.profile};
  own.profile.valid_range.reset();
  Result<DecodedArray> decoded = decode_array(own.stated, own.profile);
  if (!decoded) {
    // The range of this file has no other reading.
    return std::nullopt;
  }
  own.decoded = *std::move(decoded);
  std::optional<OpenQuestion> question;
  for (const auto check : {check_signedness, check_range_type, check_range_against_sample}) {
    if (!question) {
      NEARCUT_ASSIGN_OR_RETURN(question, check(own));
    }
  }
  const auto has_other_validity = [&](double value) {
    return own.get_packing().is_missing_value(value) != field.get_packing().is_missing_value(value);
  };
  if (question && !choice.replacement) {
    return question;
  }
  NEARCUT_ASSIGN_OR_RETURN(const bool does_matter,
                           own.decoded.array.type != field.decoded.array.type
                               ? true
                               : contains_value(field.decoded.array, has_other_validity));
  if (!does_matter) {
    return std::nullopt;
  }
  const auto make_option = [&](const std::string& setting) {
    return make_field_option(field, "--valid-range", "=" + setting);
  };
  return make_field_question(
      field, "has the valid range " + statement,
      {{kCorrectionCondition, {make_option(format_valid_range_choice(choice))}},
       {kFileCondition, {make_option("stored")}}});
}

}  // namespace

const std::set<std::string>* find_replaced_texts(const SourceProfile& profile,
                                                 const std::string& variable_name,
                                                 const std::string& name) {
  const auto variable = profile.variables.find(variable_name);
  if (variable == profile.variables.end()) {
    return nullptr;
  }
  const auto texts = variable->second.replaced_attributes.find(name);
  return texts == variable->second.replaced_attributes.end() ? nullptr : &texts->second;
}

std::optional<OpenQuestion> check_replaced_attribute(const SourceProfile& profile,
                                                     const ReplacedAttribute& attribute) {
  const VariableProfile variable = get_variable_profile(profile, attribute.variable_name);
  const std::optional<std::string> statement = describe_other_statement(profile, attribute);
  if (!statement || !variable.attributes.contains(attribute.name)) {
    return std::nullopt;
  }
  const std::string subject = fmt::format("{}:{}", attribute.variable_name, attribute.name);
  const auto make_reading = [&](const char* condition, const std::string& text) {
    return Reading{condition,
                   {OptionValue("--attribute", subject + "=" + text)},
                   fmt::format("{} is {}", attribute.name, text.empty() ? "absent" : text)};
  };
  return OpenQuestion{subject,
                      fmt::format("{} is {}", subject, *statement),
                      {make_reading(kCorrectionCondition, variable.attributes.at(attribute.name)),
                       make_reading(kFileCondition, attribute.own_text)}};
}

LintResult check_replaced_validity(const SourceProfile& profile, const ReplacedAttribute& attribute,
                                   const LintedField& field) {
  const std::optional<std::string> statement = describe_other_statement(profile, attribute);
  if (statement && attribute.name == kFillValuesKey && field.profile.fill_values) {
    return check_fill_values(field, *statement);
  }
  if (statement && attribute.name == kValidRangeKey && field.profile.valid_range) {
    return check_valid_range(field, *field.profile.valid_range, *statement);
  }
  return std::nullopt;
}

}  // namespace nearcut
