#include "disk/data_directory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <vector>

#include "base/hash.h"
#include "base/log.h"
#include "disk/disk_usage.h"
#include "disk/mount_point.h"
#include "disk/page_cache.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

/// DataDirectory::get_label() keeps this prefix, so that an upgrade does not change the disk's id.
constexpr std::string_view kVersion1Prefix = "nearcut data directory version=1 ";
/// Earlier releases, which delete the files that they do not understand, refuse this version.
constexpr int kLabelVersion = 3;
constexpr std::string_view kProbeFile = "probe";
/// A new data directory may have a staging directory with the files of another program.
constexpr std::string_view kStagedNamePrefix = "nearcut-";
constexpr std::size_t kSectorBytes = 4096;
/// Lets the program that empties or exchanges a directory finish before it is attached again.
constexpr int kMismatchCountBeforeAttaching = 8;

struct alignas(kSectorBytes) Sector {
  std::array<char, kSectorBytes> bytes{};
};

/// Has no effect on a file system without direct I/O.
void bypass_page_cache(const File& file) { ::fcntl(file.get_descriptor(), F_SETFL, O_DIRECT); }

std::string append_checksum(std::string_view line) {
  return fmt::format("{}\n{:08x}\n", line, compute_crc32c(as_byte_span(line)));
}

std::string format_label_prefix(int version) {
  return fmt::format("nearcut data directory version={} ", version);
}

std::string format_label_file(std::string label) {
  return append_checksum(
      label.replace(0, kVersion1Prefix.size(), format_label_prefix(kLabelVersion)));
}

/// Returns the label, with kVersion1Prefix if its version is known, or "" for a wrong checksum.
std::string parse_label_file(std::string_view contents) {
  std::string label(contents.substr(0, contents.find('\n')));
  if (contents != append_checksum(label)) {
    return "";
  }
  for (int version = 2; version <= kLabelVersion; ++version) {
    if (const std::string prefix = format_label_prefix(version); label.starts_with(prefix)) {
      label.replace(0, prefix.size(), kVersion1Prefix);
    }
  }
  return label;
}

/// Returns the line that names the directory and its node. A directory with a missing or corrupt
/// label counts as a new disk.
Result<std::string> read_or_create_label(const fs::path& path, const std::string& node_id) {
  const std::string prefix = fmt::format("{}node={} id=", kVersion1Prefix, node_id);
  Result<std::string> stored = read_file(path);
  if (!stored && stored.error().code != ErrorCode::not_found) {
    return stored;
  }
  const std::string contents = stored.value_or("");
  std::string label = parse_label_file(contents);
  if (label.empty()) {
    label = prefix + generate_random_hex(16);
    NEARCUT_RETURN_IF_ERROR(write_file_atomically(path, format_label_file(label)));
  } else if (label.starts_with(prefix) && contents != format_label_file(label)) {
    // A full or read-only disk stays readable.
    std::ignore = write_file_atomically(path, format_label_file(label));
  }
  if (!label.starts_with(prefix)) {
    return make_error(
        ErrorCode::failed_precondition,
        "node '{}' cannot use another node's directory, or a later release's: '{}' reads '{}'",
        node_id, path.string(), label);
  }
  return label;
}

CacheAccess detect_cache_access(const File& file) {
  char byte = 0;
  const iovec vector{&byte, 1};
  if (::preadv2(file.get_descriptor(), &vector, 1, 0, RWF_NOWAIT) >= 0 || errno == EAGAIN) {
    return CacheAccess::nonblocking_calls;
  }
  struct statfs status = {};
  return ::fstatfs(file.get_descriptor(), &status) == 0 && status.f_type == TMPFS_MAGIC
             ? CacheAccess::memory_only
             : CacheAccess::none;
}

void delete_staged_files(const fs::path& staging_directory) {
  std::error_code error;
  for (fs::directory_iterator entry(staging_directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (entry->path().filename().native().starts_with(kStagedNamePrefix)) {
      fs::remove_all(entry->path(), error);
    }
  }
}

}  // namespace

fs::path generate_staging_path(const fs::path& data_directory) {
  return data_directory / kStagingDirectory /
         (std::string(kStagedNamePrefix) + generate_random_hex(12));
}

Result<FileVersion> read_file_version(const File& file, const std::string& path) {
  struct stat status = {};
  if (::fstat(file.get_descriptor(), &status) != 0) {
    return make_errno_error("stat", path);
  }
  return FileVersion{status.st_dev, status.st_ino, static_cast<std::uint64_t>(status.st_size),
                     status.st_ctim.tv_sec * std::nano::den + status.st_ctim.tv_nsec};
}

Status DataDirectory::attach_directory() {
  NEARCUT_RETURN_IF_ERROR(lock_directory());
  const fs::path label_path = path_ / kLabelFile;
  NEARCUT_ASSIGN_OR_RETURN(std::string label, read_or_create_label(label_path, node_id_));
  std::unique_lock lock(mutex_);
  const std::function<Status()> hook = attach_hook_;
  lock.unlock();
  if (hook) {
    NEARCUT_RETURN_IF_ERROR(hook());
  }
  NEARCUT_ASSIGN_OR_RETURN(const File label_file, File::open(label_path, O_RDONLY));
  NEARCUT_ASSIGN_OR_RETURN(const FileVersion version, read_file_version(label_file, label_path));
  NEARCUT_RETURN_IF_ERROR(measure_usage());
  cache_access_ = detect_cache_access(label_file);
  max_load_bytes_ = find_max_load_bytes(version.device);
  // An unwritable disk is still attached for reading, and probe_writes() reports it.
  delete_staged_files(path_ / kStagingDirectory);
  std::error_code ignored_error;
  fs::create_directory(path_ / kStagingDirectory, ignored_error);
  has_probe_file_ = File::open(path_ / kProbeFile, O_WRONLY | O_CREAT, kOwnerOnlyMode).has_value();
  lock.lock();
  label_ = std::move(label);
  label_version_ = version;
  watched_paths_.fill({});
  return {};
}

void DataDirectory::set_attach_hook(std::function<Status()> hook) {
  const std::lock_guard lock(mutex_);
  attach_hook_ = std::move(hook);
}

Status DataDirectory::check_identity() const {
  NEARCUT_RETURN_IF_ERROR(open_attached_label());
  return {};
}

Status DataDirectory::probe_reads() {
  Status status = verify_label();
  if (status) {
    mismatch_count_ = 0;
    check_watched_file();
    return measure_usage();
  }
  const ErrorCode code = status.error().code;
  if ((code == ErrorCode::not_found || code == ErrorCode::failed_precondition) &&
      ++mismatch_count_ >= kMismatchCountBeforeAttaching) {
    NEARCUT_RETURN_IF_ERROR(attach_directory());
  }
  return status;
}

Status DataDirectory::probe_writes(bool should_sync) {
  const Result<File> file =
      File::open(path_ / kProbeFile, O_WRONLY | (has_probe_file_ ? 0 : O_CREAT), kOwnerOnlyMode);
  if (!file) {
    if (file.error().code == ErrorCode::not_found) {
      // The directory is being emptied. probe_reads() attaches it again.
      const std::lock_guard lock(mutex_);
      label_version_ = {};
    }
    return tl::make_unexpected(file.error());
  }
  bypass_page_cache(*file);
  const Sector sector;
  NEARCUT_RETURN_IF_ERROR(file->write_at(0, std::as_bytes(std::span(sector.bytes))));
  if (should_sync && ::fdatasync(file->get_descriptor()) != 0) {
    return make_errno_error("sync", path_ / kProbeFile);
  }
  return {};
}

void DataDirectory::watch_file(const std::string& path) {
  const std::size_t index = compute_crc32c(as_byte_span(path)) % watched_paths_.size();
  const std::lock_guard lock(mutex_);
  watched_paths_[index] = path;
}

void DataDirectory::unwatch_files(std::string_view path_prefix) {
  const std::lock_guard lock(mutex_);
  for (std::string& path : watched_paths_) {
    if (path.starts_with(path_prefix)) {
      path.clear();
    }
  }
}

std::string DataDirectory::get_label() const {
  const std::lock_guard lock(mutex_);
  return label_;
}

dev_t DataDirectory::get_device() const {
  const std::lock_guard lock(mutex_);
  return label_version_.device;
}

DiskUsage DataDirectory::get_usage() const {
  const std::lock_guard lock(mutex_);
  return usage_;
}

Status DataDirectory::lock_directory() {
  locked_directory_.reset();
  const std::vector<dev_t> devices = list_path_devices(path_);
  const fs::path marker_path = path_ / kMountPointFile;
  const bool is_unmounted = !devices.empty() && enclosing_devices_.contains(devices.front());
  if (is_unmounted) {
    std::ignore = File::open(marker_path, O_WRONLY | O_CREAT, kOwnerOnlyMode);
  }
  if (is_unmounted || ::access(marker_path.c_str(), F_OK) == 0) {
    return make_error(ErrorCode::not_found,
                      "the file system of '{}' is not mounted; mount it, or, to use the enclosing "
                      "one, stop the node and delete '{}'",
                      path_.string(), marker_path.string());
  }
  if (!devices.empty()) {
    enclosing_devices_ = {devices.begin(), devices.end()};
    enclosing_devices_.erase(devices.front());
  }
  NEARCUT_RETURN_IF_ERROR(create_private_directories(path_));
  NEARCUT_ASSIGN_OR_RETURN(File directory, File::open(path_, O_RDONLY | O_DIRECTORY));
  if (::flock(directory.get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::failed_precondition,
                      "the data directory '{}' is used by another process, or is listed twice",
                      path_.string());
  }
  locked_directory_ = std::move(directory);
  return {};
}

Result<File> DataDirectory::open_attached_label() const {
  const fs::path path = path_ / kLabelFile;
  NEARCUT_ASSIGN_OR_RETURN(File file, File::open(path, O_RDONLY));
  NEARCUT_ASSIGN_OR_RETURN(const FileVersion version, read_file_version(file, path));
  if (const std::lock_guard lock(mutex_); version == label_version_) {
    return file;
  }
  return make_error(ErrorCode::failed_precondition, "'{}' is not the attached label",
                    path.string());
}

Status DataDirectory::verify_label() const {
  NEARCUT_ASSIGN_OR_RETURN(const File file, open_attached_label());
  bypass_page_cache(file);
  Sector sector;
  const ssize_t byte_count =
      TEMP_FAILURE_RETRY(::pread(file.get_descriptor(), sector.bytes.data(), kSectorBytes, 0));
  if (byte_count < 0) {
    return make_errno_error("read", path_ / kLabelFile);
  }
  const std::string_view contents(sector.bytes.data(), byte_count);
  if (parse_label_file(contents) != get_label()) {
    return make_error(ErrorCode::failed_precondition, "the label of '{}' has changed",
                      path_.string());
  }
  return {};
}

Status DataDirectory::measure_usage() {
  NEARCUT_ASSIGN_OR_RETURN(const DiskUsage usage, measure_disk_usage(path_));
  const std::lock_guard lock(mutex_);
  usage_ = usage;
  return {};
}

void DataDirectory::check_watched_file() {
  std::unique_lock lock(mutex_);
  std::string path;
  for (std::size_t count = 0; count < watched_paths_.size() && path.empty(); ++count) {
    watch_index_ = (watch_index_ + 1) % watched_paths_.size();
    path = watched_paths_[watch_index_];
  }
  lock.unlock();
  if (path.empty() || ::access(path.c_str(), F_OK) == 0 || errno != ENOENT) {
    return;
  }
  lock.lock();
  if (watched_paths_[watch_index_] == path) {
    watched_paths_.fill({});
    ++loss_count_;
    lock.unlock();
    log_warning("checking all replicas, because '{}' has disappeared", path);
  }
}

}  // namespace nearcut
