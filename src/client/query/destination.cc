#include "client/query/destination.h"

namespace nearcut {

namespace fs = std::filesystem;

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
  if (!path.has_filename()) {
    path = path.parent_path();
  }
  NEARCUT_ASSIGN_OR_RETURN(const OutputFormat format, get_output_format(path));
  NEARCUT_RETURN_IF_ERROR(check_replaceable(path, format));
  NEARCUT_ASSIGN_OR_RETURN(PartialOutput partial_output, PartialOutput::open(path));
  return Destination{std::move(path), format, std::move(partial_output)};
}

}  // namespace nearcut
