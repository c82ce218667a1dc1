#include "result/buffer_view.h"

#include <cstring>

namespace nearcut {

Result<ResultBufferView> parse_result_buffer(ByteSpan frame) {
  ResultBufferView buffer;
  if (frame.size() < sizeof(buffer.header)) {
    return make_error(ErrorCode::data_loss, "result buffer is truncated: frame_bytes={}",
                      frame.size());
  }
  std::memcpy(&buffer.header, frame.data(), sizeof(buffer.header));
  buffer.values = frame.subspan(sizeof(buffer.header));
  return buffer;
}

Status check_result_buffer(const ResultBufferView& buffer, const ResultDescription& description) {
  return check_result_header(buffer.header, buffer.values.size(), description);
}

Status check_result_header(const ResultBufferHeader& header, std::size_t value_bytes,
                           const ResultDescription& description) {
  const Region& region = header.region;
  const bool is_valid =
      IndexRange{0, description.get_segment_count()}.contains(header.segment_id) &&
      IndexRange{0, std::ssize(description.variables)}.contains(header.variable_index) &&
      !region.empty() &&
      intersect_regions(description.get_segment_region(header.segment_id), region) == region &&
      value_bytes == region.get_cell_count() *
                         get_element_bytes(description.variables[header.variable_index].type);
  if (!is_valid) {
    return make_error(ErrorCode::data_loss,
                      "result buffer does not match the description: segment_id={}, "
                      "sequence_number={}, variable_index={}, value_bytes={}",
                      header.segment_id, header.sequence_number, header.variable_index,
                      value_bytes);
  }
  return {};
}

}  // namespace nearcut
