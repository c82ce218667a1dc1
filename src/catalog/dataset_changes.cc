#include "catalog/dataset_changes.h"

#include <algorithm>

#include "base/text.h"
#include "catalog/data_transactions.h"

namespace nearcut {
namespace {

/// Ends the open attempts in `record`, and returns whether there were any.
Result<bool> abort_attempts(const DataSnapshot& snapshot, std::string_view name, const User& user,
                            DatasetRecord& record) {
  const bool may_abort_all =
      user.has_role(Role::admin) ||
      (record.has_latest() && get_version_owner(record, record.last_version()) == user.name);
  bool has_attempts = false;
  for (const auto& [key, ingest] : snapshot.ingests) {
    if (ingest.version().name() != name || is_ingest_ended(snapshot, ingest)) {
      continue;
    }
    if (!may_abort_all && ingest.user() != user.name) {
      return make_error(ErrorCode::permission_denied,
                        "dataset '{}' has an unfinished ingest of user '{}'; only that user, the "
                        "dataset's owner or an administrator may abort it",
                        name, ingest.user());
    }
    has_attempts = true;
  }
  record.set_abort_count(record.abort_count() + 1);
  return has_attempts;
}

tl::unexpected<Error> make_no_version_error(std::string_view name) {
  return make_error(ErrorCode::not_found, "unknown dataset '{}'; see `nearcut dataset list`", name);
}

Result<const VersionRecord*> find_readable_version(const DataSnapshot& snapshot,
                                                   std::string_view name, std::int64_t version) {
  if (snapshot.get_dataset(name).last_version() == 0) {
    return make_no_version_error(name);
  }
  std::vector<std::string> numbers;
  for (const VersionRecord* record : list_readable_versions(snapshot, name)) {
    if (record->version() == version) {
      return record;
    }
    numbers.push_back(std::to_string(record->version()));
  }
  return make_error(
      ErrorCode::not_found,
      "version {} of dataset '{}' has expired or does not exist; readable versions: {}", version,
      name, numbers.empty() ? "none" : join_names(numbers));
}

}  // namespace

Status check_version_owner(const DataSnapshot& snapshot, const VersionRecord& version,
                           const User& user, std::string_view action) {
  const std::string owner =
      get_version_owner(snapshot.get_dataset(version.name()), version.version());
  if (user.has_role(Role::admin) || (!owner.empty() && owner == user.name)) {
    return {};
  }
  if (owner.empty()) {
    return make_error(ErrorCode::permission_denied,
                      "version {0} of dataset '{1}' has no recorded owner, so only an "
                      "administrator may {2} it, or run `nearcut dataset transfer {1} {3}`",
                      version.version(), version.name(), action, user.name);
  }
  return make_error(ErrorCode::permission_denied,
                    "version {} of dataset '{}' belongs to user '{}'; only its owner or an "
                    "administrator may {} it",
                    version.version(), version.name(), owner, action);
}

std::vector<const VersionRecord*> list_readable_versions(const DataSnapshot& snapshot,
                                                         std::string_view name) {
  std::vector<const VersionRecord*> versions = snapshot.list_versions();
  std::erase_if(versions, [&](const VersionRecord* version) {
    return version->name() != name || is_version_purged(snapshot, *version);
  });
  std::ranges::sort(versions, {}, &VersionRecord::version);
  return versions;
}

std::vector<const VersionRecord*> list_deleted_versions(const DataSnapshot& snapshot,
                                                        std::string_view name, bool is_purge) {
  if (is_purge) {
    return list_readable_versions(snapshot, name);
  }
  const DatasetRecord& record = snapshot.get_dataset(name);
  return record.has_latest() ? std::vector{&record.latest()} : std::vector<const VersionRecord*>{};
}

Result<Transaction> build_deletion_transaction(const DataSnapshot& snapshot, std::string_view name,
                                               bool is_purge, const User& user, std::int64_t now) {
  const auto versions = list_deleted_versions(snapshot, name, is_purge);
  for (const VersionRecord* version : versions) {
    NEARCUT_RETURN_IF_ERROR(
        check_version_owner(snapshot, *version, user, is_purge ? "purge" : "delete"));
  }
  DatasetRecord record = snapshot.get_dataset(name);
  NEARCUT_ASSIGN_OR_RETURN(const bool has_attempts, abort_attempts(snapshot, name, user, record));
  if (versions.empty() && !has_attempts) {
    return make_no_version_error(name);
  }
  if (is_purge) {
    record.set_purged_version(record.last_version());
  }
  record.clear_latest();
  return build_dataset_transaction(snapshot, name, record, {.time = now});
}

Result<Transaction> build_abort_transaction(const DataSnapshot& snapshot, std::string_view name,
                                            const User& user) {
  DatasetRecord record = snapshot.get_dataset(name);
  NEARCUT_ASSIGN_OR_RETURN(const bool has_attempts, abort_attempts(snapshot, name, user, record));
  if (!has_attempts) {
    return make_error(ErrorCode::not_found, "dataset '{}' has no unfinished ingest", name);
  }
  return build_dataset_transaction(snapshot, name, record, {});
}

Result<Transaction> build_restore_transaction(const DataSnapshot& snapshot, std::string_view name,
                                              std::int64_t version, const std::string& generation,
                                              const User& user, std::int64_t now) {
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord* source,
                           find_readable_version(snapshot, name, version));
  NEARCUT_RETURN_IF_ERROR(check_version_owner(snapshot, *source, user, "restore"));
  DatasetRecord record = snapshot.get_dataset(name);
  if (record.has_latest()) {
    NEARCUT_RETURN_IF_ERROR(check_version_owner(snapshot, record.latest(), user, "replace"));
    if (std::ranges::equal(record.latest().blob_ids(), source->blob_ids())) {
      return Transaction{};
    }
  }
  VersionRecord restored = *source;
  restored.set_version(record.last_version() + 1);
  restored.set_generation(generation);
  restored.clear_retirement_time();
  restored.clear_is_extended();
  set_latest_version(record, restored, get_version_owner(record, version), now);
  Transaction transaction = build_dataset_transaction(snapshot, name, record, {.time = now});
  // Rewriting the source fails a concurrent removal, which assumed that no version needs its files.
  const std::string source_key = get_retired_version_key(*source);
  transaction.conditions.push_back(snapshot.require_unchanged(source_key));
  transaction.puts.push_back({source_key, source->SerializeAsString()});
  return transaction;
}

Result<Transaction> build_transfer_transaction(const DataSnapshot& snapshot, std::string_view name,
                                               const std::string& owner) {
  if (list_readable_versions(snapshot, name).empty()) {
    return make_no_version_error(name);
  }
  DatasetRecord record = snapshot.get_dataset(name);
  record.clear_owners();
  record.add_owners()->set_user(owner);
  return build_dataset_transaction(snapshot, name, record, {});
}

bool is_version_purged(const DataSnapshot& snapshot, const VersionRecord& version) {
  return version.version() <= snapshot.get_dataset(version.name()).purged_version();
}

bool is_ingest_ended(const DataSnapshot& snapshot, const IngestRecord& ingest) {
  const DatasetRecord& record = snapshot.get_dataset(ingest.version().name());
  return record.last_version() >= ingest.version().version() ||
         record.abort_count() > ingest.abort_count();
}

}  // namespace nearcut
