#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "sources/array/array_source.h"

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

/// Returns 0 if `array` is neither in the group of `referrer` nor in an ancestor of it. Otherwise
/// the result is larger for a nearer group.
[[nodiscard]] std::size_t compute_group_proximity(const SourceArray& array,
                                                  const SourceArray& referrer);

/// Returns the array that a name or a path in an attribute of `referrer` denotes (CF 2.7), or
/// nullptr. A name that no enclosing group has may denote an array of any group.
[[nodiscard]] const SourceArray* resolve_reference(const ArraySource& source,
                                                   const SourceArray& referrer,
                                                   std::string_view reference);

/// Resolves the text of the attribute `attribute_name` of `referrer`.
[[nodiscard]] const SourceArray* find_referenced_array(const ArraySource& source,
                                                       const SourceArray& referrer,
                                                       std::string_view attribute_name);

/// Resolves each word of that attribute, without a trailing colon or comma. Omits unknown names.
[[nodiscard]] std::vector<const SourceArray*> list_referenced_arrays(
    const ArraySource& source, const SourceArray& referrer, std::string_view attribute_name);

}  // namespace nearcut
