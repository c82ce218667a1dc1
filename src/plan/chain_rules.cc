#include "plan/chain_rules.h"

#include <algorithm>

#include "base/text.h"
#include "filters/common/quantity.h"
#include "filters/common/variables.h"
#include "filters/conversion_scope.h"
#include "filters/space/reduce_space.h"
#include "filters/statistics/statistic.h"
#include "plan/sources.h"

namespace nearcut {
namespace {

bool has_name(const FilterRequest& filter, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, filter.definition.name) != 0;
}

/// Ignores an invalid parameter, which the filter reports.
std::string get_text_parameter(const FilterRequest& filter, std::string_view key) {
  JsonObjectReader parameters = filter.parameters;
  return to_lower_case(trim_whitespace(parameters.get_optional<std::string>(key).value_or("")));
}

std::vector<Statistic> list_statistics(const FilterRequest& filter) {
  if (!has_name(filter, {"reduce_time", "reduce_space"})) {
    return {};
  }
  JsonObjectReader parameters = filter.parameters;
  return read_statistics(
      parameters, has_name(filter, {"reduce_time"}) ? ReducedDomain::time : ReducedDomain::space);
}

bool is_average(const Statistic& statistic) {
  return statistic.moment != Moment::count && statistic.moment != Moment::min &&
         statistic.moment != Moment::max;
}

bool is_area_integral(const FilterRequest& filter) {
  const std::string weights = get_text_parameter(filter, "weights");
  if (has_name(filter, {"histogram"})) {
    return weights == "area";
  }
  return has_name(filter, {"reduce_space"}) && weights != "equal" &&
         std::ranges::any_of(list_statistics(filter), [](const Statistic& statistic) {
           return statistic.moment == Moment::sum || statistic.moment == Moment::total_weight;
         });
}

/// Returns the first of `filters` that averages the source variable `name` on the way to the column
/// `reference`, or nullptr. Both names are in lower case.
const FilterRequest* find_averaging_filter(std::span<const FilterRequest> filters, std::string name,
                                           const std::string& reference) {
  const auto leads_to_reference = [&](const std::string& column) {
    return (reference + "_").starts_with(column + "_");
  };
  if (std::ranges::any_of(filters, [&](const FilterRequest& filter) {
        const std::string derived_name = get_text_parameter(filter, "variable");
        return has_name(filter, {"derive"}) && derived_name.starts_with(name) &&
               leads_to_reference(derived_name);
      })) {
    return nullptr;
  }
  for (const FilterRequest& filter : filters) {
    const std::vector<Statistic> statistics = list_statistics(filter);
    const auto statistic = std::ranges::find_if(statistics, [&](const Statistic& candidate) {
      return leads_to_reference(name + "_" + candidate.name);
    });
    if (statistic == statistics.end() ? is_averaging_filter(filter) : is_average(*statistic)) {
      return &filter;
    }
    if (statistic != statistics.end()) {
      name += "_" + statistic->name;
    }
  }
  return nullptr;
}

/// Returns whether `filter` may append the first words of `suffixes`, each of which ends with an
/// underscore, to the name of a variable.
bool may_append_suffix(const FilterRequest& filter, std::string_view suffixes) {
  if (has_name(filter, {"reduce_time", "reduce_space"})) {
    return std::ranges::any_of(list_statistics(filter), [&](const Statistic& statistic) {
      return suffixes.starts_with(statistic.name + "_");
    });
  }
  if (has_name(filter, {"anomaly", "difference", "gradient", "histogram"})) {
    return suffixes.starts_with(filter.definition.name + "_");
  }
  return has_name(filter, {"correlation", "marine_heatwave"}) ||
         !filter.definition.code_hash.empty();
}

/// Returns whether `filters` may turn the variable `name` into `reference`. Both are in lower case.
bool can_become_reference(const std::string& name, std::span<const FilterRequest> filters,
                          const std::string& reference) {
  return name == reference ||
         (reference.starts_with(name + "_") &&
          std::ranges::any_of(filters, [&](const FilterRequest& filter) {
            return may_append_suffix(filter, reference.substr(name.size() + 1) + "_");
          }));
}

}  // namespace

bool is_averaging_filter(const FilterRequest& filter) {
  return has_name(filter, {"rolling_mean"}) ||
         (has_name(filter, {"regrid"}) && get_text_parameter(filter, "method") != "nearest") ||
         std::ranges::any_of(list_statistics(filter), is_average);
}

Status check_flag_order(std::span<const FilterRequest> filters, const Schema& source_schema) {
  const std::vector<std::string> names = get_variable_names(source_schema);
  for (std::size_t index = 0; index < filters.size(); ++index) {
    if (!has_name(filters[index], {"mask", "derive"})) {
      continue;
    }
    for (const std::string& reference : filters[index].referenced_names) {
      for (const std::size_t column : find_referenced_variables(names, reference)) {
        const FilterRequest* averaging = find_averaging_filter(
            filters.first(index), to_lower_case(names[column]), to_lower_case(reference));
        if (averaging != nullptr && is_categorical_variable(source_schema.variables[column])) {
          return make_error(ErrorCode::invalid_argument,
                            "filter '{0}' reads the flag variable '{1}' after filter '{2}' has "
                            "averaged it, together with the flagged cells; put '{0}' before '{2}'",
                            filters[index].definition.name, names[column],
                            averaging->definition.name);
        }
      }
    }
  }
  return {};
}

Status check_averaged_directions(const FilterRequest& filter, const Schema& input_schema) {
  for (const StreamVariable& variable : input_schema.variables) {
    const std::string standard_name = get_text_attribute(variable, "standard_name");
    const bool is_direction = standard_name.find("_from_direction") != std::string::npos ||
                              standard_name.find("_to_direction") != std::string::npos ||
                              standard_name.starts_with("direction_of_");
    const auto is_reference = [&](const std::string& name) {
      return to_lower_case(name) == to_lower_case(variable.name);
    };
    // The default of `anomaly` includes floating-point variables that only later filters read.
    const bool is_selected = filter.referenced_names.empty()
                                 ? variable.is_output || !is_integer_variable(variable)
                                 : std::ranges::any_of(filter.referenced_names, is_reference);
    if (is_direction &&
        (is_averaging_filter(filter) || (is_selected && has_name(filter, {"anomaly"})))) {
      return make_error(
          ErrorCode::invalid_argument,
          "filter '{}' would average the direction '{}', so that 350 and 10 degrees "
          "give 180; omit it from 'variables', and 'derive' its sine and cosine instead",
          filter.definition.name, variable.name);
    }
  }
  return {};
}

std::vector<std::size_t> find_needed_variables(const std::vector<std::string>& variable_names,
                                               std::span<const FilterRequest> filters,
                                               const std::string& reference) {
  const std::vector<std::size_t> candidates = find_referenced_variables(variable_names, reference);
  const std::string lower_case_reference = to_lower_case(reference);
  std::vector<std::size_t> indices;
  std::ranges::copy_if(candidates, std::back_inserter(indices), [&](std::size_t index) {
    return can_become_reference(to_lower_case(variable_names[index]), filters,
                                lower_case_reference);
  });
  bool is_derived = false;
  for (std::size_t index = 0; index < filters.size() && indices.size() < candidates.size();
       ++index) {
    is_derived =
        is_derived || (has_name(filters[index], {"derive"}) &&
                       can_become_reference(get_text_parameter(filters[index], "variable"),
                                            filters.subspan(index + 1), lower_case_reference));
  }
  // The error for an unknown name lists what the candidates have become.
  return indices.empty() && !is_derived ? candidates : indices;
}

Status check_converted_operands(std::span<const FilterRequest> filters,
                                const Schema& input_schema) {
  if (!has_name(filters.front(), {"convert_units"})) {
    return {};
  }
  const std::vector<std::string> names = get_variable_names(input_schema);
  std::vector<bool> is_converted_later(names.size());
  LaterOperands operands;
  for (std::size_t index = 1; index < filters.size(); ++index) {
    // A correlation does not depend on units.
    if (has_name(filters[index], {"correlation"})) {
      continue;
    }
    auto& indices = has_name(filters[index], {"difference"}) ? operands.difference_indices
                                                             : operands.value_indices;
    for (const std::string& reference : filters[index].referenced_names) {
      for (const std::size_t column :
           find_needed_variables(names, filters.first(index), reference)) {
        if (has_name(filters[index], {"convert_units"})) {
          is_converted_later[column] = true;
        } else if (!is_converted_later[column]) {
          indices.insert(column);
        }
      }
    }
  }
  JsonObjectReader parameters = filters.front().parameters;
  return check_omitted_operands(read_conversion_request(parameters), input_schema, operands);
}

Result<MergeAxes> find_integrated_axes(std::span<const FilterRequest> filters, std::size_t index) {
  const FilterRequest& regrid = filters[index];
  if (!has_name(regrid, {"regrid"}) || !is_averaging_filter(regrid)) {
    return MergeAxes();
  }
  const auto later_filters = filters.subspan(index + 1);
  const auto integral = std::ranges::find_if(later_filters, is_area_integral);
  if (integral == later_filters.end()) {
    return MergeAxes();
  }
  const auto keeps_coverage = [](const FilterRequest& filter) {
    return has_name(filter, {"mask", "polygon", "convert_units", "levels"});
  };
  const bool is_bilinear = get_text_parameter(regrid, "method") == "bilinear";
  if (has_name(*integral, {"reduce_space"}) && !is_bilinear &&
      std::all_of(later_filters.begin(), integral, keeps_coverage)) {
    JsonObjectReader parameters = integral->parameters;
    return read_reduced_axes(parameters);
  }
  const auto removes_cells = [](const FilterRequest& filter) {
    return has_name(filter, {"mask", "polygon"});
  };
  JsonObjectReader parameters = regrid.parameters;
  const auto min_valid_fraction = parameters.get_optional<double>("min_valid_fraction");
  // By default, a bilinear regrid gives no value to a cell with a missing neighbour.
  if (min_valid_fraction
          ? *min_valid_fraction > 0
          : is_bilinear && std::ranges::none_of(filters.first(index), removes_cells)) {
    return MergeAxes();
  }
  return make_error(
      ErrorCode::invalid_argument,
      "filter '{}' cannot measure the valid area of cells that are partly missing before "
      "'regrid'; remove 'regrid', since areas and integrals need none, or set its "
      "'min_valid_fraction' to choose the cells that count whole",
      integral->definition.name);
}

}  // namespace nearcut
