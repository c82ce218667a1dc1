#include "storage/codec/strip_decoder.h"

#include "base/simd_target.h"
#include "storage/codec/chunk_values.h"
#include "storage/codec/strip_streams.h"

#ifdef __x86_64__
#include "storage/codec/strip_kernels_avx512.h"
#endif

namespace nearcut::strips {
namespace {

/// The destination of the cells of a window.
template <typename T>
class WindowWriter {
 public:
  static constexpr std::size_t kMaxRowCount =
      ResidualReader<PortableKernels, Residual<T>>::kMaxReadCount / kStripWidth;

  WindowWriter(const Window& window, T* destination, std::size_t row_stride)
      : window_(window), destination_(destination), row_stride_(row_stride) {}

  /// Calls write_rows(destination, row_stride), which writes `row_count` whole rows of `strip`,
  /// and keeps their cells in the window. The rows lie either before or within those of the window.
  template <typename Kernels, typename Function>
  void write_strip(std::size_t strip, std::int64_t first_row, std::size_t row_count,
                   const Function& write_rows) {
    const auto first_column = static_cast<std::int64_t>(strip * kStripWidth);
    const IndexRange columns =
        intersect_ranges(window_.columns, {first_column, first_column + std::int64_t{kStripWidth}});
    const std::size_t row_stride = row_stride_;
    T* cells = first_row < window_.rows.begin
                   ? nullptr
                   : destination_ + (first_row - window_.rows.begin) * row_stride +
                         (columns.begin - window_.columns.begin);
    const bool is_whole = cells != nullptr && columns.size() == kStripWidth;
    write_rows(is_whole ? cells : whole_rows_, is_whole ? row_stride : kStripWidth);
    if (!is_whole && cells != nullptr) {
      const T* source = whole_rows_ + (columns.begin - first_column);
      for (std::size_t row = 0; row < row_count; ++row) {
        Kernels::copy_partial_row(source + row * kStripWidth, columns.size(),
                                  cells + row * row_stride);
      }
    }
  }

 private:
  const Window window_;
  T* const destination_;
  const std::size_t row_stride_;
  alignas(64) T whole_rows_[kMaxRowCount * kStripWidth];
};

/// Consumes the fill value and the validity bitmap, if the frame has them.
template <typename Kernels, typename T>
bool read_validity(BinaryDecoder& body, const FrameHeader& header, const Window& window, T& fill,
                   Bitmap& validity) {
  if (header.has_flag(kHasFill)) {
    fill = body.read_number<T>();
    return read_bitmap<Kernels>(body, header, window, validity);
  }
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
    std::fill_n(validity.words + strip * header.get_row_count(), header.get_row_count(),
                header.get_column_mask(strip));
  }
  return true;
}

template <typename Kernels, typename T>
bool decode_differences(BinaryDecoder body, const FrameHeader header, const Window& window,
                        WindowWriter<T>& writer) {
  using R = Residual<T>;
  // The position of a strip's residuals depends on all rows of the earlier strips.
  const Window counted_cells{
      {0, window.get_end_strip() == 1 ? window.rows.end : header.last_row + 1},
      {0, window.columns.end}};
  std::ignore = body.read_number<Extremes<T>>();
  T fill = 0;
  Bitmap validity;
  Bitmap changes;
  if (!read_validity<Kernels>(body, header, counted_cells, fill, validity) ||
      (header.has_flag(kOmitsZeros) &&
       !read_sparse_words<Kernels>(body, header, counted_cells, changes))) {
    return false;
  }
  const Word* presence = header.has_flag(kOmitsZeros) ? changes.words : validity.words;
  const bool omits_repeats = header.has_flag(kOmitsRepeats);
  SparseResidualReader<Kernels, R> sparse_reader;
  if (omits_repeats && !sparse_reader.read_bitmap(body, header)) {
    return false;
  }
  const std::uint8_t* strip_bases = read_array(body, header.get_strip_count() * sizeof(T));
  ResidualReader<Kernels, R> reader;
  if (!reader.open_groups(body)) {
    return false;
  }
  // The words of `presence` before `word_index` have `residual_index` set bits.
  std::size_t word_index = 0;
  std::size_t residual_index = 0;
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
    const std::size_t first_word = strip * header.get_row_count();
    residual_index +=
        Kernels::count_set_bits(presence + word_index, (first_word - word_index) * sizeof(Word));
    word_index = first_word;
    alignas(64) R predictions[kStripWidth];
    std::fill_n(predictions, kStripWidth, load_unaligned<T>(strip_bases + strip * sizeof(T)));
    R last_difference = 0;
    for (std::int64_t row = 0; row < window.rows.end;) {
      const std::size_t row_count = std::min<std::size_t>(
          WindowWriter<T>::kMaxRowCount,
          (row < window.rows.begin ? window.rows.begin : window.rows.end) - row);
      const std::size_t count =
          Kernels::count_set_bits(presence + word_index, row_count * sizeof(Word));
      const std::size_t first_stored =
          omits_repeats ? sparse_reader.count_stored(residual_index) : residual_index;
      const std::size_t stored_count =
          omits_repeats ? sparse_reader.count_stored(residual_index + count) - first_stored : count;
      R* residuals = reader.read_residuals(first_stored, stored_count);
      if (residuals == nullptr) {
        return false;
      }
      if (omits_repeats) {
        residuals = sparse_reader.insert_zeros({residuals, stored_count}, residual_index, count);
      }
      if (header.has_flag(kIsSecondOrder) && count > 0) {
        Kernels::accumulate_residuals(residuals, count, last_difference);
        last_difference = residuals[count - 1];
      }
      if (header.bit_count > 0) {
#pragma omp simd
        for (std::size_t index = 0; index < count; ++index) {
          residuals[index] <<= header.bit_count;
        }
      }
      const DifferenceRows<T> rows{presence + word_index,
                                   validity.words + word_index,
                                   row_count,
                                   residuals,
                                   predictions,
                                   fill};
      writer.template write_strip<Kernels>(strip, row, row_count,
                                           [&](T* destination, std::size_t row_stride) {
                                             Kernels::write_rows(rows, destination, row_stride);
                                           });
      row += static_cast<std::int64_t>(row_count);
      word_index += row_count;
      residual_index += count;
    }
  }
  return true;
}

/// The bitmaps of a frame of FrameKind::levels, in the strips of a window.
struct LevelPlanes {
  std::uint8_t fill = 0;
  std::uint8_t base = 0;
  Bitmap validity;
  Bitmap gray_planes[kMaxPlaneCount];

  template <typename Kernels>
  bool read_planes(BinaryDecoder body, const FrameHeader& header, const Window& window) {
    std::ignore = body.read_number<Extremes<std::uint8_t>>();
    bool is_valid = read_validity<Kernels>(body, header, window, fill, validity);
    base = body.read_number<std::uint8_t>();
    for (int plane = 0; plane < kMaxPlaneCount && is_valid; ++plane) {
      if (plane < header.bit_count) {
        is_valid = read_bitmap<Kernels>(body, header, window, gray_planes[plane]);
      } else {
        std::fill_n(gray_planes[plane].words + window.get_first_strip() * header.get_row_count(),
                    window.get_strip_count() * header.get_row_count(), 0);
      }
    }
    return !body.is_truncated();
  }

  [[nodiscard]] LevelRows get_rows(std::size_t first_word, std::size_t row_count) const {
    return {validity.words + first_word,
            {gray_planes[0].words + first_word, gray_planes[1].words + first_word,
             gray_planes[2].words + first_word},
            row_count,
            base,
            fill};
  }
};

template <typename Kernels>
bool decode_levels(BinaryDecoder body, const FrameHeader header, const Window& window,
                   WindowWriter<std::uint8_t>& writer) {
  constexpr std::int64_t kMaxRowCount = WindowWriter<std::uint8_t>::kMaxRowCount;
  LevelPlanes planes;
  if (!planes.read_planes<Kernels>(body, header, window)) {
    return false;
  }
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
    for (std::int64_t row = window.rows.begin; row < window.rows.end; row += kMaxRowCount) {
      const LevelRows rows = planes.get_rows(strip * header.get_row_count() + row,
                                             std::min(kMaxRowCount, window.rows.end - row));
      writer.template write_strip<Kernels>(strip, row, rows.row_count,
                                           [&](auto* destination, std::size_t stride) {
                                             Kernels::write_levels(rows, destination, stride);
                                           });
    }
  }
  return true;
}

/// Writes word `row` of each of the strips, which are `strip_stride` apart, to row `row` of
/// `destination`.
inline void transpose_words(const Word* source, std::size_t strip_stride, std::size_t strip_count,
                            std::size_t row_count, Word* destination) {
  using Quad [[gnu::vector_size(16)]] = Word;
  if (strip_count < 4 || row_count < 4) {
    for (std::size_t strip = 0; strip < strip_count; ++strip) {
      for (std::size_t row = 0; row < row_count; ++row) {
        destination[row * strip_count + strip] = source[strip * strip_stride + row];
      }
    }
    return;
  }
  // The last block of 4 x 4 words on each axis overlaps the one before it.
  for (std::size_t next_strip = 0; next_strip < strip_count; next_strip += 4) {
    const std::size_t strip = std::min(next_strip, strip_count - 4);
    for (std::size_t next_row = 0; next_row < row_count; next_row += 4) {
      const std::size_t row = std::min(next_row, row_count - 4);
      Quad quads[4];
      for (std::size_t index = 0; index < 4; ++index) {
        std::memcpy(&quads[index], source + (strip + index) * strip_stride + row, sizeof(Quad));
      }
      for (int pass = 0; pass < 2; ++pass) {
        const auto [first, second, third, fourth] = quads;
        quads[0] = __builtin_shufflevector(first, third, 0, 4, 1, 5);
        quads[1] = __builtin_shufflevector(first, third, 2, 6, 3, 7);
        quads[2] = __builtin_shufflevector(second, fourth, 0, 4, 1, 5);
        quads[3] = __builtin_shufflevector(second, fourth, 2, 6, 3, 7);
      }
      for (std::size_t index = 0; index < 4; ++index) {
        std::memcpy(destination + (row + index) * strip_count + strip, &quads[index], sizeof(Quad));
      }
    }
  }
}

/// Whether a cell is selected, as a function of the fewest planes that decide it.
struct TruthTable {
  /// A bit for each plane.
  unsigned used_planes = 0;
  /// Indexed by the bits of the used planes. All bits of an element are equal.
  Word is_selected[1 << kMaxPlaneCount] = {};
};

TruthTable make_truth_table(Extremes<std::uint8_t> extremes, std::uint8_t base, int plane_count,
                            const std::bitset<256>& selected_bytes) {
  // These have a bit for each Gray code that may occur.
  unsigned selected_codes = 0;
  unsigned rejected_codes = 0;
  for (unsigned level = 0; level < 1U << plane_count; ++level) {
    const std::uint8_t byte = base + level;
    if (static_cast<std::uint8_t>(byte - extremes.minimum) <=
        static_cast<std::uint8_t>(extremes.maximum - extremes.minimum)) {
      (selected_bytes[byte] ? selected_codes : rejected_codes) |= 1U << (level ^ level >> 1);
    }
  }
  TruthTable table;
  for (int plane = 0; plane < plane_count; ++plane) {
    const auto clear_plane = [&](unsigned codes) {
      constexpr std::array kCodesWithClearBit = {0x55U, 0x33U, 0x0fU};
      return (codes | codes >> (1 << plane)) & kCodesWithClearBit[plane];
    };
    if ((clear_plane(selected_codes) & clear_plane(rejected_codes)) == 0) {
      selected_codes = clear_plane(selected_codes);
      rejected_codes = clear_plane(rejected_codes);
    } else {
      table.used_planes |= 1U << plane;
    }
  }
  for (unsigned code = 0, index = 0; code < std::size(table.is_selected); ++code) {
    if ((code & ~table.used_planes) == 0) {
      table.is_selected[index++] = -(selected_codes >> code & 1);
    }
  }
  return table;
}

inline Word choose_bits(Word condition, Word if_clear, Word if_set) {
  return if_clear ^ (condition & (if_clear ^ if_set));
}

template <int kPlaneCount>
Word look_up_bits(const Word* table, const Bitmap* planes, std::size_t index) {
  if constexpr (kPlaneCount == 0) {
    return *table;
  } else {
    constexpr int kPlane = kPlaneCount - 1;
    return choose_bits(planes[kPlane].words[index], look_up_bits<kPlane>(table, planes, index),
                       look_up_bits<kPlane>(table + (1 << kPlane), planes, index));
  }
}

/// Replaces the validity in `words` of `bitmap` by the selection.
template <int kPlaneCount = kMaxPlaneCount>
void apply_truth_table(const TruthTable table, Word is_fill_selected, const Bitmap* planes,
                       IndexRange words, Bitmap& bitmap) {
  if (std::popcount(table.used_planes) == kPlaneCount) {
#pragma omp simd
    for (std::int64_t index = words.begin; index < words.end; ++index) {
      bitmap.words[index] =
          choose_bits(bitmap.words[index], is_fill_selected,
                      look_up_bits<kPlaneCount>(table.is_selected, planes, index));
    }
  } else if constexpr (kPlaneCount > 0) {
    apply_truth_table<kPlaneCount - 1>(table, is_fill_selected, planes, words, bitmap);
  }
}

template <typename Kernels>
bool select_level_words(BinaryDecoder body, const FrameHeader header, const Window window,
                        const std::bitset<256>& selected_bytes, Word* destination) {
  const auto extremes = body.read_number<Extremes<std::uint8_t>>();
  std::uint8_t fill = 0;
  Bitmap selection;
  bool is_valid = read_validity<Kernels>(body, header, window, fill, selection);
  const TruthTable table = make_truth_table(extremes, body.read_number<std::uint8_t>(),
                                            header.bit_count, selected_bytes);
  Bitmap planes[kMaxPlaneCount];
  Bitmap* next_plane = planes;
  for (unsigned is_used = table.used_planes; is_used != 0 && is_valid; is_used >>= 1) {
    SparseBytes skipped;
    is_valid = (is_used & 1) != 0 ? read_bitmap<Kernels>(body, header, window, *next_plane++)
                                  : skipped.read_flags<Kernels>(body, header);
  }
  if (!is_valid || body.is_truncated()) {
    return false;
  }
  const std::int64_t row_count = header.last_row + 1;
  const auto strip_count = static_cast<std::int64_t>(window.get_strip_count());
  const auto first_word = static_cast<std::int64_t>(window.get_first_strip()) * row_count;
  apply_truth_table(table, selected_bytes[fill] ? ~Word{0} : 0, planes,
                    {first_word, first_word + strip_count * row_count}, selection);
  const Word* const words = selection.words + first_word;
  transpose_words(words + window.rows.begin, row_count, strip_count, window.rows.size(),
                  destination);
  return true;
}

// `flatten` compiles all that `function` calls for the instruction set of its kernels.
#ifdef __x86_64__
template <typename Function>
[[NEARCUT_AVX2, gnu::flatten]] bool call_with_avx2(const Function& function) {
  return function(Avx2Kernels());
}

template <typename Function>
[[NEARCUT_AVX512_VBMI2, gnu::flatten]] bool call_with_avx512(const Function& function) {
  return function(Avx512Kernels());
}
#endif

template <typename Function>
[[gnu::noinline]] bool call_with_portable_kernels(const Function& function) {
  return function(PortableKernels());
}

template <typename Function>
bool call_with_kernels(const Function& function) {
#ifdef __x86_64__
  if (get_simd_target() == SimdTarget::avx512 && Avx512Kernels::is_supported()) {
    return call_with_avx512(function);
  }
  if (get_simd_target() != SimdTarget::scalar) {
    return call_with_avx2(function);
  }
#endif
  return call_with_portable_kernels(function);
}

template <typename T>
bool decode_typed_window(BinaryDecoder body, const FrameHeader& header, const Window& window,
                         T* destination, std::size_t row_stride) {
  if (header.kind == FrameKind::raw) {
    const std::uint8_t* cells = read_array(body, header.get_cell_count() * sizeof(T));
    for (std::int64_t row = 0; row < window.rows.size() && !body.is_truncated(); ++row) {
      const std::size_t index =
          (window.rows.begin + row) * header.get_column_count() + window.columns.begin;
      std::memcpy(destination + row * row_stride, cells + index * sizeof(T),
                  window.columns.size() * sizeof(T));
    }
    return !body.is_truncated();
  }
  WindowWriter<T> writer(window, destination, row_stride);
  if constexpr (sizeof(T) == 1) {
    if (header.kind == FrameKind::levels) {
      return call_with_kernels([&]<typename Kernels>(Kernels) {
        return decode_levels<Kernels>(body, header, window, writer);
      });
    }
  }
  return call_with_kernels([&]<typename Kernels>(Kernels) {
    return decode_differences<Kernels>(body, header, window, writer);
  });
}

}  // namespace

std::optional<FrameHeader> read_header(ByteSpan frame) {
  const auto header = BinaryDecoder(frame).read_number<FrameHeader>();
  const bool has_valid_kind =
      header.kind == FrameKind::raw ||
      (header.kind == FrameKind::differences && header.bit_count < 8 * header.element_bytes) ||
      (header.kind == FrameKind::levels && header.element_bytes == 1 &&
       header.bit_count <= kMaxPlaneCount);
  const bool is_valid = has_valid_kind && header.get_word_count() <= kMaxWordCount &&
                        header.flags <= (kHasFill | kOmitsZeros | kIsSecondOrder | kOmitsRepeats) &&
                        std::has_single_bit(header.element_bytes) && header.element_bytes <= 8;
  return is_valid ? std::optional(header) : std::nullopt;
}

bool decode_window(ByteSpan frame, const Window& window, std::byte* destination,
                   std::size_t row_stride) {
  BinaryDecoder body(frame);
  const auto header = body.read_number<FrameHeader>();
  bool is_valid = false;
  visit_element_size(header.element_bytes, [&]<typename T>(T) {
    is_valid =
        decode_typed_window(body, header, window, reinterpret_cast<T*>(destination), row_stride);
  });
  return is_valid;
}

bool select_levels(ByteSpan frame, const Window& window, const std::bitset<256>& selected_bytes,
                   Word* destination) {
  BinaryDecoder body(frame);
  const auto header = body.read_number<FrameHeader>();
  return call_with_kernels([&]<typename Kernels>(Kernels) {
    return select_level_words<Kernels>(body, header, window, selected_bytes, destination);
  });
}

}  // namespace nearcut::strips
