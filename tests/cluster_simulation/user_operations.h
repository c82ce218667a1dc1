#pragma once

#include <span>
#include <string>

#include "cluster_simulation/cluster.h"
#include "cluster_simulation/operation.h"

namespace nearcut::cluster_simulation {

struct UserModel {
  std::string name;
  /// The write that set the valid token, or 0 if the user does not exist.
  RegisterModel<WriteId> token;
};

[[nodiscard]] std::span<const WriteOperation<UserModel>> list_user_writes();

/// Sends a request with the current or an earlier token of `user`, and reports a violation unless
/// the model permits its acceptance or refusal. Returns a connection with an accepted token.
[[nodiscard]] Result<Connection> authenticate_user(const Cluster& cluster, const UserModel& user);

}  // namespace nearcut::cluster_simulation
