#pragma once

// The request and the frames of POST /v1/query, as docs/internals/result-stream.md specifies them.

#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "result/cursor.h"

namespace nearcut {

inline constexpr std::string_view kResultStreamContentType = "application/vnd.nearcut.result";

/// A gateway sends a frame at least this often. Clients reconnect after a second of silence.
inline constexpr std::chrono::milliseconds kResultHeartbeatInterval{200};

inline constexpr std::int64_t kAutomaticConnectionCount = 0;

struct QueryRequest {
  /// A JSON object.
  std::string query_text;
  /// Chosen by the client and kept across reconnections: up to 64 letters, digits, '-' or '_'. If
  /// it is empty, the gateway chooses one.
  std::string job_id;
  /// Present once the client has received a description.
  std::optional<Cursor> cursor;
  /// Permits the gateway to divide the job into partitions for this many connections.
  std::optional<std::int64_t> connection_count;
  /// Requests only this partition of `cursor`.
  std::optional<std::int64_t> partition_index;
};

[[nodiscard]] std::string format_query_request(const QueryRequest& request);

/// Accepts {"query": ..., "job_id": ..., ...}, or a query by itself.
[[nodiscard]] Result<QueryRequest> parse_query_request(std::string_view text);
[[nodiscard]] Result<QueryRequest> convert_query_request(const Json& document);

enum class ResultFrameType : std::uint32_t {
  description = 1,
  progress,
  buffer,
  manifest,
  failure,
  compressed_buffer,
  partitions
};

/// The last character is the version of the format.
inline constexpr std::array<char, 4> kResultFrameMagic = {'N', 'C', 'R', '1'};

struct ResultFrameHeader {
  std::array<char, 4> magic = kResultFrameMagic;
  ResultFrameType type{};
  std::uint32_t payload_bytes = 0;
  /// The CRC-32C of the payload.
  std::uint32_t checksum = 0;
};

// Both headers are sent as they are in memory.
static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(ResultFrameHeader) == 16 && sizeof(ResultBufferHeader) == 144);

struct QueryProgress {
  /// Counts from 1; 0 means that the query is running.
  std::int64_t queue_position = 0;
  /// The finished share of the whole query, or of the requested partition, in [0, 1].
  double completed_fraction = 0;
  /// Totals of this response so far, for clients that do not read `statistics_text`.
  std::uint64_t read_bytes = 0;
  std::uint64_t network_bytes = 0;
  /// True if the query is queued and would probably start sooner at another gateway.
  bool should_move = false;
  /// The statistics of this response so far as a JSON object, or empty before the job runs. If the
  /// response fails, the client adds them to the final ones.
  std::string statistics_text;
};

struct ResultManifest {
  std::string computation_id;
  /// The number of segments in the whole result.
  std::int64_t result_segment_count = 0;
  /// The number of buffers in this response.
  std::int64_t buffer_count = 0;
  /// A JSON object.
  std::string statistics_text;
};

struct QueryFailure {
  /// Clients reconnect after ErrorCode::unavailable, and report any other error.
  Error error;
  /// Ranges of the ids of dataset segments, for ErrorCode::unreadable_segments.
  std::vector<IndexRange> unreadable_segments;
  /// Set for a refusal that is temporary.
  std::optional<double> retry_after_seconds;
  /// True if all input outside `unreadable_segments` that the query still needs was readable.
  bool is_segment_list_complete = false;
};

[[nodiscard]] std::string format_progress(const QueryProgress& progress);
[[nodiscard]] std::string format_manifest(const ResultManifest& manifest);
/// The result is also valid as the body of an HTTP error response.
[[nodiscard]] std::string format_failure(const QueryFailure& failure);

[[nodiscard]] Result<QueryProgress> parse_progress(std::string_view text);
[[nodiscard]] Result<ResultManifest> parse_manifest(std::string_view text);
[[nodiscard]] Result<QueryFailure> parse_failure(std::string_view text);

}  // namespace nearcut
