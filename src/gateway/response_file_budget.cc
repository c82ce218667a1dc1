#include "gateway/response_file_budget.h"

#include "gateway/file_response.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxDiskBytes = 4 * kGibibyte;
constexpr std::size_t kMaxWaitingCountPerUser = 64;

}  // namespace

ResponseFileBudget::ResponseFileBudget(const std::string& pool_name)
    : pool_name_(pool_name), total_budget_(pool_name, kMaxDiskBytes) {}

Result<DiskReservation> ResponseFileBudget::try_reserve_bytes(std::size_t byte_count,
                                                              const User& user) {
  DiskReservation reservation;
  NEARCUT_ASSIGN_OR_RETURN(reservation.user_share, get_user_budget(user).reserve_bytes(byte_count));
  NEARCUT_ASSIGN_OR_RETURN(reservation.total, total_budget_.reserve_bytes(byte_count));
  return reservation;
}

Result<DiskReservation> ResponseFileBudget::wait_for_bytes(std::size_t byte_count,
                                                           HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const Reservation queue_entry, reserve_queue_entry(exchange));
  NEARCUT_RETURN_IF_ERROR(exchange.release_memory());
  const User& user = exchange.get_user();
  const auto wait_for_budget = [&](MemoryBudget& budget) {
    return budget.wait_for_bytes(byte_count, user.name,
                                 [&] { return check_client_connection(exchange); });
  };
  DiskReservation reservation;
  NEARCUT_ASSIGN_OR_RETURN(reservation.user_share, wait_for_budget(get_user_budget(user)));
  NEARCUT_ASSIGN_OR_RETURN(reservation.total, wait_for_budget(total_budget_));
  return reservation;
}

Result<Reservation> ResponseFileBudget::reserve_queue_entry(HttpExchange& exchange) {
  const std::string& user_name = exchange.get_user().name;
  const std::lock_guard lock(mutex_);
  MemoryBudget& queue =
      queues_by_user_.try_emplace(user_name, pool_name_, kMaxWaitingCountPerUser).first->second;
  if (auto entry = queue.reserve_bytes(1)) {
    return entry;
  }
  exchange.set_header("Retry-After", "5");
  return make_error(ErrorCode::resource_exhausted,
                    "{} requests of user '{}' are waiting for space for {}; retry later",
                    kMaxWaitingCountPerUser, user_name, pool_name_);
}

MemoryBudget& ResponseFileBudget::get_user_budget(const User& user) {
  const std::lock_guard lock(mutex_);
  return budgets_by_user_.try_emplace(user.name, pool_name_, kMaxDiskBytes / 2).first->second;
}

}  // namespace nearcut
