#include "sources/cf/valid_range.h"

#include <algorithm>
#include <cmath>

#include "sources/cf/attribute_numbers.h"

namespace nearcut {
namespace {

constexpr const char* kRangeAttributes[] = {"valid_min", "valid_max", "valid_range"};

/// Converts the valid range from unpacked to stored units.
Packing pack_valid_range(Packing packing, DataType type) {
  const auto [lower, upper] = std::minmax({(packing.valid_min - packing.offset) / packing.scale,
                                           (packing.valid_max - packing.offset) / packing.scale});
  packing.valid_min = is_floating_point(type) ? lower : std::ceil(lower - kUnpackedNumberTolerance);
  packing.valid_max =
      is_floating_point(type) ? upper : std::floor(upper + kUnpackedNumberTolerance);
  return packing;
}

/// Returns whether the finite bounds of the valid range lie within one unit of the range of `type`.
bool is_range_within_type(const Packing& packing, DataType type) {
  const std::pair<double, double> range = get_type_range(type);
  return std::ranges::all_of(std::array{packing.valid_min, packing.valid_max}, [&](double bound) {
    return std::isinf(bound) || (range.first - 1 <= bound && bound <= range.second + 1);
  });
}

}  // namespace

Result<Packing> read_stated_range(const SourceArray& array) {
  NEARCUT_ASSIGN_OR_RETURN(Packing packing, read_scale_and_offset(array));
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "valid_min", {&packing.valid_min}));
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "valid_max", {&packing.valid_max}));
  NEARCUT_RETURN_IF_ERROR(
      assign_numbers(array, "valid_range", {&packing.valid_min, &packing.valid_max}));
  return packing;
}

Status apply_valid_range(const SourceArray& array, const std::optional<ValidRangeChoice>& choice,
                         Packing& packing) {
  const auto [mode, replacement] = choice.value_or(ValidRangeChoice());
  if (replacement) {
    std::tie(packing.valid_min, packing.valid_max) = *replacement;
  } else if (mode != ValidRangeMode::ignore) {
    NEARCUT_ASSIGN_OR_RETURN(const Packing stated, read_stated_range(array));
    packing.valid_min = stated.valid_min;
    packing.valid_max = stated.valid_max;
  }
  if (is_packed(packing) ? replacement || mode == ValidRangeMode::unpacked
                         : replacement && !is_floating_point(array.type)) {
    packing = pack_valid_range(packing, array.type);
    return {};
  }
  packing.valid_min = convert_to_stored_value(array, packing.valid_min);
  packing.valid_max = convert_to_stored_value(array, packing.valid_max);
  // Without a choice, the lint asks about a range outside the type.
  if (!(packing.valid_min <= packing.valid_max) ||
      (choice && is_range_outside_type(packing, array.type))) {
    return make_error(
        ErrorCode::invalid_argument,
        "the valid range [{0}, {1}] of variable '{2}' is empty; pass --valid-range {2}=ignore",
        packing.valid_min, packing.valid_max, array.name);
  }
  return {};
}

bool has_unsigned_range(const SourceArray& array, const std::optional<ValidRangeChoice>& choice) {
  const auto [lowest, highest] = get_type_range(array.type);
  const Result<Packing> stated = read_stated_range(array);
  if (lowest == 0 || get_element_bytes(array.type) > 2 || !stated ||
      (std::isfinite(stated->valid_min) && stated->valid_min < 0)) {
    return false;
  }
  const double unsigned_max = highest - lowest;
  const double valid_max = stated->valid_max;
  if (std::isinf(valid_max)) {
    return find_single_number(array, "missing_value") == unsigned_max;
  }
  const bool is_stored = choice && choice->mode == ValidRangeMode::stored;
  const bool is_unpacked = choice && choice->mode == ValidRangeMode::unpacked;
  // Without an offset, only unsigned values need a range from 0 in a wider integer type.
  const bool is_conventional =
      !is_unpacked && stated->offset == 0 && !has_floating_point_range(array);
  if (!is_stored && !is_conventional && suggests_unpacked_units(array, *stated)) {
    return false;
  }
  // A floating-point range in unpacked units implies a type only if it is that type's whole range.
  if (is_unpacked && valid_max + 1 < unsigned_max && array.attributes.contains("scale_factor") &&
      has_floating_point_range(array)) {
    return false;
  }
  // Without a minimum, 32768 is a common misstatement of the largest short.
  if (std::isinf(stated->valid_min) && valid_max == highest + 1) {
    return false;
  }
  // An attribute of the signed type states 0 to 255 as 0 to -1.
  return (highest < valid_max && valid_max <= unsigned_max) ||
         (stated->valid_min == 0 && lowest <= valid_max && valid_max < 0);
}

bool has_floating_point_range(const SourceArray& array) {
  return std::ranges::any_of(kRangeAttributes, [&](const char* name) {
    const auto attribute = array.attributes.find(name);
    return attribute != array.attributes.end() && attribute->second.is_floating_point;
  });
}

std::size_t get_range_element_bytes(const SourceArray& array) {
  std::size_t element_bytes = 0;
  for (const char* name : kRangeAttributes) {
    if (const auto attribute = array.attributes.find(name); attribute != array.attributes.end()) {
      // A number in a text has no limit.
      element_bytes = std::max(element_bytes, attribute->second.numbers.empty()
                                                  ? sizeof(double)
                                                  : attribute->second.element_bytes);
    }
  }
  return element_bytes;
}

bool is_range_outside_type(const Packing& packing, DataType type) {
  const auto [lowest, highest] = get_type_range(type);
  return packing.valid_min > highest || packing.valid_max < lowest;
}

bool is_plausible_in_unpacked_units(const SourceArray& array, const Packing& stated) {
  const Packing converted = pack_valid_range(stated, array.type);
  return std::ranges::all_of(
      std::array{converted.valid_min, converted.valid_max}, [&](double bound) {
        return std::isinf(bound) || std::abs(bound) <= 2 * get_type_range(array.type).second;
      });
}

bool suggests_unpacked_units(const SourceArray& array, const Packing& stated) {
  const Packing converted = pack_valid_range(stated, array.type);
  const bool fits_only_unpacked =
      !is_range_within_type(stated, array.type) && is_range_within_type(converted, array.type);
  return (has_floating_point_range(array) || fits_only_unpacked) &&
         !is_floating_point(array.type) && is_packed(stated) &&
         is_plausible_in_unpacked_units(array, stated) &&
         (converted.valid_min != stated.valid_min || converted.valid_max != stated.valid_max);
}

}  // namespace nearcut
