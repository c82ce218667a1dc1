#include "net/spool.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/hash.h"

namespace nearcut {
namespace {

/// A spool up to this size counts as part of its connection's memory.
constexpr std::size_t kMaxUnreservedBytes = 8 * kKibibyte;

/// The request can succeed later, or at another gateway.
Error convert_to_unavailable(const Error& error) {
  return {ErrorCode::unavailable, "cannot buffer the request or its response: " + error.message};
}

}  // namespace

Result<File> create_unlinked_file(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / ("spool-" + generate_random_hex(16));
  NEARCUT_ASSIGN_OR_RETURN(File file, File::open(path, O_RDWR | O_CREAT | O_EXCL, kOwnerOnlyMode));
  if (unlink(path.c_str()) != 0) {
    return make_errno_error("unlink", path);
  }
  return file;
}

Status Spool::append_bytes(ByteSpan bytes) {
  if (file_) {
    NEARCUT_RETURN_IF_ERROR(file_->write_at(size_, bytes).map_error(convert_to_unavailable));
  } else {
    memory_ += as_string_view(bytes);
  }
  size_ += bytes.size();
  return {};
}

Status Spool::read_at(std::size_t offset, MutableByteSpan destination) const {
  if (file_) {
    return file_->read_at(offset, destination).map_error(convert_to_unavailable);
  }
  memory_.copy(reinterpret_cast<char*>(destination.data()), destination.size(), offset);
  return {};
}

Result<std::string> Spool::read_text() const {
  std::string text(size_, '\0');
  NEARCUT_RETURN_IF_ERROR(read_at(0, std::as_writable_bytes(std::span(text))));
  return text;
}

Result<Spool> SpoolStore::create_spool(const std::string& user_name, std::size_t capacity_bytes) {
  Spool spool;
  spool.capacity_bytes_ = capacity_bytes;
  MemoryBudget* const memory = options_.memory;
  if (memory != nullptr && capacity_bytes > kMaxUnreservedBytes) {
    if (capacity_bytes + memory->get_limit_bytes() / 2 <= memory->get_available_bytes()) {
      spool.reservation_ = memory->reserve_bytes(capacity_bytes).value_or(Reservation());
    }
    if (spool.reservation_.get_bytes() == 0) {
      NEARCUT_RETURN_IF_ERROR(
          attach_file(user_name, capacity_bytes, spool).map_error(convert_to_unavailable));
      return spool;
    }
  }
  spool.memory_.reserve(capacity_bytes);
  return spool;
}

Status SpoolStore::attach_file(const std::string& user_name, std::size_t capacity_bytes,
                               Spool& spool) {
  std::unique_lock lock(mutex_);
  MemoryBudget& user_budget =
      file_budgets_by_user_
          .try_emplace(user_name, "spool files of user " + user_name, options_.max_file_bytes / 2)
          .first->second;
  lock.unlock();
  NEARCUT_ASSIGN_OR_RETURN(spool.user_reservation_, user_budget.reserve_bytes(capacity_bytes));
  NEARCUT_ASSIGN_OR_RETURN(spool.reservation_, file_budget_.reserve_bytes(capacity_bytes));
  NEARCUT_ASSIGN_OR_RETURN(spool.file_, options_.choose_directory().and_then(create_unlinked_file));
  return {};
}

}  // namespace nearcut
