#include "client/query/destination.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

namespace nearcut {

namespace fs = std::filesystem;

namespace {

fs::path get_marker_path(const fs::path& path) { return path.string() + ".nearcut-outdated"; }

}  // namespace

fs::path resolve_output_path(fs::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  for (int count = 0; count < kMaxLinkCount; ++count) {
    path = path.has_filename() ? path : path.parent_path();
    const fs::path target = fs::read_symlink(path, error);
    if (error) {
      break;
    }
    path = path.parent_path() / target;
  }
  return path;
}

Status check_replaceable(const fs::path& path, OutputFormat format) {
  std::error_code error;
  if (!fs::exists(path, error)) {
    return {};
  }
  const bool is_zarr = format == OutputFormat::zarr;
  if (is_zarr ? fs::exists(path / ".zgroup", error) || fs::exists(path / "zarr.json", error) ||
                    fs::is_empty(path, error)
              : fs::is_regular_file(path, error)) {
    return {};
  }
  return make_error(ErrorCode::failed_precondition, "the output '{}' exists and is not {}",
                    path.string(), is_zarr ? "a Zarr store" : "a regular file");
}

Result<Destination> open_destination(fs::path path) {
  path = resolve_output_path(path);
  NEARCUT_ASSIGN_OR_RETURN(const OutputFormat format, get_output_format(path));
  NEARCUT_RETURN_IF_ERROR(check_replaceable(path, format));
  NEARCUT_ASSIGN_OR_RETURN(PartialOutput partial_output, PartialOutput::open(path));
  return Destination{std::move(path), format, std::move(partial_output)};
}

Status mark_output_outdated(const fs::path& path) {
  const fs::path output_path = resolve_output_path(path);
  const Result<OutputFormat> format = get_output_format(output_path);
  std::error_code error;
  if (!format || !check_replaceable(output_path, *format) ||
      !(fs::exists(output_path, error) || fs::exists(get_partial_directory(output_path), error))) {
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(
      File::open(get_marker_path(output_path), O_RDONLY | O_CREAT | O_NOFOLLOW));
  return {};
}

Status remove_outdated_marker(const std::filesystem::path& path) {
  const fs::path marker_path = get_marker_path(path);
  if (::unlink(marker_path.c_str()) != 0 && errno != ENOENT) {
    return make_errno_error("remove", marker_path);
  }
  return {};
}

Status check_output_current(const Destination& destination) {
  const fs::path marker_path = get_marker_path(destination.path);
  if (std::error_code error; fs::exists(marker_path, error)) {
    return make_error(ErrorCode::failed_precondition,
                      "the last query for '{}' failed before it saved any work: run that query "
                      "again, or delete '{}' to return to the earlier query",
                      destination.path.string(), marker_path.string());
  }
  return {};
}

}  // namespace nearcut
