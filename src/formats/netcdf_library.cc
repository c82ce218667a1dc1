#include "formats/netcdf_library.h"

#include <netcdf.h>

#include <cerrno>

#include "base/file.h"

namespace nearcut {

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
                    nc_strerror(status));
}

}  // namespace nearcut
