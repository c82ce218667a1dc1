#include "formats/result/stream_decoder.h"

#include <algorithm>
#include <cstring>

#include "base/hash.h"
#include "formats/result/stream_encoder.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxDescriptionBytes = kGibibyte;
constexpr std::size_t kMaxPayloadBytes = 16 * kMebibyte;

}  // namespace

Status ResultStreamDecoder::decode_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    if (manifest_ || failure_) {
      return make_error(ErrorCode::data_loss, "the result stream continues after its last frame");
    }
    const MutableByteSpan destination =
        is_reading_payload_ ? payload_.get_bytes() : std::as_writable_bytes(std::span(&header_, 1));
    const std::size_t byte_count = std::min(bytes.size(), destination.size() - filled_bytes_);
    std::memcpy(destination.data() + filled_bytes_, bytes.data(), byte_count);
    bytes = bytes.subspan(byte_count);
    filled_bytes_ += byte_count;
    if (filled_bytes_ == destination.size()) {
      NEARCUT_RETURN_IF_ERROR(is_reading_payload_ ? finish_frame() : begin_frame());
      is_reading_payload_ = !is_reading_payload_;
      filled_bytes_ = 0;
    }
  }
  return {};
}

Status ResultStreamDecoder::begin_frame() {
  if (header_.magic != kResultFrameMagic) {
    return make_error(ErrorCode::data_loss,
                      "the response is corrupt or not a result stream of version {}",
                      kResultFrameMagic.back());
  }
  const std::size_t limit_bytes =
      header_.type == ResultFrameType::description ? kMaxDescriptionBytes : kMaxPayloadBytes;
  if (header_.payload_bytes == 0 || header_.payload_bytes > limit_bytes) {
    return make_error(ErrorCode::data_loss, "result frame has payload_bytes={}; expected 1 to {}",
                      header_.payload_bytes, limit_bytes);
  }
  payload_ = Block(header_.payload_bytes);
  return {};
}

Status ResultStreamDecoder::finish_frame() {
  Block payload = std::move(payload_);
  if (const std::uint32_t checksum = compute_crc32c(payload.get_bytes());
      checksum != header_.checksum) {
    return make_error(ErrorCode::data_loss, "result frame has checksum={:08x}; expected {:08x}",
                      checksum, header_.checksum);
  }
  const std::string_view text = as_string_view(payload.get_bytes());
  switch (header_.type) {
    case ResultFrameType::description:
      return decode_description(payload.get_bytes());
    case ResultFrameType::progress:
      return parse_progress(text).and_then(
          [&](const QueryProgress& progress) { return consumer_.accept_progress(progress); });
    case ResultFrameType::buffer:
      return decode_buffer(std::move(payload));
    case ResultFrameType::manifest:
      return decode_manifest(text);
    case ResultFrameType::failure: {
      NEARCUT_ASSIGN_OR_RETURN(failure_, parse_failure(text));
      return {};
    }
  }
  return make_error(ErrorCode::data_loss, "result frame has unknown type={}",
                    static_cast<std::uint32_t>(header_.type));
}

Status ResultStreamDecoder::decode_description(ByteSpan payload) {
  if (description_) {
    return make_error(ErrorCode::data_loss, "the result stream has a second description");
  }
  NEARCUT_ASSIGN_OR_RETURN(description_, parse_description(payload));
  if (!cursor_) {
    cursor_ = Cursor{.computation_id = description_->origin.computation_id,
                     .pinned_versions = description_->origin.pinned_versions};
  }
  NEARCUT_RETURN_IF_ERROR(check_cursor(*cursor_, *description_));
  return consumer_.accept_description(*description_);
}

Status ResultStreamDecoder::decode_buffer(Block payload) {
  if (!description_) {
    return make_error(ErrorCode::data_loss, "a result buffer precedes the description");
  }
  NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(payload.get_bytes()));
  NEARCUT_RETURN_IF_ERROR(check_result_buffer(buffer, *description_));
  NEARCUT_RETURN_IF_ERROR(
      cursor_->add_buffer(buffer.header, header_.checksum, buffer.values.size()));
  ++buffer_count_;
  return consumer_.accept_buffer(buffer, std::move(payload));
}

Status ResultStreamDecoder::decode_manifest(std::string_view payload) {
  if (!description_) {
    return make_error(ErrorCode::data_loss, "the manifest precedes the description");
  }
  NEARCUT_ASSIGN_OR_RETURN(ResultManifest manifest, parse_manifest(payload));
  if (manifest.computation_id != cursor_->computation_id ||
      manifest.result_segment_count != description_->get_segment_count() ||
      manifest.result_segment_count != cursor_->get_complete_segment_count() ||
      manifest.buffer_count != buffer_count_ ||
      cursor_->result_bytes != description_->get_result_bytes()) {
    return make_error(ErrorCode::data_loss,
                      "the result does not match its manifest: received {} of {} result segments, "
                      "{} of {} buffers and {} of {} bytes of computation_id={}",
                      cursor_->get_complete_segment_count(), manifest.result_segment_count,
                      buffer_count_, manifest.buffer_count, cursor_->result_bytes,
                      description_->get_result_bytes(), manifest.computation_id);
  }
  manifest_ = std::move(manifest);
  return {};
}

}  // namespace nearcut
