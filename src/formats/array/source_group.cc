#include "formats/array/source_group.h"

#include <algorithm>
#include <span>

namespace nearcut {
namespace {

bool has_coordinate_shape(const SourceArray& array) {
  return array.shape.size() <= 1 || (array.shape.size() == 2 && array.shape.back() == 2);
}

bool is_same_coordinate(const SourceArray& left, const SourceArray& right) {
  if (!has_coordinate_shape(left) || left.shape != right.shape ||
      left.dimensions != right.dimensions ||
      get_attribute_text(left.attributes, "units") !=
          get_attribute_text(right.attributes, "units")) {
    return false;
  }
  const Result<std::vector<double>> left_values = read_array_values(left);
  const Result<std::vector<double>> right_values = read_array_values(right);
  return left_values && right_values && *left_values == *right_values;
}

/// Updates the dimensions and bounds of the group at `path` and of its subgroups.
void rename_references(std::span<SourceGroup> groups, const std::string& path,
                       const std::string& old_name, const std::string& new_name) {
  for (SourceGroup& group : groups) {
    if (!group.path.starts_with(path)) {
      continue;
    }
    for (SourceArray& array : group.contents.arrays) {
      std::ranges::replace(array.dimensions, old_name, new_name);
      if (get_attribute_text(array.attributes, "bounds") == old_name) {
        array.attributes["bounds"].text = new_name;
      }
    }
  }
}

}  // namespace

Status check_group_count(std::size_t group_count) {
  if (group_count > kMaxSourceGroupCount) {
    return make_error(ErrorCode::invalid_argument, "it has more than {} groups",
                      kMaxSourceGroupCount);
  }
  return {};
}

Result<ArraySource> merge_source_groups(std::vector<SourceGroup> groups) {
  std::map<std::string, int> name_counts;
  for (const SourceGroup& group : groups) {
    for (const SourceArray& array : group.contents.arrays) {
      ++name_counts[array.name];
    }
  }
  ArraySource merged = std::move(groups.front().contents);
  const std::span subgroups = std::span(groups).subspan(1);
  for (auto& [path, contents] : subgroups) {
    if (!contents.arrays.empty()) {
      merged.attributes.merge(contents.attributes);
    }
    std::erase_if(contents.arrays, [&](const SourceArray& array) {
      const SourceArray* other = merged.find_array(array.name);
      return other != nullptr && is_same_coordinate(array, *other);
    });
    for (SourceArray& array : contents.arrays) {
      if (merged.find_array(array.name) != nullptr ||
          (!has_coordinate_shape(array) && name_counts[array.name] > 1)) {
        std::string name = path + array.name;
        std::ranges::replace(name, '/', '_');
        if (++name_counts[name] > 1) {
          return make_error(ErrorCode::invalid_argument,
                            "variable '{}{}' needs the name '{}', which another variable has", path,
                            array.name, name);
        }
        rename_references(subgroups, path, array.name, name);
        array.name = name;
      }
    }
    std::ranges::move(std::exchange(contents.arrays, {}), std::back_inserter(merged.arrays));
  }
  return merged;
}

}  // namespace nearcut
