#include "filters/sandbox/process_pool.h"

#include <algorithm>

#include "base/blocking_scope.h"

namespace nearcut::sandbox {

Result<PooledProcess> ProcessPool::acquire_process(const std::shared_ptr<const Program>& program,
                                                   std::size_t value_count, bool is_reserved) {
  PooledProcess pooled = take_idle_process(*program, value_count);
  std::shared_ptr<const CodeFile> code;
  if (!pooled.process) {
    NEARCUT_ASSIGN_OR_RETURN(code, load_code_file(*program));
    // Other tasks have run while this one waited for its code and for the CPU.
    pooled = take_idle_process(*program, value_count);
  }
  if (pooled.process) {
    if (is_reserved) {
      pooled.reservation.shrink_to(pooled.process->get_values().subspan(value_count).size_bytes());
    }
    return pooled;
  }
  pooled.program = program;
  const std::size_t byte_count = program->options.get_total_bytes(value_count);
  // The new process would displace this one at the latest when it becomes idle.
  PooledProcess replaced =
      budget_.get_available_bytes() < byte_count ? take_oldest_idle_process() : PooledProcess();
  if (!is_reserved && replaced.reservation.get_bytes() >= byte_count) {
    pooled.reservation = std::move(replaced.reservation);
  } else if (!is_reserved) {
    replaced.process = nullptr;
    replaced.reservation = {};
    NEARCUT_ASSIGN_OR_RETURN(pooled.reservation,
                             reserve_memory(program->options.filter_name, byte_count));
  }
  // The start uses the caller's CPU permit. Releasing it would let every queued task start a
  // process.
  NEARCUT_ASSIGN_OR_RETURN(pooled.process, Process::start(program->options, code, value_count,
                                                          std::move(replaced.process)));
  return pooled;
}

void ProcessPool::release_process(PooledProcess pooled) {
  if (!pooled.process || !pooled.process->is_running()) {
    return;
  }
  pooled.reservation = {};
  const std::size_t byte_count =
      pooled.program->options.get_total_bytes(pooled.process->get_values().size());
  do {
    const std::scoped_lock lock(mutex_);
    if (auto reservation = budget_.reserve_bytes(byte_count)) {
      pooled.reservation = *std::move(reservation);
      pooled.release_time = std::chrono::steady_clock::now();
      idle_processes_.push_front(std::move(pooled));
      return;
    }
  } while (byte_count <= budget_.get_limit_bytes() && take_oldest_idle_process().process);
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

PooledProcess ProcessPool::take_oldest_idle_process() {
  const std::scoped_lock lock(mutex_);
  if (idle_processes_.empty()) {
    return {};
  }
  PooledProcess pooled = std::move(idle_processes_.back());
  idle_processes_.pop_back();
  return pooled;
}

std::shared_ptr<const CodeFile> ProcessPool::find_code_file(const Program& program) {
  const std::scoped_lock lock(mutex_);
  return code_files_by_hash_[program.code_sha256].lock();
}

Result<std::shared_ptr<const CodeFile>> ProcessPool::load_code_file(const Program& program) {
  if (auto file = find_code_file(program)) {
    return file;
  }
  const auto create_file = [&]() -> Result<std::shared_ptr<const CodeFile>> {
    if (auto file = find_code_file(program)) {
      return file;
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto file, program.load_code().and_then(CodeFile::create));
    const std::scoped_lock lock(mutex_);
    std::erase_if(code_files_by_hash_, [](const auto& entry) { return entry.second.expired(); });
    code_files_by_hash_[program.code_sha256] = file;
    return file;
  };
  const BlockingScope blocking;
  return running_loads_.run_or_join(program.code_sha256, create_file);
}

Result<Reservation> ProcessPool::reserve_memory(std::string_view filter_name,
                                                std::size_t byte_count) {
  const BlockingScope blocking;
  // The wait needs no timeout: every other holder is idle, or runs calls with a time limit.
  Result<Reservation> reservation =
      budget_.wait_for_bytes(byte_count, filter_name, [&]() -> Status {
        if (blocking.is_cancelled()) {
          return make_error(ErrorCode::cancelled, "filter '{}' was cancelled", filter_name);
        }
        if (budget_.get_available_bytes() < byte_count) {
          end_idle_processes({});
        }
        return {};
      });
  if (!reservation && reservation.error().code == ErrorCode::resource_exhausted) {
    return make_error(ErrorCode::filter_failed, "filter '{}' cannot start: {}", filter_name,
                      reservation.error().message);
  }
  return reservation;
}

}  // namespace nearcut::sandbox
