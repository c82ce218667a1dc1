#pragma once

#include <string>

#include "base/result.h"

namespace nearcut {

/// Runs `etcd_program --version`. Returns ErrorCode::failed_precondition unless it is a version
/// with which etcd_log.cc was tested, because the format of etcd's log is private.
[[nodiscard]] Status check_etcd_version(const std::string& etcd_program);

}  // namespace nearcut
