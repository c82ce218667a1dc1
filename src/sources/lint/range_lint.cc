#include "sources/lint/range_lint.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "sources/cf/attribute_numbers.h"
#include "sources/cf/valid_range.h"

namespace nearcut {
namespace {

/// A product has at most this many sentinels.
constexpr std::size_t kMaxSentinelCount = 16;

class ValueCounter {
 public:
  void add_value(double value) {
    ++count_;
    if (value != last_value_ && distinct_values_.size() <= kMaxSentinelCount) {
      distinct_values_.insert(value);
    }
    last_value_ = value;
  }

  [[nodiscard]] std::int64_t get_count() const { return count_; }
  /// Saturates above kMaxSentinelCount.
  [[nodiscard]] std::size_t get_distinct_count() const { return distinct_values_.size(); }

 private:
  std::int64_t count_ = 0;
  double last_value_ = std::nan("");
  std::set<double> distinct_values_;
};

/// What a valid range does to the values that are not missing anyway.
struct RangeEffect {
  ValueCounter kept;
  /// Without typical sentinels.
  ValueCounter removed;
  double max_kept_magnitude = 0;
  /// The largest distance of a removed value from the range.
  double max_excess = 0;

  /// Sentinels have few distinct values, and outliers are rare.
  [[nodiscard]] bool removes_measurements() const {
    return 100 * removed.get_count() > kept.get_count() &&
           removed.get_distinct_count() > kMaxSentinelCount;
  }

  [[nodiscard]] bool removes_majority() const {
    constexpr std::size_t kMinDistinctCount = 3;
    const bool has_varied_values =
        removes_measurements() ||
        removed.get_distinct_count() >= std::max(kMinDistinctCount, kept.get_distinct_count() + 1);
    return removed.get_count() > kept.get_count() && (has_varied_values || kept.get_count() == 0);
  }
};

Packing remove_range(const Packing& packing) {
  return {
      .scale = packing.scale, .offset = packing.offset, .missing_values = packing.missing_values};
}

Result<RangeEffect> measure_range_effect(const SourceArray& array, const Packing& packing) {
  const Packing unbounded = remove_range(packing);
  RangeEffect effect;
  const auto add_value = [&](double value) {
    if (!packing.is_missing_value(value)) {
      effect.kept.add_value(value);
      effect.max_kept_magnitude = std::max(effect.max_kept_magnitude, std::abs(value));
    } else if (!unbounded.is_missing_value(value) && !is_typical_sentinel(array.type, value)) {
      effect.removed.add_value(value);
      effect.max_excess =
          std::max({effect.max_excess, packing.valid_min - value, value - packing.valid_max});
    }
    return false;
  };
  NEARCUT_RETURN_IF_ERROR(contains_value(array, add_value, kSampleValueCount));
  return effect;
}

/// Returns the range of the attributes, unless the profile decides about it or there is none.
std::optional<Packing> find_undecided_range(const LintedField& field) {
  const Result<Packing> stated = read_stated_range(field.decoded.array);
  if (field.profile.valid_range || !stated ||
      (std::isinf(stated->valid_min) && std::isinf(stated->valid_max))) {
    return std::nullopt;
  }
  return *stated;
}

bool has_range_of_other_type(const SourceArray& array) {
  return has_floating_point_range(array) != is_floating_point(array.type) ||
         (!is_floating_point(array.type) &&
          get_range_element_bytes(array) != get_element_bytes(array.type));
}

LintResult make_range_question(const LintedField& field, const Packing& stated) {
  const SourceArray& array = field.decoded.array;
  const auto make_reading = [&](const char* condition, const char* setting) {
    return Reading{condition, {make_field_option(field, "--valid-range", setting)}};
  };
  std::vector readings{
      make_reading("the range applies to the stored values", "=stored"),
      make_reading("it is left from before a conversion or another packing", "=ignore")};
  if (is_packed(stated)) {
    readings.push_back(make_reading("it is in unpacked units", "=unpacked"));
  }
  return make_field_question(
      field,
      fmt::format("is {}{}, and its valid range [{:g}, {:g}]{} may remove measurements",
                  is_packed(stated) ? "packed as " : "", get_data_type_name(array.type),
                  stated.valid_min, stated.valid_max,
                  has_range_of_other_type(array) ? ", which has another type," : ""),
      std::move(readings));
}

/// Returns whether a value is valid in only one of stored and unpacked units.
Result<bool> do_range_units_matter(const LintedField& field, const Packing& stated) {
  const SourceArray& array = field.decoded.array;
  const Packing& stored = field.get_packing();
  const Packing unbounded = remove_range(stored);
  Packing unpacked = unbounded;
  NEARCUT_RETURN_IF_ERROR(
      apply_valid_range(array, ValidRangeChoice{ValidRangeMode::unpacked}, unpacked));
  if (suggests_unpacked_units(array, stated)) {
    // A negative value that both remove may be an unsigned one.
    const bool may_be_unsigned = has_unsigned_range(array, ValidRangeChoice());
    return contains_value(array, [&](double value) {
      return stored.is_missing_value(value) != unpacked.is_missing_value(value) ||
             (may_be_unsigned && value < 0 && !unbounded.is_missing_value(value));
    });
  }
  // Otherwise the stored units are the likely ones, and they matter only if they remove more.
  const auto [lowest, highest] = get_type_range(array.type);
  if (stored.valid_min <= std::max(unpacked.valid_min, lowest) &&
      std::min(unpacked.valid_max, highest) <= stored.valid_max) {
    return false;
  }
  return contains_value(array, [&](double value) {
    return stored.is_missing_value(value) && !unpacked.is_missing_value(value);
  });
}

Result<bool> does_range_type_matter(const LintedField& field, const Packing& stated) {
  const SourceArray& array = field.decoded.array;
  const Packing& packing = field.get_packing();
  if (is_range_outside_type(packing, array.type)) {
    return true;
  }
  if (!has_range_of_other_type(array) || field.decoded.is_unsigned_by_range) {
    return false;
  }
  if (!is_floating_point(array.type)) {
    return is_packed(packing) && is_plausible_in_unpacked_units(array, stated)
               ? do_range_units_matter(field, stated)
               : false;
  }
  // Producers write a range such as 0 to 100 with wide integers. A narrow type is that of a
  // packing.
  if (is_packed(packing) || get_range_element_bytes(array) > 2) {
    return false;
  }
  return contains_value(array, [&, unbounded = remove_range(packing)](double value) {
    return packing.is_missing_value(value) && !unbounded.is_missing_value(value);
  });
}

/// Returns whether the removed measurements are those that a producer's range is meant to remove,
/// as humidities exceed 100%.
bool is_overshoot(const SourceArray& array, const Packing& packing, const RangeEffect& effect) {
  if (4 * effect.removed.get_count() > effect.kept.get_count()) {
    return false;
  }
  if (is_floating_point(array.type)) {
    return has_floating_point_range(array) || std::isinf(packing.valid_max) ||
           packing.valid_max <= 10 * effect.max_kept_magnitude;
  }
  // NCO packs with a negative scale.
  const double width =
      std::min(packing.valid_max - packing.valid_min, 2 * effect.max_kept_magnitude);
  return !has_floating_point_range(array) && packing.scale > 0 && 4 * effect.max_excess <= width;
}

}  // namespace

LintResult check_signedness(const LintedField& field) {
  const SourceArray& array = field.decoded.array;
  const std::optional<ValidRangeChoice>& choice = field.profile.valid_range;
  if (!field.decoded.is_unsigned_by_range || !is_packed(field.get_packing()) ||
      (choice && choice->mode == ValidRangeMode::stored)) {
    return std::nullopt;
  }
  Packing stored = remove_range(field.get_packing());
  NEARCUT_RETURN_IF_ERROR(apply_valid_range(array, std::nullopt, stored));
  // NCO packs with a negative scale, and only into signed integers.
  if (stored.scale > 0) {
    NEARCUT_ASSIGN_OR_RETURN(const RangeEffect effect, measure_range_effect(array, stored));
    if (has_floating_point_range(array) ? effect.removed.get_distinct_count() < 2
                                        : !effect.removes_measurements()) {
      return std::nullopt;
    }
  }
  const auto make_reading = [&](const char* condition, const char* flag, const char* mode) {
    return Reading{condition,
                   {make_field_option(field, "--attribute", flag),
                    make_field_option(field, "--valid-range", mode)}};
  };
  return make_field_question(
      field,
      fmt::format("is packed as {}, and its valid range [{:g}, {:g}] may either declare unsigned "
                  "values or be left from before the packing",
                  get_data_type_name(field.stated.type), stored.valid_min, stored.valid_max),
      {make_reading("the values are signed", ":_Unsigned=false", "=unpacked"),
       make_reading("they are unsigned", ":_Unsigned=true", "=stored")});
}

LintResult check_range_type(const LintedField& field) {
  const std::optional<Packing> stated = find_undecided_range(field);
  NEARCUT_ASSIGN_OR_RETURN(const bool is_ambiguous,
                           stated ? does_range_type_matter(field, *stated) : false);
  return is_ambiguous ? make_range_question(field, *stated) : std::nullopt;
}

LintResult check_range_against_sample(const LintedField& field) {
  const SourceArray& array = field.decoded.array;
  const Packing& packing = field.get_packing();
  const std::optional<Packing> stated = find_undecided_range(field);
  const bool is_integer = !is_floating_point(array.type);
  const auto [lowest, highest] = get_type_range(array.type);
  const bool removes_only_sentinels = packing.valid_min <= lowest + kMaxSentinelCount &&
                                      packing.valid_max >= highest - kMaxSentinelCount;
  if (!stated || (is_integer && (!is_packed(packing) || removes_only_sentinels))) {
    return std::nullopt;
  }
  NEARCUT_ASSIGN_OR_RETURN(const RangeEffect effect, measure_range_effect(array, packing));
  const bool is_stale =
      effect.removes_majority() ||
      (!field.is_swath && effect.removes_measurements() && !is_overshoot(array, packing, effect));
  return is_stale ? make_range_question(field, *stated) : std::nullopt;
}

}  // namespace nearcut
