#include "result/stream_decoder.h"

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "result/direct_write.h"
#include "result/stream_encoder.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxDescriptionBytes = kGibibyte;
constexpr std::size_t kMaxPayloadBytes = 16 * kMebibyte;

}  // namespace

bool is_result_complete(const Cursor& cursor, const ResultDescription& description) {
  return cursor.get_complete_segment_count() == description.get_segment_count() &&
         cursor.result_bytes == description.get_result_bytes();
}

Status ResultConsumer::accept_compressed_buffer(const CompressedBufferView& buffer,
                                                Block /*frame*/) {
  NEARCUT_ASSIGN_OR_RETURN(OwnedResultBuffer output, decompress_buffer(buffer));
  return accept_buffer(output.view, std::move(output.memory));
}

Status ResultStreamDecoder::decode_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    if (manifest_ || failure_) {
      return make_error(ErrorCode::data_loss, "the result stream continues after its last frame");
    }
    const MutableByteSpan destination = get_destination();
    const std::size_t byte_count = std::min(bytes.size(), destination.size() - filled_bytes_);
    std::memcpy(destination.data() + filled_bytes_, bytes.data(), byte_count);
    bytes = bytes.subspan(byte_count);
    filled_bytes_ += byte_count;
    if (filled_bytes_ < destination.size()) {
      break;
    }
    if (phase_ == Phase::buffer_header) {
      align_payload();
    } else {
      filled_bytes_ = 0;
      NEARCUT_RETURN_IF_ERROR(phase_ == Phase::payload ? finish_frame() : begin_frame());
    }
  }
  return {};
}

MutableByteSpan ResultStreamDecoder::get_destination() {
  if (phase_ == Phase::frame_header) {
    return std::as_writable_bytes(std::span(&header_, 1));
  }
  return phase_ == Phase::buffer_header ? payload_.first(sizeof(ResultBufferHeader)) : payload_;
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
  const bool needs_alignment = header_.type == ResultFrameType::buffer && description_ &&
                               header_.payload_bytes >= kMinDirectWriteBytes;
  memory_ = Block(header_.payload_bytes + (needs_alignment ? kDirectWriteAlignment : 0));
  payload_ = memory_.get_bytes().first(header_.payload_bytes);
  phase_ = needs_alignment ? Phase::buffer_header : Phase::payload;
  return {};
}

void ResultStreamDecoder::align_payload() {
  phase_ = Phase::payload;
  // finish_frame() reports an invalid header.
  const Result<ResultBufferView> buffer = parse_result_buffer(payload_);
  if (buffer && check_result_buffer(*buffer, *description_)) {
    const std::size_t shift =
        get_direct_write_shift(buffer->values.data(), consumer_.get_file_offset(*buffer));
    payload_ = memory_.get_bytes().subspan(shift, payload_.size());
    std::memcpy(payload_.data(), &buffer->header, sizeof(buffer->header));
  }
}

Status ResultStreamDecoder::finish_frame() {
  phase_ = Phase::frame_header;
  Block memory = std::move(memory_);
  if (const std::uint32_t checksum = compute_crc32c(payload_); checksum != header_.checksum) {
    return make_error(ErrorCode::data_loss, "result frame has checksum={:08x}; expected {:08x}",
                      checksum, header_.checksum);
  }
  const std::string_view text = as_string_view(payload_);
  const auto lock = mutex_ != nullptr ? std::unique_lock(*mutex_) : std::unique_lock<std::mutex>();
  switch (header_.type) {
    case ResultFrameType::description:
      return decode_description(payload_);
    case ResultFrameType::progress:
      return parse_progress(text).and_then(
          [&](const QueryProgress& progress) { return consumer_.accept_progress(progress); });
    case ResultFrameType::buffer:
      return decode_buffer(std::move(memory));
    case ResultFrameType::compressed_buffer:
      return decode_compressed_buffer(std::move(memory));
    case ResultFrameType::partitions:
      return decode_partitions(text);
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
  NEARCUT_ASSIGN_OR_RETURN(ResultDescription description, parse_description(payload));
  description_ = std::make_shared<const ResultDescription>(std::move(description));
  if (!cursor_) {
    cursor_ = Cursor{.computation_id = description_->origin.computation_id,
                     .pinned_versions = description_->origin.pinned_versions};
  }
  NEARCUT_RETURN_IF_ERROR(check_cursor(*cursor_, description_->origin.computation_id,
                                       description_->get_segment_count()));
  return consumer_.accept_description(*description_);
}

Status ResultStreamDecoder::decode_partitions(std::string_view payload) {
  NEARCUT_ASSIGN_OR_RETURN(const Cursor offered,
                           parse_json(payload, "the partitions frame").and_then(parse_cursor));
  if (!description_ || partition_index_ || !offered.partitions) {
    return make_error(ErrorCode::data_loss, "the result stream has an unexpected partitions frame");
  }
  NEARCUT_RETURN_IF_ERROR(
      check_cursor(offered, cursor_->computation_id, description_->get_segment_count()));
  if (!cursor_->partitions) {
    cursor_->set_partitions(*offered.partitions);
  }
  return consumer_.accept_partitions();
}

Status ResultStreamDecoder::decode_buffer(Block memory) {
  NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(payload_));
  NEARCUT_RETURN_IF_ERROR(record_buffer(buffer.header, header_.checksum, buffer.values.size()));
  return consumer_.accept_buffer(buffer, std::move(memory));
}

Status ResultStreamDecoder::decode_compressed_buffer(Block memory) {
  NEARCUT_ASSIGN_OR_RETURN(const CompressedBufferView buffer, parse_compressed_buffer(payload_));
  const CompressedBufferHeader& header = buffer.header;
  NEARCUT_RETURN_IF_ERROR(record_buffer(header.buffer, header.checksum, header.get_value_bytes()));
  return consumer_.accept_compressed_buffer(buffer, std::move(memory));
}

Status ResultStreamDecoder::record_buffer(const ResultBufferHeader& header, std::uint32_t checksum,
                                          std::size_t value_bytes) {
  if (!description_) {
    return make_error(ErrorCode::data_loss, "a result buffer precedes the description");
  }
  NEARCUT_RETURN_IF_ERROR(check_result_header(header, value_bytes, *description_));
  if (partition_index_ && !cursor_->partitions->has_segment(*partition_index_, header.segment_id)) {
    return make_error(ErrorCode::data_loss, "result segment {} is not in partition {}",
                      header.segment_id, *partition_index_);
  }
  NEARCUT_RETURN_IF_ERROR(cursor_->add_buffer(header, checksum, value_bytes));
  ++buffer_count_;
  transferred_bytes_ += payload_.size();
  return {};
}

Status ResultStreamDecoder::decode_manifest(std::string_view payload) {
  if (!description_) {
    return make_error(ErrorCode::data_loss, "the manifest precedes the description");
  }
  NEARCUT_ASSIGN_OR_RETURN(ResultManifest manifest, parse_manifest(payload));
  const bool is_complete = partition_index_
                               ? cursor_->count_missing_segments(*partition_index_) == 0
                               : is_result_complete(*cursor_, *description_);
  if (!is_complete || manifest.computation_id != cursor_->computation_id ||
      manifest.result_segment_count != description_->get_segment_count() ||
      manifest.buffer_count != buffer_count_) {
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
