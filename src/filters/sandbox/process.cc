#include "filters/sandbox/process.h"

#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <future>

#include "base/blocking_scope.h"
#include "base/file.h"
#include "base/text.h"
#include "base/thread.h"

namespace nearcut::sandbox {
namespace {

constexpr std::string_view kHostName = "nearcut-filter-host";
/// The page tables, socket buffers and other kernel objects of a process.
constexpr std::size_t kKernelBytes = 256 * kKibibyte;
/// Address space for the loader, the manifest and the allocator's padding.
constexpr std::size_t kLoaderBytes = 256 * kKibibyte;
constexpr std::chrono::seconds kCpuLimitPerBlock{2};
/// Ends a filter that blocks without using the CPU.
constexpr std::chrono::seconds kBlockTimeout{30};
constexpr std::chrono::milliseconds kPollInterval{20};
constexpr std::size_t kMaxMessageBytes = 1000;

thread_local std::chrono::nanoseconds child_cpu_time{0};

struct ScopedDescriptor {
  explicit ScopedDescriptor(int descriptor) : value(descriptor) {}
  ScopedDescriptor(const ScopedDescriptor&) = delete;
  ScopedDescriptor& operator=(const ScopedDescriptor&) = delete;
  ~ScopedDescriptor() { close(value); }

  int value;
};

Result<pid_t> execute_host(int socket, int shared_memory, int code) {
  std::error_code ignored_error;
  std::string path =
      std::filesystem::read_symlink("/proc/self/exe", ignored_error).replace_filename(kHostName);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, kSocketDescriptor);
  posix_spawn_file_actions_adddup2(&actions, shared_memory, kSharedMemoryDescriptor);
  posix_spawn_file_actions_adddup2(&actions, code, kCodeDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kCodeDescriptor + 1);
  // A signal that stops the node's whole process group must not appear as a fault of the filter.
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  sigaddset(&blocked_signals, SIGTERM);
  sigaddset(&blocked_signals, SIGINT);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  const std::array<char*, 2> arguments{path.data(), nullptr};
  const std::array<char*, 1> environment{nullptr};
  pid_t process_id = 0;
  const int error_number = posix_spawn(&process_id, path.c_str(), &actions, &attributes,
                                       arguments.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_error(ErrorCode::io_error, "cannot start '{}': {}", path,
                      std::strerror(error_number));
  }
  return process_id;
}

/// The kernel sends a child's parent-death signal when the thread that started it ends.
Result<pid_t> run_on_permanent_thread(std::function<Result<pid_t>()> function) {
  static ThreadPool thread("filter-spawn", 1);
  std::packaged_task<Result<pid_t>()> task(std::move(function));
  auto result = task.get_future();
  thread.post(std::move(task));
  return result.get();
}

}  // namespace

std::chrono::nanoseconds get_inclusive_cpu_time() { return get_thread_cpu_time() + child_cpu_time; }

std::size_t ProcessOptions::get_total_bytes(std::size_t value_count) const {
  // The code is in a memory file, and also in the node's heap or the host's private pages.
  return kHostImageBytes + kKernelBytes + kLoaderBytes + 2 * code_bytes + memory_bytes +
         value_count * sizeof(double);
}

Result<std::unique_ptr<Process>> Process::start(const ProcessOptions& options,
                                                std::string_view code, std::size_t value_count) {
  std::unique_ptr<Process> process(new Process(options.filter_name));
  NEARCUT_RETURN_IF_ERROR(process->spawn_host(options, code, value_count));
  NEARCUT_RETURN_IF_ERROR(process->call_filter(Request::load, {}));
  return process;
}

Process::~Process() {
  kill_process();
  close(socket_);
  if (control_ != nullptr) {
    munmap(control_, sizeof(ControlBlock) + values_.size_bytes());
  }
}

Status Process::map_shared_memory(int descriptor, const ProcessOptions& options,
                                  std::size_t value_count) {
  const std::size_t byte_count = sizeof(ControlBlock) + value_count * sizeof(double);
  if (ftruncate(descriptor, static_cast<off_t>(byte_count)) != 0) {
    return make_errno_error("allocate the shared memory of", kHostName);
  }
  void* memory =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, descriptor, 0);
  if (memory == MAP_FAILED) {
    return make_errno_error("map the shared memory of", kHostName);
  }
  control_ = new (memory)
      ControlBlock{.parent_process_id = getpid(),
                   .private_bytes = kLoaderBytes + options.code_bytes + options.memory_bytes,
                   .simd_target = get_simd_target()};
  std::ranges::copy(options.parameters, control_->parameters.begin());
  values_ = {reinterpret_cast<double*>(control_ + 1), value_count};
  return {};
}

Status Process::spawn_host(const ProcessOptions& options, std::string_view code,
                           std::size_t value_count) {
  const ScopedDescriptor shared_memory(memfd_create("filter-buffers", MFD_CLOEXEC));
  const ScopedDescriptor code_file(memfd_create("filter-code", MFD_CLOEXEC));
  // With SOCK_STREAM, reading a reply would wake the host, which is waiting for the next request.
  std::array<int, 2> sockets{};
  if (shared_memory.value < 0 || code_file.value < 0 ||
      pwrite(code_file.value, code.data(), code.size(), 0) != std::ssize(code) ||
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_errno_error("create the descriptors of", kHostName);
  }
  socket_ = sockets[0];
  const ScopedDescriptor host_socket(sockets[1]);
  NEARCUT_RETURN_IF_ERROR(map_shared_memory(shared_memory.value, options, value_count));
  NEARCUT_ASSIGN_OR_RETURN(process_id_, run_on_permanent_thread([&] {
                             return execute_host(host_socket.value, shared_memory.value,
                                                 code_file.value);
                           }));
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
  const std::chrono::nanoseconds start_cpu_time = cpu_time_at_last_reply_;
  NEARCUT_RETURN_IF_ERROR(
      run_request(Request::process,
                  batch.step_count * divide_rounding_up(rows.row_count, batch.rows_per_block)));
  return cpu_time_at_last_reply_ - start_cpu_time;
}

Status Process::run_request(Request request, std::int64_t block_count) {
  control_->completed_block_count = 0;
  // A failure appears as the end of the stream or as a timeout.
  send(socket_, &request, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (!poll_reply()) {
    NEARCUT_RETURN_IF_ERROR(await_slow_reply(block_count));
  }
  std::array<Reply, 2> replies{};
  const ssize_t reply_count = recv(socket_, replies.data(), replies.size(), MSG_DONTWAIT);
  if (reply_count <= 0) {
    const int status = kill_process();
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
  child_cpu_time += cpu_time - std::exchange(cpu_time_at_last_reply_, cpu_time);
  return {};
}

bool Process::poll_reply() const {
  pollfd descriptor{.fd = socket_, .events = POLLIN};
  return poll(&descriptor, 1, kPollInterval.count()) > 0;
}

Status Process::await_slow_reply(std::int64_t block_count) {
  const BlockingScope blocking;
  std::int64_t block_index = 0;
  std::chrono::nanoseconds block_start_cpu_time = cpu_time_at_last_reply_;
  // Counting intervals excludes the time for which the node itself is paused.
  for (std::int64_t poll_count = 0; poll_count < kBlockTimeout / kPollInterval; ++poll_count) {
    if (blocking.is_cancelled()) {
      kill_process();
      return make_error(ErrorCode::cancelled, "filter '{}' was cancelled", filter_name_);
    }
    if (poll_reply()) {
      return {};
    }
    const std::chrono::nanoseconds cpu_time = read_cpu_time();
    // A false count gains the filter no more than the limits of the request's blocks.
    const std::int64_t completed_count = std::atomic_ref(control_->completed_block_count).load();
    if (block_index < completed_count && completed_count < block_count) {
      block_index = completed_count;
      block_start_cpu_time = cpu_time;
      poll_count = 0;
    }
    NEARCUT_RETURN_IF_ERROR(check_cpu_time(cpu_time - block_start_cpu_time));
  }
  return report_failure(fmt::format("no reply within {} s", kBlockTimeout.count()));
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
