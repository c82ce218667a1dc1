#include "catalog/records/user_rights.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "catalog/records/data_catalog.h"
#include "catalog/records/users.h"

namespace nearcut {
namespace {

/// Returns whether `record` changed. Root replaces the last user, as an empty list admits everyone.
bool remove_allowed_user(const std::string& name, DatasetRecord& record) {
  auto& allowed_users = *record.mutable_allowed_users();
  const auto removed = std::remove(allowed_users.begin(), allowed_users.end(), name);
  const bool has_changed = removed != allowed_users.end();
  allowed_users.erase(removed, allowed_users.end());
  if (has_changed && allowed_users.empty()) {
    record.add_allowed_users(std::string(kRootUserName));
  }
  return has_changed;
}

/// Returns whether `record` changed.
bool replace_owner_with_root(const std::string& name, DatasetRecord& record) {
  bool has_changed = false;
  for (DatasetRecord::Ownership& ownership : *record.mutable_owners()) {
    if (ownership.user() == name) {
      ownership.set_user(std::string(kRootUserName));
      has_changed = true;
    }
  }
  return has_changed;
}

}  // namespace

std::string get_filter_owner(const Json& first_version) {
  return first_version.value("owner", first_version.value("user", ""));
}

std::vector<KeyValue> plan_rights_removal(const CatalogCache& catalog, const std::string& name,
                                          bool should_remove_access) {
  std::vector<KeyValue> changes;
  // Ingests precede datasets, because a concurrent commit moves the name from one to the other.
  for (const CatalogCache::Entry& entry : catalog.list_entries(get_ingest_key(""))) {
    if (IngestRecord record; record.ParseFromString(entry->value) && record.user() == name) {
      record.set_user(std::string(kRootUserName));
      changes.push_back({entry->key, record.SerializeAsString(), entry->mod_revision});
    }
  }
  catalog.get_state().visit_entries({get_dataset_key("")}, [&](const CatalogCache::Entry& entry) {
    if (DatasetRecord record; record.ParseFromString(entry->value)) {
      const bool had_access = should_remove_access && remove_allowed_user(name, record);
      if (replace_owner_with_root(name, record) || had_access) {
        changes.push_back({entry->key, record.SerializeAsString(), entry->mod_revision});
      }
    }
    return true;
  });
  for (const CatalogCache::Entry& entry : catalog.list_entries(kFiltersPrefix)) {
    if (Result<Json> record = parse_json(entry->value, entry->key);
        record && record->value("version", 0) == 1 && get_filter_owner(*record) == name) {
      (*record)["owner"] = kRootUserName;
      changes.push_back({entry->key, format_json(*record), entry->mod_revision});
    }
  }
  return changes;
}

}  // namespace nearcut
