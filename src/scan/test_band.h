#pragma once

// Runs a CompressedBand on given chunks. Part of the test and fuzzer executables only.

#include <deque>
#include <random>
#include <vector>

#include "scan/compressed_band.h"

namespace nearcut {

struct TargetRow {
  RowSums sums;
  std::span<const Tap> taps;
  bool is_continued = false;
};

/// Target rows with random heights and weights within `rows`, and their sums.
struct TestTargets {
  TestTargets(IndexRange rows, std::int64_t width, std::int32_t stored_zero, std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const std::uint64_t max_height = std::array{3, 6, 12, 200}[random() % 4];
    for (std::int64_t row = rows.begin; row < rows.end;) {
      const bool is_first = targets.empty();
      // A target starts at the last row of the one before it, or skips up to two rows.
      row = std::clamp<std::int64_t>(row + std::array{-1, -1, 0, 0, 0, 1, 2}[random() % 7],
                                     rows.begin, rows.end - 1);
      const std::int64_t end_row =
          std::min<std::int64_t>(row + 1 + random() % max_height, rows.end);
      std::vector<Tap>& row_taps = taps.emplace_back();
      for (; row < end_row; ++row) {
        row_taps.push_back({row, 1 / static_cast<double>(1 + random() % 1000)});
      }
      const std::size_t size = get_row_stride(width) + 2 * kRowSumPadding;
      targets.push_back(
          {{arrays.emplace_back(size).data() + kRowSumPadding,
            arrays.emplace_back(size).data() + kRowSumPadding,
            groups.emplace_back(get_group_word_count(width)).data(), width, stored_zero},
           row_taps,
           is_first && random() % 2 == 0});
    }
    for (std::int64_t x = 0; x < width && targets.front().is_continued; ++x) {
      const RowSums& sums = targets.front().sums;
      sums.values[x] = sums.weights[x] = 1 / static_cast<double>(x + 3);
      set_bit_if(true, sums.occupied_groups, x / kSourceGroupSize);
    }
  }

  std::deque<std::vector<Tap>> taps;
  std::deque<std::vector<double>> arrays;
  std::deque<std::vector<std::uint64_t>> groups;
  std::vector<TargetRow> targets;
};

/// Returns a scan of `value_type` and, if `is_masked`, of a quality that must be at least 4.
inline ScanRequest make_band_scan(BlockShape chunk_shape, DataType value_type,
                                  const Packing& packing, bool is_masked) {
  auto dataset = std::make_shared<Dataset>();
  dataset->grid.lon = std::make_shared<Axis>(Axis{.values = std::vector<double>(4096)});
  dataset->layout.chunk_shape = chunk_shape;
  dataset->variables = {{.stored_type = value_type, .packings = {packing}},
                        {.stored_type = DataType::int8, .packings = {Packing()}}};
  return is_masked ? ScanRequest{dataset, {0, 1}, {{1, 4, HUGE_VAL, /*is_only_use=*/true}}}
                   : ScanRequest{dataset, {0}};
}

/// Adds rows of `band` to `targets` as accumulate_rows() does, but through mask_rows(). A missing
/// cell other than MaskedRows::zero, also in the padding, changes a sum.
inline void add_masked_rows(CompressedBand& band, std::span<const TargetRow> targets) {
  const Block memory(64 * kKibibyte);
  Arena arena(memory.get_bytes());
  MaskedRows rows(targets.front().sums.source_width, /*row_padding=*/128, arena);
  const std::int64_t end_row = targets.back().taps.back().source_index + 1;
  IndexRange lat;
  bool has_cells = false;
  for (const auto& [sums, taps, is_continued] : targets) {
    for (const auto [row, weight] : taps) {
      if (!lat.contains(row)) {
        lat = {row, std::min<std::int64_t>(row + 1 + (row + taps.size()) % MaskedRows::kMaxRowCount,
                                           end_row)};
        has_cells = band.mask_rows(0, lat, sums.stored_zero, rows);
      }
      for (std::int64_t x = -kRowSumPadding; has_cells && x < sums.source_width + kRowSumPadding;
           ++x) {
        const MaskedRows cells = rows.skip_rows(row - lat.begin);
        sums.values[x] = std::fma(cells.get_cells(0)[x] - rows.zero, weight, sums.values[x]);
        if (get_bit(cells.validity - 1, x + 64)) {
          sums.weights[x] += weight;
          set_bit_if(true, sums.occupied_groups, std::max<std::int64_t>(x, 0) / kSourceGroupSize);
        }
      }
    }
  }
}

/// Adds variable 0 of `visits` to `targets`.
inline Status sum_band(const ScanRequest& scan, std::span<const ChunkVisit> visits,
                       const TestTargets& targets, bool masks_rows) {
  const std::size_t scan_indices[] = {0};
  CompressedBand band(scan, scan_indices, /*lat_offset=*/0,
                      targets.targets.front().sums.source_width);
  band.clear_chunks();
  for (ChunkVisit visit : visits) {
    std::vector<EncodedChunk> chunks(visit.variables.begin(), visit.variables.end());
    std::deque<std::optional<ChunkFrames>> frames;
    for (EncodedChunk& chunk : chunks) {
      if (chunk.form == ChunkForm::compressed &&
          frames.emplace_back(parse_chunk_frames(chunk.bytes))) {
        chunk.frames = &*frames.back();
      }
    }
    visit.variables = chunks;
    NEARCUT_RETURN_IF_ERROR(band.add_chunk(visit));
  }
  if (masks_rows) {
    add_masked_rows(band, targets.targets);
    return {};
  }
  for (const TargetRow& target : targets.targets) {
    band.accumulate_rows(0, target.taps, target.sums, target.is_continued);
  }
  return {};
}

}  // namespace nearcut
