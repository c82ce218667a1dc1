#include "sources/lint/packing_lint.h"

#include <cmath>

#include "sources/cf/attribute_numbers.h"
#include "sources/cf/conventions.h"

namespace nearcut {
namespace {

OptionValue make_attribute_option(const LintedField& field, std::string_view name,
                                  std::optional<double> number) {
  return make_field_option(
      field, "--attribute",
      number ? fmt::format(":{}={:.9g}", name, *number) : fmt::format(":{}=", name));
}

bool is_nearly_equal(double left, double right) {
  return std::abs(left - right) <= 1e-6 * std::abs(right);
}

}  // namespace

LintResult check_packing_synonyms(const LintedField& field) {
  const SourceArray& array = field.decoded.array;
  const Packing& packing = field.get_packing();
  // The file's own CF attributes decide, but those of the profile may suit only earlier files.
  if (is_packed(packing) && !field.profile.attributes.contains("scale_factor")) {
    return std::nullopt;
  }
  for (const auto& [scale_name, offset_name, has_one_meaning] : kPackingSynonyms) {
    const double scale = find_single_number(array, scale_name).value_or(0);
    const double offset = find_single_number(array, offset_name).value_or(0);
    const bool is_applied =
        (is_nearly_equal(scale, packing.scale) || is_nearly_equal(1 / scale, packing.scale)) &&
        is_nearly_equal(offset, packing.offset);
    if (scale == 0 || is_applied || (scale == 1 && offset == 0) ||
        (is_floating_point(array.type) && !has_one_meaning)) {
      continue;
    }
    const auto make_reading = [&](const char* operation, double factor) {
      return Reading{fmt::format("a value is stored {} {:g} + {:g}", operation, scale, offset),
                     {make_attribute_option(field, "scale_factor", factor),
                      make_attribute_option(field, "add_offset", offset)}};
    };
    std::vector readings{make_reading("*", scale)};
    if (!has_one_meaning && scale != 1) {
      readings.push_back(make_reading("/", 1 / scale));
    }
    readings.push_back(
        {"the attribute does not apply", {make_attribute_option(field, scale_name, std::nullopt)}});
    return make_field_question(
        field,
        fmt::format("has the attribute {}={:g}, which CF does not define", scale_name, scale),
        std::move(readings));
  }
  return std::nullopt;
}

std::vector<std::string> list_unapplied_packing_synonyms(const DatasetVariable& stored) {
  std::vector<std::string> names;
  if (stored.packings.empty() || is_packed(stored.packings.back())) {
    return names;
  }
  for (const auto& [scale_name, offset_name, has_one_meaning] : kPackingSynonyms) {
    for (const auto& [name, identity] : {std::pair(scale_name, 1), std::pair(offset_name, 0)}) {
      const auto numbers = get_attribute<std::vector<double>>(stored.attributes, name);
      if (has_one_meaning && !numbers.empty() && numbers.front() != identity) {
        names.emplace_back(name);
      }
    }
  }
  return names;
}

LintResult check_unapplied_packing(const LintedField& field,
                                   const std::vector<std::string>& unapplied_names) {
  Reading reading{"the new steps are to be like the stored ones"};
  for (const std::string& name : unapplied_names) {
    // The conventions remove an attribute that they have applied.
    if (field.stated.attributes.contains(name) && !field.decoded.array.attributes.contains(name)) {
      reading.options.push_back(make_attribute_option(field, name, std::nullopt));
    }
  }
  if (reading.options.empty()) {
    return std::nullopt;
  }
  return make_field_question(
      field,
      fmt::format("is unpacked with its attribute {}, but the stored steps were not; to unpack all "
                  "steps, ingest all files with --replace",
                  unapplied_names.front()),
      {std::move(reading)});
}

LintResult check_hdf4_calibration(const LintedField& field) {
  const Packing& packing = field.get_packing();
  if (!field.decoded.array.attributes.contains("calibrated_nt") || packing.offset == 0 ||
      field.profile.attributes.contains("add_offset")) {
    return std::nullopt;
  }
  return make_field_question(
      field,
      "has the attribute calibrated_nt of HDF4, which defines add_offset otherwise than CF does",
      {{"a value is scale_factor * (stored - add_offset)",
        {make_attribute_option(field, "add_offset", -packing.scale * packing.offset)}},
       {"it is stored * scale_factor + add_offset",
        {make_attribute_option(field, "calibrated_nt", std::nullopt)}}});
}

}  // namespace nearcut
