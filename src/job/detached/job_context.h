#pragma once

#include "catalog/records/detached_jobs.h"
#include "ingest/writable_data_service.h"
#include "job/detached/cell_router.h"
#include "job/job_client.h"
#include "job/job_services.h"

namespace nearcut {

/// The parts of a gateway that its detached jobs share. Thread-safe.
struct DetachedContext {
  DetachedContext(JobServices& services, WritableDataService& data);

  /// Returns the user as the catalog has it now, or ErrorCode::permission_denied if it has been
  /// deleted or revoked, or may no longer read.
  [[nodiscard]] Result<User> find_job_user(const std::string& name,
                                           const std::string& user_id) const;

  JobServices& services;
  NodeContext& node;
  WritableDataService& data;
  SpoolStore spools;
  CellRoutes routes;
};

/// Replaces the HTTP request of a job that has none.
class DetachedClient final : public JobClient {
 public:
  DetachedClient(DetachedContext& context, User user, bool is_new_job = false)
      : context_(context), user_(std::move(user)), is_new_job_(is_new_job) {}

  [[nodiscard]] const User& get_user() const override { return user_; }
  [[nodiscard]] bool is_connected() const override { return true; }
  [[nodiscard]] bool is_new_job() const override { return is_new_job_; }
  [[nodiscard]] bool is_detached() const override { return true; }
  Status reserve_memory(std::size_t byte_count,
                        const std::function<Status()>& check_interruption) override;
  Status release_memory() override;
  Result<Spool> spool_bytes(ByteSpan bytes) override;

 private:
  DetachedContext& context_;
  const User user_;
  const bool is_new_job_;
  Reservation reservation_;
};

}  // namespace nearcut
