#include "filters/sandbox/memory_files.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "filters/sandbox/protocol.h"

namespace nearcut::sandbox {

ScopedDescriptor::~ScopedDescriptor() { close(value); }

Result<std::shared_ptr<const CodeFile>> CodeFile::create(std::string_view code) {
  auto file = std::make_shared<CodeFile>();
  const int descriptor = memfd_create("filter-code", MFD_CLOEXEC | MFD_ALLOW_SEALING);
  file->descriptor_.value = descriptor;
  if (descriptor < 0 || write(descriptor, code.data(), code.size()) != std::ssize(code) ||
      fcntl(descriptor, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_GROW | F_SEAL_SHRINK) != 0) {
    return make_errno_error("create the code file of", kHostName);
  }
  return file;
}

Result<File> CodeFile::open_for_reading() const {
  return File::open(fmt::format("/proc/self/fd/{}", descriptor_.value), O_RDONLY);
}

SharedMemory::SharedMemory() : descriptor_(memfd_create("filter-buffers", MFD_CLOEXEC)) {}

SharedMemory::~SharedMemory() {
  if (!bytes_.empty()) {
    munmap(bytes_.data(), bytes_.size());
  }
}

Status SharedMemory::reset_bytes(std::size_t byte_count) {
  // A process can access the whole last page.
  byte_count = round_up(byte_count, static_cast<std::size_t>(getpagesize()));
  if (byte_count != bytes_.size()) {
    if (descriptor_.value < 0 ||
        ftruncate(descriptor_.value, static_cast<off_t>(byte_count)) != 0) {
      return make_errno_error("allocate the shared memory of", kHostName);
    }
    void* address = bytes_.empty()
                        ? mmap(nullptr, byte_count, PROT_READ | PROT_WRITE,
                               MAP_SHARED | MAP_POPULATE, descriptor_.value, 0)
                        : mremap(bytes_.data(), bytes_.size(), byte_count, MREMAP_MAYMOVE);
    if (address == MAP_FAILED) {
      return make_errno_error("map the shared memory of", kHostName);
    }
    bytes_ = {static_cast<std::byte*>(address), byte_count};
  }
  std::memset(bytes_.data(), 0, byte_count);
  return {};
}

}  // namespace nearcut::sandbox
