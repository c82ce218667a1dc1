// The mean of the built-in filter `reduce_time` as a registered filter.

#include <array>
#include <cmath>
#include <nearcut/filter.hpp>

namespace {

using nearcut::plugin::Block;

struct TimeMean : nearcut::plugin::FilterDefaults {
  static constexpr const char* kName = "registered_time_mean";
  static constexpr std::uint32_t kStateCount = 2;
  static constexpr std::array kOutputs = {nearcut_output{"mean", "mean", "{input}"}};

  NEARCUT_VECTORIZED static void process(const Block& block) {
    for (std::int64_t row = 0; row < block.row_count; ++row) {
      const double* values = block.get_input_row(0, row);
      double* sums = block.get_output_row(0, row);
      double* counts = block.get_output_row(1, row);
      for (std::int64_t x = 0; x < block.column_count; ++x) {
        const double value = values[x];
        sums[x] += std::isnan(value) ? 0 : value;
        counts[x] += std::isnan(value) ? 0.0 : 1.0;
      }
    }
  }

  static void merge(const Block& block) {
    for (std::size_t plane_index = 0; plane_index < kStateCount; ++plane_index) {
      for (std::int64_t row = 0; row < block.row_count; ++row) {
        for (std::int64_t x = 0; x < block.column_count; ++x) {
          block.get_output_row(plane_index, row)[x] += block.get_input_row(plane_index, row)[x];
        }
      }
    }
  }

  static void finalize(const Block& block) {
    for (std::int64_t row = 0; row < block.row_count; ++row) {
      for (std::int64_t x = 0; x < block.column_count; ++x) {
        block.get_output_row(0, row)[x] =
            block.get_input_row(0, row)[x] / block.get_input_row(1, row)[x];
      }
    }
  }
};

}  // namespace

NEARCUT_EXPORT_FILTER(TimeMean)
