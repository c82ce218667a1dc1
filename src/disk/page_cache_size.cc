#include "disk/page_cache_size.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <sstream>
#include <string>

#include "base/bytes.h"
#include "base/file.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kUnlimitedBytes = std::numeric_limits<std::int64_t>::max();

/// Returns the number that follows `label` in a file.
std::optional<std::int64_t> read_number(const fs::path& path, std::string_view label = "") {
  const std::string text = read_file(path).value_or("");
  const std::size_t offset = text.find(label);
  std::int64_t number = 0;
  return offset != std::string::npos &&
                 std::istringstream(text.substr(offset + label.size())) >> number
             ? std::optional(number)
             : std::nullopt;
}

/// Returns the lowest memory limit of the process's control group and its ancestors.
std::int64_t read_group_limit(const fs::path& root) {
  std::int64_t limit_bytes = kUnlimitedBytes;
  std::istringstream lines(read_file(root / "proc/self/cgroup").value_or(""));
  for (std::string id, controller, group; std::getline(lines, id, ':') &&
                                          std::getline(lines, controller, ':') &&
                                          std::getline(lines, group);) {
    // Version 2 names no controller.
    if (!controller.empty() && controller != "memory") {
      continue;
    }
    fs::path directory = root / "sys/fs/cgroup" / controller;
    for (const fs::path& name : fs::path(group)) {
      directory /= name.relative_path();
      for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
        limit_bytes = std::min(limit_bytes, read_number(directory / file).value_or(limit_bytes));
      }
    }
  }
  return limit_bytes;
}

}  // namespace

std::int64_t measure_page_cache_capacity(const fs::path& root) {
  const auto available_kibibytes = read_number(root / "proc/meminfo", "MemAvailable:");
  const auto resident_kibibytes = read_number(root / "proc/self/status", "VmRSS:");
  return std::min(available_kibibytes ? *available_kibibytes * kKibibyte : kUnlimitedBytes,
                  read_group_limit(root) - resident_kibibytes.value_or(0) * kKibibyte);
}

}  // namespace nearcut
