#include "catalog/snapshot.h"

#include "base/file.h"
#include "base/hash.h"
#include "catalog/snapshot.pb.h"

namespace nearcut {
namespace {

constexpr int kFormatVersion = 1;

/// The file is this line and a StoredSnapshot.
std::string format_first_line(std::string_view body) {
  return fmt::format("nearcut catalog version={} crc32c={:08x}\n", kFormatVersion,
                     compute_crc32c(as_byte_span(body)));
}

}  // namespace

Status write_catalog_snapshot(const std::filesystem::path& path, CatalogSnapshot snapshot) {
  StoredSnapshot stored;
  stored.set_revision(snapshot.revision);
  for (KeyValue& entry : snapshot.entries) {
    StoredSnapshot::Entry& stored_entry = *stored.add_entries();
    stored_entry.set_key(std::move(entry.key));
    stored_entry.set_value(std::move(entry.value));
    stored_entry.set_mod_revision(entry.mod_revision);
    stored_entry.set_lease_id(entry.lease_id);
  }
  const std::string body = stored.SerializeAsString();
  return write_file_atomically(path, format_first_line(body) + body, kOwnerOnlyMode);
}

Result<CatalogSnapshot> read_catalog_snapshot(const std::filesystem::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string contents, read_file(path));
  const std::string body = contents.substr(contents.find('\n') + 1);
  StoredSnapshot stored;
  if (!contents.starts_with(format_first_line(body)) || !stored.ParseFromString(body)) {
    return make_error(ErrorCode::data_loss,
                      "'{}' is damaged or is not a catalog snapshot of format version {}",
                      path.string(), kFormatVersion);
  }
  CatalogSnapshot snapshot{.revision = stored.revision()};
  for (const StoredSnapshot::Entry& entry : stored.entries()) {
    snapshot.entries.push_back(
        {entry.key(), entry.value(), entry.mod_revision(), entry.lease_id()});
  }
  return snapshot;
}

}  // namespace nearcut
