#pragma once

#include <algorithm>

#include "storage/codec/strip_streams.h"

namespace nearcut::strips {

/// Reads the residuals of a frame of FrameKind::differences, strip by strip and from top to bottom.
template <typename Kernels, typename T>
class DifferenceReader {
 public:
  using R = Residual<T>;
  /// The most rows of one read_rows(). Their residuals stay in the L1 cache.
  static constexpr std::size_t kMaxRowCount = 8192 / sizeof(R) / kStripWidth;

  [[nodiscard]] static constexpr std::size_t get_storage_count(std::size_t row_count) {
    return ResidualReader<Kernels, R>::get_storage_count(row_count * kStripWidth);
  }

  /// Writes the valid cells of the strips up to the end of `window` to `validity`, which must stay
  /// unchanged while rows are read. For a lower frame, `upper_validity` is that of the upper one.
  /// Returns false for a malformed frame.
  [[nodiscard]] bool open_frame(ByteSpan frame, const Window& window, Word* validity,
                                const Word* upper_validity = nullptr) {
    BinaryDecoder body(frame);
    const auto header = body.read_number<FrameHeader>();
    header_ = header;
    // The position of a strip's residuals depends on all rows of the earlier strips.
    const Window counted_cells{
        {0, window.get_end_strip() == 1 ? window.rows.end : header.last_row + 1},
        {0, window.columns.end}};
    std::ignore = body.read_number<Extremes<T>>();
    if (!read_validity<Kernels>(body, header, counted_cells, fill_, validity) ||
        (header.has_flag(kOmitsZeros) &&
         !read_sparse_words<Kernels>(body, header, counted_cells, changes_.words)) ||
        (header.has_flag(kOmitsRepeats) && !sparse_reader_.read_bitmap(body, header))) {
      return false;
    }
    if (upper_validity != nullptr) {
      const std::size_t end_word =
          (window.get_end_strip() - 1) * header.get_row_count() + counted_cells.rows.end;
#pragma omp simd
      for (std::size_t index = 0; index < end_word; ++index) {
        validity[index] &= ~upper_validity[index];
      }
    }
    validity_ = validity;
    presence_ = header.has_flag(kOmitsZeros) ? changes_.words : validity;
    strip_bases_ = read_array(body, header.get_strip_count() * sizeof(T));
    return reader_.open_groups(body);
  }

  /// Moves to the first row of `strip`, which lies after the last one.
  void start_strip(std::size_t strip) {
    if (const std::size_t first_word = strip * header_.get_row_count(); first_word != word_index_) {
      residual_index_ += Kernels::count_set_bits(presence_ + word_index_,
                                                 (first_word - word_index_) * sizeof(Word));
      word_index_ = first_word;
    }
    std::fill_n(predictions_, kStripWidth, load_unaligned<T>(strip_bases_ + strip * sizeof(T)));
    last_difference_ = 0;
  }

  /// Returns the next `row_count` rows of the strip, which are valid until the next call. Their
  /// residuals are null if the frame is malformed. Unless it is null, `storage` has
  /// get_storage_count() elements, and holds the residuals.
  [[nodiscard]] DifferenceRows<T> read_rows(std::size_t row_count, R* storage = nullptr) {
    const Word* const presence = presence_ + word_index_;
    const Word* const validity = validity_ + word_index_;
    const std::size_t count = Kernels::count_set_bits(presence, row_count * sizeof(Word));
    const R* const residuals = read_residuals(count, storage != nullptr ? storage : residuals_);
    word_index_ += row_count;
    residual_index_ += count;
    return {presence, validity, row_count, residuals, predictions_, fill_};
  }

  /// Returns true if a valid cell may have no residual.
  [[nodiscard]] bool omits_zeros() const { return header_.has_flag(kOmitsZeros); }

  /// Returns the number of residuals before the next row.
  [[nodiscard]] std::size_t get_residual_index() const { return residual_index_; }

 private:
  [[nodiscard]] R* read_residuals(std::size_t count, R* storage) {
    const bool omits_repeats = header_.has_flag(kOmitsRepeats);
    const std::size_t first_stored =
        omits_repeats ? sparse_reader_.count_stored(residual_index_) : residual_index_;
    const std::size_t stored_count =
        omits_repeats ? sparse_reader_.count_stored(residual_index_ + count) - first_stored : count;
    R* residuals = reader_.read_residuals(first_stored, stored_count,
                                          omits_repeats ? stored_residuals_ : storage);
    if (residuals == nullptr) {
      return nullptr;
    }
    if (omits_repeats) {
      sparse_reader_.insert_zeros({residuals, stored_count}, residual_index_, {storage, count});
      residuals = storage;
    }
    if (header_.has_flag(kIsSecondOrder) && count > 0) {
      Kernels::accumulate_residuals(residuals, count, last_difference_);
      last_difference_ = residuals[count - 1];
    }
    if (const int shift = header_.bit_count; shift > 0) {
#pragma omp simd
      for (std::size_t index = 0; index < count; ++index) {
        residuals[index] <<= shift;
      }
    }
    return residuals;
  }

  FrameHeader header_;
  T fill_ = 0;
  const Word* validity_ = nullptr;
  const Word* presence_ = nullptr;
  const std::uint8_t* strip_bases_ = nullptr;
  /// The words of `presence_` before `word_index_` have `residual_index_` set bits.
  std::size_t word_index_ = 0;
  std::size_t residual_index_ = 0;
  R last_difference_ = 0;
  alignas(64) R predictions_[kStripWidth];
  ResidualReader<Kernels, R> reader_;
  alignas(64) R
      residuals_[ResidualReader<Kernels, R>::get_storage_count(kMaxRowCount * kStripWidth)];
  Bitmap changes_;
  SparseResidualReader<Kernels, R> sparse_reader_;
  alignas(64) R stored_residuals_[sizeof(residuals_) / sizeof(R)];
};

}  // namespace nearcut::strips
