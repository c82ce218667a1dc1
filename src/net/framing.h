#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "base/fair_queue.h"
#include "base/result.h"
#include "net/message.h"

namespace nearcut {

inline constexpr std::size_t kLaneCount = static_cast<std::size_t>(Lane::automatic);

/// Takes 1 ms at 1 Gb/s. Slow connections use smaller fragments; see FragmentSizer.
inline constexpr std::size_t kMaxFragmentBytes = 128 * kKibibyte;

/// The little-endian start of a frame between nodes; `body_size` bytes follow. A message is one
/// header frame and the fragment frames that fill its payload, all in one lane.
struct MessageFramePrefix {
  enum class Kind : std::uint8_t { header = 1, fragment = 2 };

  Kind kind = Kind::header;
  std::uint8_t lane_index = 0;
  MessageType type;
  std::uint32_t body_size = 0;
  std::uint32_t payload_size = 0;
};
static_assert(sizeof(MessageFramePrefix) == 12);

struct QueuedMessage {
  OutgoingMessage message;
  std::function<void(Status)> on_sent;

  /// Returns the memory that the entry occupies besides its payload.
  [[nodiscard]] std::size_t get_overhead_bytes() const;

  /// Releases the payload, then calls `on_sent`.
  void report_outcome(const Status& status);
};

/// Turns messages into a byte stream, with the priorities that Lane states. Does no I/O.
class MessageEncoder {
 public:
  /// Requires sizes within kMaxMessageHeaderBytes and kMaxMessagePayloadBytes.
  void push_message(QueuedMessage entry);

  /// Applies to the bytes after the pending ones.
  void set_fragment_bytes(std::size_t byte_count) { fragment_bytes_ = byte_count; }
  [[nodiscard]] std::size_t get_fragment_bytes() const { return fragment_bytes_; }

  /// Returns the next bytes of the stream, which stay the same until they are committed.
  [[nodiscard]] std::span<const ByteSpan> get_pending_bytes();

  /// Returns the messages that have been written completely.
  [[nodiscard]] std::list<QueuedMessage> commit_bytes(std::size_t byte_count);

  /// Removes the messages that have not been written completely.
  [[nodiscard]] std::list<QueuedMessage> take_messages();

  [[nodiscard]] bool is_empty() const;

 private:
  struct LaneQueue {
    std::list<QueuedMessage> messages;
    /// The framed payload bytes of the first message, once its header is framed.
    std::optional<std::size_t> payload_offset;
    FairFlow flow{std::numeric_limits<std::int64_t>::min()};
  };

  [[nodiscard]] std::int64_t get_max_lag(std::uint8_t lane_index) const;
  [[nodiscard]] std::optional<std::uint8_t> select_lane() const;
  std::size_t append_frame(std::uint8_t lane_index);

  std::size_t fragment_bytes_ = kMaxFragmentBytes;
  /// Counts the bytes of the interactive and the bulk lane.
  FairClock lane_clock_;
  std::array<LaneQueue, kLaneCount> lanes_;
  std::list<MessageFramePrefix> batch_prefixes_;
  std::vector<ByteSpan> batch_parts_;
  std::span<ByteSpan> pending_parts_;
  /// The messages whose last frame is in the batch.
  std::list<QueuedMessage> batch_messages_;
};

/// Turns a byte stream into messages. Does no I/O.
class MessageDecoder {
 public:
  /// Until this is called, only the small messages of a handshake are accepted.
  void allow_large_messages() { is_restricted_ = false; }

  /// Returns the memory, never empty, into which the next bytes of the stream belong.
  [[nodiscard]] MutableByteSpan get_destination();

  /// Accounts for bytes stored at get_destination(), and returns the message that they complete.
  /// The decoder is unusable after an error.
  [[nodiscard]] Result<std::optional<IncomingMessage>> commit_bytes(std::size_t byte_count);

  [[nodiscard]] bool has_partial_message() const;

 private:
  struct PartialMessage {
    IncomingMessage message;
    std::size_t payload_offset = 0;
  };

  Status begin_frame();
  std::optional<IncomingMessage> end_frame();

  bool is_restricted_ = true;
  MessageFramePrefix prefix_;
  std::size_t frame_offset_ = 0;
  std::array<std::optional<PartialMessage>, kLaneCount> lanes_;
};

}  // namespace nearcut
