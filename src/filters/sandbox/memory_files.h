#pragma once

#include <memory>
#include <string_view>

#include "base/bytes.h"
#include "base/file.h"

namespace nearcut::sandbox {

/// Closes `value`, which may be negative.
struct ScopedDescriptor {
  explicit ScopedDescriptor(int descriptor = -1) : value(descriptor) {}
  ScopedDescriptor(const ScopedDescriptor&) = delete;
  ScopedDescriptor& operator=(const ScopedDescriptor&) = delete;
  ~ScopedDescriptor();

  int value;
};

/// A filter's shared library in a sealed memory file, which several processes may load.
class CodeFile {
 public:
  [[nodiscard]] static Result<std::shared_ptr<const CodeFile>> create(std::string_view code);

  /// Returns a read-only descriptor with its own file offset.
  [[nodiscard]] Result<File> open_for_reading() const;

 private:
  ScopedDescriptor descriptor_;
};

/// A mapped memory file that the node shares with one process at a time.
class SharedMemory {
 public:
  SharedMemory();
  ~SharedMemory();

  /// Sets the size of the file and all its bytes to zero. Keeps its pages, whose allocation costs
  /// more than the start of a process.
  [[nodiscard]] Status reset_bytes(std::size_t byte_count);

  [[nodiscard]] MutableByteSpan get_bytes() const { return bytes_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.value; }

 private:
  ScopedDescriptor descriptor_;
  MutableByteSpan bytes_;
};

}  // namespace nearcut::sandbox
