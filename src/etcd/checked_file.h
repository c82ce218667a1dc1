#pragma once

// A file that holds one line with its format, version and checksum, and then one message.

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

#include "base/result.h"

namespace nearcut {

struct FileFormat {
  std::string_view name;
  int version = 0;
};

[[nodiscard]] std::string add_file_header(const FileFormat& format, std::string_view body);

/// Returns ErrorCode::data_loss for damaged or foreign `contents`, and failed_precondition for
/// intact contents of another version. `source` names them in the error.
[[nodiscard]] Status parse_checked_file(const FileFormat& format, std::string_view contents,
                                        std::string_view source,
                                        google::protobuf::MessageLite& message);

}  // namespace nearcut
