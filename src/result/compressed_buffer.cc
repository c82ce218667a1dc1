#include "result/compressed_buffer.h"

#include <libdeflate.h>
#include <zstd.h>

#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <new>

#include "base/hash.h"

namespace nearcut {
namespace {

using SectionSize = std::uint32_t;

/// A smaller frame saves less than the headers of its packet and its TLS record.
constexpr std::size_t kMinCompressedValueBytes = 256;

template <typename Context>
Context* require_allocation(Context* context) {
  if (context == nullptr) {
    throw std::bad_alloc();
  }
  return context;
}

/// Residuals have runs but hardly any other matches, so the smallest hash table is both the fastest
/// and the best (journal/design/result-compression.md). The window bounds the context's memory.
std::shared_ptr<ZSTD_CCtx> create_zstd_context() {
  std::shared_ptr<ZSTD_CCtx> context(require_allocation(ZSTD_createCCtx()), ZSTD_freeCCtx);
  for (const auto& [parameter, value] : {std::pair(ZSTD_c_compressionLevel, 1),
                                         {ZSTD_c_hashLog, 6},
                                         {ZSTD_c_minMatch, 7},
                                         {ZSTD_c_windowLog, 15}}) {
    ZSTD_CCtx_setParameter(context.get(), parameter, value);
  }
  return context;
}

std::uint64_t get_missing_value_bits(const StreamVariable& variable) {
  return visit_data_type(variable.output_type, [&]<typename T>(T) {
    const T value = std::is_integral_v<T> ? static_cast<T>(variable.fill_value.value_or(0))
                                          : std::numeric_limits<T>::quiet_NaN();
    std::uint64_t bits = 0;
    std::memcpy(&bits, &value, sizeof(value));
    return bits;
  });
}

MutableByteSpan get_bitmap_bytes(PredictionLayout& layout, std::size_t value_count) {
  return std::as_writable_bytes(std::span(layout.validity))
      .first(divide_rounding_up(value_count, 8));
}

bool decompress_bytes(ResultCodec codec, ByteSpan input, MutableByteSpan output) {
  if (codec == ResultCodec::zstd) {
    thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(
        require_allocation(ZSTD_createDCtx()), ZSTD_freeDCtx);
    return ZSTD_decompressDCtx(context.get(), output.data(), output.size(), input.data(),
                               input.size()) == output.size();
  }
  const std::unique_ptr<libdeflate_decompressor, decltype(&libdeflate_free_decompressor)> context(
      require_allocation(libdeflate_alloc_decompressor()), libdeflate_free_decompressor);
  return libdeflate_deflate_decompress(context.get(), input.data(), input.size(), output.data(),
                                       output.size(), nullptr) == LIBDEFLATE_SUCCESS;
}

/// Removes the first of `sections`. Returns its `output.size()` bytes, which are in `output` unless
/// they were stored uncompressed, or nullptr if the section is malformed.
const std::byte* read_section(ResultCodec codec, ByteSpan& sections, MutableByteSpan output) {
  SectionSize size = 0;
  if (sections.size() < sizeof(size)) {
    return nullptr;
  }
  std::memcpy(&size, sections.data(), sizeof(size));
  if (size > sections.size() - sizeof(size)) {
    return nullptr;
  }
  const ByteSpan input = sections.subspan(sizeof(size), size);
  sections = sections.subspan(sizeof(size) + size);
  if (size == output.size()) {
    return input.data();
  }
  return decompress_bytes(codec, input, output) ? output.data() : nullptr;
}

bool read_validity(const CompressedBufferHeader& header, ByteSpan& sections,
                   PredictionLayout& layout) {
  layout.validity.assign(divide_rounding_up(header.value_count, 64), UINT64_MAX);
  if (header.valid_count < header.value_count) {
    const MutableByteSpan bitmap = get_bitmap_bytes(layout, header.value_count);
    const std::byte* bytes = read_section(header.codec, sections, bitmap);
    if (bytes == nullptr) {
      return false;
    }
    std::memmove(bitmap.data(), bytes, bitmap.size());
  }
  layout.validity.back() &= UINT64_MAX >> (64 * layout.validity.size() - header.value_count);
  return layout.count_valid_values() == header.valid_count;
}

PredictionLayout make_value_layout(const CompressedBufferHeader& header) {
  return {.element_bytes = header.element_bytes,
          .row_length = static_cast<std::size_t>(header.buffer.region.lon.size()),
          .missing_value = header.missing_value,
          .predictor = header.predictor};
}

bool decompress_values(const CompressedBufferView& buffer, MutableByteSpan values) {
  const CompressedBufferHeader& header = buffer.header;
  ByteSpan sections = buffer.sections;
  PredictionLayout layout = make_value_layout(header);
  if (!read_validity(header, sections, layout)) {
    return false;
  }
  // The pool reuses blocks of equal size, so this one does not depend on `valid_count`.
  const Block scratch(values.size());
  std::array<const std::byte*, sizeof(std::uint64_t)> planes{};
  for (std::size_t index = 0; index < header.element_bytes; ++index) {
    planes[index] =
        read_section(header.codec, sections,
                     scratch.get_bytes().subspan(index * header.valid_count, header.valid_count));
    if (planes[index] == nullptr) {
      return false;
    }
  }
  restore_values(planes, layout, values);
  return sections.empty() &&
         compute_crc32c(values, compute_crc32c(std::as_bytes(std::span(&header.buffer, 1)))) ==
             header.checksum;
}

}  // namespace

bool is_compressed_frame(ByteSpan frame) {
  constexpr std::int64_t kMarker = CompressedBufferHeader::kMarker;
  return frame.size() >= sizeof(CompressedBufferHeader) &&
         std::memcmp(frame.data(), &kMarker, sizeof(kMarker)) == 0;
}

std::size_t get_frame_value_bytes(ByteSpan frame) {
  if (is_compressed_frame(frame)) {
    return parse_compressed_buffer(frame).value_or(CompressedBufferView()).header.get_value_bytes();
  }
  return parse_result_buffer(frame).value_or(ResultBufferView()).values.size();
}

Result<CompressedBufferView> parse_compressed_buffer(ByteSpan frame) {
  if (!is_compressed_frame(frame)) {
    return make_error(ErrorCode::data_loss,
                      "compressed result buffer has no header: frame_bytes={}", frame.size());
  }
  CompressedBufferHeader header;
  std::memcpy(&header, frame.data(), sizeof(header));
  const IndexRange& columns = header.buffer.region.lon;
  if (!std::has_single_bit(header.element_bytes) || header.element_bytes > sizeof(std::uint64_t) ||
      header.value_count == 0 || header.get_value_bytes() > kMaxFrameBytes ||
      header.valid_count > header.value_count || header.codec > ResultCodec::deflate ||
      header.predictor > Predictor::gradient || columns.begin < 0 || columns.end <= columns.begin ||
      header.value_count % columns.size() != 0) {
    return make_error(ErrorCode::data_loss,
                      "compressed result buffer has an invalid header: element_bytes={}, "
                      "value_count={}, valid_count={}, codec={}, predictor={}",
                      header.element_bytes, header.value_count, header.valid_count,
                      static_cast<int>(header.codec), static_cast<int>(header.predictor));
  }
  return CompressedBufferView{header, frame.subspan(sizeof(header))};
}

Result<OwnedResultBuffer> decompress_buffer(const CompressedBufferView& buffer) {
  Block memory(buffer.header.get_value_bytes());
  NEARCUT_ASSIGN_OR_RETURN(const auto view, decompress_buffer(buffer, memory.get_bytes()));
  return OwnedResultBuffer{view, std::move(memory)};
}

Result<ResultBufferView> decompress_buffer(const CompressedBufferView& buffer,
                                           MutableByteSpan memory) {
  const CompressedBufferHeader& header = buffer.header;
  const MutableByteSpan values = memory.first(header.get_value_bytes());
  if (!decompress_values(buffer, values)) {
    return make_error(ErrorCode::data_loss,
                      "compressed result buffer is corrupt: segment_id={}, sequence_number={}",
                      header.buffer.segment_id, header.buffer.sequence_number);
  }
  return ResultBufferView{header.buffer, values};
}

Block FrameCompressor::compress_frame(Block frame, const StreamVariable& variable,
                                      ResultCompression compression) {
  const MutableByteSpan values = frame.get_bytes().subspan(sizeof(ResultBufferHeader));
  if (compression.effort == CompressionEffort::none || values.size() < kMinCompressedValueBytes) {
    return frame;
  }
  const std::size_t element_bytes = get_element_bytes(variable.output_type);
  CompressedBufferHeader header{
      .missing_value = get_missing_value_bits(variable),
      .checksum = compute_crc32c(frame.get_bytes()),
      .value_count = static_cast<std::uint32_t>(values.size() / element_bytes),
      .element_bytes = static_cast<std::uint16_t>(element_bytes),
      .codec = compression.codec};
  std::memcpy(&header.buffer, frame.data(), sizeof(header.buffer));

  PredictionLayout layout = make_value_layout(header);
  Block scratch(frame.size());
  compute_residual_planes(values, compression.effort == CompressionEffort::high, layout,
                          scratch.data());
  header.predictor = layout.predictor;
  header.valid_count = layout.count_valid_values();

  // The output overwrites the values, which the planes can restore.
  MutableByteSpan output = frame.get_bytes().subspan(sizeof(header));
  bool fits = header.valid_count == header.value_count ||
              write_section(header.codec, get_bitmap_bytes(layout, header.value_count), output);
  std::array<const std::byte*, sizeof(std::uint64_t)> planes{};
  for (std::size_t index = 0; index < element_bytes; ++index) {
    planes[index] = scratch.data() + index * header.valid_count;
    fits = fits && write_section(header.codec, {planes[index], header.valid_count}, output);
  }
  if (!fits) {
    restore_values(planes, layout, values);
    return frame;
  }
  scratch = {};
  std::memcpy(frame.data(), &header, sizeof(header));
  // Credit and reservations follow from a block's size, so its capacity must shrink as well.
  return copy_to_block(frame.get_bytes().first(frame.size() - output.size()));
}

bool FrameCompressor::write_section(ResultCodec codec, ByteSpan input, MutableByteSpan& output) {
  if (output.size() < sizeof(SectionSize)) {
    return false;
  }
  const MutableByteSpan body = output.subspan(sizeof(SectionSize));
  const SectionSize size =
      std::min(input.size(), compress_bytes(codec, input, body).value_or(SIZE_MAX));
  if (size > body.size()) {
    return false;
  }
  if (size == input.size()) {
    std::memcpy(body.data(), input.data(), size);
  }
  std::memcpy(output.data(), &size, sizeof(size));
  output = body.subspan(size);
  return true;
}

std::optional<std::size_t> FrameCompressor::compress_bytes(ResultCodec codec, ByteSpan input,
                                                           MutableByteSpan output) {
  if (codec == ResultCodec::zstd) {
    if (!zstd_context_) {
      zstd_context_ = create_zstd_context();
    }
    const std::size_t size = ZSTD_compress2(zstd_context_.get(), output.data(), output.size(),
                                            input.data(), input.size());
    return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(size);
  }
  if (!deflate_context_) {
    deflate_context_.reset(require_allocation(libdeflate_alloc_compressor(1)),
                           libdeflate_free_compressor);
  }
  const std::size_t size = libdeflate_deflate_compress(deflate_context_.get(), input.data(),
                                                       input.size(), output.data(), output.size());
  return size == 0 ? std::nullopt : std::optional(size);
}

}  // namespace nearcut
