#include "etcd/snapshot.h"

#include "base/file.h"
#include "etcd/checked_file.h"
#include "etcd/snapshot.pb.h"

namespace nearcut {
namespace {

constexpr FileFormat kSnapshotFormat{"nearcut catalog", 1};

}  // namespace

void store_entry(KeyValue entry, StoredSnapshot& stored) {
  StoredSnapshot::Entry& stored_entry = *stored.add_entries();
  stored_entry.set_key(std::move(entry.key));
  stored_entry.set_value(std::move(entry.value));
  stored_entry.set_mod_revision(entry.mod_revision);
  stored_entry.set_lease_id(entry.lease_id);
}

std::vector<KeyValue> take_stored_entries(StoredSnapshot& stored) {
  std::vector<KeyValue> entries;
  entries.reserve(stored.entries_size());
  for (StoredSnapshot::Entry& entry : *stored.mutable_entries()) {
    entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value()),
                       entry.mod_revision(), entry.lease_id()});
  }
  return entries;
}

std::string serialize_catalog_snapshot(CatalogSnapshot snapshot) {
  StoredSnapshot stored;
  stored.set_revision(snapshot.revision);
  for (KeyValue& entry : snapshot.entries) {
    store_entry(std::move(entry), stored);
  }
  return add_file_header(kSnapshotFormat, stored.SerializeAsString());
}

Result<CatalogSnapshot> parse_catalog_snapshot(std::string_view contents, std::string_view source) {
  StoredSnapshot stored;
  NEARCUT_RETURN_IF_ERROR(parse_checked_file(kSnapshotFormat, contents, source, stored));
  return CatalogSnapshot{stored.revision(), take_stored_entries(stored)};
}

Status write_catalog_snapshot(const std::filesystem::path& path, CatalogSnapshot snapshot) {
  return write_file_atomically(path, serialize_catalog_snapshot(std::move(snapshot)),
                               kOwnerOnlyMode);
}

}  // namespace nearcut
