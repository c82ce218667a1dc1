#include "catalog/etcd_log.h"

#include <fstream>
#include <set>

#include "base/hash.h"
#include "catalog/catalog_label.h"
#include "catalog/etcd_log.pb.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMaxRecordBytes = 10 * kMebibyte;
constexpr std::size_t kMaxWriteIdCount = 1024;
/// The last file has no entry yet just after etcd has created it.
constexpr std::size_t kScannedFileCount = 2;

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

}  // namespace

EtcdLog read_etcd_log(const fs::path& data_directory) {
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
  EtcdLog log;
  for (const fs::path& path : paths) {
    std::ifstream stream(path, std::ios::binary);
    std::uint32_t checksum = 0;
    for (EtcdLogRecord record; read_record(stream, record); checksum = record.checksum()) {
      if (record.type() != EtcdLogRecord::CHECKSUM &&
          record.checksum() != compute_crc32c(as_byte_span(record.payload()), checksum)) {
        return log;
      }
      apply_record(record, log);
    }
  }
  return log;
}

}  // namespace nearcut
