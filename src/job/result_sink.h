#pragma once

#include <functional>

#include "plan/query_plan.h"
#include "result/description.h"
#include "result/messages.h"
#include "stream/result_compression.h"

namespace nearcut {

/// The destination of a job's result. Methods run on the thread that calls run_job() and may block,
/// which slows the job. An error ends the job; ErrorCode::cancelled means that the client left.
class ResultSink {
 public:
  virtual ~ResultSink() = default;

  /// May refuse the query before it is admitted. A method that blocks from now on should return
  /// when `check_interruption`, which stays valid, fails.
  [[nodiscard]] virtual Status accept_plan(const QueryPlan& plan,
                                           std::function<Status()> check_interruption) = 0;
  /// Is called once, after the query is admitted and before it starts to run, unless the request is
  /// for a partition.
  [[nodiscard]] virtual Status accept_description(ResultDescription description) = 0;
  /// Is called when a job that has been divided gets its slot. The sink then receives no frame.
  /// Only a request with a connection count leads to it.
  [[nodiscard]] virtual Status accept_partitions(const Cursor& /*cursor*/) { return {}; }
  /// Is called every kResultHeartbeatInterval, also before the plan.
  [[nodiscard]] virtual Status accept_progress(const QueryProgress& progress) = 0;
  /// Receives all frames (stream/result_buffer.h) of each selected result segment that the cursor
  /// does not list as complete, in order within the segment.
  [[nodiscard]] virtual Status accept_frame(ByteSpan frame) = 0;
  /// Returns JobRequest::select_compression. Unless that is empty, any frame may be compressed
  /// (result/compressed_buffer.h).
  [[nodiscard]] virtual std::function<ResultCompression()> make_compression_selector() const {
    return {};
  }
};

}  // namespace nearcut
