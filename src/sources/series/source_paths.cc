#include "sources/series/source_paths.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/file.h"
#include "base/lines.h"
#include "base/text.h"
#include "sources/array/netcdf_source.h"
#include "sources/array/zarr_source.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

bool has_extension(const fs::path& path, std::initializer_list<std::string_view> extensions) {
  const std::string name = to_lower_case(path.filename().string());
  return std::ranges::any_of(extensions,
                             [&](std::string_view extension) { return name.ends_with(extension); });
}

bool has_source_extension(fs::path path) {
  while (has_extension(path, {".gz", ".bz2", ".xz", ".zst", ".z", ".zip", ".7z", ".tar", ".tgz"}) &&
         path.has_extension()) {
    path.replace_extension();
  }
  return has_extension(path,
                       {".nc", ".nc3", ".nc4", ".cdf", ".netcdf", ".h5", ".he5", ".hdf5", ".zarr"});
}

bool is_companion_file(const fs::path& path) {
  return has_extension(path,
                       {"readme", "license", "sums",    ".md",  ".txt", ".pdf", ".html", ".xml",
                        ".json",  ".toml",   ".yaml",   ".yml", ".log", ".lst", ".list", ".md5",
                        ".sha1",  ".sha256", ".sha512", ".png", ".jpg", ".py",  ".sh"});
}

/// Includes a dangling link.
bool is_unreadable_file(const fs::directory_entry& entry) {
  if (!entry.is_regular_file()) {
    return !entry.exists();
  }
  std::array<std::byte, 1> first_byte{};
  const Result<File> file = File::open(entry.path(), O_RDONLY);
  return !file || (entry.file_size() > 0 && !file->read_at(0, first_byte));
}

/// Returns the subdirectories of `directory`, and its files that are or may be sources. An empty,
/// compressed or unreadable one counts, so that it is refused instead of silently left out.
std::vector<fs::path> list_source_candidates(const fs::path& directory,
                                             std::set<std::string>& skipped_paths) {
  std::vector<fs::path> candidates;
  std::vector<fs::path> other_files;
  std::set<fs::path> source_extensions;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const fs::path& path = entry.path();
    if (path.filename().string().starts_with('.')) {
      continue;
    }
    if (entry.is_directory() || has_source_extension(path) || is_unreadable_file(entry)) {
      candidates.push_back(path);
    } else if (has_netcdf_signature(path)) {
      candidates.push_back(path);
      source_extensions.insert(path.extension());
    } else {
      other_files.push_back(path);
    }
  }
  for (const fs::path& path : other_files) {
    if (path.has_extension() && source_extensions.contains(path.extension())) {
      candidates.push_back(path);
    } else if (!is_companion_file(path)) {
      skipped_paths.insert(path);
    }
  }
  return candidates;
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

  void report_skipped_paths(std::vector<std::string>& warnings) const {
    constexpr std::size_t kMaxNamedCount = 10;
    std::vector<std::string> names;
    std::ranges::set_difference(skipped_paths_, paths_, std::back_inserter(names));
    const std::size_t count = names.size();
    if (count > kMaxNamedCount) {
      names.resize(kMaxNamedCount);
      names.push_back(fmt::format("and {} more", count - kMaxNamedCount));
    }
    if (count > 0) {
      warnings.push_back(
          fmt::format("these files are not loaded, because they are not in NetCDF format: {}",
                      join_names(names)));
    }
  }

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
    NEARCUT_ASSIGN_OR_RETURN(const bool has_source,
                             add_sources(path.has_filename() ? path : path.parent_path()));
    return has_source ? Status()
                      : make_error(ErrorCode::invalid_argument,
                                   "directory '{}' contains no NetCDF file and no Zarr store",
                                   path.string());
  }

  /// Returns false for a new directory without sources.
  Result<bool> add_sources(const fs::path& path) {
    if (!visited_paths_.insert(fs::canonical(path)).second) {
      return true;
    }
    if (!fs::is_directory(path) || is_zarr_store(path)) {
      paths_.insert(path);
      return true;
    }
    if (fs::exists(path / ".zarray")) {
      return make_error(ErrorCode::invalid_argument,
                        "directory '{}' is a single Zarr array; name its group, and select it with "
                        "--variables; if the group lacks .zgroup, its copy is incomplete",
                        path.string());
    }
    bool has_source = false;
    for (const fs::path& candidate : list_source_candidates(path, skipped_paths_)) {
      NEARCUT_ASSIGN_OR_RETURN(const bool is_source, add_sources(candidate));
      has_source |= is_source;
    }
    if (!has_source && has_extension(path, {".zarr"})) {
      return make_error(ErrorCode::invalid_argument,
                        "Zarr store '{}' has neither zarr.json nor .zgroup; copy it again",
                        path.string());
    }
    return has_source;
  }

  std::set<std::string> visited_paths_;
  std::set<std::string> paths_;
  std::set<std::string> skipped_paths_;
};

}  // namespace

Result<std::vector<fs::path>> find_source_paths(const std::vector<std::string>& arguments,
                                                std::vector<std::string>& warnings) {
  PathCollector collector;
  for (const std::string& argument : arguments) {
    try {
      NEARCUT_RETURN_IF_ERROR(collector.add_argument(argument));
    } catch (const fs::filesystem_error& exception) {
      return convert_exception(exception, argument);
    }
  }
  collector.report_skipped_paths(warnings);
  return collector.get_paths();
}

}  // namespace nearcut
