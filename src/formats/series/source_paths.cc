#include "formats/series/source_paths.h"

#include <algorithm>
#include <set>

#include "base/file.h"
#include "base/lines.h"
#include "base/text.h"
#include "formats/array/netcdf_source.h"
#include "formats/array/zarr_source.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

bool has_extension(const fs::path& path, std::initializer_list<std::string_view> extensions) {
  const std::string name = to_lower_case(path.filename().string());
  return std::ranges::any_of(extensions,
                             [&](std::string_view extension) { return name.ends_with(extension); });
}

/// An empty or gzipped NetCDF file counts, so that it is refused instead of silently left out.
bool is_netcdf_file(const fs::path& path) {
  return has_extension(path, {".nc", ".nc3", ".nc4", ".cdf", ".netcdf", ".nc.gz", ".nc.bz2"}) ||
         has_netcdf_signature(path);
}

tl::unexpected<Error> convert_exception(const fs::filesystem_error& exception,
                                        const fs::path& path) {
  errno = exception.code().value();
  return make_errno_error("read", exception.path1().empty() ? path : exception.path1());
}

/// Lets the exceptions of std::filesystem pass.
class PathCollector {
 public:
  Status add_argument(const std::string& argument) {
    if (argument == "-") {
      return add_list("/dev/stdin", {});
    }
    return has_extension(argument, {".txt", ".lst", ".list"})
               ? add_list(argument, fs::path(argument).parent_path())
               : add_path(argument);
  }

  [[nodiscard]] std::vector<fs::path> get_paths() const { return {paths_.begin(), paths_.end()}; }

 private:
  /// A relative path that does not exist in the working directory starts at `list_directory`.
  Status add_list(const fs::path& list_path, const fs::path& list_directory) {
    NEARCUT_ASSIGN_OR_RETURN(const std::string contents, read_file(list_path));
    if (contents.find('\0') != std::string::npos) {
      return make_error(ErrorCode::invalid_argument,
                        "path list '{}' is not UTF-8 text with one path per line",
                        list_path.string());
    }
    bool has_path = false;
    for (std::string_view line : split_lines(contents)) {
      line = trim_whitespace(line);
      if (!line.empty() && !line.starts_with('#')) {
        NEARCUT_RETURN_IF_ERROR(
            add_path(fs::exists(line) ? fs::path(line) : list_directory / line));
        has_path = true;
      }
    }
    return has_path ? Status()
                    : make_error(ErrorCode::invalid_argument, "path list '{}' is empty",
                                 list_path.string());
  }

  Status add_path(const fs::path& path) {
    if (!add_sources(path.has_filename() ? path : path.parent_path())) {
      return make_error(
          ErrorCode::invalid_argument, "directory '{}' {}", path.string(),
          fs::exists(path / ".zarray")
              ? "is a single Zarr array; name its group, and select it with --variables"
              : "contains no NetCDF file and no Zarr store");
    }
    return {};
  }

  /// Returns false for a new directory without sources.
  bool add_sources(const fs::path& path) {
    if (!visited_paths_.insert(fs::canonical(path)).second) {
      return true;
    }
    if (!fs::is_directory(path) || is_zarr_store(path)) {
      paths_.insert(path);
      return true;
    }
    bool has_source = false;
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      const bool is_hidden = entry.path().filename().string().starts_with('.');
      if (!is_hidden && (entry.is_directory() || is_netcdf_file(entry.path()))) {
        has_source |= add_sources(entry.path());
      }
    }
    return has_source;
  }

  std::set<std::string> visited_paths_;
  std::set<std::string> paths_;
};

}  // namespace

Result<std::vector<fs::path>> find_source_paths(const std::vector<std::string>& arguments) {
  PathCollector collector;
  for (const std::string& argument : arguments) {
    try {
      NEARCUT_RETURN_IF_ERROR(collector.add_argument(argument));
    } catch (const fs::filesystem_error& exception) {
      return convert_exception(exception, argument);
    }
  }
  return collector.get_paths();
}

}  // namespace nearcut
