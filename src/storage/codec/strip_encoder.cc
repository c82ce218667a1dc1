// Implements encode_chunk(), choose_background() and encode_panel().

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
  FrameEncoder(const T* values, DataType type, const FrameHeader& header, std::uint8_t* frame)
      : values_(values),
        cell_count_(header.get_cell_count()),
        header_(header),
        is_float_(is_floating_point(type)),
        sign_bit_(visit_data_type(type,
                                  []<typename Value>(Value) {
                                    return static_cast<T>(T{std::is_signed_v<Value>}
                                                          << (8 * sizeof(T) - 1));
                                  })),
        frame_(frame) {}

  /// Fill values are extremes. The choice affects only the size, so it need not know the packing.
  [[nodiscard]] T choose_background() const {
    const auto [minimum, maximum] = find_extremes(sign_bit_, std::nullopt);
    // As unsigned integers, the extremes of floats are zero and the most negative number.
    const auto [zero, lowest] =
        is_float_ ? find_extremes(0, std::nullopt) : Extremes<T>{minimum, minimum};
    std::array candidates = {lowest, zero, maximum};
    T background = lowest;
    std::size_t max_count = 0;
    for (const T candidate :
         std::span(candidates.begin(), std::unique(candidates.begin(), candidates.end()))) {
      if (2 * max_count >= cell_count_) {
        break;
      }
      if (const std::size_t count = count_cells(candidate); count > max_count) {
        max_count = count;
        background = candidate;
      }
    }
    return background;
  }

  /// Returns the size of the frame. With `omits_background`, that is 0 if no cell differs from it.
  std::size_t encode_values(T background, bool omits_background) {
    constexpr std::size_t kMinFillCount = 4;
    const std::size_t background_count = count_cells(background);
    if (omits_background && background_count == cell_count_) {
      return 0;
    }
    const std::size_t raw_frame_bytes = sizeof(header_) + cell_count_ * sizeof(T);
    frame_bytes_ = raw_frame_bytes;
    if (!encode_few_levels()) {
      fill_ = background_count >= kMinFillCount ? std::optional(background) : std::nullopt;
      const Words validity = find_valid_cells();
      encode_differences(validity, validity);
    }
    if (frame_bytes_ == raw_frame_bytes) {
      std::memcpy(frame_, &header_, sizeof(header_));
      std::memcpy(frame_ + sizeof(header_), values_, cell_count_ * sizeof(T));
    }
    return frame_bytes_;
  }

  /// Writes the lower and then the upper frame. At least one of `members` is set.
  EncodedPanel encode_layers(T background, const Words& members) {
    fill_ = background;
    Words lower = find_valid_cells();
    Words stored_lower(lower.size());
    Word lower_bits = 0;
    Word absent_bits = 0;
    for (std::size_t strip = 0, index = 0; strip < header_.get_strip_count(); ++strip) {
      Word stored = 0;
      for (std::size_t row = 0; row < header_.get_row_count(); ++row, ++index) {
        lower_bits |= lower[index] &= ~members[index];
        absent_bits |= members[index] ^ header_.get_column_mask(strip);
        // A member repeats the bit above it, which costs nothing.
        stored_lower[index] = stored = lower[index] | (stored & members[index]);
      }
    }
    const auto append_frame = [this](const Words& validity, const Words& stored_validity) {
      frame_bytes_ = SIZE_MAX;
      encode_differences(validity, stored_validity);
      frame_ += frame_bytes_;
      return frame_bytes_;
    };
    const std::size_t lower_bytes = lower_bits != 0 ? append_frame(lower, stored_lower) : 0;
    fill_ = absent_bits != 0 ? fill_ : std::nullopt;
    return {lower_bytes, append_frame(members, members)};
  }

 private:
  /// The differences of the cells of a bitmap, in its order.
  struct Differences {
    T* values;
    /// The index in `values` at which each strip ends.
    std::vector<std::size_t> strip_ends;
  };

  /// Returns the extremes of the integers other than `excluded`.
  [[nodiscard]] Extremes<T> find_extremes(T sign_bit, std::optional<T> excluded) const {
    T minimum = std::numeric_limits<T>::max();
    T maximum = 0;
    const T excluded_value = excluded.value_or(0);
    const T exclusion_mask = excluded ? minimum : 0;
    for (std::size_t index = 0; index < cell_count_; ++index) {
      const T key = values_[index] ^ sign_bit;
      const T mask = exclusion_mask & -static_cast<T>(values_[index] == excluded_value);
      minimum = std::min<T>(minimum, key | mask);
      maximum = std::max<T>(maximum, key & ~mask);
    }
    return {static_cast<T>(minimum ^ sign_bit), static_cast<T>(maximum ^ sign_bit)};
  }

  /// Makes the order of signed integers IEEE 754's total order of floats, in which NaNs lie beyond
  /// the infinities. It is its own inverse.
  [[nodiscard]] HWY_INLINE static T invert_negative(T value, T float_mask) {
    const T sign_bits = static_cast<std::make_signed_t<T>>(value) >> (8 * sizeof(T) - 1);
    return sizeof(T) < sizeof(float) ? value : value ^ (sign_bits & float_mask);
  }

  [[nodiscard]] T get_float_mask() const {
    return is_float_ ? std::numeric_limits<T>::max() >> 1 : 0;
  }

  [[nodiscard]] std::size_t count_cells(T value) const {
    const hn::ScalableTag<T> tag;
    std::size_t count = 0;
    std::size_t index = 0;
    for (; index + hn::Lanes(tag) <= cell_count_; index += hn::Lanes(tag)) {
      count += std::popcount(
          convert_mask_to_bits(tag, hn::Eq(hn::LoadU(tag, values_ + index), hn::Set(tag, value))));
    }
    return count + std::count(values_ + index, values_ + cell_count_, value);
  }

  /// Returns kStripWidth readable cells from the start of a row of a strip.
  HWY_INLINE const T* load_row(std::size_t strip, std::size_t row) {
    const std::size_t index = row * header_.get_column_count() + strip * kStripWidth;
    if (index + kStripWidth <= cell_count_) {
      return values_ + index;
    }
    std::copy(values_ + index, values_ + cell_count_, last_cells_.begin());
    return last_cells_.data();
  }

  /// Returns the bitmap of the cells that differ from `fill_`.
  [[nodiscard]] Words find_valid_cells() {
    Words validity(header_.get_word_count());
    const StripTag<T> tag;
    const auto fill = hn::Set(tag, fill_.value_or(0));
    const Word fill_mask = fill_ ? ~Word{0} : 0;
    Word* word = validity.data();
    for (std::size_t strip = 0; strip < header_.get_strip_count(); ++strip) {
      const Word columns = header_.get_column_mask(strip);
      for (std::size_t row = 0; row < header_.get_row_count(); ++row) {
        const T* cells = load_row(strip, row);
        Word is_fill = 0;
        for (std::size_t x = 0; x < kStripWidth; x += hn::Lanes(tag)) {
          is_fill |= get_mask_bits(tag, hn::Eq(hn::LoadU(tag, cells + x), fill)) << x;
        }
        *word++ = ~(is_fill & fill_mask) & columns;
      }
    }
    return validity;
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
  bool encode_few_levels() {
    if constexpr (sizeof(T) == 1) {
      const auto [minimum, maximum] = find_extremes(sign_bit_, std::nullopt);
      for (const std::optional<T> fill : {std::optional<T>(), {minimum}, {maximum}}) {
        const auto [low, high] =
            fill ? find_extremes(sign_bit_, fill) : Extremes<T>{minimum, maximum};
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
    const Words validity = find_valid_cells();
    std::vector<Words> planes(kMaxPlaneCount, validity);
    const StripTag<T> tag;
    for (std::size_t strip = 0; strip < header_.get_strip_count(); ++strip) {
      Word gray[kMaxPlaneCount] = {};
      for (std::size_t row = 0; row < row_count; ++row) {
        const T* cells = load_row(strip, row);
        const Word is_valid = validity[strip * row_count + row];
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

  /// Writes the differences of the valid cells of a strip, and returns their end. Extends `keys`
  /// to the unsigned numbers that order those cells.
  T* subtract_rows(std::size_t strip, const Word* validity, Word* changes, T& base,
                   Extremes<T>& keys, T* output) {
    const StripTag<T> tag;
    const T sign_bit = sign_bit_;
    const T float_mask = get_float_mask();
    alignas(64) T predictions[kStripWidth];
    alignas(64) T differences[kStripWidth];
    alignas(64) T minima[kStripWidth];
    alignas(64) T maxima[kStripWidth];
    std::fill_n(minima, kStripWidth, keys.minimum);
    std::fill_n(maxima, kStripWidth, keys.maximum);
    const T* const first_output = output;
    for (std::size_t row = 0; row < header_.get_row_count(); ++row) {
      const Word is_valid = validity[row];
      if (is_valid == 0) {
        continue;
      }
      const T* cells = load_row(strip, row);
      if (output == first_output) {
        base = cells[std::countr_zero(is_valid)];
        std::fill_n(predictions, kStripWidth, base);
      }
      Word is_changed = 0;
      for (std::size_t x = 0; x < kStripWidth; x += hn::Lanes(tag)) {
        const std::uint64_t lane_bits = is_valid >> x & ((std::uint64_t{1} << hn::Lanes(tag)) - 1);
        const auto lanes = hn::LoadMaskBits(tag, reinterpret_cast<const std::uint8_t*>(&lane_bits));
        const auto current = hn::LoadU(tag, cells + x);
        const auto predicted = hn::Load(tag, predictions + x);
        if constexpr (sizeof(T) > 1) {
          output += hn::CompressStore(hn::Sub(current, predicted), lanes, tag, output);
        } else {
          hn::Store(hn::Sub(current, predicted), tag, differences + x);
        }
        hn::Store(hn::IfThenElse(lanes, current, predicted), tag, predictions + x);
        is_changed |= get_mask_bits(tag, hn::Ne(current, predicted)) << x;
      }
      // Every prediction is a valid cell.
#pragma omp simd
      for (std::size_t x = 0; x < kStripWidth; ++x) {
        const T key = invert_negative(predictions[x], float_mask) ^ sign_bit;
        minima[x] = std::min(minima[x], key);
        maxima[x] = std::max(maxima[x], key);
      }
      changes[row] = is_valid & is_changed;
      if constexpr (sizeof(T) == 1) {
        output = copy_valid_cells(differences, is_valid, output);
      }
    }
    keys = {std::ranges::min(minima), std::ranges::max(maxima)};
    return output;
  }

  HWY_INLINE static T* copy_valid_cells(const T* cells, Word is_valid, T* output) {
    if (is_valid == ~Word{0}) {
      return std::copy_n(cells, kStripWidth, output);
    }
    for (; is_valid != 0; is_valid &= is_valid - 1) {
      *output++ = cells[std::countr_zero(is_valid)];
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

  /// Encodes the cells of `validity`, and stores `stored_validity` as their bitmap.
  void encode_differences(const Words& validity, const Words& stored_validity) {
    const std::size_t row_count = header_.get_row_count();
    const Block storage((cell_count_ + kGroupSize) * sizeof(T));
    Differences differences{reinterpret_cast<T*>(storage.data())};
    Extremes<T> keys{std::numeric_limits<T>::max(), 0};
    Words changes(validity.size());
    std::vector<T> bases(header_.get_strip_count());
    T* end = differences.values;
    for (std::size_t strip = 0; strip < bases.size(); ++strip) {
      end = subtract_rows(strip, &validity[strip * row_count], &changes[strip * row_count],
                          bases[strip], keys, end);
      differences.strip_ends.push_back(end - differences.values);
    }
    extremes_ = {invert_negative(keys.minimum ^ sign_bit_, get_float_mask()),
                 invert_negative(keys.maximum ^ sign_bit_, get_float_mask())};
    Bytes prefix = start_frame(FrameKind::differences,
                               remove_trailing_zeros({differences.values, end}), stored_validity);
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
  const bool is_float_;
  const T sign_bit_;
  std::uint8_t* frame_;
  /// The size of the smallest frame so far.
  std::size_t frame_bytes_ = 0;
  Extremes<T> extremes_{};
  std::optional<T> fill_;
  std::array<T, kStripWidth> last_cells_{};
};

/// Returns `function(encoder, background)` for the FrameEncoder of the type of `input`.
template <typename Function>
auto call_with_encoder(const PanelInput& input, const FrameHeader& header, std::byte* frame,
                       const Function& function) {
  return visit_data_type(input.type, [&]<typename Value>(Value) {
    using T = hwy::UnsignedFromSize<sizeof(Value)>;
    FrameEncoder<T> encoder(reinterpret_cast<const T*>(input.values.data()), input.type, header,
                            reinterpret_cast<std::uint8_t*>(frame));
    return function(encoder, static_cast<T>(input.background));
  });
}

/// Sets the bits of the members of the upper layer. Returns EncodedPanel::max_quality_distance, or
/// nothing if there is no member.
std::optional<std::uint8_t> find_members(const PanelInput& input, const FrameHeader& header,
                                         Word* members) {
  const StripTag<std::uint8_t> tag;
  const auto first = hn::Set(tag, input.upper_range.first);
  const auto limit = hn::Sub(hn::Set(tag, input.upper_range.last), first);
  const auto* quality = reinterpret_cast<const std::uint8_t*>(input.quality);
  auto maxima = hn::Zero(tag);
  Word member_bits = 0;
  for (std::size_t strip = 0; strip < header.get_strip_count(); ++strip) {
    const Word columns = header.get_column_mask(strip);
    for (std::size_t row = 0; row < header.get_row_count(); ++row) {
      const std::uint8_t* cells = quality + row * header.get_column_count() + strip * kStripWidth;
      Word bits = 0;
      for (std::size_t x = 0; x < kStripWidth; x += hn::Lanes(tag)) {
        const auto distances = hn::Sub(hn::LoadU(tag, cells + x), first);
        const auto is_member = hn::And(hn::Eq(hn::Min(distances, limit), distances),
                                       hn::FirstN(tag, std::countr_one(columns >> x)));
        maxima = hn::Max(maxima, hn::IfThenElseZero(is_member, distances));
        bits |= get_mask_bits(tag, is_member) << x;
      }
      member_bits |= * members++ = bits;
    }
  }
  std::array<std::uint8_t, kStripWidth> lanes{};
  hn::StoreU(maxima, tag, lanes.data());
  return member_bits != 0 ? std::optional(std::ranges::max(lanes)) : std::nullopt;
}

}  // namespace

std::uint64_t choose_typed_background(const PanelInput& input, const FrameHeader& header) {
  return call_with_encoder(input, header, nullptr, [](auto& encoder, auto) -> std::uint64_t {
    return encoder.choose_background();
  });
}

std::size_t encode_typed_frame(const PanelInput& input, const FrameHeader& header,
                               bool omits_background, std::byte* frame) {
  return call_with_encoder(input, header, frame, [&](auto& encoder, auto background) {
    return encoder.encode_values(background, omits_background);
  });
}

EncodedPanel encode_typed_panel(const PanelInput& input, const FrameHeader& header,
                                std::byte* frames) {
  Words members(input.quality != nullptr ? header.get_word_count() : 0);
  const std::optional<std::uint8_t> max_distance =
      members.empty() ? std::nullopt : find_members(input, header, members.data());
  if (!max_distance) {
    return {encode_typed_frame(input, header, /*omits_background=*/true, frames)};
  }
  EncodedPanel panel = call_with_encoder(
      input, header, frames,
      [&](auto& encoder, auto background) { return encoder.encode_layers(background, members); });
  panel.max_quality_distance = *max_distance;
  return panel;
}

}  // namespace nearcut::strips::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut::strips {
namespace {

static_assert(kMinLayeredRowLength == kStripWidth / 2);

FrameHeader make_raw_header(const PanelInput& input) {
  const std::size_t element_bytes = get_element_bytes(input.type);
  const std::size_t cell_count = input.values.size() / element_bytes;
  // Short rows are joined, so that the words of a bitmap are at least half used.
  std::size_t column_count = input.row_length;
  while (column_count < cell_count &&
         (column_count < kMinLayeredRowLength || cell_count % column_count != 0)) {
    column_count += input.row_length;
  }
  return {FrameKind::raw, static_cast<std::uint8_t>(element_bytes),
          static_cast<std::uint16_t>(cell_count / column_count - 1),
          static_cast<std::uint16_t>(column_count - 1)};
}

std::uint64_t dispatch_background(const PanelInput& input) {
  return NEARCUT_DISPATCH(choose_typed_background)(input, make_raw_header(input));
}

std::size_t dispatch_frame(const PanelInput& input, std::byte* frame) {
  return NEARCUT_DISPATCH(encode_typed_frame)(input, make_raw_header(input),
                                              /*omits_background=*/false, frame);
}

EncodedPanel dispatch_panel(const PanelInput& input, std::byte* frames) {
  return NEARCUT_DISPATCH(encode_typed_panel)(input, make_raw_header(input), frames);
}

}  // namespace
}  // namespace nearcut::strips

namespace nearcut {

std::uint64_t choose_background(ByteSpan values, DataType type) {
  return strips::dispatch_background({values, type, values.size() / get_element_bytes(type)});
}

std::size_t encode_chunk(ByteSpan values, DataType type, std::size_t row_length, std::byte* frame) {
  return strips::dispatch_frame({values, type, row_length, choose_background(values, type)}, frame);
}

EncodedPanel encode_panel(const PanelInput& input, std::byte* frames) {
  return strips::dispatch_panel(input, frames);
}

}  // namespace nearcut
#endif
