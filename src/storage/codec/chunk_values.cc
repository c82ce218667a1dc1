#include "storage/codec/chunk_values.h"

#include <cstring>
#include <stdexcept>

#include "base/simd_target.h"
#include "storage/chunk_grid.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/codec/chunk_values.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// Loads one byte per lane.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> load_widened_bytes(Tag tag, const std::uint8_t* bytes) {
  if constexpr (sizeof(hn::TFromD<Tag>) == 1) {
    return hn::LoadU(tag, bytes);
  } else if constexpr (sizeof(hn::TFromD<Tag>) == 8) {
    return hn::PromoteTo(tag, load_widened_bytes(hn::Rebind<std::uint32_t, Tag>(), bytes));
  } else {
    return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<std::uint8_t, Tag>(), bytes));
  }
}

/// Loads the elements from `cell_index` on, out of `cell_count`.
template <ValueLayout kLayout, typename Tag>
HWY_INLINE hn::Vec<Tag> load_cells(Tag tag, const std::uint8_t* bytes, std::size_t cell_count,
                                   std::size_t cell_index) {
  using T = hn::TFromD<Tag>;
  if constexpr (kLayout == ValueLayout::constant) {
    return hn::Set(tag, *reinterpret_cast<const T*>(bytes));
  } else if constexpr (kLayout == ValueLayout::plain) {
    return hn::LoadU(tag, reinterpret_cast<const T*>(bytes) + cell_index);
  } else {
    auto cells = load_widened_bytes(tag, bytes + (sizeof(T) - 1) * cell_count + cell_index);
    if constexpr (sizeof(T) > 1) {
#pragma GCC unroll 8
      for (int plane = sizeof(T) - 2; plane >= 0; --plane) {
        cells = hn::Or(hn::ShiftLeft<8>(cells),
                       load_widened_bytes(tag, bytes + plane * cell_count + cell_index));
      }
    }
    return cells;
  }
}

/// Requires `selection` to be at least one vector wide.
template <ValueLayout kLayout, typename Tag, typename T>
void copy_rows(Tag tag, ByteSpan values, const Region& region, const Region& selection,
               T* destination, std::int64_t row_stride) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(values.data());
  const std::size_t cell_count = values.size() / sizeof(T);
  const std::size_t source_stride = region.lon.size();
  // The last vector of a row overlaps the one before it.
  const std::size_t last_x = selection.lon.size() - hn::Lanes(tag);
  for (std::int64_t step = 0; step < selection.time.size(); ++step) {
    std::size_t cell_index =
        get_first_cell_index(region, selection) + step * region.lat.size() * source_stride;
    for (std::int64_t row_count = selection.lat.size(); row_count > 0; --row_count) {
      for (std::size_t x = 0; x < last_x; x += hn::Lanes(tag)) {
        hn::StoreU(load_cells<kLayout>(tag, bytes, cell_count, cell_index + x), tag,
                   destination + x);
      }
      hn::StoreU(load_cells<kLayout>(tag, bytes, cell_count, cell_index + last_x), tag,
                 destination + last_x);
      cell_index += source_stride;
      destination += row_stride;
    }
  }
}

template <typename Tag, typename... Arguments>
void copy_layout(Tag tag, const ChunkValues& values, const Arguments&... arguments) {
  switch (values.layout) {
    case ValueLayout::constant:
      return copy_rows<ValueLayout::constant>(tag, values.bytes, arguments...);
    case ValueLayout::plain:
      return copy_rows<ValueLayout::plain>(tag, values.bytes, arguments...);
    case ValueLayout::byte_planes:
      return copy_rows<ValueLayout::byte_planes>(tag, values.bytes, arguments...);
    case ValueLayout::bit_planes:
      throw std::invalid_argument("copy_cells() received ValueLayout::bit_planes");
  }
}

template <typename T>
void copy_typed_cells(const ChunkValues& values, const Region& region, const Region& selection,
                      T* destination, std::int64_t row_stride) {
  if (const hn::ScalableTag<T> tag;
      static_cast<std::size_t>(selection.lon.size()) >= hn::Lanes(tag)) {
    copy_layout(tag, values, region, selection, destination, row_stride);
  } else if (selection.lon.size() >= 8) {
    copy_layout(hn::CappedTag<T, 8>(), values, region, selection, destination, row_stride);
  } else {
    copy_layout(hn::CappedTag<T, 1>(), values, region, selection, destination, row_stride);
  }
}

}  // namespace

void copy_selected_cells(const ChunkValues& values, const Region& region, const Region& selection,
                         std::byte* destination, std::int64_t row_stride) {
  visit_element_size(values.element_bytes, [&]<typename T>(T) {
    copy_typed_cells(values, region, selection, reinterpret_cast<T*>(destination), row_stride);
  });
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void copy_cells(const ChunkValues& values, const Region& region, const Region& selection,
                std::byte* destination, std::int64_t row_stride) {
  NEARCUT_DISPATCH(copy_selected_cells)(values, region, selection, destination, row_stride);
}

}  // namespace nearcut
#endif
