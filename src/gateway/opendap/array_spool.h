#pragma once

#include <cstdint>

#include "base/file.h"
#include "net/content_encoding.h"
#include "result/description.h"

namespace nearcut {

/// Holds a result of one variable in a range of a file, and sends it as a row-major XDR array.
///
/// The file has one result segment after another, so that a frame is one write. Rows are gathered
/// and encoded while they are sent, which overlaps that work with the client's.
class ArraySpool {
 public:
  /// Uses at most the size of the encoded array from `file_offset` on. `file` must outlive it.
  ArraySpool(const File& file, std::uint64_t file_offset, ResultDescription description);

  /// Returns ErrorCode::invalid_argument for a value that DAP2 cannot represent.
  [[nodiscard]] Status write_frame(ByteSpan frame);
  [[nodiscard]] std::uint64_t get_written_cell_count() const { return written_cell_count_; }

  /// Requires all frames to be written.
  [[nodiscard]] Status send_values(const BodySink& sink) const;

 private:
  template <typename T, typename Served>
  Status send_typed_values(const BodySink& sink) const;

  /// Returns the position in the file of the first cell of `region`, which lies in `segment`.
  [[nodiscard]] std::uint64_t get_file_offset(const Region& segment, const Region& region) const;

  const File& file_;
  std::uint64_t file_offset_;
  /// Has no coordinates, so that a queued query holds little memory.
  ResultDescription description_;
  DataType type_;
  std::uint64_t written_cell_count_ = 0;
};

}  // namespace nearcut
