#include "filters/sandbox/fork_server.h"

#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <future>

#include "base/thread.h"
#include "filters/sandbox/fork_request.h"

namespace nearcut::sandbox {
namespace {

constexpr timeval kForkTimeout{.tv_sec = 10};

Result<pid_t> execute_host(int socket) {
  std::error_code ignored_error;
  std::string path =
      std::filesystem::read_symlink("/proc/self/exe", ignored_error).replace_filename(kHostName);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, kSocketDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kSocketDescriptor + 1);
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

Result<ForkServer::Host> ForkServer::start_host(const HostDescriptors& descriptors) {
  static std::mutex mutex;
  static std::weak_ptr<ForkServer> running_server;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<ForkServer> server = running_server.lock();
  if (server == nullptr || server->has_ended()) {
    server = std::make_shared<ForkServer>();
    NEARCUT_RETURN_IF_ERROR(server->execute_server());
    running_server = server;
  }
  NEARCUT_ASSIGN_OR_RETURN(const pid_t process_id, server->request_fork(descriptors));
  return Host{process_id, server};
}

bool ForkServer::has_ended() const {
  pollfd descriptor{.fd = socket_.value, .events = POLLIN};
  return poll(&descriptor, 1, /*timeout=*/0) > 0;
}

ForkServer::~ForkServer() {
  if (process_id_ != 0) {
    kill_child_process(process_id_);
  }
}

Status ForkServer::execute_server() {
  ScopedDescriptor server_socket;
  NEARCUT_RETURN_IF_ERROR(create_socket_pair(socket_, server_socket));
  if (setsockopt(socket_.value, SOL_SOCKET, SO_RCVTIMEO, &kForkTimeout, sizeof(timeval)) != 0) {
    return make_errno_error("set the timeout of", kHostName);
  }
  NEARCUT_ASSIGN_OR_RETURN(
      process_id_, run_on_permanent_thread([&] { return execute_host(server_socket.value); }));
  return {};
}

Result<pid_t> ForkServer::request_fork(const HostDescriptors& descriptors) const {
  ForkRequest request;
  request.set_descriptors(descriptors);
  ForkReply reply;
  if (TEMP_FAILURE_RETRY(sendmsg(socket_.value, &request.message, MSG_NOSIGNAL)) < 0 ||
      TEMP_FAILURE_RETRY(recv(socket_.value, &reply, sizeof(reply), 0)) != sizeof(reply)) {
    // has_ended() then holds, so that no later request takes a late reply for its own.
    shutdown(socket_.value, SHUT_RDWR);
    return make_error(ErrorCode::unavailable,
                      "{} was killed or stopped, or its version differs from nearcut's", kHostName);
  }
  if (reply.process_id <= 0) {
    return make_error(ErrorCode::io_error, "cannot start '{}': {}", kHostName,
                      std::strerror(reply.error_number));
  }
  return reply.process_id;
}

Status create_socket_pair(ScopedDescriptor& node_socket, ScopedDescriptor& host_socket) {
  // With SOCK_STREAM, reading a reply would wake the host, which is waiting for the next request.
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_errno_error("create the socket of", kHostName);
  }
  node_socket.value = sockets[0];
  host_socket.value = sockets[1];
  return {};
}

int kill_child_process(pid_t process_id) {
  int status = 0;
  kill(process_id, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0));
  return status;
}

}  // namespace nearcut::sandbox
