#pragma once

#include <sys/types.h>

#include <chrono>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "filters/sandbox/fork_server.h"

namespace nearcut::sandbox {

/// The address space of a host without a filter. Nearly all of it is libc, libm and libstdc++.
inline constexpr std::size_t kHostImageBytes = 6 * kMebibyte;

/// The values of both states in one request `merge`, which is all that a merging process shares.
inline constexpr std::int64_t kMergedValueCount = 65536;

struct ProcessOptions {
  /// Names the filter in errors.
  std::string filter_name;
  std::size_t code_bytes = 0;
  /// The memory that the filter declares.
  std::size_t memory_bytes = 0;
  std::vector<double> parameters;

  /// Returns the memory of a process that shares `value_count` values.
  [[nodiscard]] std::size_t get_total_bytes(std::size_t value_count) const;
};

/// The values that a filter writes for the rows of a BlockLayout.
struct OutputShape {
  std::int64_t plane_count = 0;
  std::int64_t column_count = 0;
  /// They are the state of a reducer, which is zero so far.
  bool is_state = false;
};

/// A confined child process that has loaded a filter. Any fault of the filter gives
/// ErrorCode::filter_failed and ends the process. For one thread at a time.
class Process {
 public:
  /// The process shares `value_count` doubles, initially zero, with the caller. `replaced_process`
  /// is ended first, if it is set, and supplies the pages for them.
  [[nodiscard]] static Result<std::unique_ptr<Process>> start(
      const ProcessOptions& options, std::shared_ptr<const CodeFile> code, std::size_t value_count,
      std::unique_ptr<Process> replaced_process = nullptr);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();

  /// These require is_running(). If the calling thread's work is cancelled, they end the process
  /// and return ErrorCode::cancelled.
  [[nodiscard]] Status call_filter(Request request, const BlockLayout& block);
  /// Requires the first batch.step_count elements of get_batch_steps() to be set. Returns the CPU
  /// time of the process.
  [[nodiscard]] Result<std::chrono::nanoseconds> process_batch(const BlockLayout& rows,
                                                               const BatchLayout& batch);

  /// Runs the first block of a batch twice, and fails if its outputs differ. They are zero
  /// afterwards. Does nothing if few batches have run since the last check.
  [[nodiscard]] Status check_determinism(BlockLayout rows, BatchLayout batch, OutputShape shape);

  [[nodiscard]] std::span<BatchStep> get_batch_steps() const { return control_->steps; }

  [[nodiscard]] bool is_running() const { return process_id_ != 0; }

  /// The filter can change these values at any time, so they must be copied before validation.
  [[nodiscard]] std::span<double> get_values() const { return values_; }

  /// Returns the text of the last reply, which after start() is the manifest.
  [[nodiscard]] std::string copy_text() const;

 private:
  explicit Process(std::string filter_name) : filter_name_(std::move(filter_name)) {}

  Status prepare_shared_memory(const ProcessOptions& options, std::size_t value_count);
  Status start_host();
  [[nodiscard]] bool poll_reply() const;
  Status run_request(Request request, std::int64_t block_count);
  Status await_slow_reply(std::int64_t block_count);
  Result<bool> yield_and_poll_reply(bool is_computing);
  Status check_cpu_time(std::chrono::nanoseconds time_per_block);
  [[nodiscard]] std::chrono::nanoseconds read_cpu_time() const;
  /// Returns the wait status.
  int kill_process();
  Status report_failure(std::string_view cause);

  std::string filter_name_;
  pid_t process_id_ = 0;
  clockid_t cpu_clock_ = 0;
  ScopedDescriptor socket_;
  /// These two are kept for the starts of other processes.
  std::shared_ptr<const CodeFile> code_;
  std::shared_ptr<ForkServer> fork_server_;
  std::unique_ptr<SharedMemory> shared_memory_;
  ControlBlock* control_ = nullptr;
  std::span<double> values_;
  std::chrono::nanoseconds cpu_time_at_last_reply_{0};
  std::int64_t batches_until_check_ = 0;
};

}  // namespace nearcut::sandbox
