#pragma once

#include <filesystem>

#include "client/query/partial_output.h"
#include "formats/output/result_writer.h"

namespace nearcut {

/// An output path that this process has locked.
struct Destination {
  std::filesystem::path path;
  OutputFormat format;
  PartialOutput partial_output;
};

/// A file replaces a file, and a Zarr store replaces a Zarr store or an empty directory.
[[nodiscard]] Status check_replaceable(const std::filesystem::path& path, OutputFormat format);

/// Checks the extension of `path` and what exists there, and locks it.
[[nodiscard]] Result<Destination> open_destination(std::filesystem::path path);

}  // namespace nearcut
