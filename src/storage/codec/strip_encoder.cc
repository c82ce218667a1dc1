// Implements encode_chunk().

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <optional>
#include <vector>

#include "base/simd_target.h"
#include "memory/block_pool.h"
#include "storage/codec/chunk_codec.h"
#include "storage/codec/strip_format.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/codec/strip_encoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "storage/codec/strip_stream_writers-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::strips::HWY_NAMESPACE {
namespace {

/// Encodes one chunk, whose elements it treats as unsigned integers of type T.
template <typename T>
class FrameEncoder {
 public:
  FrameEncoder(const T* values, const FrameHeader& header, std::uint8_t* frame)
      : values_(values),
        cell_count_(header.get_cell_count()),
        header_(header),
        frame_(frame),
        frame_bytes_(sizeof(header) + cell_count_ * sizeof(T)) {}

  std::size_t encode_values(bool is_signed, bool is_float) {
    const std::size_t raw_frame_bytes = frame_bytes_;
    const T sign_bit = is_signed ? T{1} << (8 * sizeof(T) - 1) : 0;
    const auto [minimum, maximum] = find_extremes(sign_bit, std::nullopt);
    if (!encode_few_levels(sign_bit, minimum, maximum)) {
      // As unsigned integers, the extremes of floats are zero and the most negative number.
      const auto [zero, lowest] =
          is_float ? find_extremes(0, std::nullopt) : Extremes<T>{minimum, minimum};
      choose_fill({lowest, zero, maximum});
      extremes_ = is_float ? find_extremes<true>(sign_bit, fill_)
                  : fill_  ? find_extremes(sign_bit, fill_)
                           : Extremes<T>{minimum, maximum};
      encode_differences();
    }
    if (frame_bytes_ == raw_frame_bytes) {
      std::memcpy(frame_, &header_, sizeof(header_));
      std::memcpy(frame_ + sizeof(header_), values_, cell_count_ * sizeof(T));
    }
    return frame_bytes_;
  }

 private:
  /// The differences of the cells of a bitmap, in its order.
  struct Differences {
    T* values;
    /// The index in `values` at which each strip ends.
    std::vector<std::size_t> strip_ends;
  };

  /// Returns the extremes of the values other than `excluded`. With `kIsFloat`, they are those of
  /// IEEE 754's total order, in which NaNs lie beyond the infinities.
  template <bool kIsFloat = false>
  [[nodiscard]] Extremes<T> find_extremes(T sign_bit, std::optional<T> excluded) const {
    const auto invert_negative = [](T value) -> T {
      const T sign_bits = static_cast<std::make_signed_t<T>>(value) >> (8 * sizeof(T) - 1);
      return kIsFloat ? value ^ sign_bits >> 1 : value;
    };
    T minimum = std::numeric_limits<T>::max();
    T maximum = 0;
    const T excluded_value = excluded.value_or(0);
    const T exclusion_mask = excluded ? minimum : 0;
    for (std::size_t index = 0; index < cell_count_; ++index) {
      const T key = invert_negative(values_[index]) ^ sign_bit;
      const T mask = exclusion_mask & -static_cast<T>(values_[index] == excluded_value);
      minimum = std::min<T>(minimum, key | mask);
      maximum = std::max<T>(maximum, key & ~mask);
    }
    return {invert_negative(minimum ^ sign_bit), invert_negative(maximum ^ sign_bit)};
  }

  /// Fill values are extremes. The choice affects only the size, so it need not know the packing.
  void choose_fill(std::array<T, 3> candidates) {
    std::size_t max_count = 3;
    const hn::ScalableTag<T> tag;
    for (const T candidate :
         std::span(candidates.begin(), std::unique(candidates.begin(), candidates.end()))) {
      std::size_t count = 0;
      std::size_t index = 0;
      for (; index + hn::Lanes(tag) <= cell_count_; index += hn::Lanes(tag)) {
        count += std::popcount(convert_mask_to_bits(
            tag, hn::Eq(hn::LoadU(tag, values_ + index), hn::Set(tag, candidate))));
      }
      count += std::count(values_ + index, values_ + cell_count_, candidate);
      if (count > max_count) {
        max_count = count;
        fill_ = candidate;
      }
    }
  }

  /// Returns kStripWidth readable cells from the start of a row of a strip, and their validity.
  HWY_INLINE std::pair<const T*, Word> load_row(std::size_t strip, std::size_t row) {
    const std::size_t index = row * header_.get_column_count() + strip * kStripWidth;
    const T* cells = values_ + index;
    if (index + kStripWidth > cell_count_) {
      std::copy(cells, values_ + cell_count_, last_cells_.begin());
      cells = last_cells_.data();
    }
    Word is_fill = 0;
    if (fill_) {
      const StripTag<T> tag;
      for (std::size_t x = 0; x < kStripWidth; x += hn::Lanes(tag)) {
        is_fill |= get_mask_bits(tag, hn::Eq(hn::LoadU(tag, cells + x), hn::Set(tag, *fill_))) << x;
      }
    }
    return {cells, ~is_fill & header_.get_column_mask(strip)};
  }

  /// Returns the header, the extremes, the fill value and the validity bitmap.
  [[nodiscard]] Bytes start_frame(FrameKind kind, int bit_count, const Words& validity) const {
    FrameHeader header = header_;
    header.kind = kind;
    header.flags = fill_ ? kHasFill : 0;
    header.bit_count = bit_count;
    Bytes bytes(sizeof(header));
    std::memcpy(bytes.data(), &header, sizeof(header));
    append_bytes(&extremes_, sizeof(extremes_), bytes);
    if (fill_) {
      append_bytes(&*fill_, sizeof(T), bytes);
      append_bitmap(validity, header_.get_row_count(), bytes);
    }
    return bytes;
  }

  /// Returns false unless the values, or all but one extreme, fit in kMaxPlaneCount planes.
  bool encode_few_levels(T sign_bit, T minimum, T maximum) {
    if constexpr (sizeof(T) == 1) {
      for (const std::optional<T> fill : {std::optional<T>(), {minimum}, {maximum}}) {
        const auto [low, high] =
            fill ? find_extremes(sign_bit, fill) : Extremes<T>{minimum, maximum};
        if (const int plane_count = std::bit_width<T>(high - low); plane_count <= kMaxPlaneCount) {
          fill_ = fill;
          extremes_ = {low, high};
          // With an aligned base, a comparison with a power of two needs fewer planes.
          const bool can_align = (low ^ high) >> plane_count == 0;
          encode_levels(can_align ? low >> plane_count << plane_count : low, plane_count);
          return true;
        }
      }
    }
    return false;
  }

  void encode_levels(T base, int plane_count) {
    const std::size_t row_count = header_.get_row_count();
    Words validity(header_.get_word_count());
    std::vector<Words> planes(kMaxPlaneCount, validity);
    const StripTag<T> tag;
    for (std::size_t strip = 0; strip < header_.get_strip_count(); ++strip) {
      Word gray[kMaxPlaneCount] = {};
      for (std::size_t row = 0; row < row_count; ++row) {
        const auto [cells, is_valid] = load_row(strip, row);
        validity[strip * row_count + row] = is_valid;
        Word higher_bits = 0;
#pragma GCC unroll 3
        for (int plane = kMaxPlaneCount - 1; plane >= 0; --plane) {
          Word bits = 0;
          for (std::size_t x = 0; x < kStripWidth; x += hn::Lanes(tag)) {
            const auto levels = hn::Sub(hn::LoadU(tag, cells + x), hn::Set(tag, base));
            bits |= get_mask_bits(tag, hn::TestBit(levels, hn::Set(tag, 1 << plane))) << x;
          }
          // A fill cell repeats the bits above it, which costs nothing.
          gray[plane] = ((bits ^ higher_bits) & is_valid) | (gray[plane] & ~is_valid);
          planes[plane][strip * row_count + row] = gray[plane];
          higher_bits = bits;
        }
      }
    }
    Bytes bytes = start_frame(FrameKind::levels, plane_count, validity);
    bytes.push_back(base);
    for (int plane = 0; plane < plane_count; ++plane) {
      append_bitmap(planes[plane], row_count, bytes);
    }
    if (bytes.size() < frame_bytes_) {
      frame_bytes_ = bytes.size();
      std::ranges::copy(bytes, frame_);
    }
  }

  /// Writes the differences of the valid cells of a strip, and returns their end.
  T* subtract_rows(std::size_t strip, Word* validity, Word* changes, T& base, T* output) {
    const StripTag<T> tag;
    const auto fill = hn::Set(tag, fill_.value_or(0));
    const auto has_fill = hn::FirstN(tag, fill_ ? kStripWidth : 0);
    alignas(64) T predictions[kStripWidth];
    alignas(64) T differences[kStripWidth];
    const T* const first_output = output;
    for (std::size_t row = 0; row < header_.get_row_count(); ++row) {
      const auto [cells, is_valid] = load_row(strip, row);
      if (is_valid == 0) {
        continue;
      }
      if (output == first_output) {
        base = cells[std::countr_zero(is_valid)];
        std::fill_n(predictions, kStripWidth, base);
      }
      Word is_changed = 0;
      for (std::size_t x = 0; x < kStripWidth; x += hn::Lanes(tag)) {
        const auto current = hn::LoadU(tag, cells + x);
        const auto predicted = hn::Load(tag, predictions + x);
        hn::Store(hn::Sub(current, predicted), tag, differences + x);
        hn::Store(hn::IfThenElse(hn::And(has_fill, hn::Eq(current, fill)), predicted, current), tag,
                  predictions + x);
        is_changed |= get_mask_bits(tag, hn::Ne(current, predicted)) << x;
      }
      validity[row] = is_valid;
      changes[row] = is_valid & is_changed;
      if (is_valid == ~Word{0}) {
        std::memcpy(output, differences, sizeof(differences));
        output += kStripWidth;
        continue;
      }
      for (Word bits = is_valid; bits != 0; bits &= bits - 1) {
        *output++ = differences[std::countr_zero(bits)];
      }
    }
    return output;
  }

  /// Removes the trailing zero bits that all `values` share, and returns their number.
  static int remove_trailing_zeros(std::span<T> values) {
    T used_bits = 0;
    for (const T value : values) {
      used_bits |= value;
    }
    const int shift = used_bits == 0 ? 0 : std::countr_zero(used_bits);
    if (shift > 0) {
      for (T& value : values) {
        value = static_cast<std::make_signed_t<T>>(value) >> shift;
      }
    }
    return shift;
  }

  void encode_differences() {
    const std::size_t row_count = header_.get_row_count();
    const Block storage((cell_count_ + kGroupSize) * sizeof(T));
    Differences differences{reinterpret_cast<T*>(storage.data())};
    Words validity(header_.get_word_count());
    Words changes(validity.size());
    std::vector<T> bases(header_.get_strip_count());
    T* end = differences.values;
    for (std::size_t strip = 0; strip < bases.size(); ++strip) {
      end = subtract_rows(strip, &validity[strip * row_count], &changes[strip * row_count],
                          bases[strip], end);
      differences.strip_ends.push_back(end - differences.values);
    }
    Bytes prefix = start_frame(FrameKind::differences,
                               remove_trailing_zeros({differences.values, end}), validity);
    std::size_t change_count = 0;
    for (const Word word : changes) {
      change_count += std::popcount(word);
    }
    // Only between these shares of non-zero differences can either form be the smaller one.
    const std::size_t valid_count = differences.strip_ends.back();
    if (8 * change_count >= valid_count) {
      try_differences(prefix, bases, differences);
    }
    if (4 * change_count < 3 * valid_count) {
      prefix[offsetof(FrameHeader, flags)] |= kOmitsZeros;
      append_bitmap(changes, /*row_count=*/1, prefix);
      remove_zeros(differences);
      try_differences(prefix, bases, differences);
    }
  }

  static void remove_zeros(Differences& differences) {
    T* const values = differences.values;
    std::size_t index = 0;
    std::size_t kept_count = 0;
    for (std::size_t& strip_end : differences.strip_ends) {
      for (const std::size_t end = strip_end; index < end; ++index) {
        const T value = values[index];
        values[kept_count] = value;
        kept_count += value != 0 ? 1 : 0;
      }
      strip_end = kept_count;
    }
  }

  /// Writes a frame of the first or second order that starts with `prefix`, if it is the smallest
  /// so far.
  void try_differences(const Bytes& prefix, const std::vector<T>& bases,
                       const Differences& differences) {
    const std::size_t count = differences.strip_ends.back();
    const std::size_t padded_count = round_up(count, kGroupSize);
    const Block storage((cell_count_ + kGroupSize) * sizeof(T));
    T* const first = differences.values;
    T* const second = reinterpret_cast<T*>(storage.data());
    std::size_t begin = 0;
    for (const std::size_t end : differences.strip_ends) {
      if (begin < end) {
        second[begin] = first[begin];
      }
#pragma omp simd
      for (std::size_t index = begin + 1; index < end; ++index) {
        second[index] = first[index] - first[index - 1];
      }
      begin = end;
    }
    std::fill(first + count, first + padded_count, 0);
    std::fill(second + count, second + padded_count, 0);
    const PackedGroups<T> first_code({first, padded_count});
    const PackedGroups<T> second_code({second, padded_count});
    // The second order decodes more slowly, so it must save 3%.
    const bool is_second_order =
        100 * second_code.get_byte_count() < 97 * first_code.get_byte_count();
    try_code(prefix, is_second_order ? kIsSecondOrder : 0, bases,
             is_second_order ? second_code : first_code);
    if (3 * static_cast<std::size_t>(std::count(second, second + count, 0)) > 2 * count) {
      try_without_repeats(prefix, bases, second, count);
    }
  }

  /// Tries only the non-zero ones of `count` residuals of the second order.
  void try_without_repeats(Bytes prefix, const std::vector<T>& bases, T* residuals,
                           std::size_t count) {
    Words is_stored(header_.get_word_count());
    const std::size_t stored_count =
        compact_values(residuals, count, reinterpret_cast<std::uint8_t*>(is_stored.data()));
    append_bitmap(is_stored, /*row_count=*/1, prefix);
    std::fill_n(residuals + stored_count, kGroupSize, 0);
    try_code(prefix, kIsSecondOrder | kOmitsRepeats, bases,
             PackedGroups<T>({residuals, round_up(stored_count, kGroupSize)}));
  }

  void try_code(const Bytes& prefix, std::uint8_t flags, const std::vector<T>& bases,
                const PackedGroups<T>& code) {
    const std::size_t code_offset = prefix.size() + bases.size() * sizeof(T);
    if (code_offset + code.get_byte_count() < frame_bytes_) {
      frame_bytes_ = code_offset + code.get_byte_count();
      std::ranges::copy(prefix, frame_);
      frame_[offsetof(FrameHeader, flags)] |= flags;
      std::memcpy(frame_ + prefix.size(), bases.data(), bases.size() * sizeof(T));
      code.write_groups(frame_ + code_offset);
    }
  }

  const T* const values_;
  const std::size_t cell_count_;
  const FrameHeader header_;
  std::uint8_t* const frame_;
  /// The size of the smallest frame so far.
  std::size_t frame_bytes_;
  Extremes<T> extremes_{};
  std::optional<T> fill_;
  std::array<T, kStripWidth> last_cells_{};
};

}  // namespace

std::size_t encode_typed_frame(ByteSpan values, DataType type, const FrameHeader& header,
                               std::uint8_t* frame) {
  return visit_data_type(type, [&]<typename Value>(Value) {
    using T = hwy::UnsignedFromSize<sizeof(Value)>;
    return FrameEncoder<T>(reinterpret_cast<const T*>(values.data()), header, frame)
        .encode_values(std::is_signed_v<Value>, std::is_floating_point_v<Value>);
  });
}

}  // namespace nearcut::strips::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut::strips {
namespace {

std::size_t encode_frame(ByteSpan values, DataType type, std::size_t row_length, std::byte* frame) {
  const std::size_t cell_count = values.size() / get_element_bytes(type);
  // Short rows are joined, so that the words of a bitmap are at least half used.
  std::size_t column_count = row_length;
  while (column_count < cell_count &&
         (column_count < kStripWidth / 2 || cell_count % column_count != 0)) {
    column_count += row_length;
  }
  const FrameHeader header{FrameKind::raw, static_cast<std::uint8_t>(get_element_bytes(type)),
                           static_cast<std::uint16_t>(cell_count / column_count - 1),
                           static_cast<std::uint16_t>(column_count - 1)};
  return NEARCUT_DISPATCH(encode_typed_frame)(values, type, header,
                                              reinterpret_cast<std::uint8_t*>(frame));
}

}  // namespace
}  // namespace nearcut::strips

std::size_t nearcut::encode_chunk(ByteSpan values, DataType type, std::size_t row_length,
                                  std::byte* frame) {
  return strips::encode_frame(values, type, row_length, frame);
}
#endif
