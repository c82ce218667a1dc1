#include "filters/vertical/crossing_kernel.h"

#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/vertical/crossing_kernel.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {

bool advance_crossing_search(const CrossingSearch search, const double* values,
                             const CrossingStep step) {
  const DoubleVector lower = hn::Set(kDoubles, step.lower_threshold);
  const DoubleVector upper = hn::Set(kDoubles, step.upper_threshold);
  const DoubleVector level = hn::Set(kDoubles, step.level);
  const DoubleVector distance = hn::Set(kDoubles, step.level - step.previous_level);
  bool has_open_search = false;
  for (std::size_t cell = 0; cell < search.levels.size(); cell += kDoubleLaneCount) {
    const DoubleVector references = hn::Load(kDoubles, &search.references[cell]);
    const DoubleMask is_open = hn::Eq(references, references);
    if (hn::AllFalse(kDoubles, is_open)) {
      continue;
    }
    const DoubleVector previous = hn::Load(kDoubles, &search.differences[cell]);
    const DoubleVector differences = hn::Sub(hn::Load(kDoubles, values + cell), references);
    const DoubleMask is_rising = hn::And(hn::Lt(previous, upper), hn::Ge(differences, upper));
    const DoubleMask is_falling = hn::And(hn::Gt(previous, lower), hn::Le(differences, lower));
    const DoubleVector thresholds = hn::IfThenElse(is_rising, upper, lower);
    const DoubleMask is_exact = hn::Eq(differences, thresholds);
    const DoubleMask is_found = hn::Or(is_exact, hn::Or(is_rising, is_falling));
    const DoubleMask has_ended =
        hn::Or(is_found, hn::AndNot(hn::Eq(differences, differences), hn::Eq(previous, previous)));
    // A search ends once, so most levels need no division and only one store.
    if (!hn::AllFalse(kDoubles, has_ended)) {
      const DoubleVector shares =
          hn::Div(hn::Sub(differences, thresholds), hn::Sub(differences, previous));
      const DoubleVector levels =
          hn::IfThenElse(is_exact, level, hn::Sub(level, hn::Mul(shares, distance)));
      hn::Store(hn::IfThenElse(is_found, levels, hn::Load(kDoubles, &search.levels[cell])),
                kDoubles, &search.levels[cell]);
      hn::Store(hn::IfThenElse(has_ended, hn::Set(kDoubles, kNan), references), kDoubles,
                &search.references[cell]);
    }
    hn::Store(differences, kDoubles, &search.differences[cell]);
    has_open_search |= !hn::AllFalse(kDoubles, hn::AndNot(has_ended, is_open));
  }
  return has_open_search;
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

bool advance_crossing_search(const CrossingSearch& search, const double* values,
                             const CrossingStep& step) {
  return NEARCUT_DISPATCH(advance_crossing_search)(search, values, step);
}

}  // namespace nearcut
#endif
