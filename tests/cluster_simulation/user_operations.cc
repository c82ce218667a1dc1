#include "cluster_simulation/user_operations.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "catalog/records/users.h"
#include "client/catalog_write.h"
#include "cluster_simulation/os/random.h"
#include "cluster_simulation/report.h"

namespace nearcut::cluster_simulation {
namespace {

std::string format_token(const UserModel& user, WriteId write_id) {
  return fmt::format("{}.{}", user.name, write_id);
}

Status write_token(const Connection& connection, UserModel& user, std::string_view method,
                   WriteId write_id) {
  const Json body = {{"token_sha256", hash_token(format_token(user, write_id))}};
  record_log_line(fmt::format("writing token {} to '{}'", write_id, user.name));
  user.token.begin_write(write_id);
  NEARCUT_RETURN_IF_ERROR(write_json(connection, Role::admin, method, "/v1/users/" + user.name,
                                     write_id != 0 ? body : Json()));
  user.token.acknowledge_last_write();
  return {};
}

/// Adds the user if it does not exist.
Status rotate_token(const Connection& connection, UserModel& user, WriteId write_id) {
  const Status status = write_token(connection, user, "PATCH", write_id);
  return !status && status.error().code == ErrorCode::not_found
             ? write_token(connection, user, "PUT", write_id)
             : status;
}

Status remove_user(const Connection& connection, UserModel& user, WriteId) {
  return write_token(connection, user, "DELETE", /*write_id=*/0);
}

constexpr WriteOperation<UserModel> kWrites[] = {{"rotate token", 4, rotate_token},
                                                 {"remove user", 1, remove_user}};

}  // namespace

std::span<const WriteOperation<UserModel>> list_user_writes() { return kWrites; }

Result<Connection> authenticate_user(const Cluster& cluster, const UserModel& user) {
  const std::size_t index = user.token.get_acknowledged_index();
  const auto candidates = user.token.list_permitted_values(std::max<std::size_t>(index, 1) - 1);
  const WriteId token = draw_element(candidates);
  const Connection connection = cluster.connect_client(format_token(user, token));
  const Result<Json> response = connection.request_json("GET", "/v1/datasets");
  const auto permitted_tokens = user.token.list_permitted_values(index);
  const auto valid_count = token != 0 ? std::ranges::count(permitted_tokens, token) : 0;
  const bool is_refused = !response && response.error().code == ErrorCode::unauthenticated;
  if ((response && valid_count == 0) ||
      (is_refused && valid_count == std::ssize(permitted_tokens))) {
    report_violation("stale read",
                     fmt::format("token {} was {}, but the valid token is one of {}", token,
                                 is_refused ? "refused" : "accepted", permitted_tokens));
  }
  NEARCUT_RETURN_IF_ERROR(response);
  return connection;
}

}  // namespace nearcut::cluster_simulation
