#include "disk/disk_file.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <thread>

#include "base/blocking_scope.h"
#include "disk/disk_usage.h"
#include "memory/block_pool.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kEvictionPollInterval{50};
constexpr int kMaxEvictionWaitCount = 400;
constexpr std::size_t kMaxNamesPerRequest = 128;
constexpr std::int64_t kReadAheadOperationCount = 4;
constexpr std::uint64_t kMinBytesForPreallocation = 2 * kGibibyte;

/// Returns `convert(file)`, from the calling thread if the kernel has cached `path`.
template <typename Convert>
std::invoke_result_t<Convert, File> open_and_convert(Disk& disk, const std::string& path, int flags,
                                                     const Convert& convert) {
  NEARCUT_RETURN_IF_ERROR(disk.check_access(DiskAccess::read));
  if (disk.get_directory().get_cache_access() != CacheAccess::none) {
    if (std::optional<Result<File>> file = File::open_if_cached(path, flags)) {
      return std::move(*file).and_then(convert);
    }
  }
  return disk.run_request(DiskAccess::read, [path, flags, convert] {
    return File::open(path, flags).and_then(convert);
  });
}

ByteRanges list_uncached_ranges(const File& file, const ByteRanges& ranges) {
  constexpr std::int64_t kBlockBytes = 128 * kKibibyte;
  ByteRanges uncached_ranges;
  for (IndexRange range : ranges) {
    if (is_range_cached(file, range)) {
      continue;
    }
    while (!range.empty()) {
      const IndexRange block = get_leading_pages(range, kBlockBytes);
      if (const IndexRange uncached = remove_cached_prefix(file, block); !uncached.empty()) {
        uncached_ranges.push_back(uncached);
      }
      range.begin = block.end;
    }
  }
  coalesce_ranges(uncached_ranges);
  return uncached_ranges;
}

/// Exceeds what a node writes between two measurements of the usage by the disk's probe.
constexpr std::uint64_t kMaxUnmeasuredBytes = 8 * kGibibyte;

Status check_unreserved_space(const std::filesystem::path& directory, std::uint64_t byte_count) {
  NEARCUT_ASSIGN_OR_RETURN(const DiskUsage usage, measure_disk_usage(directory));
  if (!has_unreserved_space(usage, byte_count)) {
    return make_error(ErrorCode::resource_exhausted,
                      "cannot write to '{}': No space left on device (available_bytes={}, of which "
                      "{} are reserved for the catalog)",
                      directory.string(), usage.available_bytes, get_reserved_bytes(usage));
  }
  return {};
}

/// Lists a directory in several requests.
class DirectoryListing {
 public:
  explicit DirectoryListing(std::string path) : path_(std::move(path)) {}

  /// Returns fewer than kMaxNamesPerRequest names at the end.
  Result<std::vector<std::string>> read_names() {
    std::vector<std::string> names;
    std::error_code error;
    if (!std::exchange(is_open_, true)) {
      entry_ = std::filesystem::directory_iterator(path_, error);
    }
    for (; !error && entry_ != end(entry_) && names.size() < kMaxNamesPerRequest;
         entry_.increment(error)) {
      names.push_back(entry_->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory &&
        error != std::errc::not_a_directory) {
      errno = error.value();
      return make_errno_error("list", path_);
    }
    return names;
  }

 private:
  const std::string path_;
  bool is_open_ = false;
  std::filesystem::directory_iterator entry_;
};

}  // namespace

Result<DiskFile> DiskFile::open(Disk& disk, const std::string& path) {
  // O_NONBLOCK has no effect on a regular file.
  return open_and_convert(
      disk, path, O_RDONLY | O_NONBLOCK,
      [owner = &disk, closer = disk.get_file_closer(), path](File file) -> Result<DiskFile> {
        NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
        disable_implicit_io(file);
        return DiskFile(owner, path, std::move(file), closer, size);
      });
}

Result<DiskFile> DiskFile::create(Disk& disk, const std::string& path) {
  return disk.run_request(DiskAccess::write,
                          [owner = &disk, closer = disk.get_file_closer(), path] {
                            constexpr int kFlags = O_RDWR | O_CREAT | O_EXCL;
                            Result<File> file = File::open(path, kFlags);
                            if (!file && file.error().code == ErrorCode::not_found) {
                              ::mkdir(std::filesystem::path(path).parent_path().c_str(), S_IRWXU);
                              file = File::open(path, kFlags);
                            }
                            return std::move(file).map([&](File created) {
                              return DiskFile(owner, path, std::move(created), closer, /*size=*/0);
                            });
                          });
}

Status DiskFile::read_at(std::uint64_t offset, MutableByteSpan destination) const {
  NEARCUT_RETURN_IF_ERROR(disk_->check_access(DiskAccess::read));
  const CacheAccess cache_access = disk_->get_directory().get_cache_access();
  if (cache_access == CacheAccess::memory_only) {
    return file_->read_at(offset, destination);
  }
  std::size_t read_bytes = 0;
  if (cache_access == CacheAccess::nonblocking_calls) {
    const iovec vector{destination.data(), destination.size()};
    read_bytes = std::max<ssize_t>(
        0, ::preadv2(file_->get_descriptor(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT));
  }
  while (read_bytes < destination.size()) {
    const auto read_piece = [file = file_, piece_offset = offset + read_bytes,
                             byte_count = std::min(destination.size() - read_bytes,
                                                   kDiskPieceBytes)]() -> Result<Block> {
      Block piece(byte_count);
      NEARCUT_RETURN_IF_ERROR(file->read_at(piece_offset, piece.get_bytes()));
      return piece;
    };
    NEARCUT_ASSIGN_OR_RETURN(const Block piece, disk_->run_request(DiskAccess::read, read_piece));
    std::ranges::copy(piece.get_bytes(), destination.data() + read_bytes);
    read_bytes += piece.size();
  }
  return {};
}

Status DiskFile::write_at(std::uint64_t offset, ByteSpan bytes, bool is_evictable) const {
  while (!bytes.empty()) {
    const auto piece = std::make_shared<Block>(copy_to_block(
        bytes.first(std::min(bytes.size(), kDiskPieceBytes - offset % kDiskPieceBytes))));
    const bool may_be_full =
        !has_unreserved_space(disk_->get_directory().get_usage(), kMaxUnmeasuredBytes);
    const auto write_piece = [file = file_, directory = disk_->get_path(), offset, piece,
                              may_be_full]() -> Status {
      if (may_be_full) {
        NEARCUT_RETURN_IF_ERROR(check_unreserved_space(directory, piece->size()));
      }
      return file->write_at(offset, piece->get_bytes());
    };
    Status status;
    for (int try_count = 1;; ++try_count) {
      const bool may_get_space = !is_evictable && disk_->get_evictable_bytes() > 0;
      status = disk_->run_request(DiskAccess::write, write_piece);
      if (status || status.error().code != ErrorCode::resource_exhausted || !may_get_space ||
          try_count == kMaxEvictionWaitCount) {
        break;
      }
      const BlockingScope blocking(WaitCause::local_disk);
      std::this_thread::sleep_for(kEvictionPollInterval);
    }
    NEARCUT_RETURN_IF_ERROR(status);
    offset += piece->size();
    bytes = bytes.subspan(piece->size());
  }
  return {};
}

Status DiskFile::preallocate_blocks(std::uint64_t byte_count) const {
  const DataDirectory& directory = disk_->get_directory();
  if (directory.get_cache_access() == CacheAccess::memory_only ||
      directory.get_usage().available_bytes < kMinBytesForPreallocation) {
    return {};
  }
  return disk_->run_request(DiskAccess::write, [file = file_, byte_count] {
    ::fallocate(file->get_descriptor(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(byte_count));
    return Status{};
  });
}

Status DiskFile::truncate_to(std::uint64_t byte_count) const {
  return disk_->run_request(
      DiskAccess::write, [file = file_, byte_count, path = disk_->get_path()] {
        return ::ftruncate(file->get_descriptor(), static_cast<off_t>(byte_count)) == 0
                   ? Status{}
                   : make_errno_error("truncate a file in", path);
      });
}

bool DiskFile::is_cached(IndexRange range) const {
  range.end = std::min(range.end, static_cast<std::int64_t>(size_));
  const CacheAccess cache_access = disk_->get_directory().get_cache_access();
  return range.empty() || cache_access == CacheAccess::memory_only ||
         (cache_access == CacheAccess::nonblocking_calls && is_range_cached(*file_, range));
}

Status DiskFile::evict_cached_pages() const {
  return disk_->run_request(DiskAccess::read, [file = file_] {
    ::posix_fadvise(file->get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    return Status{};
  });
}

Status DiskFile::load_ranges(ByteRanges ranges) const {
  const std::shared_ptr<DiskRequest> request = make_load_request(std::move(ranges));
  return request ? disk_->wait_for_request(request) : Status{};
}

void DiskFile::prefetch_ranges(ByteRanges ranges) const {
  if (const std::shared_ptr<DiskRequest> request = make_load_request(std::move(ranges))) {
    disk_->post_prefetch(request);
  }
}

void DiskFile::activate_ranges(ByteRanges ranges) const {
  if (disk_->get_directory().get_cache_access() == CacheAccess::nonblocking_calls) {
    const auto request = std::make_shared<DiskRequest>();
    request->function = [file = file_, ranges = std::move(ranges)] {
      std::ranges::for_each(ranges, std::bind_front(activate_pages, std::cref(*file)));
      return Status{};
    };
    disk_->post_prefetch(request);
  }
}

ByteRanges DiskFile::plan_read_ahead(std::uint64_t offset, std::size_t byte_count) const {
  const auto begin = static_cast<std::int64_t>(offset);
  if (is_cached({begin, begin + static_cast<std::int64_t>(byte_count)})) {
    return {};
  }
  return {
      get_leading_pages({begin, static_cast<std::int64_t>(size_)},
                        kReadAheadOperationCount * disk_->get_directory().get_max_load_bytes())};
}

std::shared_ptr<DiskRequest> DiskFile::make_load_request(ByteRanges ranges) const {
  const DataDirectory& directory = disk_->get_directory();
  const bool can_query_cache = directory.get_cache_access() == CacheAccess::nonblocking_calls;
  std::erase_if(ranges, std::mem_fn(&IndexRange::empty));
  coalesce_ranges(ranges);
  const bool is_interactive = get_thread_disk_client().io_class == IoClass::interactive;
  if (is_interactive) {
    disk_->record_interactive_read(path_, ranges);
  }
  if (can_query_cache) {
    ranges = list_uncached_ranges(*file_, ranges);
  }
  if (ranges.empty() || directory.get_cache_access() == CacheAccess::memory_only) {
    return nullptr;
  }
  auto request = std::make_shared<DiskRequest>();
  request->load = {file_, std::move(ranges), directory.get_max_load_bytes(), can_query_cache};
  if (can_query_cache) {
    // No query reads the last 0.9% of a shard, which are its parity.
    const auto size = static_cast<std::int64_t>(size_);
    request->load.huge_page_end_offset = size - size / 100 - kMaxGapBytes;
    IndexRange& last_range = request->load.ranges.back();
    if (last_range.end >= request->load.huge_page_end_offset &&
        last_range.size() > directory.get_max_load_bytes()) {
      last_range.end = size;
    }
  }
  if (!is_interactive) {
    disk_->record_bulk_load(path_, request->load.ranges);
  }
  return request;
}

IndexRange get_file_prefix(std::uint64_t file_bytes, std::int64_t byte_count,
                           std::int64_t max_whole_bytes) {
  const auto size = static_cast<std::int64_t>(file_bytes);
  return {0, size <= max_whole_bytes ? size : std::min(size, byte_count)};
}

void prefetch_file_prefix(Disk& disk, const std::string& path, std::int64_t byte_count,
                          std::int64_t max_whole_bytes) {
  constexpr int kFlags = O_RDONLY | O_NONBLOCK;
  const auto get_prefix = [=](const File& file) {
    return get_file_prefix(std::max<std::uint64_t>(file.get_size().value_or(0), 1), byte_count,
                           max_whole_bytes);
  };
  const CacheAccess cache_access = disk.get_directory().get_cache_access();
  if (cache_access == CacheAccess::memory_only) {
    return;
  }
  if (cache_access == CacheAccess::nonblocking_calls) {
    const std::optional<Result<File>> file = File::open_if_cached(path, kFlags);
    if (file && (!*file || is_range_cached(**file, get_prefix(**file)))) {
      return;
    }
  }
  const auto request = std::make_shared<DiskRequest>();
  request->deduplication_key = fmt::format("{} {}", byte_count, path);
  request->function = [path, get_prefix, cache_access,
                       &loaded_bytes = request->function_bytes]() -> Status {
    NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(path, kFlags));
    disable_implicit_io(file);
    if (cache_access == CacheAccess::none || !is_range_cached(file, get_prefix(file))) {
      load_range(file, get_prefix(file));
      loaded_bytes = get_prefix(file).size();
    }
    return {};
  };
  disk.post_prefetch(request);
}

Result<FileVersion> find_file_version(Disk& disk, const std::string& path) {
  return open_and_convert(disk, path, O_PATH,
                          [path](const File& file) { return read_file_version(file, path); });
}

Result<std::string> read_file(Disk& disk, const std::string& path) {
  NEARCUT_ASSIGN_OR_RETURN(const DiskFile file, DiskFile::open(disk, path));
  std::string contents(file.get_size(), '\0');
  NEARCUT_RETURN_IF_ERROR(file.read_at(0, std::as_writable_bytes(std::span(contents))));
  return contents;
}

Status visit_directory(Disk& disk, const std::string& path,
                       const std::function<Status(const std::string&)>& visitor) {
  const auto read_names = [listing = std::make_shared<DirectoryListing>(path)] {
    return listing->read_names();
  };
  std::vector<std::string> names;
  do {
    NEARCUT_ASSIGN_OR_RETURN(names, disk.run_request(DiskAccess::read, read_names));
    for (const std::string& name : names) {
      NEARCUT_RETURN_IF_ERROR(visitor(name));
    }
  } while (names.size() == kMaxNamesPerRequest);
  return {};
}

Status delete_tree(Disk& disk, const std::string& path) {
  NEARCUT_ASSIGN_OR_RETURN(const bool is_deleted, delete_entry(disk, path));
  if (!is_deleted) {
    NEARCUT_RETURN_IF_ERROR(visit_directory(
        disk, path, [&](const std::string& name) { return delete_tree(disk, path + "/" + name); }));
    NEARCUT_RETURN_IF_ERROR(delete_entry(disk, path));
  }
  return {};
}

Result<bool> delete_entry(Disk& disk, const std::string& path) {
  disk.unwatch_files(path);
  return disk.run_request(DiskAccess::write, [path]() -> Result<bool> {
    if (std::remove(path.c_str()) == 0 || errno == ENOENT) {
      return true;
    }
    if (errno == ENOTEMPTY) {
      return false;
    }
    return make_errno_error("delete", path);
  });
}

}  // namespace nearcut
