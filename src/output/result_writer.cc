#include "output/result_writer.h"

#include <fcntl.h>

#include "base/text.h"
#include "output/csv_file.h"
#include "output/geotiff_file.h"
#include "output/netcdf_skeleton.h"
#include "output/netcdf_writer.h"
#include "output/plot/plot_file.h"
#include "output/spooled_writer.h"
#include "output/zarr_writer.h"

namespace nearcut {
namespace {

/// In NetCDF and Zarr, a name is a component of a path.
Status check_variable_name(const std::string& name) {
  if (name.empty() || name.front() == '.' ||
      name.find_first_of(std::string_view("/\\\0", 3)) != std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "cannot write variable '{}': a name must not be empty, start with '.' or "
                      "contain a slash",
                      name);
  }
  return {};
}

Status check_variable_names(const ResultDescription& description) {
  for (const ResultCoordinate& coordinate : description.coordinates) {
    NEARCUT_RETURN_IF_ERROR(check_variable_name(coordinate.variable.name));
  }
  for (const ResultVariable& variable : description.variables) {
    NEARCUT_RETURN_IF_ERROR(check_variable_name(variable.name));
  }
  return {};
}

SpoolConverter make_file_converter(
    std::function<Status(const ResultSpool&, const File&)> write_file) {
  return [write_file = std::move(write_file)](const ResultSpool& spool,
                                              const std::filesystem::path& path) -> Status {
    NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(path, O_WRONLY | O_CREAT | O_EXCL));
    return write_file(spool, file);
  };
}

}  // namespace

Result<OutputFormat> get_output_format(const std::filesystem::path& path) {
  static const std::vector<std::string> kExtensions = {".nc",  ".zarr", ".csv",
                                                       ".png", ".tif",  ".tiff"};
  if (const auto index = find_name(kExtensions, path.extension().string())) {
    return std::min(static_cast<OutputFormat>(*index), OutputFormat::geotiff);
  }
  return make_error(ErrorCode::invalid_argument, "the output '{}' must end in one of: {}",
                    path.string(), join_names(kExtensions));
}

Result<std::unique_ptr<ResultWriter>> open_result_writer(
    OutputFormat format, const ResultDescription& description, const std::filesystem::path& path,
    WriterMode mode, std::int64_t max_thread_count, const PointColumns* point_columns) {
  if (format == OutputFormat::csv) {
    return open_spooled_writer(description, path, mode,
                               make_file_converter([=](const ResultSpool& spool, const File& file) {
                                 return write_csv_file(spool, file, max_thread_count,
                                                       point_columns);
                               }));
  }
  if (format == OutputFormat::png) {
    NEARCUT_RETURN_IF_ERROR(check_plot_shape(description));
    return open_spooled_writer(description, path, mode, make_file_converter(write_plot_file));
  }
  if (format == OutputFormat::geotiff) {
    NEARCUT_RETURN_IF_ERROR(check_geotiff_shape(description));
    return open_spooled_writer(description, path, mode, write_geotiff_file);
  }
  NEARCUT_RETURN_IF_ERROR(check_variable_names(description));
  return format == OutputFormat::netcdf ? open_netcdf_writer(description, path, mode)
                                        : open_zarr_writer(description, path, mode);
}

Result<std::unique_ptr<ResultWriter>> open_compressing_writer(OutputFormat format,
                                                              const ResultDescription& description,
                                                              const std::filesystem::path& path,
                                                              WriterMode mode,
                                                              std::int64_t max_thread_count) {
  // HDF5 cannot compress a scalar.
  if (description.get_cell_count() == 1) {
    return open_result_writer(format, description, path, mode);
  }
  NEARCUT_RETURN_IF_ERROR(check_variable_names(description));
  const auto write_output =
      format == OutputFormat::netcdf ? write_compressed_netcdf : write_compressed_zarr;
  const auto convert_spool = [=](const ResultSpool& spool,
                                 const std::filesystem::path& output_path) {
    return write_output(
        spool.get_description(), output_path,
        std::bind_front(compress_spooled_chunks, std::cref(spool), max_thread_count));
  };
  return open_spooled_writer(description, path, mode, convert_spool);
}

}  // namespace nearcut
