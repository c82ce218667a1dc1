#pragma once

#include <sys/types.h>

#include <memory>

#include "filters/sandbox/memory_files.h"
#include "filters/sandbox/protocol.h"

namespace nearcut::sandbox {

/// A host process that only forks, which is several times cheaper than executing the program. It
/// never reads a filter's code or data. Its forks are children of this process. Thread-safe.
class ForkServer {
 public:
  struct Host {
    pid_t process_id = 0;
    /// A server runs for as long as it has an owner.
    std::shared_ptr<ForkServer> server;
  };

  /// Starts a host, and first a server if none is running. The caller must wait for the host.
  [[nodiscard]] static Result<Host> start_host(const HostDescriptors& descriptors);

  ~ForkServer();

 private:
  Status execute_server();
  [[nodiscard]] bool has_ended() const;
  /// Returns ErrorCode::unavailable if the server has ended.
  Result<pid_t> request_fork(const HostDescriptors& descriptors) const;

  pid_t process_id_ = 0;
  ScopedDescriptor socket_;
};

/// Creates connected sockets for the node and a host.
[[nodiscard]] Status create_socket_pair(ScopedDescriptor& node_socket,
                                        ScopedDescriptor& host_socket);

/// Kills a child process and returns its wait status.
int kill_child_process(pid_t process_id);

}  // namespace nearcut::sandbox
