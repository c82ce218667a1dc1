#pragma once

#include <string>
#include <vector>

#include "base/json.h"
#include "cli/command.h"
#include "net/http_client.h"

namespace nearcut {

using Table = std::vector<std::vector<std::string>>;

/// Returns the flag "--json".
[[nodiscard]] Parameter make_json_flag();

/// Prints indented JSON to standard output.
void print_json(const Json& value);

/// Prints aligned columns to standard output, with control characters escaped. The first row is the
/// heading.
void print_table(const Table& rows);

/// Sends `request` to a gateway of the cluster of NEARCUT_CONFIG. Prints the response as JSON if
/// `arguments` have "--json", and otherwise with `print_text`.
[[nodiscard]] Status request_and_print(const Arguments& arguments, const HttpRequest& request,
                                       void (*print_text)(const Json&));

}  // namespace nearcut
