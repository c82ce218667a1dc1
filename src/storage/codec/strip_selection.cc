#include "storage/codec/strip_selection.h"

#include "storage/codec/strip_dispatch.h"
#include "storage/codec/strip_streams.h"

namespace nearcut::strips {
namespace {

/// Whether a cell is selected, as a function of the fewest planes that decide it.
struct TruthTable {
  /// A bit for each plane.
  unsigned used_planes = 0;
  /// Indexed by the bits of the used planes. All bits of an element are equal.
  Word is_selected[1 << kMaxPlaneCount] = {};
};

TruthTable make_truth_table(Extremes<std::uint8_t> extremes, std::uint8_t base, int plane_count,
                            const ByteSet& selected_bytes) {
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
                       IndexRange words, Word* bitmap) {
  if (std::popcount(table.used_planes) == kPlaneCount) {
#pragma omp simd
    for (std::int64_t index = words.begin; index < words.end; ++index) {
      bitmap[index] = choose_bits(bitmap[index], is_fill_selected,
                                  look_up_bits<kPlaneCount>(table.is_selected, planes, index));
    }
  } else if constexpr (kPlaneCount > 0) {
    apply_truth_table<kPlaneCount - 1>(table, is_fill_selected, planes, words, bitmap);
  }
}

template <typename Kernels>
bool select_level_words(BinaryDecoder body, const FrameHeader header, const Window window,
                        const ByteSet& selected_bytes, Word* selection) {
  const auto extremes = body.read_number<Extremes<std::uint8_t>>();
  std::uint8_t fill = 0;
  bool is_valid = read_validity<Kernels>(body, header, window, fill, selection);
  const TruthTable table = make_truth_table(extremes, body.read_number<std::uint8_t>(),
                                            header.bit_count, selected_bytes);
  Bitmap planes[kMaxPlaneCount];
  Bitmap* next_plane = planes;
  for (unsigned is_used = table.used_planes; is_used != 0 && is_valid; is_used >>= 1) {
    SparseBytes skipped;
    is_valid = (is_used & 1) != 0
                   ? read_bitmap<Kernels>(body, header, window, (next_plane++)->words)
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
  return true;
}

/// A word of each of 8 rows.
using RowWords [[gnu::vector_size(32)]] = Word;
constexpr std::size_t kBlockRowCount = sizeof(RowWords) / sizeof(Word);

/// Copies a window of a bitmap in strip order into `kWordCount` consecutive words of each row.
template <std::size_t kWordCount>
class BlockCopier {
 public:
  /// `first_column` is the column of the frame that belongs to the first bit. It may lie before the
  /// window, and be negative.
  BlockCopier(const StripBitmap& source, const Window& window, std::int64_t first_column)
      : shift_(first_column & (kStripWidth - 1)) {
    for (std::size_t index = 0; index <= kWordCount; ++index, first_column += kStripWidth) {
      const std::size_t strip =
          std::clamp(first_column, window.columns.begin, window.columns.end - 1) / kStripWidth;
      strips_[index] = source.words + strip * source.row_count + window.rows.begin;
      const auto get_bits_before = [&](std::int64_t column) {
        const std::int64_t count = std::clamp<std::int64_t>(column - first_column, 0, kStripWidth);
        return static_cast<Word>((std::uint64_t{1} << count) - 1);
      };
      if (index < kWordCount) {
        kept_bits_[index] = get_bits_before(window.columns.begin);
        copied_bits_[index] = get_bits_before(window.columns.end) & ~kept_bits_[index];
      }
    }
  }

  void copy_rows(std::size_t row_count, std::uint64_t* destination, std::size_t row_stride) const {
    std::size_t row = 0;
    for (; row + kBlockRowCount <= row_count; row += kBlockRowCount) {
      copy_block(row, kBlockRowCount, destination + row * row_stride, row_stride);
    }
    copy_block(row, row_count - row, destination + row * row_stride, row_stride);
  }

 private:
  using Quad [[gnu::vector_size(16)]] = Word;

  void copy_block(std::size_t first_row, std::size_t row_count, std::uint64_t* destination,
                  std::size_t row_stride) const {
    RowWords words[4] = {};
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kWordCount; ++index) {
      RowWords lower;
      RowWords upper;
      std::memcpy(&lower, strips_[index] + first_row, sizeof(lower));
      std::memcpy(&upper, strips_[index + 1] + first_row, sizeof(upper));
      words[index] = (lower >> shift_ | (upper + upper) << (31 - shift_)) & copied_bits_[index];
    }
    // Two interleavings transpose each half of the vectors.
    for (int pass = 0; pass < 2; ++pass) {
      const RowWords first = words[0];
      const RowWords second = words[1];
      words[0] = __builtin_shufflevector(first, words[2], 0, 8, 1, 9, 4, 12, 5, 13);
      words[1] = __builtin_shufflevector(first, words[2], 2, 10, 3, 11, 6, 14, 7, 15);
      words[2] = __builtin_shufflevector(second, words[3], 0, 8, 1, 9, 4, 12, 5, 13);
      words[3] = __builtin_shufflevector(second, words[3], 2, 10, 3, 11, 6, 14, 7, 15);
    }
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kBlockRowCount; ++row, destination += row_stride) {
      if (row == row_count) {
        break;
      }
      const RowWords& pair = words[row % 4];
      Quad bits = row < 4 ? __builtin_shufflevector(pair, pair, 0, 1, 2, 3)
                          : __builtin_shufflevector(pair, pair, 4, 5, 6, 7);
      if (kept_bits_[0] != 0) {
        Quad earlier = {};
        std::memcpy(&earlier, destination, kWordCount * sizeof(Word));
        bits |= earlier & kept_bits_;
      }
      std::memcpy(destination, &bits, kWordCount * sizeof(Word));
    }
  }

  const Word shift_;
  const Word* strips_[kWordCount + 1];
  Word copied_bits_[kWordCount];
  Quad kept_bits_ = {};
};

void copy_window_blocks(const StripBitmap source, const Window window,
                        const BitmapRows destination) {
  const std::int64_t end_word = (destination.first_bit + window.columns.size() - 1) / 64 + 1;
  for (std::int64_t word = destination.first_bit / 64; word < end_word; word += 2) {
    const std::int64_t column = window.columns.begin + 64 * word - destination.first_bit;
    const auto copy_rows = [&](const auto& copier) {
      copier.copy_rows(window.rows.size(), destination.words + word, destination.row_word_count);
    };
    word + 1 < end_word ? copy_rows(BlockCopier<4>(source, window, column))
                        : copy_rows(BlockCopier<2>(source, window, column));
  }
}

}  // namespace

bool select_levels(ByteSpan frame, const Window& window, const ByteSet& selected_bytes,
                   Word* selection) {
  BinaryDecoder body(frame);
  const auto header = body.read_number<FrameHeader>();
  return call_with_kernels([&]<typename Kernels>(Kernels) {
    return select_level_words<Kernels>(body, header, window, selected_bytes, selection);
  });
}

std::optional<std::size_t> write_membership_frame(ByteSpan upper_frame, std::uint8_t member_byte,
                                                  std::uint8_t other_byte, std::byte* frame) {
  const std::optional<FrameHeader> upper = read_header(upper_frame);
  if (!upper || upper->kind != FrameKind::differences || upper->element_bytes < 2) {
    return std::nullopt;
  }
  const bool has_bitmap = upper->has_flag(kHasFill);
  BinaryDecoder body(upper_frame);
  // The header, the extremes and the fill value.
  std::ignore = body.read_bytes(sizeof(*upper) + (has_bitmap ? 3 : 2) * upper->element_bytes);
  const ByteSpan remaining = upper_frame.last(body.get_remaining_bytes());
  const auto skip_bitmap = [&]<typename Kernels>(Kernels) {
    SparseBytes bitmap;
    return bitmap.read_flags<Kernels>(body, *upper);
  };
  if (body.is_truncated() || (has_bitmap && !call_with_kernels(skip_bitmap))) {
    return std::nullopt;
  }
  const FrameHeader header{FrameKind::levels, /*element_bytes=*/1, upper->last_row,
                           upper->last_column, has_bitmap ? kHasFill : std::uint8_t{0}};
  const std::array values = {member_byte, member_byte, other_byte};
  std::byte* end = frame;
  for (const ByteSpan part : {ByteSpan(std::as_bytes(std::span(&header, 1))),
                              std::as_bytes(std::span(values).first(has_bitmap ? 3 : 2)),
                              remaining.first(remaining.size() - body.get_remaining_bytes()),
                              std::as_bytes(std::span(values).first(1))}) {
    std::memmove(end, part.data(), part.size());
    end += part.size();
  }
  return end - frame;
}

void copy_window_bits(const StripBitmap& source, const Window& window, BitmapRows destination) {
  call_with_kernels([&](auto) {
    copy_window_blocks(source, window, destination);
    return true;
  });
}

}  // namespace nearcut::strips
