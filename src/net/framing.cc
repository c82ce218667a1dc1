#include "net/framing.h"

#include <algorithm>
#include <bit>

#include "net/socket.h"

namespace nearcut {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kMaxHandshakeHeaderBytes = 512;
constexpr std::size_t kPrefixBytes = sizeof(MessageFramePrefix);

constexpr auto kControlIndex = static_cast<std::uint8_t>(Lane::control);
constexpr auto kInteractiveIndex = static_cast<std::uint8_t>(Lane::interactive);
constexpr auto kBulkIndex = static_cast<std::uint8_t>(Lane::bulk);
constexpr std::int64_t kInteractiveBurstFragmentCount = 32;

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
    while (batch_bytes < fragment_bytes_ && batch_parts_.size() < Socket::kMaxWritePartCount) {
      const std::optional<std::uint8_t> lane_index = select_lane();
      if (!lane_index) {
        break;
      }
      batch_bytes += append_frame(*lane_index);
    }
    pending_parts_ = batch_parts_;
  }
  return pending_parts_;
}

std::int64_t MessageEncoder::get_max_lag(std::uint8_t lane_index) const {
  return lane_index == kInteractiveIndex
             ? kInteractiveBurstFragmentCount * static_cast<std::int64_t>(fragment_bytes_)
             : 0;
}

std::optional<std::uint8_t> MessageEncoder::select_lane() const {
  if (!lanes_[kControlIndex].messages.empty()) {
    return kControlIndex;
  }
  const std::list<QueuedMessage>& bulk_messages = lanes_[kBulkIndex].messages;
  if (lanes_[kInteractiveIndex].messages.empty()) {
    return bulk_messages.empty() ? std::nullopt : std::optional(kBulkIndex);
  }
  const auto get_start_tag = [this](std::uint8_t lane_index) {
    return lane_clock_.get_start_tag(lanes_[lane_index].flow, get_max_lag(lane_index));
  };
  const bool has_bulk_payload =
      !bulk_messages.empty() && !bulk_messages.front().message.payload.get_bytes().empty();
  return has_bulk_payload && get_start_tag(kBulkIndex) < get_start_tag(kInteractiveIndex)
             ? kBulkIndex
             : kInteractiveIndex;
}

std::size_t MessageEncoder::append_frame(std::uint8_t lane_index) {
  auto& [messages, payload_offset, flow] = lanes_[lane_index];
  const OutgoingMessage& message = messages.front().message;
  const ByteSpan payload = message.payload.get_bytes();
  const ByteSpan body =
      payload_offset ? payload.subspan(*payload_offset,
                                       std::min(payload.size() - *payload_offset, fragment_bytes_))
                     : as_byte_span(message.header);
  batch_prefixes_.push_back({.kind = payload_offset ? FrameKind::fragment : FrameKind::header,
                             .lane_index = lane_index,
                             .type = message.type,
                             .body_size = static_cast<std::uint32_t>(body.size()),
                             .payload_size = static_cast<std::uint32_t>(payload.size())});
  batch_parts_.push_back(std::as_bytes(std::span(&batch_prefixes_.back(), 1)));
  batch_parts_.push_back(body);
  if (lane_index != kControlIndex) {
    lane_clock_.advance_to(
        lane_clock_.charge_flow(flow, std::ssize(body), get_max_lag(lane_index)));
  }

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

bool MessageDecoder::has_partial_message() const {
  return std::ranges::any_of(lanes_, [](const auto& lane) { return lane.has_value(); });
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
