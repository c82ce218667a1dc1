#include "sources/series/source_stamp.h"

#include <sys/stat.h>

#include <algorithm>
#include <optional>

#include "base/file.h"
#include "base/hash.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

/// Sets errno if it returns no value.
std::optional<std::chrono::nanoseconds> read_change_time(const fs::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    return std::nullopt;
  }
  return std::chrono::seconds(status.st_ctim.tv_sec) +
         std::chrono::nanoseconds(status.st_ctim.tv_nsec);
}

std::string describe_file(const fs::path& path, const fs::path& name) {
  return fmt::format("{} {} {}", name.string(), fs::file_size(path),
                     fs::last_write_time(path).time_since_epoch().count());
}

/// Lets the exceptions of std::filesystem pass.
void stamp_store(const fs::path& path, SourceStamp& stamp) {
  // A sum does not depend on the order of the directory entries.
  std::uint64_t digest_sum = 0;
  for (const fs::directory_entry& entry :
       fs::recursive_directory_iterator(path, fs::directory_options::follow_directory_symlink)) {
    if (const auto change_time = read_change_time(entry.path())) {
      stamp.latest_change_time = std::max(stamp.latest_change_time, *change_time);
    }
    if (entry.is_regular_file()) {
      const std::string description =
          describe_file(entry.path(), entry.path().lexically_relative(path));
      digest_sum +=
          std::stoull(compute_sha256(as_byte_span(description)).substr(0, 16), nullptr, 16);
    }
  }
  stamp.signature = fmt::format("{} {}", path.filename().string(), digest_sum);
}

}  // namespace

Result<SourceStamp> read_source_stamp(const fs::path& path) {
  const auto change_time = read_change_time(path);
  if (!change_time) {
    return make_errno_error("read", path);
  }
  SourceStamp stamp{.change_time = *change_time, .latest_change_time = *change_time};
  try {
    if (fs::is_directory(path)) {
      stamp_store(path, stamp);
    } else {
      stamp.signature = describe_file(path, path.filename());
      stamp.file_bytes = fs::file_size(path);
    }
  } catch (const fs::filesystem_error& exception) {
    errno = exception.code().value();
    return make_errno_error("read", exception.path1().empty() ? path : exception.path1());
  }
  return stamp;
}

bool is_read_consistent(const fs::path& path, const SourceStamp& stamp,
                        const fs::path& object_path) {
  // The removal of an object has changed the nearest directory that still exists.
  for (fs::path inner_path = object_path; inner_path.native().size() > path.native().size();
       inner_path = inner_path.parent_path()) {
    if (const auto change_time = read_change_time(inner_path)) {
      if (*change_time > stamp.latest_change_time) {
        return false;
      }
      break;
    }
  }
  std::error_code error;
  return (stamp.file_bytes == 0 || fs::file_size(path, error) == stamp.file_bytes) &&
         read_change_time(path) == stamp.change_time;
}

tl::unexpected<Error> make_modified_source_error(const std::string& path) {
  return make_error(ErrorCode::failed_precondition,
                    "'{}' was modified during the ingest; run the command again", path);
}

}  // namespace nearcut
