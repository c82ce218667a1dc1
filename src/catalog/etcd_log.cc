#include "catalog/etcd_log.h"

#include <fcntl.h>

#include <fstream>
#include <functional>
#include <optional>
#include <set>

#include "base/file.h"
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

/// Returns nothing if it stops at a damaged record.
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
        return std::nullopt;
      }
      visit(record);
      end->offset = stream.tellg();
      end->checksum = record.checksum();
    }
    // An intact file ends here, or continues with preallocated zeros.
    std::uint64_t header = 0;
    stream.clear();
    stream.seekg(end->offset).read(reinterpret_cast<char*>(&header), sizeof(header));
    if (header != 0) {
      end.reset();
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

}  // namespace nearcut
