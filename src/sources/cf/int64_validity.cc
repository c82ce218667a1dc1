#include "sources/cf/int64_validity.h"

#include <algorithm>

#include "grid/int64_fill_value.h"

namespace nearcut {
namespace {

/// A double holds every integer of a smaller magnitude.
constexpr std::int64_t kMinRoundedMagnitude = std::int64_t{1} << 53;

struct Validity {
  std::vector<ExactNumber> missing_values;
  ExactNumber valid_min = 0;
  ExactNumber valid_max = 0;

  [[nodiscard]] bool is_missing(ExactNumber value) const {
    return value < valid_min || value > valid_max || std::ranges::count(missing_values, value) > 0;
  }
};

std::int64_t convert_missing_value(double value) {
  return static_cast<std::int64_t>(std::clamp<ExactNumber>(value, INT64_MIN, INT64_MAX));
}

/// Returns the elements of `numbers` that round to `value`, or else `value`.
std::vector<ExactNumber> undo_rounding(double value, std::vector<ExactNumber> numbers) {
  std::erase_if(numbers, [&](ExactNumber number) { return static_cast<double>(number) != value; });
  return numbers.empty() ? std::vector<ExactNumber>{value} : numbers;
}

Validity get_source_validity(const Packing& packing, const StatedValidity& stated) {
  Validity validity{{},
                    std::ranges::min(undo_rounding(packing.valid_min, stated.bounds)),
                    std::ranges::max(undo_rounding(packing.valid_max, stated.bounds))};
  for (const double value : packing.missing_values) {
    std::ranges::copy(undo_rounding(value, stated.fill_values),
                      std::back_inserter(validity.missing_values));
  }
  return validity;
}

Status translate_validity(const std::string& name, const Validity& source, const Packing& packing,
                          std::span<std::int64_t> values) {
  for (std::int64_t& value : values) {
    if ((-kMinRoundedMagnitude < value && value < kMinRoundedMagnitude) ||
        source.is_missing(value) == is_missing_int64(packing, value)) {
      continue;
    }
    if (!source.is_missing(value) || packing.missing_values.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "the value {1} is too close to a fill value or a bound of the valid range "
                        "to be distinguished from it; pass --fill-value {0}=none or --valid-range "
                        "{0}=ignore if it is valid, or else --fill-value {0}={1}",
                        name, value);
    }
    value = convert_missing_value(packing.missing_values.front());
  }
  return {};
}

}  // namespace

bool is_missing_int64(const Packing& packing, std::int64_t value) {
  const ExactNumber number = value;
  const auto rounded = static_cast<double>(value);
  const bool has_double = value == kNetcdfInt64FillValue || value == convert_missing_value(rounded);
  return number < packing.valid_min || number > packing.valid_max ||
         (has_double && std::ranges::count(packing.missing_values, rounded) > 0);
}

SourceChunkReader make_int64_reader(const SourceArray& array, const Packing& packing,
                                    const StatedValidity& stated_numbers) {
  return [source = get_source_validity(packing, stated_numbers), packing, name = array.name,
          read_chunk = *array.chunk_reader](const ArrayIndices& position,
                                            SourceChunk& chunk) -> Status {
    NEARCUT_RETURN_IF_ERROR(read_chunk(position, chunk));
    return translate_validity(name, source, packing, chunk.unpack_int64_elements());
  };
}

}  // namespace nearcut
