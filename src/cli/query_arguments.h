#pragma once

#include <array>
#include <string>
#include <vector>

#include "cli/command.h"
#include "output/point_columns.h"

namespace nearcut {

/// Returns the parameters that state a query: a JSON file, or flags.
[[nodiscard]] std::vector<Parameter> make_query_parameters();

/// Returns the query that `arguments` state, as a JSON object. The server validates its contents.
/// `point_columns` receives the columns of the file of --track or --points.
[[nodiscard]] Result<std::string> build_query_text(const Arguments& arguments,
                                                   PointColumns* point_columns = nullptr);

/// Parses a flag such as --lat: one number, or FIRST:LAST.
[[nodiscard]] Result<std::array<double, 2>> parse_number_range(const Arguments::Value& flag);

/// Parses the value of --time: one period, or FIRST:LAST.
[[nodiscard]] Result<std::array<std::string, 2>> parse_time_range(const std::string& text);

}  // namespace nearcut
