#pragma once

#include <sys/socket.h>

#include <cstring>

#include "filters/sandbox/protocol.h"

namespace nearcut::sandbox {

/// The message that passes the descriptors of a new host to the fork server.
struct ForkRequest {
  ForkRequest() = default;
  ForkRequest(const ForkRequest&) = delete;
  ForkRequest& operator=(const ForkRequest&) = delete;

  void set_descriptors(const HostDescriptors& descriptors) {
    auto* header =
        new (control_bytes.data()) cmsghdr{CMSG_LEN(sizeof(descriptors)), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), descriptors.data(), sizeof(descriptors));
  }

  [[nodiscard]] HostDescriptors get_descriptors() const {
    HostDescriptors descriptors;
    std::memcpy(descriptors.data(), &control_bytes[CMSG_LEN(0)], sizeof(descriptors));
    return descriptors;
  }

  std::uint64_t protocol_version = kProtocolVersion;
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(HostDescriptors))> control_bytes{};
  iovec payload{&protocol_version, sizeof(protocol_version)};
  msghdr message{.msg_iov = &payload,
                 .msg_iovlen = 1,
                 .msg_control = control_bytes.data(),
                 .msg_controllen = control_bytes.size()};
};

struct ForkReply {
  /// Negative after a failure.
  pid_t process_id = -1;
  int error_number = 0;
};

}  // namespace nearcut::sandbox
