#include "plan/reuse/field_entry.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "filters/common/columns.h"

namespace nearcut {
namespace {

Block allocate_entry(const FieldShape& shape) {
  Block block(shape.get_max_bytes());
  const std::int64_t value_count = shape.step_count * shape.row_count * shape.variable_count *
                                   (shape.width + get_row_word_count(shape.width));
  // The padding between the tables must not carry earlier contents of the memory to the disk.
  std::memset(block.data(), 0, block.size() - value_count * sizeof(std::uint64_t));
  std::memcpy(block.data(), &shape, sizeof(shape));
  return block;
}

}  // namespace

std::size_t FieldShape::get_max_bytes() const {
  Arena arena;
  const FieldView view(*this, arena);
  return arena.get_used_bytes() + step_count * row_count * variable_count *
                                      (width + get_row_word_count(width)) * sizeof(std::uint64_t);
}

FieldView::FieldView(const FieldShape& shape, Arena& arena) : shape_(shape) {
  std::ignore = arena.allocate_array<FieldShape>(1);
  row_digests_ = arena.allocate_array<Digest>(shape.row_count);
  column_digests_ = arena.allocate_array<Digest>(shape.width);
  packings_ = arena.allocate_array<std::array<double, 2>>(shape.step_count * shape.variable_count);
  row_offsets_ = arena.allocate_array<std::uint32_t>(shape.step_count * shape.row_count *
                                                     shape.variable_count);
}

FieldView::FieldView(MutableByteSpan bytes) {
  std::memcpy(&shape_, bytes.data(), sizeof(shape_));
  Arena arena(bytes);
  *this = FieldView(shape_, arena);
  words_ = reinterpret_cast<std::uint64_t*>(bytes.data() + arena.get_used_bytes());
}

Column FieldView::get_packing(std::int64_t step, std::size_t variable_index) const {
  const auto [scale, offset] = packings_[step * shape_.variable_count + variable_index];
  return {.scale = scale, .offset = offset};
}

void FieldView::copy_row(std::int64_t step, std::int64_t row, std::size_t variable_index,
                         IndexRange columns, MutableColumn output,
                         std::int64_t output_index) const {
  const std::uint64_t* const validity =
      words_ +
      row_offsets_[(step * shape_.row_count + row) * shape_.variable_count + variable_index];
  const std::uint64_t* value = validity + get_row_word_count(shape_.width);
  auto* const values = static_cast<double*>(output.values);
  for (std::int64_t first = 0; first < columns.end; first += kCellsPerValidityWord) {
    const IndexRange bits =
        intersect_ranges(shift_range(columns, -first), {0, kCellsPerValidityWord});
    const std::uint64_t word = validity[first / kCellsPerValidityWord];
    if (bits.empty()) {
      value += std::popcount(word);
      continue;
    }
    const std::uint64_t from_begin = word & (UINT64_MAX << bits.begin);
    value += std::popcount(word ^ from_begin);
    visit_set_bits(from_begin & (UINT64_MAX >> (kCellsPerValidityWord - bits.end)), [&](int bit) {
      const std::int64_t index = output_index + first + bit - columns.begin;
      values[index] = std::bit_cast<double>(*value++);
      set_bit_if(true, output.validity, index);
    });
  }
}

FieldWriter::FieldWriter(const FieldShape& shape, std::span<const Digest> row_digests,
                         std::span<const Digest> column_digests)
    : block_(allocate_entry(shape)), view_(block_.get_bytes()) {
  std::ranges::copy(row_digests, view_.row_digests_.begin());
  std::ranges::copy(column_digests, view_.column_digests_.begin());
}

void FieldWriter::append_rows(std::span<const Column> columns, std::int64_t row_count) {
  const FieldShape& shape = view_.shape_;
  const std::size_t step = row_index_ / columns.size() / shape.row_count;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    view_.packings_[step * columns.size() + index] = {columns[index].scale, columns[index].offset};
  }
  const std::int64_t row_word_count = get_row_word_count(shape.width);
  std::uint64_t* end = view_.words_ + word_count_;
  for (std::int64_t row = 0; row < row_count; ++row) {
    for (const Column& column : columns) {
      view_.row_offsets_[row_index_++] = static_cast<std::uint32_t>(end - view_.words_);
      const std::span validity(column.validity + row * row_word_count, row_word_count);
      const double* values =
          static_cast<const double*>(column.values) + row * get_row_stride(shape.width);
      end = std::ranges::copy(validity, end).out;
      for (const std::uint64_t word : validity) {
        visit_set_bits(word, [&](int bit) { *end++ = std::bit_cast<std::uint64_t>(values[bit]); });
        values += kCellsPerValidityWord;
      }
    }
  }
  word_count_ = end - view_.words_;
}

ByteSpan FieldWriter::get_bytes() const {
  return {block_.data(), reinterpret_cast<const std::byte*>(view_.words_ + word_count_)};
}

Block FieldWriter::take_block() {
  block_.truncate(get_bytes().size());
  return std::move(block_);
}

}  // namespace nearcut
