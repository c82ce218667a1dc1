#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string_view>
#include <vector>

namespace nearcut {

inline constexpr std::string_view kLabelFile = "label";
/// Marks a bare mount point for later processes. The mounted file system hides it.
inline constexpr std::string_view kMountPointFile = "not-mounted";

/// Returns the devices of `directory` and of its ancestors, innermost first, where they exist.
[[nodiscard]] inline std::vector<dev_t> list_path_devices(const std::filesystem::path& directory) {
  std::vector<dev_t> devices;
  for (std::filesystem::path path = directory;; path = path.parent_path()) {
    if (struct stat status = {}; ::stat(path.c_str(), &status) == 0) {
      devices.push_back(status.st_dev);
    }
    if (!path.has_relative_path()) {
      return devices;
    }
  }
}

}  // namespace nearcut
