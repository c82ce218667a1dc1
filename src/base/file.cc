#include "base/file.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>
#include <utility>

#include "base/hash.h"

namespace nearcut {
namespace {

thread_local int last_error_number = 0;

}  // namespace

int get_last_error_number() { return last_error_number; }

tl::unexpected<Error> make_errno_error(std::string_view operation,
                                       const std::filesystem::path& path) {
  const int error_number = errno;
  last_error_number = error_number;
  ErrorCode code = ErrorCode::io_error;
  if (error_number == ENOENT) {
    code = ErrorCode::not_found;
  } else if (error_number == ENOSPC || error_number == EDQUOT) {
    code = ErrorCode::resource_exhausted;
  }
  return make_error(code, "cannot {} '{}': {}", operation, path.string(),
                    std::generic_category().message(error_number));
}

Result<File> File::open(const std::filesystem::path& path, int flags, mode_t mode) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) {
    return make_errno_error("open", path);
  }
  return File(descriptor, path.string());
}

std::optional<Result<File>> File::open_if_cached(const std::string& path, int flags) {
  const open_how options{.flags = static_cast<std::uint64_t>(flags | O_CLOEXEC),
                         .resolve = RESOLVE_CACHED};
  const auto descriptor =
      static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &options, sizeof(options)));
  if (descriptor >= 0) {
    return Result<File>(File(descriptor, path));
  }
  if (errno == ENOENT) {
    return Result<File>(make_errno_error("open", path));
  }
  return std::nullopt;
}

File::File(File&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(path_, other.path_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

Status File::read_at(std::uint64_t offset, MutableByteSpan destination) const {
  while (!destination.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        ::pread(descriptor_, destination.data(), destination.size(), static_cast<off_t>(offset)));
    if (byte_count < 0) {
      return make_errno_error("read", path_);
    }
    if (byte_count == 0) {
      return make_error(ErrorCode::data_loss, "'{}' is truncated: {} bytes missing at offset={}",
                        path_, destination.size(), offset);
    }
    destination = destination.subspan(byte_count);
    offset += byte_count;
  }
  return {};
}

Status File::write_at(std::uint64_t offset, ByteSpan bytes) const {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (byte_count < 0) {
      return make_errno_error("write", path_);
    }
    bytes = bytes.subspan(byte_count);
    offset += byte_count;
  }
  return {};
}

Status File::sync() const {
  if (::fsync(descriptor_) != 0) {
    return make_errno_error("sync", path_);
  }
  return {};
}

Result<std::uint64_t> File::get_size() const {
  struct stat status = {};
  if (::fstat(descriptor_, &status) != 0) {
    return make_errno_error("stat", path_);
  }
  return status.st_size;
}

Result<std::string> read_file(const std::filesystem::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
  std::string contents;
  std::array<char, 16 * kKibibyte> block{};
  while (const ssize_t byte_count =
             TEMP_FAILURE_RETRY(::read(file.get_descriptor(), block.data(), block.size()))) {
    if (byte_count < 0) {
      return make_errno_error("read", path);
    }
    contents.append(block.data(), byte_count);
  }
  return contents;
}

Status sync_directory(const std::filesystem::path& directory) {
  NEARCUT_ASSIGN_OR_RETURN(const File file,
                           File::open(directory.empty() ? "." : directory, O_RDONLY | O_DIRECTORY));
  return file.sync();
}

Status create_private_directories(const std::filesystem::path& path) {
  std::error_code error;
  if (path.empty() || std::filesystem::is_directory(path, error)) {
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(create_private_directories(path.parent_path()));
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_errno_error("create the directory", path);
  }
  return sync_directory(path.parent_path());
}

Status write_file_atomically(const std::filesystem::path& path, std::string_view contents,
                             mode_t mode) {
  const std::string temporary_path =
      fmt::format("{}.{}.tmp", path.string(), generate_random_hex(6));
  NEARCUT_ASSIGN_OR_RETURN(const File file,
                           File::open(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  Status status = file.write_at(0, as_byte_span(contents)).and_then([&] { return file.sync(); });
  if (status && ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    status = make_errno_error("replace", path);
  }
  if (!status) {
    ::unlink(temporary_path.c_str());
    return status;
  }
  return sync_directory(path.parent_path());
}

void raise_open_file_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace nearcut
