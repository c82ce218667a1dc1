#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>

#include "base/result.h"

namespace nearcut {

/// The state of a NetCDF file or a Zarr store at one time.
struct SourceStamp {
  /// Changes with the name, size or modification time of any file of the source, but not with the
  /// directory or the host that holds it.
  std::string signature;
  /// The st_ctime of the source's path. Unlike the modification time, no program can restore it.
  std::chrono::nanoseconds change_time{0};
  /// Of a file. A truncation takes effect before it changes st_ctime.
  std::uintmax_t file_bytes = 0;
  /// The greatest st_ctime of the path and everything below it.
  std::chrono::nanoseconds latest_change_time{0};

  bool operator==(const SourceStamp&) const = default;
};

[[nodiscard]] Result<SourceStamp> read_source_stamp(const std::filesystem::path& path);

/// Returns whether a read that has just ended saw the source at `path` as it was at `stamp`.
/// `object_path` is the file within a store that was read or found absent, or is empty.
[[nodiscard]] bool is_read_consistent(const std::filesystem::path& path, const SourceStamp& stamp,
                                      const std::filesystem::path& object_path);

[[nodiscard]] tl::unexpected<Error> make_modified_source_error(const std::string& path);

}  // namespace nearcut
