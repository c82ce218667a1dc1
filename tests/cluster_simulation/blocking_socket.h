#pragma once

#include <poll.h>

#include <array>

#include "net/socket.h"

namespace nearcut::cluster_simulation {

/// Blocks until the socket has taken all of `text`.
[[nodiscard]] inline Status send_text(Socket& socket, std::string_view text) {
  while (!text.empty()) {
    std::ignore = socket.wait_for_events(POLLOUT, std::chrono::hours(1));
    NEARCUT_ASSIGN_OR_RETURN(const Transfer transfer,
                             socket.write_some(std::array{as_byte_span(text)}));
    text.remove_prefix(transfer.byte_count);
  }
  return {};
}

/// Blocks until bytes arrive, and appends them to `text`.
[[nodiscard]] inline Status receive_text(Socket& socket, std::string& text) {
  std::ignore = socket.wait_for_events(POLLIN, std::chrono::hours(1));
  std::array<std::byte, 2 * kKibibyte> buffer;
  NEARCUT_ASSIGN_OR_RETURN(const Transfer transfer, socket.read_some(buffer));
  text += as_string_view(ByteSpan(buffer).first(transfer.byte_count));
  return {};
}

}  // namespace nearcut::cluster_simulation
