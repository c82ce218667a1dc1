#include "filters/sandbox/process_pool.h"

#include <algorithm>

#include "base/blocking_scope.h"

namespace nearcut::sandbox {

Result<PooledProcess> ProcessPool::acquire_process(const std::shared_ptr<const Program>& program,
                                                   std::size_t value_count, bool is_reserved) {
  PooledProcess pooled = take_idle_process(*program, value_count);
  if (pooled.process) {
    if (is_reserved) {
      pooled.reservation.shrink_to(pooled.process->get_values().subspan(value_count).size_bytes());
    }
    return pooled;
  }
  const BlockingScope blocking;
  pooled.program = program;
  if (!is_reserved) {
    NEARCUT_ASSIGN_OR_RETURN(pooled.reservation, reserve_memory(*program, value_count));
  }
  NEARCUT_ASSIGN_OR_RETURN(const std::string code, program->load_code());
  NEARCUT_ASSIGN_OR_RETURN(pooled.process, Process::start(program->options, code, value_count));
  return pooled;
}

void ProcessPool::release_process(PooledProcess pooled) {
  if (!pooled.process || !pooled.process->is_running()) {
    return;
  }
  pooled.reservation = {};
  const std::size_t byte_count =
      pooled.program->options.get_total_bytes(pooled.process->get_values().size());
  const std::scoped_lock lock(mutex_);
  if (budget_.get_available_bytes() < budget_.get_limit_bytes() / 3 + byte_count) {
    return;
  }
  if (auto reservation = budget_.reserve_bytes(byte_count)) {
    pooled.reservation = *std::move(reservation);
    pooled.release_time = std::chrono::steady_clock::now();
    idle_processes_.push_front(std::move(pooled));
  }
}

void ProcessPool::end_idle_processes(std::chrono::milliseconds min_idle_time) {
  const auto cutoff_time = std::chrono::steady_clock::now() - min_idle_time;
  std::list<PooledProcess> expired;  // Destroyed after the lock is released.
  const std::scoped_lock lock(mutex_);
  while (!idle_processes_.empty() && idle_processes_.back().release_time <= cutoff_time) {
    expired.splice(expired.end(), idle_processes_, std::prev(idle_processes_.end()));
  }
}

PooledProcess ProcessPool::take_idle_process(const Program& program, std::size_t value_count) {
  const std::scoped_lock lock(mutex_);
  const auto match = std::ranges::find_if(idle_processes_, [&](const PooledProcess& idle) {
    return idle.program.get() == &program && idle.process->get_values().size() >= value_count;
  });
  if (match == idle_processes_.end()) {
    return {};
  }
  PooledProcess pooled = std::move(*match);
  idle_processes_.erase(match);
  return pooled;
}

Result<Reservation> ProcessPool::reserve_memory(const Program& program, std::size_t value_count) {
  constexpr std::chrono::seconds kMemoryTimeout{30};
  const std::size_t byte_count = program.options.get_total_bytes(value_count);
  if (budget_.get_available_bytes() < byte_count) {
    end_idle_processes({});
  }
  return budget_.reserve_bytes(byte_count, kMemoryTimeout).map_error([&](const Error& error) {
    return Error{ErrorCode::filter_failed, fmt::format("filter '{}' cannot start: {}",
                                                       program.options.filter_name, error.message)};
  });
}

}  // namespace nearcut::sandbox
