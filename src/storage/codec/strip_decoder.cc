#include "storage/codec/strip_decoder.h"

#include "storage/codec/chunk_values.h"
#include "storage/codec/difference_reader.h"
#include "storage/codec/strip_dispatch.h"

namespace nearcut::strips {
namespace {

/// The destination of the cells of a window.
template <typename T>
class WindowWriter {
 public:
  static constexpr std::size_t kMaxRowCount = DifferenceReader<PortableKernels, T>::kMaxRowCount;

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
    if (is_whole || cells == nullptr) {
      return;
    }
    const T* source = whole_rows_ + (columns.begin - first_column);
    for (std::size_t row = 0; row < row_count; ++row) {
      Kernels::copy_partial_row(source + row * kStripWidth, columns.size(),
                                cells + row * row_stride);
    }
  }

 private:
  const Window window_;
  T* const destination_;
  const std::size_t row_stride_;
  alignas(64) T whole_rows_[(kMaxRowCount + 1) * kStripWidth];
};

/// Decodes one frame, or the upper and the lower frame of a panel.
template <typename Kernels, typename T, std::size_t kLayerCount>
bool decode_differences(const std::array<ByteSpan, kLayerCount>& frames, const Window& window,
                        WindowWriter<T>& writer, Word* validity, Word* lower_validity = nullptr) {
  DifferenceReader<Kernels, T> readers[kLayerCount];
  if (!readers[0].open_frame(frames.front(), window, validity) ||
      (kLayerCount > 1 &&
       !readers[kLayerCount - 1].open_frame(frames.back(), window, lower_validity, validity))) {
    return false;
  }
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
    for (auto& reader : readers) {
      reader.start_strip(strip);
    }
    for (std::int64_t row = 0; row < window.rows.end;) {
      const auto row_count = std::min<std::size_t>(
          WindowWriter<T>::kMaxRowCount,
          (row < window.rows.begin ? window.rows.begin : window.rows.end) - row);
      std::array<DifferenceRows<T>, kLayerCount> layers;
      for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
        layers[layer] = readers[layer].read_rows(row_count);
        if (layers[layer].residuals == nullptr) {
          return false;
        }
      }
      writer.template write_strip<Kernels>(
          strip, row, row_count, [&](T* destination, std::size_t row_stride) {
            if constexpr (kLayerCount == 1) {
              Kernels::template write_rows<Missing::filled>(layers[0], destination, row_stride);
            } else {
              write_layers(Kernels(), layers[0], layers[1], destination, row_stride);
            }
          });
      row += static_cast<std::int64_t>(row_count);
    }
  }
  return true;
}

/// The bitmaps of a frame of FrameKind::levels, in the strips of a window.
struct LevelPlanes {
  explicit LevelPlanes(Word* validity_words) : validity(validity_words) {}

  std::uint8_t fill = 0;
  std::uint8_t base = 0;
  Word* const validity;
  Bitmap gray_planes[kMaxPlaneCount];

  template <typename Kernels>
  bool read_planes(BinaryDecoder body, const FrameHeader& header, const Window& window) {
    std::ignore = body.read_number<Extremes<std::uint8_t>>();
    bool is_valid = read_validity<Kernels>(body, header, window, fill, validity);
    base = body.read_number<std::uint8_t>();
    for (int plane = 0; plane < kMaxPlaneCount && is_valid; ++plane) {
      if (plane < header.bit_count) {
        is_valid = read_bitmap<Kernels>(body, header, window, gray_planes[plane].words);
      } else {
        std::fill_n(gray_planes[plane].words + window.get_first_strip() * header.get_row_count(),
                    window.get_strip_count() * header.get_row_count(), 0);
      }
    }
    return !body.is_truncated();
  }

  [[nodiscard]] LevelRows get_rows(std::size_t first_word, std::size_t row_count) const {
    return {validity + first_word,
            {gray_planes[0].words + first_word, gray_planes[1].words + first_word,
             gray_planes[2].words + first_word},
            row_count,
            base,
            fill};
  }
};

template <typename Kernels>
bool decode_levels(BinaryDecoder body, const FrameHeader header, const Window& window,
                   WindowWriter<std::uint8_t>& writer, Word* validity) {
  constexpr std::int64_t kMaxRowCount = WindowWriter<std::uint8_t>::kMaxRowCount;
  LevelPlanes planes(validity);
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

template <typename T>
bool decode_typed_window(ByteSpan frame, const Window& window, T* destination,
                         std::size_t row_stride, Word* validity) {
  BinaryDecoder body(frame);
  const auto header = body.read_number<FrameHeader>();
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
        return decode_levels<Kernels>(body, header, window, writer, validity);
      });
    }
  }
  return call_with_kernels([&]<typename Kernels>(Kernels) {
    return decode_differences<Kernels>(std::array{frame}, window, writer, validity);
  });
}

/// Returns `decode(destination)`, with a pointer to the elements of `frame`.
template <typename Function>
bool call_with_elements(ByteSpan frame, std::byte* destination, const Function& decode) {
  bool is_valid = false;
  visit_element_size(BinaryDecoder(frame).read_number<FrameHeader>().element_bytes,
                     [&]<typename T>(T) { is_valid = decode(reinterpret_cast<T*>(destination)); });
  return is_valid;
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
                   std::size_t row_stride, Word* validity) {
  Bitmap discarded_validity;
  return call_with_elements(frame, destination, [&](auto* elements) {
    return decode_typed_window(frame, window, elements, row_stride,
                               validity != nullptr ? validity : discarded_validity.words);
  });
}

bool decode_layers(ByteSpan upper, ByteSpan lower, const Window& window, std::byte* destination,
                   std::size_t row_stride, Word* validity) {
  Bitmap discarded_validity;
  Bitmap lower_validity;
  validity = validity != nullptr ? validity : discarded_validity.words;
  const auto decode_elements = [&]<typename T>(T* elements) {
    WindowWriter<T> writer(window, elements, row_stride);
    return call_with_kernels([&]<typename Kernels>(Kernels) {
      return decode_differences<Kernels>(std::array{upper, lower}, window, writer, validity,
                                         lower_validity.words);
    });
  };
  if (!call_with_elements(upper, destination, decode_elements)) {
    return false;
  }
  const std::size_t row_count = BinaryDecoder(upper).read_number<FrameHeader>().get_row_count();
  const std::size_t end_word = (window.get_end_strip() - 1) * row_count + window.rows.end;
#pragma omp simd
  for (std::size_t index = window.get_first_strip() * row_count; index < end_word; ++index) {
    validity[index] |= lower_validity.words[index];
  }
  return true;
}

std::optional<ValueSummary> read_value_summary(ByteSpan frame) {
  BinaryDecoder body(frame);
  const auto header = body.read_number<FrameHeader>();
  if (header.kind == FrameKind::raw) {
    return std::nullopt;
  }
  ValueSummary summary;
  visit_element_size(header.element_bytes, [&]<typename T>(T) {
    const auto [minimum, maximum] = body.read_number<Extremes<T>>();
    summary.extremes = {minimum, maximum};
    if (header.has_flag(kHasFill)) {
      summary.fill = body.read_number<T>();
    }
  });
  return summary;
}

}  // namespace nearcut::strips
