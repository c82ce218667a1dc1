#include "stream/cut_stream.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace nearcut {
namespace {

/// Precedes a buffer's columns. Each column is its scale and offset, then the values and validity
/// bytes of each row.
struct BufferHeader {
  std::int64_t time_index = 0;
  IndexRange lat;
};

}  // namespace

Status CutStreamWriter::write_buffer(const Buffer& buffer) {
  const BufferHeader header{buffer.time_index, buffer.lat};
  NEARCUT_RETURN_IF_ERROR(write_bytes(&header, sizeof(header)));
  for (const std::size_t column_index : column_indices_) {
    const Column& column = buffer.columns[column_index];
    const std::size_t element_bytes = get_element_bytes(column.type);
    const std::array packing = {column.scale, column.offset};
    NEARCUT_RETURN_IF_ERROR(write_bytes(&packing, sizeof(packing)));
    for (std::int64_t cell = 0; cell < buffer.get_padded_cell_count();
         cell += buffer.get_row_stride()) {
      NEARCUT_RETURN_IF_ERROR(
          write_bytes(static_cast<const std::byte*>(column.values) + cell * element_bytes,
                      buffer.lon.size() * element_bytes));
      NEARCUT_RETURN_IF_ERROR(write_bytes(column.validity + cell / kCellsPerValidityWord,
                                          divide_rounding_up(buffer.lon.size(), 8)));
    }
  }
  return {};
}

Status CutStreamWriter::finish() {
  return frame_offset_ == 0 ? Status()
                            : write_frame_(copy_to_block(frame_.get_bytes().first(frame_offset_)));
}

Status CutStreamWriter::write_bytes(const void* data, std::size_t byte_count) {
  for (ByteSpan bytes(static_cast<const std::byte*>(data), byte_count); !bytes.empty();) {
    if (frame_.empty()) {
      frame_ = Block(kCutFrameBytes);
    }
    const std::size_t length = std::min(bytes.size(), frame_.size() - frame_offset_);
    std::memcpy(frame_.data() + frame_offset_, bytes.data(), length);
    bytes = bytes.subspan(length);
    frame_offset_ += length;
    if (frame_offset_ == frame_.size()) {
      frame_offset_ = 0;
      NEARCUT_RETURN_IF_ERROR(write_frame_(std::exchange(frame_, Block())));
    }
  }
  return {};
}

Status CutStreamReader::stream_region(const Region& region, BufferSink& sink) {
  for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
    for (std::int64_t row = region.lat.begin; row < region.lat.end;) {
      BufferHeader header;
      NEARCUT_RETURN_IF_ERROR(read_bytes(&header, sizeof(header)));
      if (header.time_index != time_index || header.lat.begin != row || header.lat.empty() ||
          header.lat.end > std::min(region.lat.end, row + get_max_buffer_rows(region))) {
        return make_error(
            ErrorCode::data_loss,
            "cut stream holds rows [{}, {}) of time_index={}; expected row {} of time_index={}",
            header.lat.begin, header.lat.end, header.time_index, row, time_index);
      }
      const Buffer buffer{time_index, header.lat, region.lon, storage_.columns};
      NEARCUT_RETURN_IF_ERROR(read_columns(buffer));
      NEARCUT_RETURN_IF_ERROR(sink.write_buffer(buffer));
      row = header.lat.end;
    }
  }
  return {};
}

Status CutStreamReader::skip_region(const Region& region) {
  struct DiscardingSink : BufferSink {
    Status write_buffer(const Buffer&) override { return {}; }
  } sink;
  return stream_region(region, sink);
}

Status CutStreamReader::read_columns(const Buffer& buffer) {
  for (std::size_t index = 0; index < storage_.columns.size(); ++index) {
    Column& column = storage_.columns[index];
    const std::size_t element_bytes = get_element_bytes(column.type);
    NEARCUT_RETURN_IF_ERROR(read_bytes(&column.scale, sizeof(double)));
    NEARCUT_RETURN_IF_ERROR(read_bytes(&column.offset, sizeof(double)));
    std::fill_n(storage_.validity[index], buffer.get_padded_cell_count() / kCellsPerValidityWord,
                0);
    for (std::int64_t cell = 0; cell < buffer.get_padded_cell_count();
         cell += buffer.get_row_stride()) {
      NEARCUT_RETURN_IF_ERROR(read_bytes(storage_.values[index] + cell * element_bytes,
                                         buffer.lon.size() * element_bytes));
      NEARCUT_RETURN_IF_ERROR(read_bytes(storage_.validity[index] + cell / kCellsPerValidityWord,
                                         divide_rounding_up(buffer.lon.size(), 8)));
    }
  }
  return {};
}

Status CutStreamReader::read_bytes(void* data, std::size_t byte_count) {
  for (MutableByteSpan bytes(static_cast<std::byte*>(data), byte_count); !bytes.empty();) {
    if (frame_offset_ == frame_.size()) {
      frame_ = Block();
      NEARCUT_ASSIGN_OR_RETURN(frame_, read_frame_());
      frame_offset_ = 0;
    }
    const std::size_t length = std::min(bytes.size(), frame_.size() - frame_offset_);
    std::copy_n(frame_.data() + frame_offset_, length, bytes.data());
    bytes = bytes.subspan(length);
    frame_offset_ += length;
  }
  return {};
}

}  // namespace nearcut
