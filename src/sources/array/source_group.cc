#include "sources/array/source_group.h"

#include <algorithm>
#include <span>
#include <sstream>

#include "grid/calendar.h"

namespace nearcut {
namespace {

bool has_coordinate_shape(const SourceArray& array) {
  return array.shape.size() <= 1 || (array.shape.size() == 2 && array.shape.back() == 2);
}

bool have_equal_calendars(const SourceArray& left, const SourceArray& right) {
  const auto get_calendar = [](const SourceArray& array) {
    return parse_calendar(get_attribute_text(array.attributes, "calendar"))
        .value_or(Calendar::standard);
  };
  return get_calendar(left) == get_calendar(right);
}

bool have_equal_values(const SourceArray& left, const SourceArray& right) {
  constexpr std::string_view kDecodingAttributes[] = {"units",     "scale_factor", "add_offset",
                                                      "_Unsigned", "positive",     "month_lengths"};
  const auto is_attribute_equal = [&](std::string_view name) {
    const auto get_value = [&](const SourceArray& array) {
      const auto entry = array.attributes.find(name);
      const SourceAttribute attribute =
          entry == array.attributes.end() ? SourceAttribute() : entry->second;
      return std::pair(attribute.text, attribute.numbers);
    };
    return get_value(left) == get_value(right);
  };
  if (!has_coordinate_shape(left) || left.shape != right.shape ||
      left.dimensions != right.dimensions || !have_equal_calendars(left, right) ||
      !std::ranges::all_of(kDecodingAttributes, is_attribute_equal)) {
    return false;
  }
  const Result<std::vector<double>> left_values = read_array_values(left);
  const Result<std::vector<double>> right_values = read_array_values(right);
  return left_values && right_values && *left_values == *right_values;
}

/// Returns whether `merged` has a coordinate with the name, values and bounds of `array` of
/// `group`.
bool is_repeated_coordinate(const ArraySource& merged, const ArraySource& group,
                            const SourceArray& array) {
  const SourceArray* other = merged.find_array(array.name);
  if (other == nullptr || !have_equal_values(array, *other)) {
    return false;
  }
  const SourceArray* bounds = find_referenced_array(group, array, "bounds");
  const SourceArray* other_bounds = find_referenced_array(merged, *other, "bounds");
  return bounds == nullptr ||
         (other_bounds != nullptr && have_equal_values(*bounds, *other_bounds));
}

/// Removes the coordinates of `group` that `merged` has, and adds `path` to their groups.
void merge_repeated_coordinates(const std::string& path, ArraySource& group, ArraySource& merged) {
  std::vector<std::string> repeated_names;
  for (const SourceArray& array : group.arrays) {
    if (is_repeated_coordinate(merged, group, array)) {
      repeated_names.push_back(array.name);
      std::ranges::find(merged.arrays, array.name, &SourceArray::name)->group_paths.push_back(path);
    }
  }
  std::erase_if(group.arrays, [&](const SourceArray& array) {
    return std::ranges::count(repeated_names, array.name) > 0;
  });
}

/// Updates the dimensions of the group at `path` and of its subgroups.
void rename_references(std::span<SourceGroup> groups, const std::string& path,
                       const std::string& old_name, const std::string& new_name) {
  for (SourceGroup& group : groups) {
    if (!group.path.starts_with(path)) {
      continue;
    }
    for (SourceArray& array : group.contents.arrays) {
      std::ranges::replace(array.dimensions, old_name, new_name);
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
  for (SourceGroup& group : groups) {
    for (SourceArray& array : group.contents.arrays) {
      array.local_name = array.name;
      array.group_paths = {group.path};
      ++name_counts[array.name];
    }
  }
  ArraySource merged = std::move(groups.front().contents);
  const std::span subgroups = std::span(groups).subspan(1);
  for (auto& [path, contents] : subgroups) {
    if (!contents.arrays.empty()) {
      merged.attributes.merge(contents.attributes);
    }
    merge_repeated_coordinates(path, contents, merged);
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

std::size_t compute_group_proximity(const SourceArray& array, const SourceArray& referrer) {
  std::size_t proximity = 0;
  for (const std::string& path : array.group_paths) {
    if (referrer.group_paths.front().starts_with(path)) {
      proximity = std::max(proximity, path.size() + 1);
    }
  }
  return proximity;
}

const SourceArray* resolve_reference(const ArraySource& source, const SourceArray& referrer,
                                     std::string_view reference) {
  if (reference.find('/') != std::string_view::npos) {
    const std::string path = (std::filesystem::path("/" + referrer.group_paths.front()) / reference)
                                 .lexically_normal()
                                 .relative_path();
    const auto match = std::ranges::find_if(source.arrays, [&](const SourceArray& array) {
      return std::ranges::any_of(array.group_paths, [&](const std::string& group_path) {
        return group_path + array.local_name == path;
      });
    });
    return match == source.arrays.end() ? nullptr : &*match;
  }
  const SourceArray* nearest = nullptr;
  for (const SourceArray& array : source.arrays) {
    if (array.local_name == reference &&
        (nearest == nullptr ||
         compute_group_proximity(array, referrer) > compute_group_proximity(*nearest, referrer))) {
      nearest = &array;
    }
  }
  return nearest == nullptr ? source.find_array(reference) : nearest;
}

const SourceArray* find_referenced_array(const ArraySource& source, const SourceArray& referrer,
                                         std::string_view attribute_name) {
  return resolve_reference(source, referrer,
                           get_attribute_text(referrer.attributes, attribute_name));
}

std::vector<const SourceArray*> list_referenced_arrays(const ArraySource& source,
                                                       const SourceArray& referrer,
                                                       std::string_view attribute_name) {
  std::vector<const SourceArray*> arrays;
  std::istringstream words{std::string(get_attribute_text(referrer.attributes, attribute_name))};
  for (std::string word; words >> word;) {
    word.erase(word.find_last_not_of(":,") + 1);
    if (const SourceArray* array = resolve_reference(source, referrer, word)) {
      arrays.push_back(array);
    }
  }
  return arrays;
}

}  // namespace nearcut
