#include "filters/sandbox/copy_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/sandbox/copy_kernels.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

template <typename T>
void export_typed_cells(const Column source, std::int64_t word_count, MutableColumn target) {
  const VectorTag<T> tag;
  constexpr std::int64_t kLaneCount = hn::MaxLanes(VectorTag<T>());
  for (std::int64_t word = 0; word < word_count; ++word) {
    const T* values = static_cast<const T*>(source.values) + word * kCellsPerValidityWord;
    T* output = static_cast<T*>(target.values) + word * kCellsPerValidityWord;
    const std::uint64_t validity = target.validity[word] = source.validity[word];
#pragma GCC unroll 8
    for (std::int64_t cell = 0; cell < kCellsPerValidityWord; cell += kLaneCount) {
      const std::uint64_t bits = validity >> cell;
      const auto is_valid = hn::LoadMaskBits(tag, reinterpret_cast<const std::uint8_t*>(&bits));
      hn::Store(hn::IfThenElseZero(is_valid, hn::Load(tag, values + cell)), tag, output + cell);
    }
  }
}

}  // namespace

void export_valid_cells(const Column& source, std::int64_t word_count, MutableColumn target) {
  visit_data_type(source.type, [&]<typename T>(T) {
    export_typed_cells<hwy::MakeUnsigned<T>>(source, word_count, target);
  });
}

void import_finite_values(std::span<const double> source, MutableColumn target) {
  for (std::size_t first = 0; first < source.size(); first += kCellsPerValidityWord) {
    target.validity[first / kCellsPerValidityWord] &=
        compute_bitmap_word(kDoubles, [&](std::int64_t cell) HWY_ATTR {
          const DoubleVector values = hn::Load(kDoubles, &source[first + cell]);
          hn::Store(values, kDoubles, static_cast<double*>(target.values) + first + cell);
          return hn::Le(hn::Abs(values), hn::Set(kDoubles, kFiniteValues.inclusive_max));
        });
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut::sandbox {

void export_valid_cells(const Column& source, std::int64_t word_count, MutableColumn target) {
  NEARCUT_DISPATCH(export_valid_cells)(source, word_count, target);
}

void import_finite_values(std::span<const double> source, MutableColumn target) {
  NEARCUT_DISPATCH(import_finite_values)(source, target);
}

}  // namespace nearcut::sandbox
#endif
