#pragma once

#include <functional>

#include "net/spool.h"
#include "net/user.h"

namespace nearcut {

/// The front end for which a job runs: its user, its liveness, and its one reservation in the
/// `request` pool. Only the job's thread calls it.
class JobClient {
 public:
  virtual ~JobClient() = default;

  [[nodiscard]] virtual const User& get_user() const = 0;
  /// Returns false once nobody waits for the result. Never blocks.
  [[nodiscard]] virtual bool is_connected() const = 0;
  /// Returns true if the request's cursor only pins versions, so that the job has never waited and
  /// gets no precedence in the queue.
  [[nodiscard]] virtual bool is_new_job() const { return false; }
  /// Returns true if the result stays in the cluster.
  [[nodiscard]] virtual bool is_detached() const { return false; }

  /// Replaces the reservation. A larger size releases the old one first, and then waits until
  /// `check_interruption` fails. Returns ErrorCode::resource_exhausted if `byte_count` can never
  /// fit.
  [[nodiscard]] virtual Status reserve_memory(
      std::size_t byte_count, const std::function<Status()>& check_interruption) = 0;
  [[nodiscard]] virtual Status release_memory() = 0;
  /// Copies `bytes` that the job must keep while it waits. The spool needs no reservation.
  [[nodiscard]] virtual Result<Spool> spool_bytes(ByteSpan bytes) = 0;
};

[[nodiscard]] inline Status check_connection(const JobClient& client) {
  return client.is_connected() ? Status{} : make_error(ErrorCode::cancelled, "the client has left");
}

}  // namespace nearcut
