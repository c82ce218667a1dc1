// HEAVY_FILTER of bench/chains.py as a registered filter.

#include <array>
#include <cmath>
#include <nearcut/filter.hpp>

namespace {

struct Heavy : nearcut::plugin::FilterDefaults {
  static constexpr const char* kName = "registered_heavy";
  static constexpr std::array kOutputs = {nearcut_output{"heavy", "heavy function", "1"}};

  static void process(const nearcut::plugin::Block& block) {
    for (std::int64_t row = 0; row < block.row_count; ++row) {
      for (std::int64_t x = 0; x < block.column_count; ++x) {
        const double value = block.get_input_row(0, row)[x];
        block.get_output_row(0, row)[x] =
            std::exp(std::sin(value)) + std::log(2 + std::cos(value)) + std::atan2(value, 300);
      }
    }
  }
};

}  // namespace

NEARCUT_EXPORT_FILTER(Heavy)
