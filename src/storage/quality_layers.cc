#include "storage/quality_layers.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <ranges>
#include <set>

#include "grid/time_segments.h"

namespace nearcut {
namespace {

constexpr std::string_view kDefaultVariableName = "quality_level";
/// GHRSST's "acceptable_quality".
constexpr double kDefaultUpperLevel = 4;

std::optional<std::size_t> find_variable_index(const Dataset& dataset, std::string_view name) {
  const auto match = std::ranges::find(dataset.variables, name, &DatasetVariable::name);
  return match != dataset.variables.end() ? std::optional(match - dataset.variables.begin())
                                          : std::nullopt;
}

/// The upper layer has the two highest of at least four `flag_values`, or else the highest.
double choose_upper_level(const DatasetVariable& quality) {
  const auto attribute = quality.attributes.find("flag_values");
  const auto* values = attribute != quality.attributes.end()
                           ? std::get_if<std::vector<double>>(&attribute->second)
                           : nullptr;
  if (values == nullptr || values->empty()) {
    return kDefaultUpperLevel;
  }
  const std::set<double> levels(values->begin(), values->end());
  return *std::prev(levels.end(), levels.size() >= 4 ? 2 : 1);
}

/// Any range gives the same results, so the latest packing serves all time steps.
std::optional<QualityRange> choose_upper_range(const DatasetVariable& quality) {
  const ValueConstraint constraint{0, choose_upper_level(quality),
                                   std::numeric_limits<double>::infinity()};
  const int lowest_byte = quality.stored_type == DataType::int8 ? INT8_MAX + 1 : 0;
  for (const Packing& packing : std::views::reverse(quality.packings)) {
    const ByteSet bytes = compute_selected_bytes(quality.stored_type, packing, constraint);
    std::optional<QualityRange> range;
    for (int index = 0; index <= UINT8_MAX; ++index) {
      if (const auto byte = static_cast<std::uint8_t>(lowest_byte + index); bytes[byte]) {
        range = {range ? range->first : byte, byte};
      }
    }
    if (range) {
      return range;
    }
  }
  return std::nullopt;
}

}  // namespace

ByteSet get_range_bytes(QualityRange range) {
  const ByteSet bytes = ~ByteSet() >> static_cast<std::uint8_t>(range.first - range.last - 1);
  return bytes << range.first | bytes >> (bytes.size() - range.first);
}

Result<std::string> choose_quality_variable(const Dataset& dataset,
                                            const std::optional<std::string>& option) {
  if (option == "none") {
    return "";
  }
  const std::string name = option.value_or(std::string(kDefaultVariableName));
  std::vector<std::string_view> valid_names;
  for (const DatasetVariable& variable : dataset.variables) {
    if (get_element_bytes(variable.stored_type) == 1) {
      valid_names.push_back(variable.name);
    }
  }
  if (std::ranges::count(valid_names, name) > 0) {
    return name;
  }
  if (!option) {
    return "";
  }
  valid_names.emplace_back("none");
  return make_error(
      ErrorCode::invalid_argument,
      "--quality-variable='{}' is not a loaded variable of one byte; valid values: {}", name,
      fmt::join(valid_names, ", "));
}

std::optional<std::size_t> find_quality_variable(const Dataset& dataset) {
  const std::optional<std::size_t> index =
      dataset.quality_variable_name.empty()
          ? std::nullopt
          : find_variable_index(dataset, dataset.quality_variable_name);
  return index && get_element_bytes(dataset.variables[*index].stored_type) == 1 ? index
                                                                                : std::nullopt;
}

std::optional<LayerRule> choose_layer_rule(const Dataset& dataset, std::size_t variable_index,
                                           const TimeExtent& extent) {
  const std::optional<std::size_t> quality_index = find_quality_variable(dataset);
  const std::optional<DataType> type = find_stored_type(dataset, extent, variable_index);
  // The second bitmap would add 15 to 65% to flags and to variables of one byte.
  if (!quality_index || !type || dataset.variables[variable_index].is_flag ||
      !can_have_layers(dataset.layout.chunk_shape, get_element_bytes(*type)) ||
      find_stored_type(dataset, extent, *quality_index) !=
          dataset.variables[*quality_index].stored_type) {
    return std::nullopt;
  }
  const std::optional<QualityRange> range = choose_upper_range(dataset.variables[*quality_index]);
  return range ? std::optional(LayerRule{*quality_index, *range}) : std::nullopt;
}

}  // namespace nearcut
