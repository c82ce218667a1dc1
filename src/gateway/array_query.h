#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/file.h"
#include "gateway/gateway.h"
#include "gateway/response_file_budget.h"
#include "result/buffer_view.h"

namespace nearcut {

/// A query of one variable, whose whole result a handler needs before it can respond.
struct ArrayQuery {
  std::string text;
  std::string dataset_uuid;
  /// A result of more bytes is an error.
  std::size_t max_result_bytes = 0;
  /// Is called before each attempt delivers values, and may refuse the result.
  std::function<Status(const ResultDescription&)> accept_description;
};

/// The complete result of an ArrayQuery in a temporary file, so that a query which waits or runs
/// holds none of the `request` pool.
struct SpooledArray {
  DiskReservation disk_reservation;
  File file;
  /// Has no coordinates and no attributes.
  ResultDescription description;
  /// The start of each frame, and the end of the last.
  std::vector<std::uint64_t> frame_offsets = {0};

  [[nodiscard]] const ResultVariable& get_variable() const { return description.variables.front(); }
  /// Holds one frame at a time, of at most kMaxFrameBytes.
  [[nodiscard]] Status visit_buffers(
      const std::function<void(const ResultBufferView&)>& visitor) const;
};

/// Runs `query` as a job of the user of `exchange`, whose reservation it ends. The clients of such
/// handlers do not retry, so it repeats the job after a temporary failure, for up to a minute.
[[nodiscard]] Result<SpooledArray> run_array_query(Gateway& gateway, HttpExchange& exchange,
                                                   ResponseFileBudget& disk_budget,
                                                   const ArrayQuery& query);

}  // namespace nearcut
