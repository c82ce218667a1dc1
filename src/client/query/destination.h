#pragma once

#include <filesystem>

#include "client/query/partial_output.h"
#include "output/result_writer.h"

namespace nearcut {

/// An output path that this process has locked.
struct Destination {
  std::filesystem::path path;
  OutputFormat format;
  PartialOutput partial_output;
};

/// Removes a final separator and follows symbolic links, so that an output replaces their target.
[[nodiscard]] std::filesystem::path resolve_output_path(std::filesystem::path path);

/// A file replaces a file, and a Zarr store replaces a Zarr store or an empty directory.
[[nodiscard]] Status check_replaceable(const std::filesystem::path& path, OutputFormat format);

/// Checks the extension of `path` and what exists there, and locks it.
[[nodiscard]] Result<Destination> open_destination(std::filesystem::path path);

/// Creates the empty file "OUTPUT.nearcut-outdated", which states that the output and its partial
/// output belong to an earlier query than the last. It needs no data block on a full disk. Does
/// nothing if neither exists, or if `path` is not a valid output.
[[nodiscard]] Status mark_output_outdated(const std::filesystem::path& path);

/// Call it once the partial output holds the request of the last query.
[[nodiscard]] Status remove_outdated_marker(const std::filesystem::path& path);

/// Returns ErrorCode::failed_precondition if the output is marked as outdated.
[[nodiscard]] Status check_output_current(const Destination& destination);

}  // namespace nearcut
