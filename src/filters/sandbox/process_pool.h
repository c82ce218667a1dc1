#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "base/single_flight.h"
#include "filters/sandbox/process.h"
#include "memory/memory_budget.h"

namespace nearcut::sandbox {

/// Returns a filter's shared library. May block.
using CodeLoader = std::function<Result<std::string>()>;

/// One stage of one plan. A process serves only the Program object for which it was started, so it
/// never sees the data of a different query.
struct Program {
  ProcessOptions options;
  std::string code_sha256;
  CodeLoader load_code;
};

struct PooledProcess {
  std::shared_ptr<const Program> program;
  /// Covers the memory of the process that its user has not reserved.
  Reservation reservation;
  std::unique_ptr<Process> process;
  std::chrono::steady_clock::time_point release_time;
};

/// Keeps processes between the tasks of a query. Thread-safe.
class ProcessPool {
 public:
  /// `budget` covers the processes that no task has reserved, idle ones included.
  explicit ProcessPool(MemoryBudget& budget) : budget_(budget) {}

  /// Returns a process that shares at least `value_count` values. `is_reserved` states that the
  /// caller has reserved ProcessOptions::get_total_bytes(value_count). May block.
  [[nodiscard]] Result<PooledProcess> acquire_process(const std::shared_ptr<const Program>& program,
                                                      std::size_t value_count, bool is_reserved);

  /// Keeps the process, if there is one, in place of those that have been idle for longest.
  void release_process(PooledProcess pooled);

  /// Reserves the memory of a process, ending idle ones if necessary. May block.
  [[nodiscard]] Result<Reservation> reserve_memory(std::string_view filter_name,
                                                   std::size_t byte_count);

  void end_idle_processes(std::chrono::milliseconds min_idle_time);

 private:
  PooledProcess take_idle_process(const Program& program, std::size_t value_count);
  /// Returns no process if none is idle.
  PooledProcess take_oldest_idle_process();
  std::shared_ptr<const CodeFile> find_code_file(const Program& program);
  /// Blocks only if no process has this code.
  Result<std::shared_ptr<const CodeFile>> load_code_file(const Program& program);

  MemoryBudget& budget_;
  std::mutex mutex_;
  /// The most recently released process is first.
  std::list<PooledProcess> idle_processes_;
  std::map<std::string, std::weak_ptr<const CodeFile>> code_files_by_hash_;
  SingleFlight<std::string, std::shared_ptr<const CodeFile>> running_loads_;
};

}  // namespace nearcut::sandbox
