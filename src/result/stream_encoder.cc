#include "result/stream_encoder.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "result/compressed_buffer.h"

namespace nearcut {

Status check_cursor(const Cursor& cursor, const std::string& computation_id,
                    std::int64_t segment_count) {
  if (cursor.computation_id != computation_id) {
    return make_error(ErrorCode::failed_precondition,
                      "the cursor belongs to another computation: its computation_id={} differs "
                      "from {}, so the query, a dataset, a filter or the kernel version changed",
                      cursor.computation_id, computation_id);
  }
  if (cursor.partitions && cursor.partitions->get_segment_count() != segment_count) {
    return make_error(ErrorCode::invalid_argument,
                      "the cursor's partitions have {} result segments; expected {}",
                      cursor.partitions->get_segment_count(), segment_count);
  }
  if ((!cursor.complete_segments.empty() && cursor.complete_segments.back().end > segment_count) ||
      cursor.partial_segments.lower_bound(segment_count) != cursor.partial_segments.end()) {
    return make_error(ErrorCode::invalid_argument,
                      "the cursor names a result segment beyond result_segment_count={}",
                      segment_count);
  }
  return {};
}

Status ResultStreamEncoder::write_description(const ResultDescription& description,
                                              const std::optional<Cursor>& cursor) {
  const ResultOrigin& origin = description.origin;
  NEARCUT_RETURN_IF_ERROR(
      set_cursor(cursor.value_or(Cursor{origin.computation_id, origin.pinned_versions}),
                 origin.computation_id, description.get_segment_count()));
  return write_message(ResultFrameType::description, serialize_description(description));
}

Status ResultStreamEncoder::begin_partition(Cursor cursor, std::int64_t partition_index,
                                            const std::string& computation_id,
                                            std::int64_t segment_count) {
  NEARCUT_RETURN_IF_ERROR(set_cursor(std::move(cursor), computation_id, segment_count));
  selected_ranks_ = cursor_.partitions->get_ranks(partition_index);
  return {};
}

Status ResultStreamEncoder::write_partitions(const Cursor& cursor) {
  selected_ranks_ = {};
  return write_message(ResultFrameType::partitions, format_json(convert_cursor_to_json(cursor)));
}

Status ResultStreamEncoder::set_cursor(Cursor cursor, const std::string& computation_id,
                                       std::int64_t segment_count) {
  NEARCUT_RETURN_IF_ERROR(check_cursor(cursor, computation_id, segment_count));
  cursor_ = std::move(cursor);
  segment_count_ = segment_count;
  selected_ranks_ = {0, segment_count};
  for (const auto& [segment_id, prefix] : cursor_.partial_segments) {
    resumed_prefixes_[segment_id].expected = prefix;
  }
  return {};
}

Status ResultStreamEncoder::write_progress(const QueryProgress& progress) {
  return write_message(ResultFrameType::progress, format_progress(progress));
}

Status ResultStreamEncoder::write_buffer(ByteSpan frame) {
  const std::uint32_t checksum = compute_crc32c(frame);
  if (is_compressed_frame(frame)) {
    NEARCUT_ASSIGN_OR_RETURN(const CompressedBufferView buffer, parse_compressed_buffer(frame));
    const CompressedBufferHeader& header = buffer.header;
    NEARCUT_ASSIGN_OR_RETURN(
        const bool is_new, record_buffer(header.buffer, header.checksum, header.get_value_bytes()));
    return is_new ? write_frame(ResultFrameType::compressed_buffer, frame, checksum) : Status();
  }
  NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(frame));
  NEARCUT_ASSIGN_OR_RETURN(const bool is_new,
                           record_buffer(buffer.header, checksum, buffer.values.size()));
  return is_new ? write_frame(ResultFrameType::buffer, frame, checksum) : Status();
}

Result<bool> ResultStreamEncoder::record_buffer(const ResultBufferHeader& header,
                                                std::uint32_t checksum, std::size_t value_bytes) {
  if (resumed_prefixes_.contains(header.segment_id)) {
    NEARCUT_RETURN_IF_ERROR(verify_resumed_buffer(header, checksum));
    return false;
  }
  const auto prefix = cursor_.partial_segments.find(header.segment_id);
  if (prefix == cursor_.partial_segments.end()
          ? cursor_.is_segment_complete(header.segment_id)
          : header.sequence_number < prefix->second.buffer_count) {
    return false;
  }
  NEARCUT_RETURN_IF_ERROR(cursor_.add_buffer(header, checksum, value_bytes));
  ++sent_buffer_count_;
  return true;
}

Status ResultStreamEncoder::write_manifest(std::string statistics_text) {
  if (const std::int64_t count = cursor_.get_complete_segment_count(selected_ranks_);
      count != selected_ranks_.size()) {
    return make_error(ErrorCode::internal, "only {} of {} result segments were delivered", count,
                      selected_ranks_.size());
  }
  return write_message(ResultFrameType::manifest,
                       format_manifest({cursor_.computation_id, segment_count_, sent_buffer_count_,
                                        std::move(statistics_text)}));
}

Status ResultStreamEncoder::write_failure(const QueryFailure& failure) {
  return write_message(ResultFrameType::failure, format_failure(failure));
}

Status ResultStreamEncoder::write_frame(ResultFrameType type, ByteSpan payload,
                                        std::uint32_t checksum) {
  const ResultFrameHeader header{.type = type,
                                 .payload_bytes = static_cast<std::uint32_t>(payload.size()),
                                 .checksum = checksum};
  return sink_({std::as_bytes(std::span(&header, 1)), payload});
}

Status ResultStreamEncoder::write_message(ResultFrameType type, std::string_view payload) {
  return write_frame(type, as_byte_span(payload), compute_crc32c(as_byte_span(payload)));
}

Status ResultStreamEncoder::verify_resumed_buffer(const ResultBufferHeader& header,
                                                  std::uint32_t checksum) {
  auto& [expected, recomputed] = resumed_prefixes_.at(header.segment_id);
  if (expected.buffer_count >= header.buffer_count) {
    return make_error(ErrorCode::invalid_argument,
                      "the cursor's partial segment_id={} has buffer_count={}; expected fewer than "
                      "the {} buffers of that result segment",
                      header.segment_id, expected.buffer_count, header.buffer_count);
  }
  if (header.sequence_number < recomputed.buffer_count) {
    return {};
  }
  if (header.sequence_number > recomputed.buffer_count) {
    return make_error(ErrorCode::internal,
                      "result segment {} continues at sequence_number={}; expected {}",
                      header.segment_id, header.sequence_number, recomputed.buffer_count);
  }
  recomputed.add_buffer(checksum);
  if (recomputed == expected) {
    resumed_prefixes_.erase(header.segment_id);
  } else if (recomputed.buffer_count == expected.buffer_count) {
    return make_error(ErrorCode::failed_precondition,
                      "cannot resume: the first {} buffers of result segment {} differ from those "
                      "in the cursor, so a filter is not deterministic or the cursor is corrupt",
                      expected.buffer_count, header.segment_id);
  }
  return {};
}

}  // namespace nearcut
