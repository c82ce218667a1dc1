#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "result/description.h"
#include "stream/result_buffer.h"

namespace nearcut {

/// The parts of a result frame, which must outlive the view.
struct ResultBufferView {
  ResultBufferHeader header;
  ByteSpan values;
};

/// Returns ErrorCode::data_loss if `frame` is shorter than its header.
[[nodiscard]] Result<ResultBufferView> parse_result_buffer(ByteSpan frame);

/// Returns ErrorCode::data_loss unless `buffer` lies inside its result segment and has one value
/// for each cell of its region.
[[nodiscard]] Status check_result_buffer(const ResultBufferView& buffer,
                                         const ResultDescription& description);
/// The same for a buffer whose `value_bytes` are still compressed.
[[nodiscard]] Status check_result_header(const ResultBufferHeader& header, std::size_t value_bytes,
                                         const ResultDescription& description);

}  // namespace nearcut
