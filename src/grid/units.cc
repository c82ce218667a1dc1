#include "grid/units.h"

#include <udunits2.h>

#include <cmath>
#include <memory>
#include <mutex>
#include <string>

#include "base/text.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxUnitsLength = 128;

using Unit = std::unique_ptr<ut_unit, decltype(&ut_free)>;

Result<Unit> parse_unit(std::string_view text) {
  static ut_system* const system = [] {
    ut_set_error_message_handler(ut_ignore);
    return ut_read_xml(nullptr);
  }();
  if (system == nullptr) {
    return make_error(ErrorCode::failed_precondition,
                      "cannot read the UDUNITS database: install libudunits2-data or set "
                      "UDUNITS2_XML_PATH");
  }
  const std::string trimmed_text(trim_whitespace(text));
  Unit unit(
      text.size() > kMaxUnitsLength ? nullptr : ut_parse(system, trimmed_text.c_str(), UT_UTF8),
      ut_free);
  if (!unit) {
    return make_error(ErrorCode::invalid_argument, "unknown units '{}'",
                      text.substr(0, kMaxUnitsLength));
  }
  return unit;
}

}  // namespace

Result<UnitConversion> find_unit_conversion(std::string_view source_units,
                                            std::string_view target_units) {
  static std::mutex library_mutex;
  const std::lock_guard lock(library_mutex);
  NEARCUT_ASSIGN_OR_RETURN(const Unit source, parse_unit(source_units));
  NEARCUT_ASSIGN_OR_RETURN(const Unit target, parse_unit(target_units));
  const std::unique_ptr<cv_converter, decltype(&cv_free)> converter(
      ut_get_converter(source.get(), target.get()), cv_free);
  if (converter) {
    // A large power of two absorbs the offset, which yields the scale without rounding error.
    constexpr double kLargeValue = 0x1p200;
    const UnitConversion conversion{cv_convert_double(converter.get(), kLargeValue) / kLargeValue,
                                    cv_convert_double(converter.get(), 0)};
    const double error =
        cv_convert_double(converter.get(), 1) - (conversion.scale + conversion.offset);
    if (std::isfinite(error) &&
        std::abs(error) <= 1e-12 * (std::abs(conversion.scale) + std::abs(conversion.offset))) {
      return conversion;
    }
  }
  return make_error(ErrorCode::invalid_argument, "no linear conversion from units '{}' to '{}'",
                    source_units, target_units);
}

bool are_units_equal(std::string_view left, std::string_view right) {
  if (left == right) {
    return true;
  }
  const Result<UnitConversion> conversion = find_unit_conversion(left, right);
  if (!conversion) {
    return to_lower_case(left) == to_lower_case(right);
  }
  return std::abs(conversion->scale - 1) < 1e-12 && std::abs(conversion->offset) < 1e-12;
}

}  // namespace nearcut
