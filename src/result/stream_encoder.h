#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "result/cursor.h"
#include "result/description.h"
#include "result/messages.h"

namespace nearcut {

/// Sends the concatenation of its arguments, like HttpExchange::write_stream().
using ResultStreamSink = std::function<Status(std::initializer_list<ByteSpan>)>;

/// Returns ErrorCode::failed_precondition if `cursor` belongs to another computation, and
/// invalid_argument if it names a result segment that does not exist.
[[nodiscard]] Status check_cursor(const Cursor& cursor, const std::string& computation_id,
                                  std::int64_t segment_count);

/// Writes one response: a description, buffers, and a manifest. Progress and a failure may be
/// written at any point, also before the description. Not thread-safe.
class ResultStreamEncoder {
 public:
  explicit ResultStreamEncoder(ResultStreamSink sink) : sink_(std::move(sink)) {}

  /// `cursor` is that of the request. Writes nothing if check_cursor() fails.
  [[nodiscard]] Status write_description(const ResultDescription& description,
                                         const std::optional<Cursor>& cursor);

  /// Replaces write_description() in the response that delivers one partition of `cursor`.
  [[nodiscard]] Status begin_partition(Cursor cursor, std::int64_t partition_index,
                                       const std::string& computation_id,
                                       std::int64_t segment_count);

  /// Tells the client to request the partitions of `cursor`. This response then has no buffers.
  [[nodiscard]] Status write_partitions(const Cursor& cursor);

  [[nodiscard]] Status write_progress(const QueryProgress& progress);

  /// Sends `frame` (stream/result_buffer.h) without copying it, unless the client has it. It may be
  /// compressed if the client has offered that codec.
  ///
  /// Pass the frames of every result segment that the request's cursor does not list as complete,
  /// in order from sequence number 0. Frames that were passed before, as by a repeated task, are
  /// dropped. Returns ErrorCode::failed_precondition if the first frames of a partly delivered
  /// result segment differ from those that the client has.
  [[nodiscard]] Status write_buffer(ByteSpan frame);

  /// `statistics` is an object. Returns ErrorCode::internal if a result segment of this response is
  /// incomplete.
  [[nodiscard]] Status write_manifest(std::string statistics_text);

  [[nodiscard]] Status write_failure(const QueryFailure& failure);

 private:
  /// The part of a result segment that the client had before this response.
  struct ResumedPrefix {
    SegmentPrefix expected;
    SegmentPrefix recomputed;
  };

  [[nodiscard]] Status set_cursor(Cursor cursor, const std::string& computation_id,
                                  std::int64_t segment_count);
  [[nodiscard]] Status write_frame(ResultFrameType type, ByteSpan payload, std::uint32_t checksum);
  [[nodiscard]] Status write_message(ResultFrameType type, std::string_view payload);
  /// Advances the cursor, and returns whether the client lacks the buffer. `checksum` is that of
  /// the uncompressed frame.
  [[nodiscard]] Result<bool> record_buffer(const ResultBufferHeader& header, std::uint32_t checksum,
                                           std::size_t value_bytes);
  [[nodiscard]] Status verify_resumed_buffer(const ResultBufferHeader& header,
                                             std::uint32_t checksum);

  ResultStreamSink sink_;
  Cursor cursor_;
  /// An entry is removed when it has been verified.
  std::map<std::int64_t, ResumedPrefix> resumed_prefixes_;
  std::int64_t segment_count_ = 0;
  /// The ranks of the result segments that this response must complete.
  IndexRange selected_ranks_;
  std::int64_t sent_buffer_count_ = 0;
};

}  // namespace nearcut
