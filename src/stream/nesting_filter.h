#pragma once

#include <cstddef>

#include "stream/filter.h"

namespace nearcut {

/// A filter that runs a pipeline of its own, whose memory is outside the filter's arena.
class NestingFilter : public Filter {
 public:
  /// Returns the most memory that this pipeline holds for `output_region`.
  [[nodiscard]] virtual std::size_t get_nested_memory_bytes(const Region& output_region) const = 0;
};

}  // namespace nearcut
