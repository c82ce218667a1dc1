#include "etcd/snapshot.h"

#include "base/file.h"
#include "etcd/checked_file.h"
#include "etcd/snapshot.pb.h"

namespace nearcut {
namespace {

constexpr FileFormat kSnapshotFormat{"nearcut catalog", 1};

}  // namespace

std::string serialize_catalog_snapshot(CatalogSnapshot snapshot) {
  StoredSnapshot stored;
  stored.set_revision(snapshot.revision);
  for (KeyValue& entry : snapshot.entries) {
    StoredSnapshot::Entry& stored_entry = *stored.add_entries();
    stored_entry.set_key(std::move(entry.key));
    stored_entry.set_value(std::move(entry.value));
    stored_entry.set_mod_revision(entry.mod_revision);
    stored_entry.set_lease_id(entry.lease_id);
  }
  return add_file_header(kSnapshotFormat, stored.SerializeAsString());
}

Result<CatalogSnapshot> parse_catalog_snapshot(std::string_view contents, std::string_view source) {
  StoredSnapshot stored;
  NEARCUT_RETURN_IF_ERROR(parse_checked_file(kSnapshotFormat, contents, source, stored));
  CatalogSnapshot snapshot{.revision = stored.revision()};
  for (const StoredSnapshot::Entry& entry : stored.entries()) {
    snapshot.entries.push_back(
        {entry.key(), entry.value(), entry.mod_revision(), entry.lease_id()});
  }
  return snapshot;
}

Status write_catalog_snapshot(const std::filesystem::path& path, CatalogSnapshot snapshot) {
  return write_file_atomically(path, serialize_catalog_snapshot(std::move(snapshot)),
                               kOwnerOnlyMode);
}

Result<CatalogSnapshot> read_catalog_snapshot(const std::filesystem::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string contents, read_file(path));
  return parse_catalog_snapshot(contents, path.string());
}

}  // namespace nearcut
