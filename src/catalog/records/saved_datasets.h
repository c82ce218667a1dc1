#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/records/data_catalog.h"
#include "net/user.h"

// The rules for datasets that hold the result of a query. No function does I/O.

namespace nearcut {

[[nodiscard]] inline bool is_saved_version(const VersionRecord& version) {
  return version.input_names_size() > 0;
}

/// Returns the name under which `user` saves a result. Without the role `ingest`, it begins with
/// the user's name and a dot.
[[nodiscard]] Result<std::string> resolve_saved_name(const std::string& name, const User& user);

[[nodiscard]] tl::unexpected<Error> make_saved_change_error(std::string_view name);

/// Returns whether the restriction of the dataset itself admits `user`.
[[nodiscard]] bool is_user_allowed(const DatasetRecord& record, const User& user);

/// Like is_user_allowed(), with ErrorCode::permission_denied. It suffices to change a dataset, but
/// not to read it.
[[nodiscard]] Status check_restriction(const DataSnapshot& snapshot, const std::string& name,
                                       const User& user);

/// Returns ErrorCode::permission_denied if dataset `name` is restricted to other users, or if a
/// dataset is from which one of its readable versions was computed.
[[nodiscard]] Status check_dataset_access(const DataSnapshot& snapshot, const std::string& name,
                                          const User& user);

/// Call it before `version` becomes the latest one of `record`. Restricts the dataset to `owner`
/// if `version` is a saved result that replaces none.
void restrict_saved_dataset(const VersionRecord& version, const std::string& owner,
                            DatasetRecord& record);

/// Lets `grantees` read a saved dataset of `user`. Each must be able to read its inputs.
[[nodiscard]] Result<Transaction> build_grant_transaction(const DataSnapshot& snapshot,
                                                          const std::string& name,
                                                          const std::vector<User>& grantees,
                                                          const User& user);

[[nodiscard]] Result<Transaction> build_revocation_transaction(
    const DataSnapshot& snapshot, const std::string& name,
    const std::vector<std::string>& user_names, const User& user);

/// Deletes the dataset whose latest version is `version`. Has no writes if that has been replaced
/// or tagged.
[[nodiscard]] Result<Transaction> build_expiry_transaction(const DataSnapshot& snapshot,
                                                           const VersionRecord& version,
                                                           std::int64_t now);

}  // namespace nearcut
