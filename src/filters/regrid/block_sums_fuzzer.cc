// A libFuzzer entry point that compares the sums of blocks on every instruction set.

#include <cstdlib>
#include <random>
#include <vector>

#include "base/simd_target.h"
#include "filters/regrid/block_sums.h"
#include "filters/regrid/target_columns.h"
#include "memory/block_pool.h"

namespace nearcut {
namespace {

/// Returns blocks of `block_size` columns, the first of which lacks `clipped_count`.
AxisMapping map_blocks(std::int64_t width, std::int64_t block_size, std::int64_t clipped_count) {
  AxisMapping mapping((Axis()));
  for (std::int64_t first = -clipped_count; first < width; first += block_size) {
    std::vector<Tap> taps;
    for (std::int64_t x = std::max<std::int64_t>(first, 0); x < std::min(first + block_size, width);
         ++x) {
      taps.push_back({x});
    }
    mapping.append_target(taps);
  }
  return mapping;
}

/// Returns the sums and then the weights of the targets, which are 0 in unoccupied groups.
std::vector<double> sum_blocks(const Column& column, std::span<const Tap> taps, std::int64_t width,
                               std::int32_t stored_zero, const ColumnBlocks& blocks) {
  const std::int64_t padding = get_block_row_padding(blocks.block_size);
  Arena measuring_arena;
  MaskedRows rows(width, padding, measuring_arena);
  // Separate allocations let a sanitizer see each array's ends.
  const Block cells(rows.row_stride * MaskedRows::kMaxRowCount * sizeof(std::int16_t) +
                    MaskedRows::kLeadingPadding * sizeof(std::int16_t));
  std::vector<std::uint64_t> words(
      MaskedRows::count_bitmap_words(rows.row_stride, MaskedRows::kMaxRowCount));
  rows.cells = {reinterpret_cast<std::int16_t*>(cells.data()), cells.size() / sizeof(std::int16_t)};
  rows.own_validity = words;
  rows.copy_rows(column, {0, std::ssize(taps)}, stored_zero);

  const std::int64_t count = round_up(blocks.targets.size(), kTargetGroupSize);
  const Block memory(2 * count * sizeof(double));
  auto* const numbers = reinterpret_cast<double*>(memory.data());
  std::vector<std::uint64_t> groups(get_group_word_count(count));
  const RowSums sums{numbers, numbers + count, groups.data(), count, stored_zero};
  const std::size_t first_count = taps.size() / 2;
  accumulate_blocks(rows, 0, taps.first(first_count), blocks, sums);
  accumulate_blocks(rows, first_count, taps.subspan(first_count), blocks, sums);
  std::vector<double> result(2 * count);
  for (std::int64_t index = 0; index < 2 * count; ++index) {
    result[index] = get_bit(groups.data(), index % count / kTargetGroupSize) ? numbers[index] : 0;
  }
  return result;
}

void fuzz_blocks(std::span<const std::uint8_t> input) {
  std::seed_seq seed(input.begin(), input.end());
  std::mt19937_64 random(seed);
  const std::int64_t block_size = 2 + input[0] % (kMaxBlockSize - 1);
  const std::int64_t width = 1 + input[1] + 256 * (input[2] % 12);
  const AxisMapping mapping = map_blocks(width, block_size, input[3] % block_size);
  const ColumnBlocks blocks(mapping, {0, mapping.get_target_count()}, block_size);
  std::vector<Tap> taps(1 + input[4] % MaskedRows::kMaxRowCount);
  for (Tap& tap : taps) {
    tap.weight = 1 / static_cast<double>(1 + random() % 1000);
  }
  const std::int64_t stride = get_row_stride(width);
  std::vector<std::uint16_t> values(taps.size() * stride);
  std::vector<std::uint64_t> validity(values.size() / kCellsPerValidityWord);
  for (std::int64_t index = 0; index < std::ssize(values); ++index) {
    const std::uint8_t byte = input[index / (1 + input[5]) % input.size()];
    values[index] = byte % 4 == 0 ? random() : std::array{0x7fff, 0x8000, 0xffff}[byte % 3];
    set_bit_if(index % stride < width && byte >= 128, validity.data(), index);
  }
  const DataType type = input[6] % 2 == 0 ? DataType::int16 : DataType::uint16;
  const auto stored_zero =
      static_cast<std::int32_t>(random() % 65536) + (type == DataType::int16 ? INT16_MIN : 0);
  std::vector<std::vector<double>> results;
  for (const SimdTarget target : kSimdTargets) {
    set_simd_target_limit(target);
    results.push_back(
        sum_blocks({.type = type, .values = values.data(), .validity = validity.data()}, taps,
                   width, stored_zero, blocks));
    if (!blocks.is_contiguous || results.back() != results.front()) {
      std::abort();
    }
  }
}

}  // namespace
}  // namespace nearcut

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size >= 8) {
    nearcut::fuzz_blocks({data, size});
  }
  return 0;
}
