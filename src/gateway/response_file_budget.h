#pragma once

#include <cstddef>
#include <map>
#include <mutex>
#include <string>

#include "memory/memory_budget.h"
#include "net/http_exchange.h"

namespace nearcut {

/// Holds the same number of bytes in a user's share and in the whole ResponseFileBudget.
struct DiskReservation {
  Reservation user_share;
  Reservation total;

  void shrink_to(std::size_t byte_count) {
    total.shrink_to(byte_count);
    user_share.shrink_to(byte_count);
  }
};

/// Limits the temporary files of responses, which exist until their clients have read them. One
/// user gets at most half of the limit. Thread-safe.
class ResponseFileBudget {
 public:
  explicit ResponseFileBudget(const std::string& pool_name);

  /// Never waits. Returns ErrorCode::resource_exhausted unless `byte_count` bytes are free.
  [[nodiscard]] Result<DiskReservation> try_reserve_bytes(std::size_t byte_count, const User& user);

  /// Releases the memory of `exchange`, and waits until the bytes are free or its client has left.
  /// The caller must hold no other DiskReservation. Returns ErrorCode::resource_exhausted if many
  /// requests of its user are waiting already, because each holds a connection.
  [[nodiscard]] Result<DiskReservation> wait_for_bytes(std::size_t byte_count,
                                                       HttpExchange& exchange);

 private:
  [[nodiscard]] MemoryBudget& get_user_budget(const User& user);
  [[nodiscard]] Result<Reservation> reserve_queue_entry(HttpExchange& exchange);

  const std::string pool_name_;
  MemoryBudget total_budget_;
  std::mutex mutex_;
  std::map<std::string, MemoryBudget> budgets_by_user_;
  /// These count requests instead of bytes.
  std::map<std::string, MemoryBudget> queues_by_user_;
};

}  // namespace nearcut
