#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "formats/array/array_source.h"

namespace nearcut {

/// Bounds the traversal of groups, whose links may form a cycle.
inline constexpr std::size_t kMaxSourceGroupCount = 4096;

/// One group of a NetCDF-4 file or a Zarr store.
struct SourceGroup {
  /// Empty for the root, else such as "day/sst/".
  std::string path;
  ArraySource contents;
};

/// Returns ErrorCode::invalid_argument if `group_count` exceeds kMaxSourceGroupCount.
[[nodiscard]] Status check_group_count(std::size_t group_count);

/// Merges `groups`, in which parents precede their subgroups, into one namespace. A coordinate that
/// several groups repeat is kept once. Other arrays of subgroups whose names collide get their path
/// as a prefix, as in "night_sst".
[[nodiscard]] Result<ArraySource> merge_source_groups(std::vector<SourceGroup> groups);

}  // namespace nearcut
