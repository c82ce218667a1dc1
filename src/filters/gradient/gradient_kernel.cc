#include "filters/gradient/gradient_kernel.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/gradient/gradient_kernel.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

template <GradientPart kPart>
HWY_INLINE DoubleVector compute_part(const GradientRow& row, std::size_t x) {
  const auto load_neighbours = [&](const std::uint64_t* bitmap, int offset) HWY_ATTR {
    return hn::IfThenElse(convert_bits_to_mask(bitmap[x / 64] >> (x % 64)),
                          hn::LoadU(kDoubles, row.centre + x + offset),
                          hn::LoadU(kDoubles, row.centre + x));
  };
  const DoubleVector zonal = hn::Mul(hn::Sub(load_neighbours(row.has_eastern_neighbour, 1),
                                             load_neighbours(row.has_western_neighbour, -1)),
                                     hn::Mul(hn::LoadU(kDoubles, row.inverse_zonal_degrees + x),
                                             hn::Set(kDoubles, row.zonal_degrees_per_kilometre)));
  const DoubleVector meridional =
      hn::Mul(hn::Sub(hn::LoadU(kDoubles, row.north + x), hn::LoadU(kDoubles, row.south + x)),
              hn::Set(kDoubles, row.inverse_meridional_kilometres));
  if constexpr (kPart != GradientPart::magnitude) {
    return kPart == GradientPart::east ? zonal : meridional;
  }
  return hn::Sqrt(hn::Add(hn::Mul(zonal, zonal), hn::Mul(meridional, meridional)));
}

template <GradientPart kPart>
void write_part(const GradientRow row, MutableColumn output) {
  for (std::int64_t first = 0; first < row.width; first += 64) {
    output.validity[first / 64] = compute_bitmap_word(kDoubles, [&](std::int64_t cell) HWY_ATTR {
      const DoubleVector values = compute_part<kPart>(row, first + cell);
      const DoubleVector centres = hn::LoadU(kDoubles, row.centre + first + cell);
      hn::Store(values, kDoubles, static_cast<double*>(output.values) + first + cell);
      return hn::And(hn::Le(hn::Abs(values), hn::Set(kDoubles, kFiniteValues.inclusive_max)),
                     hn::Eq(centres, centres));
    });
  }
  // The northward component is finite in the halo, which follows the last cell.
  output.validity[(row.width - 1) / 64] &=
      ~std::uint64_t{0} >> (get_row_stride(row.width) - row.width);
}

}  // namespace

void compute_gradient_row(const GradientRow& row, GradientPart part, MutableColumn output) {
  constexpr std::array kKernels = {write_part<GradientPart::magnitude>,
                                   write_part<GradientPart::east>, write_part<GradientPart::north>};
  kKernels[static_cast<std::size_t>(part)](row, output);
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void compute_gradient_row(const GradientRow& row, GradientPart part, MutableColumn output) {
  NEARCUT_DISPATCH(compute_gradient_row)(row, part, output);
}

}  // namespace nearcut
#endif
