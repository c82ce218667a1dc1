#include "sources/netcdf_library.h"

#include <hdf5.h>
#include <netcdf.h>

#include <cerrno>

#include "base/file.h"

namespace nearcut {

const Result<SharedLibrary>& get_netcdf_library() {
  static const Result<SharedLibrary> kLibrary =
      SharedLibrary::load(NEARCUT_NETCDF_SONAME, "NetCDF");
  return kLibrary;
}

Status load_netcdf_library() {
  NEARCUT_RETURN_IF_ERROR(get_netcdf_library());
  // libnetcdf has its own instance of HDF5, which prints errors unless each thread disables that.
  NEARCUT_CALL_NETCDF(H5Eset_auto2, H5E_DEFAULT, nullptr, nullptr);
  return {};
}

std::unique_lock<std::recursive_mutex> lock_netcdf_library() {
  static std::recursive_mutex mutex;
  return std::unique_lock(mutex);
}

Status check_netcdf_status(int status, std::string_view operation,
                           const std::filesystem::path& path) {
  if (status == NC_NOERR) {
    return {};
  }
  if (NC_ISSYSERR(status)) {
    errno = status;
    return make_errno_error(operation, path);
  }
  return make_error(ErrorCode::io_error, "cannot {} '{}': {}", operation, path.string(),
                    NEARCUT_CALL_NETCDF(nc_strerror, status));
}

}  // namespace nearcut
