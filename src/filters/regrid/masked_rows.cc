#include "filters/regrid/masked_rows.h"

#include <algorithm>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/regrid/masked_rows.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {

void fill_cells(std::span<std::int16_t> cells, std::int16_t value) {
  constexpr VectorTag<std::int16_t> kCells;
  for (std::size_t index = 0; index < cells.size(); index += hn::MaxLanes(kCells)) {
    hn::Store(hn::Set(kCells, value), kCells, &cells[index]);
  }
}

void mask_strips(const StripRows& strip_rows, const MaskedRows& rows, std::int16_t* first_cell) {
  constexpr VectorTag<std::uint16_t> kCells;
  const StripRows source = strip_rows;
  const std::size_t row_stride = rows.row_stride;
  const auto bias = hn::Set(kCells, rows.bias);
  const auto zeros = hn::Set(kCells, static_cast<std::uint16_t>(rows.zero));
  for (std::size_t row = 0; row < source.row_count; ++row) {
    const std::size_t first_word = row * source.strip_count;
    const std::uint16_t* const cells = source.cells + 32 * first_word;
    const auto* const words = reinterpret_cast<const std::byte*>(source.validity + first_word);
    auto* const destination = reinterpret_cast<std::uint16_t*>(first_cell + row * row_stride);
    for (std::size_t strip = 0; strip < source.strip_count; ++strip) {
      std::uint32_t word = 0;
      std::memcpy(&word, words + strip * sizeof(word), sizeof(word));
#pragma GCC unroll 2
      for (std::size_t x = 0; x < 32; x += hn::MaxLanes(kCells)) {
        const std::uint64_t bits = word >> x;
        const auto is_valid =
            hn::LoadMaskBits(kCells, reinterpret_cast<const std::uint8_t*>(&bits));
        const auto values = hn::Xor(hn::LoadU(kCells, cells + 32 * strip + x), bias);
        hn::StoreU(hn::IfThenElse(is_valid, values, zeros), kCells, destination + 32 * strip + x);
      }
    }
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {
namespace {

std::uint16_t get_sign_bias(DataType type) { return type == DataType::uint16 ? 0x8000 : 0; }

}  // namespace

MaskedRows::MaskedRows(std::int64_t source_width, std::int64_t row_padding, Arena& arena)
    : width(source_width),
      row_stride(get_row_stride(width) + get_row_stride(row_padding)),
      cells(arena.allocate_array<std::int16_t>(kLeadingPadding + kMaxRowCount * row_stride)),
      own_validity(
          arena.allocate_array<std::uint64_t>(count_bitmap_words(row_stride, kMaxRowCount))) {}

void MaskedRows::clear_cells(DataType type, std::int32_t stored_zero) {
  bias = get_sign_bias(type);
  zero = static_cast<std::int16_t>(stored_zero ^ bias);
  NEARCUT_DISPATCH(fill_cells)(cells, zero);
}

void MaskedRows::copy_rows(const Column& column, IndexRange rows, std::int32_t stored_zero) {
  std::uint64_t* const words = &own_validity[kLeadingPadding / kCellsPerValidityWord];
  if (validity != words || bias != get_sign_bias(column.type) ||
      zero != static_cast<std::int16_t>(stored_zero ^ bias)) {
    clear_cells(column.type, stored_zero);
    std::ranges::fill(own_validity, 0);
    validity = words;
  }
  const std::size_t stride = get_row_stride(width);
  const std::size_t word_count = stride / kCellsPerValidityWord;
  StripMasker* const mask_strips = get_strip_masker();
  for (std::int64_t row = 0; row < rows.size(); ++row) {
    const std::size_t source_row = rows.begin + row;
    const std::uint64_t* const source_words = column.validity + source_row * word_count;
    std::copy_n(source_words, word_count, words + row * get_word_stride());
    mask_strips(
        {static_cast<const std::uint16_t*>(column.values) + source_row * stride,
         reinterpret_cast<const std::uint32_t*>(source_words), /*row_count=*/1, 2 * word_count},
        *this, get_cells(row));
  }
}

StripMasker* get_strip_masker() { return NEARCUT_DISPATCH(mask_strips); }

}  // namespace nearcut
#endif
