// An arithmetic function of one cell, with which its Python form is compared.

#include <array>
#include <nearcut/filter.hpp>

struct Excess : nearcut::plugin::FilterDefaults {
  static constexpr const char* kName = "registered_excess";
  static constexpr std::array kOutputs = {nearcut_output{"excess", "excess", "1"}};

  NEARCUT_VECTORIZED static void process(const nearcut::plugin::Block& block) {
    for (std::int64_t row = 0; row < block.row_count; ++row) {
      const double* input = block.get_input_row(0, row);
      double* output = block.get_output_row(0, row);
      for (std::int64_t x = 0; x < block.column_count; ++x) {
        const double sst = input[x];
        output[x] = 1.5 * (sst < 300 ? 0 : sst - 300);
      }
    }
  }
};

NEARCUT_EXPORT_FILTER(Excess)
