#include "ingest/cell_log.h"

#include <unistd.h>

#include "base/hash.h"
#include "disk/disk_usage.h"
#include "stream/result_buffer.h"

namespace nearcut {
namespace {

/// Most files of this size are deleted before the kernel writes them back.
constexpr std::uint64_t kMaxFileBytes = 32 * kMebibyte;
constexpr std::size_t kFileSuffixBytes = 8;

struct RecordHeader {
  std::uint32_t frame_bytes = 0;
  /// Also covers the file's name, because a power loss can leave the blocks of another file.
  std::uint32_t checksum = 0;
};

std::filesystem::path get_log_directory(const Disk& disk) { return disk.get_path() / "cells"; }

}  // namespace

class CellLog::LogFile {
 public:
  LogFile(Disk& disk, const std::string& name, DiskFile file,
          std::shared_ptr<const std::atomic<bool>> should_keep)
      : disk_(disk),
        path_(get_log_directory(disk) / name),
        name_checksum_(compute_crc32c(as_byte_span(name))),
        file_(std::move(file)),
        should_keep_(std::move(should_keep)) {}
  LogFile(const LogFile&) = delete;
  LogFile& operator=(const LogFile&) = delete;

  ~LogFile() {
    if (!*should_keep_) {
      disk_.post_request(DiskAccess::write, [path = path_] { ::unlink(path.c_str()); });
    }
  }

  [[nodiscard]] Status write_record(std::uint64_t offset, ByteSpan frame) const {
    const RecordHeader header{static_cast<std::uint32_t>(frame.size()),
                              compute_crc32c(frame, name_checksum_)};
    NEARCUT_RETURN_IF_ERROR(file_.write_at(offset, std::as_bytes(std::span(&header, 1))));
    return file_.write_at(offset + sizeof(header), frame);
  }

  [[nodiscard]] Result<Block> read_record(std::uint64_t offset) const {
    RecordHeader header;
    NEARCUT_RETURN_IF_ERROR(file_.read_at(offset, std::as_writable_bytes(std::span(&header, 1))));
    if (header.frame_bytes > 0 && header.frame_bytes <= kMaxFrameBytes) {
      Block frame(header.frame_bytes);
      NEARCUT_RETURN_IF_ERROR(file_.read_at(offset + sizeof(header), frame.get_bytes()));
      if (compute_crc32c(frame.get_bytes(), name_checksum_) == header.checksum) {
        return frame;
      }
    }
    return make_error(ErrorCode::data_loss, "'{}' is corrupt at offset={}", path_, offset);
  }

 private:
  Disk& disk_;
  const std::string path_;
  const std::uint32_t name_checksum_;
  const DiskFile file_;
  const std::shared_ptr<const std::atomic<bool>> should_keep_;
};

Status CellLog::recover_frames(const std::function<void(ByteSpan, Entry)>& visitor) {
  for (Disk* disk : disks_.list_healthy_disks()) {
    const auto recover_file = [&](const std::string& name) -> Status {
      Result<DiskFile> opened = name.starts_with(generation_ + '.')
                                    ? DiskFile::open(*disk, get_log_directory(*disk) / name)
                                    : tl::make_unexpected(Error{});
      if (!opened) {
        return {};
      }
      const auto file =
          std::make_shared<const LogFile>(*disk, name, *std::move(opened), should_keep_files_);
      std::uint64_t offset = 0;
      while (const Result<Block> frame = file->read_record(offset)) {
        visitor(frame->get_bytes(), {file, offset});
        offset += sizeof(RecordHeader) + frame->size();
      }
      return {};
    };
    NEARCUT_RETURN_IF_ERROR(visit_directory(*disk, get_log_directory(*disk), recover_file));
  }
  return {};
}

Result<CellLog::Entry> CellLog::append_frame(ByteSpan frame) {
  if (auto file = last_file_.lock(); file && last_file_bytes_ < kMaxFileBytes) {
    if (Result<Entry> entry = append_to_file(std::move(file), frame)) {
      return entry;
    }
  }
  Entry entry;
  NEARCUT_RETURN_IF_ERROR(write_to_disk_with_space(disks_, [&](Disk& disk) -> Status {
    const std::string name =
        fmt::format("{}.{}", generation_, generate_random_hex(kFileSuffixBytes));
    NEARCUT_ASSIGN_OR_RETURN(DiskFile file, DiskFile::create(disk, get_log_directory(disk) / name));
    last_file_bytes_ = 0;
    NEARCUT_ASSIGN_OR_RETURN(
        entry,
        append_to_file(std::make_shared<LogFile>(disk, name, std::move(file), should_keep_files_),
                       frame));
    return {};
  }));
  return entry;
}

Result<CellLog::Entry> CellLog::append_to_file(std::shared_ptr<const LogFile> file,
                                               ByteSpan frame) {
  // A failed write may still take effect, so nothing may follow it in its file.
  last_file_.reset();
  NEARCUT_RETURN_IF_ERROR(file->write_record(last_file_bytes_, frame));
  last_file_ = file;
  return Entry{
      std::move(file),
      std::exchange(last_file_bytes_, last_file_bytes_ + sizeof(RecordHeader) + frame.size())};
}

Result<Block> CellLog::read_frame(const Entry& entry) {
  return entry.file->read_record(entry.offset);
}

Status CellLog::delete_files(const DiskSet& disks,
                             const std::function<bool(const std::string&)>& is_obsolete) {
  for (Disk* disk : disks.list_healthy_disks()) {
    const std::filesystem::path directory = get_log_directory(*disk);
    NEARCUT_RETURN_IF_ERROR(visit_directory(*disk, directory, [&](const std::string& name) {
      return is_obsolete(name.substr(0, name.find('.'))) ? delete_tree(*disk, directory / name)
                                                         : Status{};
    }));
  }
  return {};
}

}  // namespace nearcut
