#include "catalog/replication/catalog_saver.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdio>

#include "base/file.h"
#include "base/thread.h"
#include "catalog/replication/catalog_files.h"
#include "catalog/replication/snapshot_file.h"
#include "disk/disk_file.h"
#include "disk/disk_usage.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;

constexpr milliseconds kMinSnapshotInterval{250};
constexpr milliseconds kMinLabelInterval{1000};
constexpr milliseconds kFileCheckInterval{5000};
/// A smaller catalog is rewritten for each change.
constexpr std::size_t kMinLogBytes = 128 * kKibibyte;

/// An exchanged disk counts as healthy until its next probe, and may belong to another cluster.
Status write_to_attached_disk(Disk& disk, std::function<Status()> write) {
  NEARCUT_RETURN_IF_ERROR(disk.confirm_identity());
  return disk.run_request(DiskAccess::sync, std::move(write));
}

/// Appends `bytes` to a file of `file_bytes`, and adds their size to it. Empty `bytes` sync the
/// file.
Status append_bytes(Disk& disk, const fs::path& path, std::string bytes,
                    std::uint64_t& file_bytes) {
  const std::uint64_t offset = std::exchange(file_bytes, file_bytes + bytes.size());
  return write_to_attached_disk(disk, [path, offset, bytes = std::move(bytes)]() -> Status {
    NEARCUT_ASSIGN_OR_RETURN(
        const File file,
        File::open(path, O_WRONLY | (offset == 0 ? O_CREAT | O_TRUNC : 0), kOwnerOnlyMode));
    NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
    if (size != offset) {
      return make_error(ErrorCode::not_found, "'{}' was replaced", path.string());
    }
    return bytes.empty() ? file.sync() : file.write_at(offset, as_byte_span(bytes));
  });
}

Status append_frames(Disk& disk, const fs::path& path, const CatalogState& earlier,
                     const CatalogState& state, std::uint64_t& file_bytes) {
  NEARCUT_RETURN_IF_ERROR(encode_log_frames(earlier, state, [&](std::string frame) {
    return append_bytes(disk, path, std::move(frame), file_bytes);
  }));
  return append_bytes(disk, path, "", file_bytes);
}

/// Replaces `path` durably, frame by frame. Returns the size of the file.
Result<std::uint64_t> write_log(Disk& disk, const fs::path& path, const CatalogState& state) {
  const fs::path temporary_path = path.parent_path() / "catalog.tmp";
  std::uint64_t file_bytes = 0;
  const auto rename_file = [=]() -> Status {
    return std::rename(temporary_path.c_str(), path.c_str()) == 0
               ? sync_directory(path.parent_path())
               : make_errno_error("rename", temporary_path);
  };
  const Status status =
      append_bytes(disk, temporary_path, std::string(kSnapshotLogHeader), file_bytes)
          .and_then([&] { return append_frames(disk, temporary_path, {}, state, file_bytes); })
          .and_then([&] { return write_to_attached_disk(disk, rename_file); });
  if (!status) {
    std::ignore = delete_entry(disk, temporary_path);
  }
  return status.map([&] { return file_bytes; });
}

Result<std::string> serialize_state(const CatalogState& state) {
  if (state.get_stored_bytes() < kMinLogBytes) {
    return serialize_catalog_snapshot(state.copy_snapshot());
  }
  std::string contents(kSnapshotLogHeader);
  NEARCUT_RETURN_IF_ERROR(encode_log_frames({}, state, [&](const std::string& frame) {
    contents += frame;
    return Status{};
  }));
  return contents;
}

}  // namespace

CatalogSaver::CatalogSaver(const DiskSet& disks, std::function<CatalogState()> get_state,
                           LabelSource find_label)
    : disks_(disks), get_state_(std::move(get_state)), find_label_(std::move(find_label)) {
  for (const auto& disk : disks.get_disks()) {
    label_writers_.emplace_back(*disk);
  }
}

void CatalogSaver::start() {
  is_running_ = true;
  snapshot_task_.start("catalog-save", kFileCheckInterval, [this](const std::stop_token& token) {
    Status status = maintain_snapshot();
    sleep_unless_stopped(token, kMinSnapshotInterval);
    return status;
  });
  for (LabelWriter& writer : label_writers_) {
    const auto add_label =
        std::bind_front(label_data_directory, writer.disk.get_path(), get_state_().get_label());
    writer.disk.set_attach_hook(add_label);
    // A disk that fails here runs the hook when it is attached, or else the task retries.
    std::ignore = writer.disk.run_request(DiskAccess::sync, add_label);
    writer.task.start("catalog-label", kFileCheckInterval,
                      [this, &writer](const std::stop_token& token) {
                        Status status = maintain_label(writer);
                        sleep_unless_stopped(token, kMinLabelInterval);
                        return status;
                      });
  }
}

void CatalogSaver::stop() {
  if (!std::exchange(is_running_, false)) {
    return;
  }
  snapshot_task_.stop();
  std::ignore = maintain_snapshot();
  for (LabelWriter& writer : label_writers_) {
    writer.task.stop();
    std::ignore = maintain_label(writer);
  }
}

void CatalogSaver::request_save() {
  snapshot_task_.request_run();
  for (LabelWriter& writer : label_writers_) {
    writer.task.request_run();
  }
}

Status CatalogSaver::save_snapshot() {
  const std::lock_guard lock(mutex_);
  const CatalogState state = get_state_();
  if (saved_state_ && saved_state_->get_digest() == state.get_digest()) {
    return {};
  }
  if (!saved_state_ || !append_changes(state)) {
    saved_state_.reset();
    NEARCUT_ASSIGN_OR_RETURN(log_, write_file(kCatalogSnapshotFile, state));
  }
  saved_state_ = state;
  return {};
}

Status CatalogSaver::write_snapshot_file(std::string_view name, const CatalogState& state) {
  const std::lock_guard lock(mutex_);
  return write_file(name, state).map([](const LogFile&) {});
}

Result<CatalogSaver::LogFile> CatalogSaver::write_file(std::string_view name,
                                                       const CatalogState& state) {
  const auto write_contents = [&](const auto& write_path) -> Status {
    NEARCUT_ASSIGN_OR_RETURN(std::string bytes, serialize_state(state));
    const auto contents = std::make_shared<const std::string>(std::move(bytes));
    return write_to_disk_with_space(disks_, [&](Disk& disk) {
      return write_to_attached_disk(disk, [write_path, path = disk.get_path() / name, contents] {
        return write_path(path, *contents);
      });
    });
  };
  LogFile log;
  Status status;
  if (state.get_stored_bytes() < kMinLogBytes) {
    status = write_contents([](const fs::path& path, std::string_view bytes) {
      return write_file_atomically(path, bytes, kOwnerOnlyMode);
    });
  } else {
    status = write_to_disk_with_space(disks_, [&](Disk& disk) {
      return write_log(disk, disk.get_path() / name, state).map([&](std::uint64_t bytes) {
        log = {&disk, bytes, bytes};
      });
    });
  }
  // No file is collected before the catalog is saved, so that must not need free space. A crash
  // during this write leaves a file with a wrong checksum, which counts as absent.
  if (!status && status.error().code == ErrorCode::resource_exhausted) {
    status = write_contents(&overwrite_file);
  }
  return status.map([&] { return log; });
}

/// Requires `mutex_`. Fails if the file must be rewritten instead.
Status CatalogSaver::append_changes(const CatalogState& state) {
  if (log_.disk == nullptr || log_.bytes > 2 * std::max(log_.initial_bytes, kMinLogBytes)) {
    return make_error(ErrorCode::failed_precondition, "the saved catalog is not a short log");
  }
  return append_frames(*log_.disk, log_.disk->get_path() / kCatalogSnapshotFile, *saved_state_,
                       state, log_.bytes);
}

Status CatalogSaver::maintain_snapshot() {
  const std::uint64_t disk_epoch = disks_.get_epoch();
  const bool has_file = std::ranges::any_of(disks_.list_healthy_disks(), [](Disk* disk) {
    return find_file_version(*disk, disk->get_path() / kCatalogSnapshotFile).has_value();
  });
  if (const std::lock_guard lock(mutex_);
      std::exchange(disk_epoch_, disk_epoch) != disk_epoch || !has_file) {
    saved_state_.reset();
  }
  return save_snapshot().map_error([](const Error& error) {
    return Error{error.code, "cannot save the cached catalog: " + error.message};
  });
}

Status CatalogSaver::maintain_label(LabelWriter& writer) {
  Disk& disk = writer.disk;
  const std::optional<CatalogLabel> label = find_label_(disk.get_path());
  if (!label) {
    return {};
  }
  disk.set_attach_hook(std::bind_front(label_data_directory, disk.get_path(), *label));
  const fs::path path = disk.get_path() / kCatalogLabelFile;
  // The disk may have been emptied, or have recovered from a failure.
  if (writer.saved_label == label && find_file_version(disk, path)) {
    return {};
  }
  const Status status =
      write_to_attached_disk(disk, std::bind_front(write_catalog_label, path, *label));
  writer.saved_label = status ? label : std::nullopt;
  return status.map_error([](const Error& error) {
    return Error{error.code, "cannot save the catalog's label: " + error.message};
  });
}

}  // namespace nearcut
