#pragma once

#include <cstdint>
#include <optional>

#include "cli/command.h"
#include "client/connection.h"

namespace nearcut {

enum class DiscardScope : std::uint8_t { latest_version, all_versions_permanently };

/// Returns the flag "--yes", which answers confirm_discard().
[[nodiscard]] Parameter make_yes_flag();

/// States on standard error how much of the dataset "DATASET" a command discards, if anything. On a
/// terminal it then asks, and returns ErrorCode::cancelled unless the user agrees. Call it after
/// CatalogWrite::begin(), so that the write fails if the dataset changes after the statement.
///
/// A restore discards nothing unless `restored_version` is readable and not the latest.
[[nodiscard]] Status confirm_discard(const Connection& connection, const Arguments& arguments,
                                     DiscardScope scope,
                                     std::optional<std::int64_t> restored_version = {});

/// Like confirm_discard(), for time steps. `action` is a verb such as "removes".
[[nodiscard]] Status confirm_step_discard(const Connection& connection, const Arguments& arguments,
                                          std::string_view action, std::int64_t step_count,
                                          std::string_view noun = "time step");

}  // namespace nearcut
