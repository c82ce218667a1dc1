#pragma once

#include <chrono>
#include <cstddef>
#include <list>
#include <memory>
#include <optional>

#include "net/event_loop.h"
#include "net/fragment_sizer.h"
#include "net/framing.h"
#include "net/socket.h"

namespace nearcut {

/// Sends and receives messages on one socket. Owned by a shared_ptr; loop thread only. The hooks
/// may call any method, and none is called after close_socket().
class MessageSocket : public std::enable_shared_from_this<MessageSocket> {
 public:
  MessageSocket(EventLoop& loop, Socket socket);
  virtual ~MessageSocket() = default;

  void push_message(QueuedMessage entry);
  void allow_large_messages() { decoder_.allow_large_messages(); }

  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }

  /// Returns the messages that were not sent.
  [[nodiscard]] std::list<QueuedMessage> close_socket();

 protected:
  virtual void handle_message(IncomingMessage message) = 0;
  virtual void handle_sent_message(QueuedMessage& entry) = 0;
  virtual void handle_error(const Error& error) = 0;
  virtual void count_bytes(std::size_t sent_bytes, std::size_t received_bytes) = 0;
  /// A further part of a message has arrived, or the full socket has accepted further bytes.
  virtual void handle_transfer_progress() = 0;

 private:
  void transfer_bytes(bool should_read);
  Status read_messages();
  Result<Transfer> read_and_decode();
  Status commit_received_bytes(std::size_t byte_count);
  Status write_messages();
  Result<Transfer> write_pending_bytes();
  void record_write(const Transfer& transfer);
  void update_fragment_size();

  EventLoop& loop_;
  Socket socket_;
  /// Absent once the socket is closed.
  std::optional<DescriptorWatcher> watcher_;
  MessageEncoder encoder_;
  MessageDecoder decoder_;
  FragmentSizer fragment_sizer_;
  std::optional<std::chrono::steady_clock::time_point> blocked_since_;
  /// Written since the socket was last polled.
  std::size_t unpolled_bytes_ = 0;
};

}  // namespace nearcut
