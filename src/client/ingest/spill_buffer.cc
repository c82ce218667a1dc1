#include "client/ingest/spill_buffer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/hash.h"

namespace nearcut {
namespace {

Error add_spill_advice(Error error) {
  error.message += "; set TMPDIR to a directory with free space, or raise --memory";
  return error;
}

}  // namespace

SpillPool::SpillPool(std::size_t memory_bytes, std::size_t page_bytes,
                     std::filesystem::path spill_directory)
    : page_bytes_(page_bytes),
      spill_directory_(std::move(spill_directory)),
      memory_(memory_bytes / page_bytes * page_bytes) {}

std::uint64_t SpillPool::get_spill_file_bytes() const {
  const std::lock_guard lock(mutex_);
  return std::max<std::uint64_t>(next_unused_address_, memory_.size()) - memory_.size();
}

Result<std::uint64_t> SpillPool::allocate_page() {
  const std::lock_guard lock(mutex_);
  for (std::vector<std::uint64_t>* free_pages : {&free_memory_pages_, &free_file_pages_}) {
    if (!free_pages->empty()) {
      const std::uint64_t address = free_pages->back();
      free_pages->pop_back();
      return address;
    }
  }
  if (next_unused_address_ == memory_.size()) {
    NEARCUT_RETURN_IF_ERROR(create_spill_file().map_error(add_spill_advice));
  }
  return std::exchange(next_unused_address_, next_unused_address_ + page_bytes_);
}

Status SpillPool::create_spill_file() {
  const std::filesystem::path path =
      spill_directory_ / ("nearcut-ingest-" + generate_random_hex(8));
  NEARCUT_ASSIGN_OR_RETURN(spill_file_,
                           File::open(path, O_RDWR | O_CREAT | O_EXCL, kOwnerOnlyMode));
  return unlink(path.c_str()) == 0 ? Status() : make_errno_error("remove", path);
}

void SpillPool::release_page(std::uint64_t address) {
  const std::lock_guard lock(mutex_);
  (address < memory_.size() ? free_memory_pages_ : free_file_pages_).push_back(address);
}

Status SpillPool::write_at(std::uint64_t address, ByteSpan bytes) {
  if (address >= memory_.size()) {
    return spill_file_->write_at(address - memory_.size(), bytes).map_error(add_spill_advice);
  }
  std::memcpy(memory_.data() + address, bytes.data(), bytes.size());
  return {};
}

Status SpillPool::read_at(std::uint64_t address, MutableByteSpan destination) const {
  if (address >= memory_.size()) {
    return spill_file_->read_at(address - memory_.size(), destination);
  }
  std::memcpy(destination.data(), memory_.data() + address, destination.size());
  return {};
}

Status SpillBuffer::write_at(std::uint64_t offset, ByteSpan bytes) {
  const std::size_t page_bytes = pool_.page_bytes_;
  while (page_addresses_.size() * page_bytes < offset + bytes.size()) {
    NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t address, pool_.allocate_page());
    page_addresses_.push_back(address);
  }
  while (!bytes.empty()) {
    const ByteSpan part = bytes.first(std::min(bytes.size(), page_bytes - offset % page_bytes));
    NEARCUT_RETURN_IF_ERROR(
        pool_.write_at(page_addresses_[offset / page_bytes] + offset % page_bytes, part));
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
  return {};
}

Status SpillBuffer::read_at(std::uint64_t offset, MutableByteSpan destination) const {
  const std::size_t page_bytes = pool_.page_bytes_;
  while (!destination.empty()) {
    const MutableByteSpan part =
        destination.first(std::min(destination.size(), page_bytes - offset % page_bytes));
    NEARCUT_RETURN_IF_ERROR(
        pool_.read_at(page_addresses_[offset / page_bytes] + offset % page_bytes, part));
    offset += part.size();
    destination = destination.subspan(part.size());
  }
  return {};
}

ByteSpan SpillBuffer::find_page_bytes(std::uint64_t offset) const {
  const std::size_t page_bytes = pool_.page_bytes_;
  const std::uint64_t address = page_addresses_[offset / page_bytes];
  return address < pool_.memory_.size()
             ? pool_.memory_.get_bytes().subspan(address, page_bytes).subspan(offset % page_bytes)
             : ByteSpan();
}

void SpillBuffer::clear() {
  for (const std::uint64_t address : std::exchange(page_addresses_, {})) {
    pool_.release_page(address);
  }
}

}  // namespace nearcut
