#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "memory/block_pool.h"

namespace nearcut {

/// A node's name in the cluster, such as "storage-3".
using NodeId = std::string;

inline constexpr std::size_t kMaxMessageHeaderBytes = 4 * kMebibyte;
inline constexpr std::size_t kMaxMessagePayloadBytes = 256 * kMebibyte;

/// The service that defines a message's code and header.
enum class Channel : std::uint8_t { transport, rpc, node, data, query, schedule };

/// Example: constexpr MessageType kReadChunks{Channel::data, 1};
struct MessageType {
  Channel channel = Channel::rpc;
  std::uint8_t code = 0;

  auto operator<=>(const MessageType&) const = default;
};

/// Messages to one peer arrive in order within a lane. Payloads travel in fragments, between which
/// the messages of an earlier lane overtake those of a later one. After a burst of 32 fragments,
/// however, the interactive lane leaves half of the bytes to waiting bulk payloads.
enum class Lane : std::uint8_t {
  control,
  /// For the payloads of small queries.
  interactive,
  bulk,
  /// `control` without a payload, else `bulk`.
  automatic,
};

/// Bytes that are sent without a copy. The sender gives a block away, or shares it and leaves it
/// unchanged.
class Payload {
 public:
  Payload() = default;
  Payload(Block block) : owned_(std::move(block)) {}
  Payload(std::shared_ptr<const Block> block) : shared_(std::move(block)) {}
  Payload(std::shared_ptr<Block> block) : shared_(std::move(block)) {}

  [[nodiscard]] ByteSpan get_bytes() const { return (shared_ ? *shared_ : owned_).get_bytes(); }

  /// Copies the bytes only if they are shared.
  [[nodiscard]] Block take_block() {
    return shared_ ? copy_to_block(get_bytes()) : std::move(owned_);
  }

 private:
  Block owned_;
  std::shared_ptr<const Block> shared_;
};

struct OutgoingMessage {
  MessageType type;
  /// Usually a serialized protobuf message. It is not fragmented, so keep it small.
  std::string header;
  /// The receiver allocates a block on arrival, so it must have reserved that memory beforehand.
  Payload payload;
  Lane lane = Lane::automatic;
};

struct IncomingMessage {
  NodeId sender;
  MessageType type;
  std::string header;
  Block payload;
};

/// Parses a protobuf message.
template <typename Proto>
[[nodiscard]] Result<Proto> parse_header(const IncomingMessage& message) {
  Proto proto;
  if (!proto.ParseFromString(message.header)) {
    return make_error(ErrorCode::data_loss, "node '{}' sent a malformed {}", message.sender,
                      proto.GetTypeName());
  }
  return proto;
}

}  // namespace nearcut
