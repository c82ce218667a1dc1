#include "scan/strip_band.h"

#include <algorithm>
#include <optional>

#include "scan/strip_sums.h"
#include "storage/codec/difference_reader.h"
#include "storage/codec/panel_prefetch.h"
#include "storage/codec/strip_dispatch.h"
#include "storage/codec/strip_selection.h"

#ifdef __x86_64__
#include "scan/strip_sums_avx512.h"
#endif

namespace nearcut::strips {
namespace {

using Cell = std::uint16_t;

/// A strip has at most this many elements of StripBand::cells.
constexpr std::size_t get_max_strip_cells(std::size_t row_count) {
  // The residuals of the first of two layers start and end within a group.
  return DifferenceReader<PortableKernels, Cell>::get_storage_count(row_count) + 2 * kGroupSize;
}

/// Bitmaps are processed in whole vectors of this many words.
constexpr std::size_t kVectorWordCount = 16;

/// Appends the strips of one chunk to a band.
template <typename Kernels>
class ChunkLoader {
 public:
  ChunkLoader(const BandChunk& input, StripBand& band) : input_(input), band_(band) {}

  [[nodiscard]] bool add_chunk() {
    if (input_.chunk.frames != nullptr) {
      return std::ranges::all_of(input_.chunk.frames->get_panels(),
                                 [&](const Panel& panel) { return add_panel(panel); });
    }
    if (input_.chunk.form == ChunkForm::constant) {
      add_constant(load_unaligned<Cell>(input_.chunk.bytes.data()), input_.window.columns);
    } else {
      add_values(input_.chunk.bytes.data(), input_.window.columns.size(), input_.window.columns,
                 /*members=*/nullptr);
    }
    return true;
  }

 private:
  using Reader = DifferenceReader<Kernels, Cell>;
  static_assert(Reader::kMaxRowCount >= kMaxBandRowCount);

  [[nodiscard]] double to_number(std::uint64_t bits) const {
    return (static_cast<Cell>(bits) ^ band_.bias) - band_.bias;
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

  /// Returns the columns of `strip` that are among `columns`.
  [[nodiscard]] static Word get_column_bits(std::size_t strip, IndexRange columns) {
    const auto get_bits_before = [&](std::int64_t column) {
      const std::int64_t count = column - static_cast<std::int64_t>(strip * kStripWidth);
      return static_cast<Word>((std::uint64_t{1} << std::clamp<std::int64_t>(count, 0, 32)) - 1);
    };
    return get_bits_before(columns.end) & ~get_bits_before(columns.begin);
  }

  [[nodiscard]] Cell* get_free_cells() const { return &band_.cells[band_.used_cell_count]; }

  /// Appends `strip` of the chunk if a cell of `validity` is in `columns` and passes the masks. The
  /// caller then writes its rows to get_free_cells(), and calls keep_cells().
  [[nodiscard]] Strip* append_strip(std::size_t strip, IndexRange columns, const Word* validity) {
    const std::size_t index = band_.strip_count;
    const Word column_bits = get_column_bits(strip, columns);
    const Word* const selection =
        input_.selection != nullptr ? input_.selection + strip * band_.row_count : validity;
    Word* const words = &band_.validity_words[index * band_.word_stride];
    Word* const occupied = &band_.occupied_strips[index / kStripsPerWord * band_.word_stride];
    const Word strip_bit = Word{1} << index % kStripsPerWord;
    const auto end_row = static_cast<std::int32_t>(input_.window.rows.end);
    const auto word_count = static_cast<std::int32_t>(round_up(end_row, kVectorWordCount));
    Word any_row = 0;
#pragma omp simd reduction(| : any_row)
    for (std::int32_t row = 0; row < word_count; ++row) {
      const Word word = validity[row] & selection[row] & column_bits & -Word{row < end_row};
      words[row] = word;
      any_row |= word;
      occupied[row] = (occupied[row] & (strip_bit - 1)) | (strip_bit & -Word{word != 0});
    }
    if (any_row == 0) {
      return nullptr;
    }
    ++band_.strip_count;
    const auto column = static_cast<std::int32_t>(input_.column + strip * kStripWidth);
    const std::uint32_t group = std::max(column, 0) / kSourceGroupSize;
    return &(band_.strips[index] = {column, group / 64, UINT64_MAX << group % 64, words,
                                    get_free_cells()});
  }

  void keep_cells(std::size_t count) { band_.used_cell_count += round_up(count, kStripWidth); }

  [[nodiscard]] bool add_panel(const Panel& panel) {
    prefetch_panel(*input_.chunk.frames, &panel - input_.chunk.frames->panels.data() + 1);
    const IndexRange columns = intersect_ranges(panel.columns, input_.window.columns);
    if (columns.empty()) {
      return true;
    }
    if (panel.upper.empty() && panel.lower.empty()) {
      if (input_.chunk.scope == ChunkScope::complete) {
        add_constant(static_cast<Cell>(input_.chunk.frames->background), columns);
      }
      return true;
    }
    if ((panel.upper.empty() || has_exact_bitmap(panel.upper)) &&
        (panel.lower.empty() || has_exact_bitmap(panel.lower))) {
      return add_frames(panel, columns);
    }
    auto* const bytes = reinterpret_cast<std::byte*>(input_.scratch);
    if (!decode_frames(*input_.chunk.frames, {input_.window.rows, columns}, bytes, columns.size(),
                       validity_[0].words)) {
      return false;
    }
    add_values(bytes, columns.size(), columns,
               input_.chunk.scope != ChunkScope::complete && panel.lower.empty()
                   ? validity_[0].words
                   : nullptr);
    return true;
  }

  [[nodiscard]] bool add_frames(const Panel& panel, IndexRange columns) {
    const Window window{{0, input_.window.rows.end}, shift_range(columns, -panel.columns.begin)};
    const bool has_layers = !panel.upper.empty() && !panel.lower.empty();
    Reader readers[2];
    if (!readers[0].open_frame(panel.upper.empty() ? panel.lower : panel.upper, window,
                               validity_[0].words) ||
        (has_layers &&
         !readers[1].open_frame(panel.lower, window, validity_[1].words, validity_[0].words))) {
      return false;
    }
    const bool keeps_residuals =
        kSumsWholeStrips<Kernels> &&
        !(has_layers && (readers[0].omits_zeros() || readers[1].omits_zeros()));
    for (std::size_t index = window.get_first_strip(); index < window.get_end_strip(); ++index) {
      const std::size_t strip = panel.columns.begin / kStripWidth + index;
      const Word* validity = validity_[0].words + index * band_.row_count;
      if (has_layers) {
        const Word* const lower = validity_[1].words + index * band_.row_count;
#pragma omp simd
        for (std::int64_t row = 0; row < round_up(window.rows.end, kVectorWordCount); ++row) {
          words_[row] = validity[row] | lower[row];
        }
        validity = words_;
      }
      Strip* const added = append_strip(strip, columns, validity);
      if (added == nullptr) {
        continue;
      }
      const std::span layers(readers, has_layers ? 2U : 1U);
      const bool has_all_cells =
          input_.selection == nullptr &&
          get_column_bits(strip, columns) == get_column_bits(strip, panel.columns);
      if (!(keeps_residuals ? keep_residuals(layers, index, has_all_cells, *added)
                            : decode_strip(layers, index))) {
        return false;
      }
    }
    return true;
  }

  /// Sets the layers of `strip`, which is strip `index` of the frames.
  [[nodiscard]] bool keep_residuals(std::span<Reader> readers, std::size_t index,
                                    bool has_all_cells, Strip& strip) {
    for (Reader& reader : readers) {
      Cell* const cells = get_free_cells();
      reader.start_strip(index);
      const std::size_t first_residual = reader.get_residual_index();
      const DifferenceRows<Cell> rows = reader.read_rows(input_.window.rows.end, cells);
      const std::size_t residual_count = reader.get_residual_index() - first_residual;
      if (rows.residuals == nullptr) {
        return false;
      }
      if (residual_count > 0 || reader.omits_zeros()) {
        Cell* const last_row =
            &band_.last_rows[(2 * (band_.strip_count - 1) + strip.layer_count) * kStripWidth];
        std::fill_n(last_row, kStripWidth, *rows.predictions ^ band_.bias);
        strip.layers[strip.layer_count++] = {rows.presence, rows.residuals, last_row};
        keep_cells(rows.residuals - cells + residual_count);
      }
    }
    if (strip.layer_count == 1 && has_all_cells && !readers.front().omits_zeros()) {
      strip.layers[0].presence = strip.validity;
      return true;
    }
    for (std::size_t layer = 0; layer < strip.layer_count; ++layer) {
      strip.layers[layer].presence = keep_presence(strip.layers[layer].presence, layer);
    }
    return true;
  }

  /// Returns a copy of the `presence` of a layer of the last strip, and marks its rows as occupied.
  [[nodiscard]] const Word* keep_presence(const Word* presence, std::size_t layer) {
    const std::size_t index = band_.strip_count - 1;
    Word* const words = &band_.presence_words[(2 * index + layer) * band_.word_stride];
    Word* const occupied = &band_.occupied_strips[index / kStripsPerWord * band_.word_stride];
    const Word strip_bit = Word{1} << index % kStripsPerWord;
    const auto word_count =
        static_cast<std::int32_t>(round_up(input_.window.rows.end, kVectorWordCount));
#pragma omp simd
    for (std::int32_t row = 0; row < word_count; ++row) {
      words[row] = presence[row];
      occupied[row] |= strip_bit & -Word{presence[row] != 0};
    }
    return words;
  }

  /// Writes the rows of strip `index` of the frames.
  [[nodiscard]] bool decode_strip(std::span<Reader> readers, std::size_t index) {
    const std::size_t row_count = input_.window.rows.end;
    for (Reader& reader : readers) {
      reader.start_strip(index);
      const DifferenceRows<Cell> rows = reader.read_rows(row_count);
      if (rows.residuals == nullptr) {
        return false;
      }
      Kernels::template write_rows<Missing::kept>(rows, get_free_cells(), kStripWidth);
    }
    keep_cells(row_count * kStripWidth);
    return true;
  }

  void add_constant(Cell value, IndexRange columns) {
    if (!input_.packing.is_missing_value(to_number(value))) {
      std::fill_n(input_.scratch, columns.size(), value);
      add_values(reinterpret_cast<const std::byte*>(input_.scratch), /*row_stride=*/0, columns,
                 /*members=*/nullptr);
    }
  }

  /// Tests each value. `bytes` holds `columns` of the requested rows. Unless it is null, `members`
  /// is a bitmap of the chunk that holds all cells to be added.
  void add_values(const std::byte* bytes, std::size_t row_stride, IndexRange columns,
                  const Word* members) {
    const Window window{input_.window.rows, columns};
    for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
      const auto first_column = static_cast<std::int64_t>(strip * kStripWidth);
      const IndexRange copied = intersect_ranges(columns, {first_column, first_column + 32});
      Cell* const cells = get_free_cells();
      std::fill_n(words_, window.rows.begin, 0);
      for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
        words_[row] = members != nullptr ? members[strip * band_.row_count + row] : ~Word{0};
        const std::size_t offset =
            (row - window.rows.begin) * row_stride + copied.begin - columns.begin;
        std::memcpy(cells + row * kStripWidth + (copied.begin - first_column),
                    bytes + offset * sizeof(Cell), copied.size() * sizeof(Cell));
      }
      drop_values(cells, -HUGE_VAL, std::ceil(input_.packing.valid_min) - 1);
      drop_values(cells, std::floor(input_.packing.valid_max) + 1, HUGE_VAL);
      for (const double value : input_.packing.missing_values) {
        drop_values(cells, value, value);
      }
      if (append_strip(strip, columns, words_) != nullptr) {
        keep_cells(window.rows.end * kStripWidth);
      }
    }
  }

  /// Clears the bits of `words_` whose `cells` lie between the bounds.
  void drop_values(const Cell* cells, double inclusive_min, double inclusive_max) {
    const double first = std::max(std::ceil(inclusive_min), to_number(band_.bias));
    const double last = std::min(std::floor(inclusive_max), to_number(~band_.bias));
    if (first <= last) {
      const CyclicRange range{static_cast<Cell>(static_cast<int>(first)),
                              static_cast<Cell>(last - first)};
      for (std::int64_t row = input_.window.rows.begin; row < input_.window.rows.end; ++row) {
        words_[row] &= ~find_cells_in_range(Kernels(), cells + row * kStripWidth, range);
      }
    }
  }

  const BandChunk& input_;
  StripBand& band_;
  /// The bitmap of one strip, and those of the frames of a panel.
  alignas(64) Word words_[kMaxBandRowCount];
  Bitmap validity_[2];
};

/// Sets `band.summed_strips` to the strips that occupy `rows`, after calling `clear_strip(strip)`
/// for each that leaves them if `clears_strips`. Calls `read_strips()` unless there is none, which
/// it returns.
template <typename Clearer, typename Reader>
bool read_occupied_strips(StripBand& band, IndexRange rows, bool clears_strips,
                          const Clearer& clear_strip, const Reader& read_strips) {
  Word any_strip = 0;
  for (std::size_t word = 0; word * kStripsPerWord < band.strip_count; ++word) {
    Word occupied = 0;
    for (const Word row :
         band.occupied_strips.subspan(word * band.word_stride + rows.begin, rows.size())) {
      occupied |= row;
    }
    any_strip |= occupied;
    visit_set_bits(clears_strips ? band.summed_strips[word] & ~occupied : 0,
                   [&](int index) { clear_strip(band.strips[word * kStripsPerWord + index]); });
    band.summed_strips[word] = occupied;
  }
  if (any_strip != 0) {
    read_strips();
  }
  if (any_strip != 0 || std::cmp_less_equal(rows.begin, band.decoded_row_count)) {
    band.decoded_row_count = std::max<std::size_t>(band.decoded_row_count, rows.end);
  }
  return any_strip != 0;
}

IndexRange make_range(std::size_t begin, std::size_t size) {
  return {static_cast<std::int64_t>(begin), static_cast<std::int64_t>(begin + size)};
}

/// Writes `band.row_validity` with the strides of `rows`.
void transpose_validity(const StripBand& band, const MaskedRows& rows) {
  std::fill_n(band.row_validity.data(),
              MaskedRows::count_bitmap_words(rows.row_stride, band.end_row), 0);
  for (std::size_t first = 0, end = 1; first < band.strip_count; first = end++) {
    while (end < band.strip_count &&
           band.strips[end].column == band.strips[end - 1].column + std::int32_t{kStripWidth}) {
      ++end;
    }
    copy_window_bits({band.strips[first].validity, band.word_stride},
                     {make_range(0, band.end_row), make_range(0, (end - first) * kStripWidth)},
                     {band.row_validity.data(), static_cast<std::int64_t>(rows.get_word_stride()),
                      MaskedRows::kLeadingPadding + band.strips[first].column});
  }
}

}  // namespace

StripBand::StripBand(DataType value_type, std::size_t chunk_row_count, std::size_t max_strip_count,
                     std::int64_t max_width, Arena& arena)
    : type(value_type),
      bias(type == DataType::int16 ? 0x8000 : 0),
      row_count(chunk_row_count),
      word_stride(round_up(row_count, kVectorWordCount)),
      strips(arena.allocate_array<Strip>(max_strip_count)),
      validity_words(arena.allocate_array<Word>(max_strip_count * word_stride)),
      presence_words(arena.allocate_array<Word>(2 * max_strip_count * word_stride)),
      occupied_strips(arena.allocate_array<Word>(
          divide_rounding_up(max_strip_count, kStripsPerWord) * word_stride)),
      last_rows(arena.allocate_array<Cell>(2 * max_strip_count * kStripWidth)),
      cells(arena.allocate_array<Cell>(max_strip_count * get_max_strip_cells(row_count))),
      summed_strips(
          arena.allocate_array<Word>(divide_rounding_up(max_strip_count, kStripsPerWord))),
      row_validity(arena.allocate_array<std::uint64_t>(MaskedRows::count_bitmap_words(
          get_row_stride(max_width) + MaskedRows::kMaxRowPadding, row_count))) {}

bool StripBand::add_chunk(const BandChunk& chunk) {
  end_row = chunk.window.rows.end;
  return strip_count + chunk.window.get_strip_count() <= strips.size() &&
         call_with_kernels([&]<typename Kernels>(Kernels) {
           return ChunkLoader<Kernels>(chunk, *this).add_chunk();
         });
}

void StripBand::accumulate_rows(std::size_t first_row, std::span<const Tap> taps,
                                const RowSums& sums, bool is_continued) {
  const BandRows rows{*this,
                      first_row,
                      taps,
                      sums.values,
                      sums.weights,
                      sums.occupied_groups,
                      static_cast<Cell>(sums.stored_zero ^ bias),
                      is_continued};
  call_with_kernels([&]<typename Kernels>(Kernels kernels) {
    // Clouds change little between rows, so most strips are overwritten and need not be cleared.
    const bool replaces_strips =
        kSumsWholeStrips<Kernels> && !is_continued && summed_values == sums.values;
    summed_values = is_continued ? nullptr : sums.values;
    if (replaces_strips) {
      std::fill_n(sums.occupied_groups, get_group_word_count(sums.source_width), 0);
    } else if (!is_continued) {
      clear_row_sums(sums);
    }
    return read_occupied_strips(
        *this, make_range(first_row, taps.size()), replaces_strips,
        [&](const Strip& strip) { clear_strip(kernels, rows, strip); },
        [&] { sum_rows(kernels, rows); });
  });
}

bool StripBand::mask_rows(std::size_t first_row, std::size_t masked_count, std::int32_t stored_zero,
                          MaskedRows& rows) {
  if (strip_count == 0) {
    return false;
  }
  const std::size_t stale_count =
      std::exchange(max_masked_count, std::max(max_masked_count, masked_count));
  if (stale_count == 0) {
    rows.clear_cells(type, stored_zero);
    transpose_validity(*this, rows);
  }
  rows.validity = &row_validity[MaskedRows::kLeadingPadding / kCellsPerValidityWord +
                                first_row * rows.get_word_stride()];
  return call_with_kernels([&]<typename Kernels>(Kernels kernels) {
    const auto clear_cells = [&, zero = rows.zero](const Strip& strip) {
      for (std::size_t row = 0; row < stale_count; ++row) {
        std::fill_n(rows.get_cells(row) + strip.column, kStripWidth, zero);
      }
    };
    return read_occupied_strips(
        *this, make_range(first_row, masked_count), stale_count > 0, clear_cells,
        [&] { mask_strips(kernels, *this, first_row, masked_count, rows); });
  });
}

}  // namespace nearcut::strips
