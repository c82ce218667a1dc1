#include "etcd/checked_file.h"

#include "base/hash.h"

namespace nearcut {
namespace {

std::string format_checksum(std::string_view body) {
  return fmt::format(" crc32c={:08x}\n", compute_crc32c(as_byte_span(body)));
}

}  // namespace

std::string add_file_header(const FileFormat& format, std::string_view body) {
  return fmt::format("{} version={}{}{}", format.name, format.version, format_checksum(body), body);
}

Status parse_checked_file(const FileFormat& format, std::string_view contents,
                          std::string_view source, google::protobuf::MessageLite& message) {
  const std::string_view header = contents.substr(0, contents.find('\n') + 1);
  const std::string_view body = contents.substr(header.size());
  const bool is_intact = header.starts_with(fmt::format("{} version=", format.name)) &&
                         header.ends_with(format_checksum(body));
  if (is_intact &&
      !header.starts_with(fmt::format("{} version={} ", format.name, format.version))) {
    return make_error(ErrorCode::failed_precondition,
                      "'{}' does not have format version {}; use the release that wrote it", source,
                      format.version);
  }
  if (!is_intact || !message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_error(ErrorCode::data_loss, "'{}' is damaged or is not a {}", source, format.name);
  }
  return {};
}

}  // namespace nearcut
