#pragma once

#include <cstdint>
#include <vector>

#include "plan/query_plan.h"
#include "stream/cut_stream.h"
#include "stream/result_buffer.h"

namespace nearcut {

/// Converts the buffers of one result segment to result frames. A frame holds whole time steps of
/// one variable, or a band of rows if one step exceeds a frame.
class ResultEncoder : public BufferSink {
 public:
  ResultEncoder(const QueryPlan& plan, std::int64_t segment_id, FrameWriter write_frame);

  /// Includes the compressor that `write_frame` may use.
  [[nodiscard]] static std::size_t get_memory_bytes(const QueryPlan& plan,
                                                    const Region& result_region);

  Status write_buffer(const Buffer& buffer) override;

  /// Returns ErrorCode::internal unless every frame of the result segment was written.
  [[nodiscard]] Status finish() const;

 private:
  /// The frame that one variable is filling.
  struct OpenFrame {
    Block block;
    Region region;
    std::size_t offset = 0;
  };

  Status append_row(std::size_t variable_index, const Buffer& buffer, std::int64_t row);

  const QueryPlan& plan_;
  Region region_;
  FrameWriter write_frame_;
  ResultBufferHeader header_;
  std::vector<OpenFrame> frames_;
};

}  // namespace nearcut
