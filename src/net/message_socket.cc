#include "net/message_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <array>

namespace nearcut {
namespace {

/// After this many bytes in one direction, the loop serves its other sockets. Between busy loops,
/// the smaller limit keeps the backlog at the sender, where urgent messages can pass it.
constexpr std::size_t kMaxReadBytesPerTurn = 512 * kKibibyte;
constexpr std::size_t kMaxWrittenBytesPerTurn = kMaxFragmentBytes;

/// Small frames are read together into a buffer of this size; large ones directly.
constexpr std::size_t kReadBufferBytes = 4 * kKibibyte;

}  // namespace

MessageSocket::MessageSocket(EventLoop& loop, Socket socket)
    : loop_(loop), socket_(std::move(socket)) {
  watcher_.emplace(loop, socket_.get_descriptor(),
                   [this] { transfer_bytes(/*should_read=*/true); });
  watcher_->watch_events(POLLOUT);
  update_fragment_size();
}

void MessageSocket::push_message(QueuedMessage entry) {
  if (encoder_.is_empty()) {
    // Posting lets the messages of one turn of the loop share a system call.
    loop_.post([self = shared_from_this()] { self->transfer_bytes(/*should_read=*/false); });
  }
  encoder_.push_message(std::move(entry));
}

std::list<QueuedMessage> MessageSocket::close_socket() {
  watcher_.reset();
  return encoder_.take_messages();
}

void MessageSocket::transfer_bytes(bool should_read) {
  const auto self = shared_from_this();
  const Status status =
      (should_read ? read_messages() : Status()).and_then([this] { return write_messages(); });
  if (!status && watcher_) {
    handle_error(status.error());
  }
}

Status MessageSocket::read_messages() {
  for (std::size_t total_bytes = 0; watcher_;) {
    if (total_bytes >= kMaxReadBytesPerTurn) {
      // The descriptor would not report the bytes that TLS has already buffered.
      watcher_->defer_callback();
      break;
    }
    NEARCUT_ASSIGN_OR_RETURN(const Transfer transfer, read_and_decode());
    if (transfer.awaited_events != 0 && watcher_) {
      watcher_->watch_events(transfer.awaited_events);
      break;
    }
    total_bytes += transfer.byte_count;
  }
  return {};
}

Result<Transfer> MessageSocket::read_and_decode() {
  std::array<std::byte, kReadBufferBytes> buffer;
  const bool is_direct = decoder_.get_destination().size() >= buffer.size();
  NEARCUT_ASSIGN_OR_RETURN(const Transfer transfer,
                           socket_.read_some(is_direct ? decoder_.get_destination() : buffer));
  count_bytes(/*sent_bytes=*/0, transfer.byte_count);
  if (transfer.byte_count > 0 && decoder_.has_partial_message()) {
    handle_transfer_progress();
  }
  if (is_direct) {
    NEARCUT_RETURN_IF_ERROR(commit_received_bytes(transfer.byte_count));
    return transfer;
  }
  for (ByteSpan bytes(buffer.data(), transfer.byte_count); !bytes.empty() && watcher_;) {
    const MutableByteSpan destination = decoder_.get_destination();
    const std::size_t byte_count = std::min(bytes.size(), destination.size());
    std::copy_n(bytes.begin(), byte_count, destination.begin());
    bytes = bytes.subspan(byte_count);
    NEARCUT_RETURN_IF_ERROR(commit_received_bytes(byte_count));
  }
  return transfer;
}

Status MessageSocket::commit_received_bytes(std::size_t byte_count) {
  NEARCUT_ASSIGN_OR_RETURN(std::optional<IncomingMessage> message,
                           decoder_.commit_bytes(byte_count));
  if (message) {
    handle_message(*std::move(message));
  }
  return {};
}

Status MessageSocket::write_messages() {
  for (std::size_t total_bytes = 0; watcher_ && !encoder_.is_empty();) {
    NEARCUT_ASSIGN_OR_RETURN(const Transfer transfer, write_pending_bytes());
    count_bytes(transfer.byte_count, /*received_bytes=*/0);
    record_write(transfer);
    total_bytes += transfer.byte_count;
    for (QueuedMessage& entry : encoder_.commit_bytes(transfer.byte_count)) {
      handle_sent_message(entry);
    }
    if (watcher_ && (transfer.awaited_events != 0 || total_bytes >= kMaxWrittenBytesPerTurn)) {
      watcher_->watch_events(transfer.awaited_events != 0 ? transfer.awaited_events : POLLOUT);
      break;
    }
  }
  return {};
}

Result<Transfer> MessageSocket::write_pending_bytes() {
  // A write ignores TCP_NOTSENT_LOWAT until it has filled the kernel's last buffer of 64 KiB.
  const std::size_t fragment_bytes = encoder_.get_fragment_bytes();
  if (fragment_bytes < kMaxFragmentBytes && unpolled_bytes_ >= fragment_bytes) {
    if (!socket_.wait_for_events(POLLOUT, /*timeout=*/{})) {
      return Transfer{.awaited_events = POLLOUT};
    }
    unpolled_bytes_ = 0;
  }
  return socket_.write_some(encoder_.get_pending_bytes());
}

void MessageSocket::record_write(const Transfer& transfer) {
  if (transfer.byte_count > 0) {
    if (const auto wait_start_time = std::exchange(blocked_since_, std::nullopt)) {
      fragment_sizer_.record_wait(std::chrono::steady_clock::now() - *wait_start_time);
      handle_transfer_progress();
    }
    unpolled_bytes_ += transfer.byte_count;
    fragment_sizer_.record_write(transfer.byte_count);
    update_fragment_size();
  }
  if (transfer.awaited_events != 0 && !blocked_since_) {
    blocked_since_ = std::chrono::steady_clock::now();
  }
}

void MessageSocket::update_fragment_size() {
  const std::size_t fragment_bytes = fragment_sizer_.get_fragment_bytes();
  if (fragment_bytes != encoder_.get_fragment_bytes()) {
    encoder_.set_fragment_bytes(fragment_bytes);
    // A control message cannot overtake the bytes that wait in the kernel.
    socket_.set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(fragment_bytes));
  }
}

}  // namespace nearcut
