#include "etcd/etcd_log.h"

#include <fcntl.h>

#include <fstream>
#include <functional>
#include <optional>
#include <set>

#include "base/file.h"
#include "base/hash.h"
#include "etcd/catalog_label.h"
#include "etcd/etcd_log.pb.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMaxRecordBytes = 10 * kMebibyte;
constexpr std::size_t kMaxWriteIdCount = 1024;
/// The last file has no entry yet just after etcd has created it.
constexpr std::size_t kScannedFileCount = 2;
constexpr std::streamoff kSectorBytes = 512;

/// A record follows its size, which takes the low 56 of 64 bits, and is padded to 8 bytes.
bool read_record(std::istream& stream, EtcdLogRecord& record) {
  std::uint64_t header = 0;
  stream.read(reinterpret_cast<char*>(&header), sizeof(header));
  const std::uint64_t size = header << 8 >> 8;
  if (!stream || size == 0 || size > kMaxRecordBytes) {
    return false;
  }
  std::string bytes((size + 7) / 8 * 8, '\0');
  return stream.read(bytes.data(), std::ssize(bytes)) &&
         record.ParseFromArray(bytes.data(), static_cast<int>(size));
}

/// If there is padding, the high byte of the header holds 0x80 and its length.
std::string format_record(const EtcdLogRecord& record) {
  const std::string bytes = record.SerializeAsString();
  const std::uint64_t padding = (8 - bytes.size() % 8) % 8;
  const std::uint64_t header = bytes.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + bytes +
         std::string(padding, '\0');
}

/// In an encoded put, the key is followed by the value's tag, its size and the value.
std::string find_write_id(const std::string& request) {
  const std::string marker = fmt::format("{}\x12", kCatalogHeadKey);
  const std::size_t offset = request.rfind(marker);
  if (offset == std::string::npos || offset + marker.size() == request.size()) {
    return "";
  }
  const std::size_t size_offset = offset + marker.size();
  return request.substr(size_offset + 1, static_cast<unsigned char>(request[size_offset]));
}

void apply_record(const EtcdLogRecord& record, EtcdLog& log) {
  EtcdLogRecord::Metadata metadata;
  EtcdLogRecord::Snapshot snapshot;
  EtcdLogRecord::Entry entry;
  const auto parse_payload = [&](EtcdLogRecord::Type type, auto& message) {
    return record.type() == type && message.ParseFromString(record.payload());
  };
  if (parse_payload(EtcdLogRecord::METADATA, metadata)) {
    log.cluster_id = metadata.cluster_id();
    log.member_id = metadata.member_id();
  } else if (parse_payload(EtcdLogRecord::SNAPSHOT, snapshot)) {
    log.position = std::max(log.position, {snapshot.term(), snapshot.index()});
  } else if (parse_payload(EtcdLogRecord::ENTRY, entry)) {
    // An entry replaces all earlier records from its index on.
    log.position = {entry.term(), entry.index()};
    if (std::string write_id = find_write_id(entry.request()); !write_id.empty()) {
      log.write_ids.push_back(std::move(write_id));
    }
    if (log.write_ids.size() > kMaxWriteIdCount) {
      log.write_ids.pop_front();
    }
  }
}

struct LogEnd {
  fs::path path;
  std::streamoff offset = 0;
  std::uint32_t checksum = 0;
};

/// Returns whether etcd ends the log at `offset`, where no valid record begins: the file or its
/// written part ends there, or a record of the last file has a sector that was not written.
bool is_log_end(std::istream& stream, std::streamoff offset, bool is_last_file) {
  std::uint64_t header = 0;
  stream.clear();
  stream.seekg(offset).read(reinterpret_cast<char*>(&header), sizeof(header));
  offset += sizeof(header);
  for (const auto end_offset = offset + static_cast<std::streamoff>(header << 8 >> 8);
       is_last_file && offset < end_offset;) {
    std::string bytes(std::min(kSectorBytes - offset % kSectorBytes, end_offset - offset), '\0');
    if (!stream.read(bytes.data(), std::ssize(bytes)) ||
        bytes.find_first_not_of('\0') == std::string::npos) {
      return true;
    }
    offset += std::ssize(bytes);
  }
  return header == 0;
}

/// Returns nothing if it stops at a record that makes etcd refuse the log.
std::optional<LogEnd> visit_records(const fs::path& data_directory,
                                    const std::function<void(const EtcdLogRecord&)>& visit) {
  std::set<fs::path> paths;
  std::error_code error;
  for (const auto& file : fs::directory_iterator(data_directory / "member" / "wal", error)) {
    if (file.path().extension() == ".wal") {
      paths.insert(file.path());
    }
    if (paths.size() > kScannedFileCount) {
      paths.erase(paths.begin());
    }
  }
  std::optional<LogEnd> end;
  for (const fs::path& path : paths) {
    std::ifstream stream(path, std::ios::binary);
    end = LogEnd{path};
    for (EtcdLogRecord record; read_record(stream, record);) {
      if (record.type() != EtcdLogRecord::CHECKSUM &&
          record.checksum() != compute_crc32c(as_byte_span(record.payload()), end->checksum)) {
        break;
      }
      visit(record);
      end->offset = stream.tellg();
      end->checksum = record.checksum();
    }
    if (!is_log_end(stream, end->offset, /*is_last_file=*/path == *paths.rbegin())) {
      return std::nullopt;
    }
  }
  return end;
}

}  // namespace

EtcdLog read_etcd_log(const fs::path& data_directory) {
  EtcdLog log;
  visit_records(data_directory, [&](const EtcdLogRecord& record) { apply_record(record, log); });
  return log;
}

Status raise_etcd_term(const fs::path& data_directory, std::uint64_t term) {
  EtcdLogRecord record;
  const std::optional<LogEnd> end = visit_records(data_directory, [&](const EtcdLogRecord& next) {
    if (next.type() == EtcdLogRecord::STATE) {
      record = next;
    }
  });
  EtcdLogRecord::State state;
  if (!end || record.payload().empty() || !state.ParseFromString(record.payload()) ||
      state.term() >= term) {
    return {};
  }
  state.set_term(term);
  state.clear_voted_member_id();
  record.set_payload(state.SerializeAsString());
  record.set_checksum(compute_crc32c(as_byte_span(record.payload()), end->checksum));
  const std::string bytes = format_record(record) + std::string(sizeof(std::uint64_t), '\0');
  NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(end->path, O_WRONLY));
  NEARCUT_RETURN_IF_ERROR(file.write_at(end->offset, as_byte_span(bytes)));
  return file.sync();
}

Status create_etcd_log(const fs::path& data_directory, std::uint64_t cluster_id,
                       std::uint64_t member_id, std::uint64_t term) {
  EtcdLogRecord::Metadata metadata;
  metadata.set_cluster_id(cluster_id);
  metadata.set_member_id(member_id);
  EtcdLogRecord::State state;
  state.set_term(term);
  const std::pair<EtcdLogRecord::Type, std::string> payloads[] = {
      {EtcdLogRecord::CHECKSUM, ""},
      {EtcdLogRecord::METADATA, metadata.SerializeAsString()},
      {EtcdLogRecord::SNAPSHOT, ""},
      {EtcdLogRecord::STATE, state.SerializeAsString()}};
  std::string bytes;
  EtcdLogRecord record;
  for (const auto& [type, payload] : payloads) {
    record.set_type(type);
    record.set_payload(payload);
    record.set_checksum(compute_crc32c(as_byte_span(payload), record.checksum()));
    bytes += format_record(record);
  }
  const fs::path directory = data_directory / "member" / "wal";
  NEARCUT_RETURN_IF_ERROR(create_private_directories(directory));
  return write_file_atomically(directory / fmt::format("{0:016x}-{0:016x}.wal", 0), bytes,
                               kOwnerOnlyMode);
}

}  // namespace nearcut
