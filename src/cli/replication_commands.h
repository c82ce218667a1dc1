#pragma once

#include <string>
#include <vector>

#include "base/json.h"
#include "cli/command.h"

namespace nearcut {

/// Returns `nearcut cluster replication`, `drain`, `maintenance` and `remove`.
[[nodiscard]] std::vector<Command> make_replication_commands();

/// Summarizes the body of GET /v1/replication in one line.
[[nodiscard]] std::string format_replication_summary(const Json& replication);

/// Prints which further failures the data and the catalog of GET /v1/cluster survive.
void print_failure_tolerance(const Json& cluster);

/// Returns the option "--replicas N" of commands that create a dataset.
[[nodiscard]] Parameter make_replicas_option();
/// Returns its value, or 0 if it is absent.
[[nodiscard]] Result<std::int64_t> parse_replicas_option(const Arguments& arguments);

[[nodiscard]] Command make_set_replicas_command(const Parameter& dataset);

}  // namespace nearcut
