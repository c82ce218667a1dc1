#pragma once

// The format of an entry that holds float64 columns over steps x rows x columns. It has only the
// valid values, and a digest of each row and column, by which other boxes find their cells in it.

#include <cstdint>
#include <span>

#include "base/digest.h"
#include "memory/block_pool.h"
#include "stream/buffer_storage.h"

namespace nearcut {

struct FieldShape {
  std::int64_t step_count = 0;
  std::int64_t row_count = 0;
  std::int64_t width = 0;
  std::int64_t variable_count = 0;

  /// Returns the size of an entry whose cells are all valid.
  [[nodiscard]] std::size_t get_max_bytes() const;
};

/// Refers to the bytes of an entry. Its indices start at 0.
class FieldView {
 public:
  explicit FieldView(MutableByteSpan bytes);

  [[nodiscard]] const FieldShape& get_shape() const { return shape_; }
  [[nodiscard]] std::span<const Digest> get_row_digests() const { return row_digests_; }
  [[nodiscard]] std::span<const Digest> get_column_digests() const { return column_digests_; }

  /// Returns a column without cells that has the scale and the offset.
  [[nodiscard]] Column get_packing(std::int64_t step, std::size_t variable_index) const;

  /// Writes the valid cells among `columns` of a row to `output`, from `output_index` on, and sets
  /// their validity bits. Leaves all other cells and bits unchanged.
  void copy_row(std::int64_t step, std::int64_t row, std::size_t variable_index, IndexRange columns,
                MutableColumn output, std::int64_t output_index) const;

 private:
  friend class FieldWriter;
  friend struct FieldShape;

  /// `arena` may be a measuring one.
  FieldView(const FieldShape& shape, Arena& arena);

  FieldShape shape_;
  std::span<Digest> row_digests_;
  std::span<Digest> column_digests_;
  /// By step and variable.
  std::span<std::array<double, 2>> packings_;
  /// By step, row and variable, the index in `words_` of the validity words, which the valid values
  /// follow.
  std::span<std::uint32_t> row_offsets_;
  std::uint64_t* words_ = nullptr;
};

/// Fills an entry row by row, in a block of FieldShape::get_max_bytes().
class FieldWriter {
 public:
  FieldWriter(const FieldShape& shape, std::span<const Digest> row_digests,
              std::span<const Digest> column_digests);

  /// Appends `row_count` rows of one step. `columns` have the layout of a buffer.
  void append_rows(std::span<const Column> columns, std::int64_t row_count);

  [[nodiscard]] bool is_complete() const { return row_index_ == view_.row_offsets_.size(); }
  [[nodiscard]] const FieldView& get_view() const { return view_; }
  /// Both require is_complete(). The second ends the use of this object.
  [[nodiscard]] ByteSpan get_bytes() const;
  [[nodiscard]] Block take_block();

 private:
  Block block_;
  FieldView view_;
  std::size_t row_index_ = 0;
  std::size_t word_count_ = 0;
};

}  // namespace nearcut
