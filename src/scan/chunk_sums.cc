#include "scan/chunk_sums.h"

#include <algorithm>
#include <optional>

#include "scan/strip_sums.h"
#include "storage/codec/difference_reader.h"
#include "storage/codec/strip_dispatch.h"

#ifdef __x86_64__
#include "scan/strip_sums_avx512.h"
#endif

namespace nearcut::strips {
namespace {

using Cell = std::uint16_t;

/// The words of one strip, with the padding that kernels may read.
struct alignas(64) StripWords {
  Word words[kMaxCompressedRowCount + kStripWidth];
};

template <typename Kernels>
class ChunkSummer {
 public:
  ChunkSummer(const ChunkSumInput& input, const StripTargets& targets)
      : input_(input), targets_(targets) {}

  [[nodiscard]] bool sum_chunk() {
    const Window& window = input_.window;
    if (input_.frames != nullptr) {
      return std::ranges::all_of(input_.frames->get_panels(),
                                 [&](const Panel& panel) { return sum_panel(panel); });
    }
    const auto* cells = reinterpret_cast<const Cell*>(input_.chunk.bytes.data());
    if (input_.chunk.form == ChunkForm::constant) {
      sum_constant(*cells, window.columns);
    } else {
      const std::int64_t stride = window.columns.size();
      sum_values(cells - window.rows.begin * stride - window.columns.begin, stride, window.columns,
                 /*members=*/nullptr);
    }
    return true;
  }

 private:
  static_assert(DifferenceReader<Kernels, Cell>::kMaxRowCount >= kMaxCompressedRowCount);

  [[nodiscard]] double to_number(std::uint64_t bits) const {
    return (static_cast<Cell>(bits) ^ targets_.bias) - targets_.bias;
  }

  /// Returns true if the cells outside the bitmaps of the frames need not be added.
  [[nodiscard]] bool is_fill_dropped(std::uint64_t fill) const {
    return input_.chunk.scope != ChunkScope::complete ||
           input_.packing.is_missing_value(to_number(fill));
  }

  /// Returns true if the bitmap of `frame` holds exactly its cells that are to be added.
  [[nodiscard]] bool has_exact_bitmap(ByteSpan frame) const {
    BinaryDecoder body(frame);
    const auto header = body.read_number<FrameHeader>();
    const auto [minimum, maximum] = body.read_number<Extremes<Cell>>();
    return header.kind == FrameKind::differences &&
           input_.packing.is_range_valid(to_number(minimum), to_number(maximum)) &&
           (!header.has_flag(kHasFill) || is_fill_dropped(body.read_number<Cell>()));
  }

  /// Returns the cells of `strip` that are in `columns`, pass the masks and are in `validity`.
  [[nodiscard]] const Word* select_cells(std::size_t strip, IndexRange columns,
                                         const Word* validity) {
    const auto get_bits_before = [&](std::int64_t column) {
      const std::int64_t count = column - static_cast<std::int64_t>(strip * kStripWidth);
      return static_cast<Word>((std::uint64_t{1} << std::clamp<std::int64_t>(count, 0, 32)) - 1);
    };
    const Word column_bits = get_bits_before(columns.end) & ~get_bits_before(columns.begin);
    if (input_.selection == nullptr && column_bits == ~Word{0}) {
      return validity;
    }
    const Word* const masked =
        input_.selection != nullptr ? input_.selection + strip * input_.row_count : validity;
    const std::size_t end_row = round_up(targets_.rows.end, 16);
#pragma omp simd
    for (std::size_t row = 0; row < end_row; ++row) {
      selected_.words[row] = validity[row] & masked[row] & column_bits;
    }
    return selected_.words;
  }

  [[nodiscard]] RowSet find_rows(const Word* words) const {
    return find_occupied_rows(Kernels(), words, targets_.rows.end) & targets_.row_set;
  }

  [[nodiscard]] std::int64_t get_column(std::size_t strip) const {
    return input_.column + static_cast<std::int64_t>(strip * kStripWidth);
  }

  [[nodiscard]] bool sum_panel(const Panel& panel) {
    const IndexRange columns = intersect_ranges(panel.columns, input_.window.columns);
    if (columns.empty()) {
      return true;
    }
    if (panel.upper.empty() && panel.lower.empty()) {
      if (input_.chunk.scope == ChunkScope::complete) {
        sum_constant(static_cast<Cell>(input_.frames->background), columns);
      }
      return true;
    }
    if ((panel.upper.empty() || has_exact_bitmap(panel.upper)) &&
        (panel.lower.empty() || has_exact_bitmap(panel.lower))) {
      return sum_frames(panel, columns);
    }
    const std::size_t stride = round_up(input_.frames->column_count, kStripWidth);
    if (!decode_frames(*input_.frames, {{0, targets_.rows.end}, columns},
                       reinterpret_cast<std::byte*>(input_.scratch + columns.begin), stride,
                       validity_[0].words)) {
      return false;
    }
    sum_values(input_.scratch, stride, columns,
               input_.chunk.scope != ChunkScope::complete && panel.lower.empty()
                   ? validity_[0].words
                   : nullptr);
    return true;
  }

  [[nodiscard]] bool sum_frames(const Panel& panel, IndexRange columns) {
    const Window window{{0, targets_.rows.end}, shift_range(columns, -panel.columns.begin)};
    const bool has_layers = !panel.upper.empty() && !panel.lower.empty();
    DifferenceReader<Kernels, Cell> readers[2];
    if (!readers[0].open_frame(panel.upper.empty() ? panel.lower : panel.upper, window,
                               validity_[0].words) ||
        (has_layers &&
         !readers[1].open_frame(panel.lower, window, validity_[1].words, validity_[0].words))) {
      return false;
    }
    for (std::size_t index = window.get_first_strip(); index < window.get_end_strip(); ++index) {
      const std::size_t strip = panel.columns.begin / kStripWidth + index;
      const Word* validity = validity_[0].words + index * input_.row_count;
      if (has_layers) {
        const Word* const lower = validity_[1].words + index * input_.row_count;
#pragma omp simd
        for (std::int64_t row = 0; row < round_up(window.rows.end, 16); ++row) {
          joined_.words[row] = validity[row] | lower[row];
        }
        validity = joined_.words;
      }
      const Word* const selection = select_cells(strip, columns, validity);
      const RowSet rows = find_rows(selection);
      if (rows != 0 && !sum_strip({readers, has_layers ? 2U : 1U}, index, strip, selection, rows)) {
        return false;
      }
    }
    return true;
  }

  /// `strip` of the chunk is strip `index` of the frames.
  [[nodiscard]] bool sum_strip(std::span<DifferenceReader<Kernels, Cell>> readers,
                               std::size_t index, std::size_t strip, const Word* selection,
                               RowSet selected_rows) {
    for (DifferenceReader<Kernels, Cell>& reader : readers) {
      reader.start_strip(index);
      const DifferenceRows<Cell> rows = reader.read_rows(targets_.rows.end);
      if (rows.residuals == nullptr) {
        return false;
      }
#ifdef __x86_64__
      if constexpr (std::is_same_v<Kernels, Avx512Kernels>) {
        if (readers.size() == 1 && input_.selection == nullptr && targets_.rows.begin == 0 &&
            rows.presence == rows.validity) {
          sum_residuals(targets_, get_column(strip), rows, selection,
                        selection == rows.validity ? selected_rows : find_rows(rows.validity));
          return true;
        }
      }
#endif
      Kernels::template write_rows<Missing::kept>(rows, input_.scratch, kStripWidth);
    }
    sum_cells(Kernels(), targets_, {get_column(strip), selection, input_.scratch, kStripWidth},
              selected_rows);
    return true;
  }

  void sum_constant(Cell value, IndexRange columns) {
    if (!input_.packing.is_missing_value(to_number(value))) {
      std::fill_n(input_.scratch, round_up(columns.end, std::int64_t{kStripWidth}), value);
      sum_values(input_.scratch, /*row_stride=*/0, columns, /*members=*/nullptr);
    }
  }

  /// Tests each value. `cells` is the address that the first cell of the chunk would have. Unless
  /// it is null, `members` is a bitmap of the chunk that holds all cells to be added.
  void sum_values(const Cell* cells, std::size_t row_stride, IndexRange columns,
                  const Word* members) {
    const Window window{targets_.rows, columns};
    for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
      const Cell* const values = cells + strip * kStripWidth;
      if (members != nullptr) {
        std::copy_n(members + strip * input_.row_count, window.rows.end, joined_.words);
      } else {
        std::fill_n(joined_.words, window.rows.end, ~Word{0});
      }
      const auto drop_values = [&](double minimum, double maximum) {
        const double first = std::max(std::ceil(minimum), to_number(targets_.bias));
        const double last = std::min(std::floor(maximum), to_number(~targets_.bias));
        if (!(first <= last)) {
          return;
        }
        const CyclicRange range{static_cast<Cell>(static_cast<int>(first)),
                                static_cast<Cell>(last - first)};
        for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
          joined_.words[row] &= ~find_cells_in_range(Kernels(), values + row * row_stride, range);
        }
      };
      drop_values(-HUGE_VAL, std::ceil(input_.packing.valid_min) - 1);
      drop_values(std::floor(input_.packing.valid_max) + 1, HUGE_VAL);
      for (const double value : input_.packing.missing_values) {
        drop_values(value, value);
      }
      const Word* const selection = select_cells(strip, columns, joined_.words);
      sum_cells(Kernels(), targets_, {get_column(strip), selection, values, row_stride},
                find_rows(selection));
    }
  }

  const ChunkSumInput& input_;
  const StripTargets& targets_;
  StripWords joined_;
  StripWords selected_;
  /// Those of the frames of a panel.
  Bitmap validity_[2];
};

}  // namespace

bool sum_chunk(const ChunkSumInput& input, const StripTargets& targets) {
  return call_with_kernels(
      [&]<typename Kernels>(Kernels) { return ChunkSummer<Kernels>(input, targets).sum_chunk(); });
}

}  // namespace nearcut::strips
