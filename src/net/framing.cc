#include "net/framing.h"

#include <algorithm>
#include <bit>

#include "net/socket.h"

namespace nearcut {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kMaxHandshakeHeaderBytes = 512;
constexpr std::size_t kPrefixBytes = sizeof(MessageFramePrefix);

using FrameKind = MessageFramePrefix::Kind;

std::size_t get_lane_index(const OutgoingMessage& message) {
  const Lane default_lane = message.payload.get_bytes().empty() ? Lane::control : Lane::bulk;
  return static_cast<std::size_t>(message.lane == Lane::automatic ? default_lane : message.lane);
}

}  // namespace

std::size_t QueuedMessage::get_overhead_bytes() const {
  return 2 * sizeof(QueuedMessage) + message.header.size();
}

void QueuedMessage::report_outcome(const Status& status) {
  std::exchange(message.payload, {});
  if (on_sent) {
    on_sent(status);
  }
}

void MessageEncoder::push_message(QueuedMessage entry) {
  LaneQueue& lane = lanes_[get_lane_index(entry.message)];
  lane.messages.push_back(std::move(entry));
}

std::span<const ByteSpan> MessageEncoder::get_pending_bytes() {
  if (pending_parts_.empty()) {
    std::size_t batch_bytes = 0;
    for (std::uint8_t lane_index = 0; lane_index < kLaneCount; ++lane_index) {
      while (!lanes_[lane_index].messages.empty() && batch_bytes < kMaxFragmentBytes &&
             batch_parts_.size() < Socket::kMaxWritePartCount) {
        batch_bytes += append_frame(lane_index);
      }
    }
    pending_parts_ = batch_parts_;
  }
  return pending_parts_;
}

std::size_t MessageEncoder::append_frame(std::uint8_t lane_index) {
  auto& [messages, payload_offset] = lanes_[lane_index];
  const OutgoingMessage& message = messages.front().message;
  const ByteSpan payload = message.payload.get_bytes();
  const ByteSpan body =
      payload_offset ? payload.subspan(*payload_offset, std::min(payload.size() - *payload_offset,
                                                                 kMaxFragmentBytes))
                     : as_byte_span(message.header);
  batch_prefixes_.push_back({.kind = payload_offset ? FrameKind::fragment : FrameKind::header,
                             .lane_index = lane_index,
                             .type = message.type,
                             .body_size = static_cast<std::uint32_t>(body.size()),
                             .payload_size = static_cast<std::uint32_t>(payload.size())});
  batch_parts_.push_back(std::as_bytes(std::span(&batch_prefixes_.back(), 1)));
  batch_parts_.push_back(body);

  payload_offset = payload_offset ? *payload_offset + body.size() : 0;
  if (payload_offset == payload.size()) {
    payload_offset.reset();
    batch_messages_.splice(batch_messages_.end(), messages, messages.begin());
  }
  return body.size();
}

std::list<QueuedMessage> MessageEncoder::commit_bytes(std::size_t byte_count) {
  consume_bytes(pending_parts_, byte_count);
  if (!pending_parts_.empty()) {
    return {};
  }
  batch_prefixes_.clear();
  batch_parts_.clear();
  return std::exchange(batch_messages_, {});
}

std::list<QueuedMessage> MessageEncoder::take_messages() {
  std::list<QueuedMessage> messages = std::move(batch_messages_);
  for (LaneQueue& lane : lanes_) {
    messages.splice(messages.end(), lane.messages);
  }
  *this = {};
  return messages;
}

bool MessageEncoder::is_empty() const {
  return batch_messages_.empty() &&
         std::ranges::all_of(lanes_, [](const LaneQueue& lane) { return lane.messages.empty(); });
}

MutableByteSpan MessageDecoder::get_destination() {
  if (frame_offset_ < kPrefixBytes) {
    return std::as_writable_bytes(std::span(&prefix_, 1)).subspan(frame_offset_);
  }
  auto& [message, payload_offset] = *lanes_[prefix_.lane_index];
  const MutableByteSpan body =
      prefix_.kind == FrameKind::header
          ? std::as_writable_bytes(std::span(message.header))
          : message.payload.get_bytes().subspan(payload_offset, prefix_.body_size);
  return body.subspan(frame_offset_ - kPrefixBytes);
}

Result<std::optional<IncomingMessage>> MessageDecoder::commit_bytes(std::size_t byte_count) {
  frame_offset_ += byte_count;
  if (byte_count > 0 && frame_offset_ == kPrefixBytes) {
    NEARCUT_RETURN_IF_ERROR(begin_frame());
  }
  return frame_offset_ == kPrefixBytes + prefix_.body_size ? end_frame() : std::nullopt;
}

Status MessageDecoder::begin_frame() {
  if (prefix_.lane_index < kLaneCount) {
    std::optional<PartialMessage>& lane = lanes_[prefix_.lane_index];
    if (prefix_.kind == FrameKind::fragment && lane &&
        prefix_.body_size <= lane->message.payload.size() - lane->payload_offset) {
      return {};
    }
    if (prefix_.kind == FrameKind::header && !lane &&
        prefix_.body_size <= (is_restricted_ ? kMaxHandshakeHeaderBytes : kMaxMessageHeaderBytes) &&
        prefix_.payload_size <= (is_restricted_ ? 0 : kMaxMessagePayloadBytes)) {
      lane = PartialMessage{
          {.type = prefix_.type,
           .header = std::string(prefix_.body_size, '\0'),
           .payload = prefix_.payload_size > 0 ? Block(prefix_.payload_size) : Block()}};
      return {};
    }
  }
  return make_error(
      ErrorCode::data_loss, "invalid frame: kind={} lane_index={} body_size={} payload_size={}",
      static_cast<int>(prefix_.kind), prefix_.lane_index, prefix_.body_size, prefix_.payload_size);
}

std::optional<IncomingMessage> MessageDecoder::end_frame() {
  frame_offset_ = 0;
  std::optional<PartialMessage>& lane = lanes_[prefix_.lane_index];
  if (prefix_.kind == FrameKind::fragment) {
    lane->payload_offset += prefix_.body_size;
  }
  if (lane->payload_offset < lane->message.payload.size()) {
    return std::nullopt;
  }
  IncomingMessage message = std::move(lane->message);
  lane.reset();
  return message;
}

}  // namespace nearcut
