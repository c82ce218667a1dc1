#include "catalog/records/dataset_changes.h"

#include <algorithm>

#include "base/text.h"
#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_versions.h"
#include "catalog/records/detached_jobs.h"
#include "catalog/records/suffix_records.h"
#include "catalog/replication/backup.h"
#include "grid/tag_name.h"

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

Result<ReadableVersion> find_version(const DataSnapshot& snapshot, std::string_view name,
                                     std::int64_t version) {
  if (snapshot.get_dataset(name).last_version() == 0) {
    return make_no_version_error(name);
  }
  return find_readable_version(snapshot, name, version);
}

/// Writing a record, even unchanged, fails a concurrent removal, which assumed that no other
/// version needs its files.
void write_retired_version(const DataSnapshot& snapshot, const VersionRecord& version,
                           Transaction& transaction) {
  const std::string key = get_retired_version_key(version);
  transaction.conditions.push_back(snapshot.require_unchanged(key));
  transaction.puts.push_back({key, version.SerializeAsString()});
}

/// Stores `version.record`, which may have had no record of its own.
Transaction build_version_transaction(const DataSnapshot& snapshot,
                                      const ReadableVersion& version) {
  const auto& [changed, stored] = version;
  DatasetRecord record = snapshot.get_dataset(changed.name());
  const std::int64_t latest_version = record.latest().version();
  if (changed.version() == latest_version) {
    *record.mutable_latest() = changed;
  }
  Transaction transaction = build_dataset_transaction(snapshot, changed.name(), record, {});
  if (changed.version() != latest_version) {
    write_retired_version(snapshot, changed, transaction);
  }
  if (stored->version() != latest_version && stored->version() != changed.version()) {
    write_retired_version(snapshot, *stored, transaction);
  }
  return transaction;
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
  std::vector<const VersionRecord*> versions = snapshot.list_versions(name);
  std::erase_if(versions, [&](const VersionRecord* version) {
    return is_version_purged(snapshot, *version);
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
  NEARCUT_ASSIGN_OR_RETURN(const ReadableVersion found, find_version(snapshot, name, version));
  const ReadableVersion readable = select_intact_version(snapshot, found);
  const VersionRecord* source = &readable.record;
  NEARCUT_RETURN_IF_ERROR(check_version_owner(snapshot, *source, user, "restore"));
  DatasetRecord record = snapshot.get_dataset(name);
  if (record.has_latest()) {
    NEARCUT_RETURN_IF_ERROR(check_version_owner(snapshot, record.latest(), user, "replace"));
    if (std::ranges::equal(record.latest().blob_ids(), source->blob_ids()) &&
        std::ranges::equal(record.latest().shape(), source->shape())) {
      // Like a new version, this ends the open attempts, so that no late commit undoes it.
      NEARCUT_ASSIGN_OR_RETURN(const bool has_attempts,
                               abort_attempts(snapshot, name, user, record));
      return has_attempts ? build_dataset_transaction(snapshot, name, record, {}) : Transaction{};
    }
  }
  VersionRecord restored = *source;
  restored.set_version(record.last_version() + 1);
  restored.set_generation(generation);
  restored.clear_retirement_time();
  restored.clear_is_extended();
  restored.clear_appends();
  restored.clear_retained_versions();
  restored.clear_tags();
  set_latest_version(record, restored, get_version_owner(record, version), now);
  Transaction transaction = build_dataset_transaction(snapshot, name, record, {.time = now});
  if (readable.stored_record != &snapshot.get_dataset(name).latest()) {
    write_retired_version(snapshot, *readable.stored_record, transaction);
  }
  return transaction;
}

Result<Transaction> build_tag_transaction(const DataSnapshot& snapshot, std::string_view name,
                                          std::int64_t version, const std::string& tag) {
  NEARCUT_RETURN_IF_ERROR(check_portable_name(tag, "tag"));
  if (!is_tag_name(tag)) {
    return make_error(
        ErrorCode::invalid_argument,
        "invalid tag '{0}': it needs a letter to differ from a version number, as in 'v{0}'", tag);
  }
  NEARCUT_ASSIGN_OR_RETURN(ReadableVersion readable, find_version(snapshot, name, version));
  if (const auto tagged_version = find_tagged_version(snapshot, name, tag)) {
    if (*tagged_version == version) {
      return Transaction{};
    }
    return make_error(ErrorCode::already_exists,
                      "tag '{0}' already names version {1} of dataset '{2}'; choose another name, "
                      "or run `nearcut dataset untag {2} {0}` first",
                      tag, *tagged_version, name);
  }
  // A record with the tag of a catalog restore stays, because a discarded write may need its files.
  if (!may_lack_tail_shards(readable.record)) {
    readable = select_intact_version(snapshot, readable);
  }
  readable.record.add_tags(tag);
  return build_version_transaction(snapshot, readable);
}

Result<Transaction> build_untag_transaction(const DataSnapshot& snapshot, std::string_view name,
                                            const std::string& tag, const User& user,
                                            std::int64_t now) {
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t version, find_tagged_version(snapshot, name, tag));
  NEARCUT_ASSIGN_OR_RETURN(ReadableVersion readable, find_version(snapshot, name, version));
  NEARCUT_RETURN_IF_ERROR(check_version_owner(snapshot, readable.record, user, "untag"));
  auto tags = readable.record.tags();
  const std::vector<std::string> names(tags.begin(), tags.end());
  tags.DeleteSubrange(static_cast<int>(*find_name(names, tag)), 1);
  // The files of a version that a catalog restore has tagged may have been deleted before.
  const bool uses_successor =
      select_intact_version(snapshot, readable).stored_record != readable.stored_record;
  if (tag == format_restore_tag(version)) {
    if (uses_successor && !tags.empty()) {
      return make_error(ErrorCode::failed_precondition,
                        "tag '{0}' needs tag '{1}', because the restored catalog does not show "
                        "whether version {2} or its successor has the last steps; untag '{0}' "
                        "first only if the version may expire at once",
                        tags[0], tag, version);
    }
  } else if (!uses_successor) {
    readable.record.set_retirement_time(now);
    readable.record.clear_is_extended();
  }
  *readable.record.mutable_tags() = std::move(tags);
  return build_version_transaction(snapshot, readable);
}

Result<Transaction> build_transfer_transaction(const DataSnapshot& snapshot, std::string_view name,
                                               const std::string& owner) {
  if (list_readable_versions(snapshot, name).empty()) {
    return make_no_version_error(name);
  }
  DatasetRecord record = snapshot.get_dataset(name);
  if (auto& users = *record.mutable_allowed_users();
      record.has_saved_versions() && !users.empty()) {
    const std::string former_owner = get_version_owner(record, record.last_version());
    const auto is_owner = [&](const auto& user) { return user == owner || user == former_owner; };
    users.erase(std::remove_if(users.begin(), users.end(), is_owner), users.end());
    record.add_allowed_users(owner);
  }
  record.clear_owners();
  record.add_owners()->set_user(owner);
  return build_dataset_transaction(snapshot, name, record, {});
}

bool is_version_purged(const DataSnapshot& snapshot, const VersionRecord& version) {
  // A suffix record has a negated number.
  return std::abs(version.version()) <= snapshot.get_dataset(version.name()).purged_version();
}

bool is_ingest_ended(const DataSnapshot& snapshot, const IngestRecord& ingest) {
  const DatasetRecord& record = snapshot.get_dataset(ingest.version().name());
  // A snapshot that lacks the attempt may also precede the submission of its job.
  const bool has_job_ended = !ingest.job_id().empty() &&
                             !find_active_job(snapshot, ingest.job_id()) &&
                             snapshot.find_ingest(ingest.version().generation());
  return record.last_version() >= ingest.version().version() ||
         record.abort_count() > ingest.abort_count() || has_job_ended;
}

}  // namespace nearcut
