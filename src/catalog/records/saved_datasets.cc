#include "catalog/records/saved_datasets.h"

#include <algorithm>

#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_changes.h"
#include "catalog/records/dataset_validation.h"

namespace nearcut {
namespace {

Status check_input_access(const DataSnapshot& snapshot, const std::string& name, const User& user) {
  if (!snapshot.get_dataset(name).has_saved_versions() || user.has_role(Role::admin)) {
    return {};
  }
  for (const VersionRecord* version : list_readable_versions(snapshot, name)) {
    for (const std::string& input_name : version->input_names()) {
      if (input_name != name && !is_user_allowed(snapshot.get_dataset(input_name), user)) {
        return make_error(ErrorCode::permission_denied,
                          "version {} of dataset '{}' was computed from dataset '{}', which is "
                          "restricted, and user '{}' has no access to it",
                          version->version(), name, input_name, user.name);
      }
    }
  }
  return {};
}

/// Returns the record of a saved dataset whose access list `user` may change.
Result<DatasetRecord> find_shared_record(const DataSnapshot& snapshot, const std::string& name,
                                         const User& user) {
  DatasetRecord record = snapshot.get_dataset(name);
  if (record.last_version() == 0) {
    return make_error(ErrorCode::not_found, "unknown dataset '{}'; see `nearcut dataset list`",
                      name);
  }
  if (!record.has_saved_versions()) {
    return make_error(ErrorCode::invalid_argument,
                      "dataset '{}' is no saved result; an administrator sets its users with "
                      "`nearcut dataset restrict`",
                      name);
  }
  // The list of a deleted dataset still decides who may read the results that were computed from
  // it.
  VersionRecord last;
  last.set_name(name);
  last.set_version(record.last_version());
  NEARCUT_RETURN_IF_ERROR(check_version_owner(snapshot, last, user, "grant or revoke access to"));
  return record;
}

}  // namespace

Result<std::string> resolve_saved_name(const std::string& name, const User& user) {
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(name));
  const std::string prefix = user.name + ".";
  std::string full_name =
      user.has_role(Role::ingest) || name.starts_with(prefix) ? name : prefix + name;
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(full_name));
  return full_name;
}

tl::unexpected<Error> make_saved_change_error(std::string_view name) {
  return make_error(ErrorCode::invalid_argument,
                    "dataset '{0}' is a saved result, whose steps follow from its query; change "
                    "its inputs, and run `nearcut dataset refresh {0}`",
                    name);
}

bool is_user_allowed(const DatasetRecord& record, const User& user) {
  return record.allowed_users().empty() || user.has_role(Role::admin) ||
         std::ranges::count(record.allowed_users(), user.name) > 0;
}

Status check_restriction(const DataSnapshot& snapshot, const std::string& name, const User& user) {
  if (is_user_allowed(snapshot.get_dataset(name), user)) {
    return {};
  }
  return make_error(ErrorCode::permission_denied,
                    "dataset '{}' is restricted, and user '{}' has no access to it", name,
                    user.name);
}

Status check_dataset_access(const DataSnapshot& snapshot, const std::string& name,
                            const User& user) {
  NEARCUT_RETURN_IF_ERROR(check_restriction(snapshot, name, user));
  return check_input_access(snapshot, name, user);
}

void restrict_saved_dataset(const VersionRecord& version, const std::string& owner,
                            DatasetRecord& record) {
  if (is_saved_version(version) && !is_saved_version(record.latest())) {
    record.set_has_saved_versions(true);
    record.clear_allowed_users();
    record.add_allowed_users(owner);
  }
}

Result<Transaction> build_grant_transaction(const DataSnapshot& snapshot, const std::string& name,
                                            const std::vector<User>& grantees, const User& user) {
  NEARCUT_ASSIGN_OR_RETURN(DatasetRecord record, find_shared_record(snapshot, name, user));
  for (const User& grantee : grantees) {
    NEARCUT_RETURN_IF_ERROR(check_input_access(snapshot, name, grantee));
    if (!is_user_allowed(record, {.name = grantee.name})) {
      record.add_allowed_users(grantee.name);
    }
  }
  return build_dataset_transaction(snapshot, name, record, {});
}

Result<Transaction> build_revocation_transaction(const DataSnapshot& snapshot,
                                                 const std::string& name,
                                                 const std::vector<std::string>& user_names,
                                                 const User& user) {
  NEARCUT_ASSIGN_OR_RETURN(DatasetRecord record, find_shared_record(snapshot, name, user));
  const std::string owner = get_version_owner(record, record.last_version());
  if (std::ranges::count(user_names, owner) > 0) {
    return make_error(ErrorCode::invalid_argument,
                      "user '{}' owns dataset '{}', and cannot lose access to it", owner, name);
  }
  auto& allowed_users = *record.mutable_allowed_users();
  if (allowed_users.empty()) {
    return make_error(ErrorCode::failed_precondition,
                      "an administrator has opened dataset '{}' to all users, and can undo that "
                      "with `nearcut dataset restrict`",
                      name);
  }
  const auto is_revoked = [&](const std::string& allowed_name) {
    return std::ranges::count(user_names, allowed_name) > 0;
  };
  allowed_users.erase(std::remove_if(allowed_users.begin(), allowed_users.end(), is_revoked),
                      allowed_users.end());
  // An empty list would admit everyone.
  if (allowed_users.empty()) {
    record.add_allowed_users(owner);
  }
  return build_dataset_transaction(snapshot, name, record, {});
}

Result<Transaction> build_expiry_transaction(const DataSnapshot& snapshot,
                                             const VersionRecord& version, std::int64_t now) {
  const VersionRecord& latest = snapshot.get_dataset(version.name()).latest();
  if (latest.generation() != version.generation() || !latest.tags().empty()) {
    return Transaction{};
  }
  return build_deletion_transaction(snapshot, version.name(), /*is_purge=*/false,
                                    {.roles = {Role::admin}}, now);
}

}  // namespace nearcut
