#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace nearcut {

inline constexpr mode_t kOwnerOnlyMode = 0600;
inline constexpr mode_t kDefaultFileMode = 0666;

/// Converts errno: ENOENT gives not_found, ENOSPC and EDQUOT resource_exhausted, others io_error.
[[nodiscard]] tl::unexpected<Error> make_errno_error(std::string_view operation,
                                                     const std::filesystem::path& path);

/// Returns the errno of the calling thread's last make_errno_error().
[[nodiscard]] int get_last_error_number();

/// Owns a file descriptor. Reads and writes are positional and thread-safe.
class File {
 public:
  /// `flags` are those of open(2); O_CLOEXEC is added.
  [[nodiscard]] static Result<File> open(const std::filesystem::path& path, int flags,
                                         mode_t mode = kDefaultFileMode);
  /// Like open(), but returns nothing unless the kernel can resolve `path` from its caches.
  [[nodiscard]] static std::optional<Result<File>> open_if_cached(const std::string& path,
                                                                  int flags);
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  /// Fills `destination`. Returns ErrorCode::data_loss if the file ends first.
  [[nodiscard]] Status read_at(std::uint64_t offset, MutableByteSpan destination) const;
  [[nodiscard]] Status write_at(std::uint64_t offset, ByteSpan bytes) const;
  [[nodiscard]] Status sync() const;
  [[nodiscard]] Result<std::uint64_t> get_size() const;
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  File(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}

  int descriptor_;
  std::string path_;
};

/// Reads to the end of `path`, which may be a pipe.
[[nodiscard]] Result<std::string> read_file(const std::filesystem::path& path);

/// Makes the creations, renames and removals in `directory` durable. An empty path is the working
/// directory.
[[nodiscard]] Status sync_directory(const std::filesystem::path& directory);

/// Creates the missing directories of `path` durably, accessible only to their owner.
[[nodiscard]] Status create_private_directories(const std::filesystem::path& path);

/// Replaces `path` durably: after a crash it holds either its old contents or `contents`.
[[nodiscard]] Status write_file_atomically(const std::filesystem::path& path,
                                           std::string_view contents,
                                           mode_t mode = kDefaultFileMode);

/// Raises the process's limit on open descriptors to its hard limit.
void raise_open_file_limit();

}  // namespace nearcut
