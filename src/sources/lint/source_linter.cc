#include "sources/lint/source_linter.h"

#include <algorithm>

#include "base/text.h"
#include "grid/appended_attributes.h"
#include "grid/axis_kind.h"
#include "grid/metadata_corrections.h"
#include "grid/step_copying.h"
#include "sources/cf/meaning_proposal.h"
#include "sources/lint/axis_lint.h"
#include "sources/lint/correction_lint.h"
#include "sources/lint/missing_value_lint.h"
#include "sources/lint/packing_lint.h"
#include "sources/lint/range_lint.h"

namespace nearcut {
namespace {

/// One thread scans a series. Of the files with one packing, it therefore samples only the first
/// few and then every kSampledFileInterval-th, which covers the seasons of a daily archive.
constexpr std::int64_t kLeadingSampledFileCount = 4;
constexpr std::int64_t kSampledFileInterval = 32;

using FieldCheck = LintResult (*)(const LintedField&);

std::vector<FieldCheck> list_field_checks(const VariableProfile& profile, bool is_sampled) {
  std::vector<FieldCheck> checks{check_packing_synonyms, check_hdf4_calibration};
  if (is_sampled) {
    checks.push_back(check_signedness);
  }
  checks.push_back(check_range_type);
  if (is_sampled) {
    checks.push_back(check_range_against_sample);
  }
  if (!profile.fill_values) {
    checks.insert(checks.end(), {check_implied_fill_value, check_absent_chunks,
                                 check_rounded_fill_values, check_converted_sentinels});
    if (is_sampled) {
      checks.push_back(check_flags_among_values);
    }
  }
  return checks;
}

/// Asks about physical units that only one of a file and the earlier ones states.
LintResult check_absent_units(const LintedField& field, const std::string& earlier_units) {
  const auto units = get_attribute<std::string>(field.decoded.metadata.attributes, "units");
  const std::string& stated = units.empty() ? earlier_units : units;
  if (units.empty() == earlier_units.empty() || field.profile.attributes.contains("units") ||
      !(stated == "%" || is_described_as_quantity({{"units", stated}}, Packing()))) {
    return std::nullopt;
  }
  return make_field_question(
      field,
      fmt::format("has {}, but the earlier steps have {}; values in other units must be converted "
                  "first",
                  units.empty() ? "no units" : fmt::format("the units '{}'", units),
                  units.empty() ? fmt::format("'{}'", earlier_units) : "none"),
      {{fmt::format("all values are in '{}'", stated),
        {make_field_option(field, "--units", "=" + stated)}}});
}

}  // namespace

SourceLinter::SourceLinter(SourceProfile profile, const Dataset* existing, bool is_swath)
    : profile_(std::move(profile)), has_stored_grid_(existing != nullptr), is_swath_(is_swath) {
  if (existing == nullptr) {
    return;
  }
  for (const DatasetVariable& variable : existing->variables) {
    const auto units = get_attribute<std::string>(variable.attributes, "units");
    const auto appended_units =
        get_attribute<std::string>(variable.attributes, std::string(kAppendedPrefix) + "units");
    histories_[variable.name] = {
        .is_stored = true,
        .units = units.empty() ? appended_units : units,
        .unapplied_packing_names = list_unapplied_packing_synonyms(variable)};
  }
}

Status SourceLinter::check_file(const std::string& path, const ArraySource& source,
                                const CfFile& file) {
  path_ = path;
  for (const ReplacedAttribute& attribute : file.replaced_attributes) {
    add_question(check_replaced_attribute(profile_, attribute));
  }
  if (!profile_.step_period) {
    add_question(check_time_bounds(file.calendar, file.axes.time));
  }
  for (const CfAxis* horizontal : {&file.axes.lat, &file.axes.lon}) {
    const Axis& axis = horizontal->axis;
    if (!has_stored_grid_ && !profile_.cell_edges.contains(axis.name) &&
        (is_dimension_of_kind(axis, AxisKind::lat) || is_dimension_of_kind(axis, AxisKind::lon))) {
      add_question(check_cell_edges(*horizontal));
    }
  }
  for (const CfVariable& variable : file.variables) {
    if (std::ranges::count(questions_, variable.metadata.name, &OpenQuestion::subject) == 0) {
      NEARCUT_RETURN_IF_ERROR(check_variable(*source.find_array(variable.metadata.name), file));
    }
  }
  return {};
}

std::optional<std::pair<double, double>> SourceLinter::find_value_range(
    const std::string& name) const {
  const auto history = histories_.find(name);
  if (history == histories_.end() || history->second.sample.valid_count == 0) {
    return std::nullopt;
  }
  return std::pair(history->second.sample.minimum, history->second.sample.maximum);
}

Status SourceLinter::check_variable(const SourceArray& array, const CfFile& file) {
  LintedField field{.stated = array,
                    .profile = get_variable_profile(profile_, array.name),
                    .is_swath = is_swath_};
  NEARCUT_ASSIGN_OR_RETURN(field.decoded, decode_array(array, field.profile));
  const DatasetVariable& variable = field.decoded.metadata;
  VariableHistory& history = histories_[array.name];
  const bool is_scheduled = history.file_count < kLeadingSampledFileCount ||
                            history.file_count % kSampledFileInterval == 0;
  const bool is_sampled =
      is_scheduled || !have_equal_parameters(*history.last_packing, field.get_packing());
  ++history.file_count;
  history.last_packing = field.get_packing();
  if (!history.units) {
    history.units = get_attribute<std::string>(variable.attributes, "units");
  }
  NEARCUT_ASSIGN_OR_RETURN(std::optional<OpenQuestion> question,
                           check_absent_units(field, *history.units));
  if (!question) {
    NEARCUT_ASSIGN_OR_RETURN(question,
                             check_unapplied_packing(field, history.unapplied_packing_names));
  }
  for (const ReplacedAttribute& attribute : file.replaced_attributes) {
    if (!question && attribute.variable_name == array.name) {
      NEARCUT_ASSIGN_OR_RETURN(question, check_replaced_validity(profile_, attribute, field));
    }
  }
  for (const FieldCheck check : list_field_checks(field.profile, is_sampled)) {
    if (!question) {
      NEARCUT_ASSIGN_OR_RETURN(question, check(field));
    }
  }
  add_question(std::move(question));
  if (is_scheduled && !history.is_stored && !field.profile.scale &&
      history.sample.valid_count == 0 && does_magnitude_show_scale(variable)) {
    NEARCUT_ASSIGN_OR_RETURN(history.sample, summarize_values(field.decoded, kSampleValueCount));
  }
  return {};
}

void SourceLinter::add_question(std::optional<OpenQuestion> question, const std::string& path) {
  if (question && std::ranges::count(questions_, question->subject, &OpenQuestion::subject) == 0) {
    questions_.emplace_back(*std::move(question)).path = path;
  }
}

}  // namespace nearcut
