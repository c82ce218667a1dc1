#include "filters/sandbox/process.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <csignal>
#include <cstring>

#include "base/blocking_scope.h"
#include "base/delegated_cpu_time.h"
#include "base/mix_bits.h"
#include "base/text.h"

namespace nearcut::sandbox {
namespace {

/// The page tables, socket buffers and other kernel objects of a process.
constexpr std::size_t kKernelBytes = 256 * kKibibyte;
/// Address space for the loader, the manifest and the allocator's padding.
constexpr std::size_t kLoaderBytes = 256 * kKibibyte;
constexpr std::chrono::seconds kCpuLimitPerBlock{2};
/// Ends a filter that blocks without using the CPU.
constexpr std::chrono::seconds kBlockTimeout{30};
constexpr std::chrono::milliseconds kPollInterval{20};
/// The CPU time that signals may cost a blocked process in one interval.
constexpr std::chrono::microseconds kMaxIdleCpuTime{200};
constexpr std::size_t kMaxMessageBytes = 1000;
constexpr std::int64_t kBatchesPerDeterminismCheck = 64;

}  // namespace

std::size_t ProcessOptions::get_total_bytes(std::size_t value_count) const {
  // The code is in a memory file, and also in the node's heap or the host's private pages.
  return kHostImageBytes + kKernelBytes + kLoaderBytes + 2 * code_bytes + memory_bytes +
         value_count * sizeof(double);
}

Result<std::unique_ptr<Process>> Process::start(const ProcessOptions& options,
                                                std::shared_ptr<const CodeFile> code,
                                                std::size_t value_count,
                                                std::unique_ptr<Process> replaced_process) {
  std::unique_ptr<Process> process(new Process(options.filter_name));
  process->code_ = std::move(code);
  if (replaced_process) {
    replaced_process->kill_process();
    process->shared_memory_ = std::move(replaced_process->shared_memory_);
  } else {
    process->shared_memory_ = std::make_unique<SharedMemory>();
  }
  NEARCUT_RETURN_IF_ERROR(process->prepare_shared_memory(options, value_count));
  NEARCUT_RETURN_IF_ERROR(process->start_host());
  NEARCUT_RETURN_IF_ERROR(process->call_filter(Request::load, {}));
  return process;
}

Process::~Process() { kill_process(); }

Status Process::prepare_shared_memory(const ProcessOptions& options, std::size_t value_count) {
  NEARCUT_RETURN_IF_ERROR(
      shared_memory_->reset_bytes(sizeof(ControlBlock) + value_count * sizeof(double)));
  control_ = new (shared_memory_->get_bytes().data())
      ControlBlock{.parent_process_id = getpid(),
                   .private_bytes = kLoaderBytes + options.code_bytes + options.memory_bytes,
                   .simd_target = get_simd_target()};
  std::ranges::copy(options.parameters, control_->parameters.begin());
  values_ = {control_->get_values(), value_count};
  return {};
}

Status Process::start_host() {
  NEARCUT_ASSIGN_OR_RETURN(const File code_file, code_->open_for_reading());
  ScopedDescriptor host_socket;
  NEARCUT_RETURN_IF_ERROR(create_socket_pair(socket_, host_socket));
  NEARCUT_ASSIGN_OR_RETURN(
      ForkServer::Host host,
      ForkServer::start_host(
          {host_socket.value, shared_memory_->get_descriptor(), code_file.get_descriptor()}));
  process_id_ = host.process_id;
  fork_server_ = std::move(host.server);
  // The host works for the calling thread, not for the one that started it.
  setpriority(PRIO_PROCESS, process_id_, getpriority(PRIO_PROCESS, 0));
  if (clock_getcpuclockid(process_id_, &cpu_clock_) != 0) {
    return report_failure("cannot measure its CPU time");
  }
  return {};
}

Status Process::call_filter(Request request, const BlockLayout& block) {
  control_->block = block;
  return run_request(request, /*block_count=*/1);
}

Result<std::chrono::nanoseconds> Process::process_batch(const BlockLayout& rows,
                                                        const BatchLayout& batch) {
  control_->block = rows;
  control_->batch = batch;
  --batches_until_check_;
  const std::chrono::nanoseconds start_cpu_time = cpu_time_at_last_reply_;
  NEARCUT_RETURN_IF_ERROR(
      run_request(Request::process,
                  batch.step_count * divide_rounding_up(rows.row_count, batch.rows_per_block)));
  return cpu_time_at_last_reply_ - start_cpu_time;
}

Status Process::check_determinism(BlockLayout rows, BatchLayout batch, OutputShape shape) {
  if (batches_until_check_ > 0) {
    return {};
  }
  rows.row_count = std::min(rows.row_count, batch.rows_per_block);
  batch.step_count = 1;
  const auto replace_outputs = [&](double new_value) {
    std::uint64_t hash = 0;
    for (std::int64_t plane = 0; plane < shape.plane_count; ++plane) {
      for (std::int64_t row = 0; row < rows.row_count; ++row) {
        for (double& element :
             values_.subspan(rows.outputs.get_offset(plane, row), shape.column_count)) {
          const double value = std::exchange(element, new_value);
          hash = mix_bits(hash, std::isnan(value) ? 1 : std::bit_cast<std::uint64_t>(value));
        }
      }
    }
    return hash;
  };
  replace_outputs(0);
  NEARCUT_RETURN_IF_ERROR(process_batch(rows, batch));
  // Another initial value reveals outputs that the filter does not write.
  const std::uint64_t first_hash = replace_outputs(shape.is_state ? 0 : 1);
  NEARCUT_RETURN_IF_ERROR(process_batch(rows, batch));
  if (replace_outputs(0) != first_hash) {
    return report_failure(
        "it is not deterministic: two calls with the same block gave different outputs. A filter "
        "must write every output, and may not use random numbers, clocks or values of earlier "
        "calls");
  }
  batches_until_check_ = kBatchesPerDeterminismCheck;
  return {};
}

Status Process::run_request(Request request, std::int64_t block_count) {
  control_->completed_block_count = 0;
  // A failure appears as the end of the stream or as a timeout.
  send(socket_.value, &request, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (!poll_reply()) {
    NEARCUT_RETURN_IF_ERROR(await_slow_reply(block_count));
  }
  std::array<Reply, 2> replies{};
  const ssize_t reply_count = recv(socket_.value, replies.data(), replies.size(), MSG_DONTWAIT);
  if (reply_count <= 0) {
    const int status = kill_process();
    // A filter cannot send signals, so these come from an operator or the OOM killer.
    if (WIFSIGNALED(status) && (WTERMSIG(status) == SIGKILL || WTERMSIG(status) == SIGTERM)) {
      return make_error(ErrorCode::unavailable,
                        "the process of filter '{}' was killed by signal {}", filter_name_,
                        WTERMSIG(status));
    }
    return report_failure(WIFSIGNALED(status)
                              ? fmt::format("terminated by signal {} ({})", WTERMSIG(status),
                                            strsignal(WTERMSIG(status)))
                              : fmt::format("exited with status {}", WEXITSTATUS(status)));
  }
  if (reply_count > 1 || replies[0] != Reply::success) {
    return report_failure(replies[0] == Reply::failure ? copy_text() : "malformed reply");
  }
  const std::chrono::nanoseconds cpu_time = read_cpu_time();
  NEARCUT_RETURN_IF_ERROR(check_cpu_time((cpu_time - cpu_time_at_last_reply_) / block_count));
  add_delegated_cpu_time(cpu_time - std::exchange(cpu_time_at_last_reply_, cpu_time));
  return {};
}

bool Process::poll_reply() const {
  pollfd descriptor{.fd = socket_.value, .events = POLLIN};
  return poll(&descriptor, 1, kPollInterval.count()) > 0;
}

Status Process::await_slow_reply(std::int64_t block_count) {
  std::int64_t block_index = 0;
  std::chrono::nanoseconds previous_cpu_time = cpu_time_at_last_reply_;
  std::chrono::nanoseconds block_start_cpu_time = cpu_time_at_last_reply_;
  // Counting intervals excludes the time for which the node itself is paused.
  for (std::int64_t poll_count = 0; poll_count < kBlockTimeout / kPollInterval; ++poll_count) {
    const std::chrono::nanoseconds cpu_time = read_cpu_time();
    // A false count gains the filter no more than the limits of the request's blocks.
    const std::int64_t completed_count = std::atomic_ref(control_->completed_block_count).load();
    if (block_index < completed_count && completed_count < block_count) {
      block_index = completed_count;
      block_start_cpu_time = cpu_time;
      poll_count = 0;
    }
    NEARCUT_RETURN_IF_ERROR(check_cpu_time(cpu_time - block_start_cpu_time));
    const bool is_computing =
        cpu_time > std::exchange(previous_cpu_time, cpu_time) + kMaxIdleCpuTime;
    NEARCUT_ASSIGN_OR_RETURN(const bool has_reply, yield_and_poll_reply(is_computing));
    if (has_reply) {
      return {};
    }
  }
  return report_failure(fmt::format("no reply within {} s", kBlockTimeout.count()));
}

/// A process computes only while its caller has a CPU permit, so that it takes a fair share and its
/// node counts as saturated. A blocked process needs no permit.
Result<bool> Process::yield_and_poll_reply(bool is_computing) {
  if (is_computing) {
    kill(process_id_, SIGSTOP);
  }
  {
    const BlockingScope blocking;
    if (blocking.is_cancelled()) {
      kill_process();
      return make_error(ErrorCode::cancelled, "filter '{}' was cancelled", filter_name_);
    }
    if (!is_computing) {
      return poll_reply();
    }
  }
  kill(process_id_, SIGCONT);
  return poll_reply();
}

Status Process::check_cpu_time(std::chrono::nanoseconds time_per_block) {
  if (time_per_block > kCpuLimitPerBlock) {
    return report_failure(
        fmt::format("exceeded the CPU limit of {} s per block", kCpuLimitPerBlock.count()));
  }
  return {};
}

std::chrono::nanoseconds Process::read_cpu_time() const {
  timespec time{};
  clock_gettime(cpu_clock_, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::string Process::copy_text() const {
  const std::size_t size = std::atomic_ref(control_->text_size).load();
  return {control_->text.data(), std::min(size, control_->text.size())};
}

int Process::kill_process() {
  int status = 0;
  if (const pid_t process_id = std::exchange(process_id_, 0); process_id != 0) {
    kill(process_id, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0));
  }
  return status;
}

Status Process::report_failure(std::string_view cause) {
  kill_process();
  return make_error(ErrorCode::filter_failed, "filter '{}' failed: {}", filter_name_,
                    escape_control_characters(cause.substr(0, kMaxMessageBytes)));
}

}  // namespace nearcut::sandbox
