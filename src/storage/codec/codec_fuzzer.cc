// A libFuzzer entry point for the chunk decoders on every instruction set. It also checks that any
// values survive the codec.

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "base/simd_target.h"
#include "storage/binary_encoding.h"
#include "storage/codec/chunk_codec.h"
#include "storage/codec/chunk_frames.h"
#include "storage/codec/strip_selection.h"

namespace nearcut {
namespace {

using Bytes = std::vector<std::byte>;

Bytes pad_bytes(ByteSpan bytes) {
  Bytes padded(bytes.size() + kCodecPaddingBytes);
  std::copy(bytes.begin(), bytes.end(), padded.begin());
  return padded;
}

void fuzz_lz4_block(BinaryDecoder input) {
  const std::size_t output_bytes = input.read_number<std::uint16_t>();
  const ByteSpan block = input.read_bytes(input.get_remaining_bytes());
  Bytes output(output_bytes + kCodecPaddingBytes);
  std::ignore =
      lz4::decompress_block({pad_bytes(block).data(), block.size()}, {output.data(), output_bytes});
}

void fuzz_blosc_frame(BinaryDecoder input) {
  const auto options = input.read_number<std::uint8_t>();
  const std::size_t element_bytes = 1 << options % 4;
  const std::size_t chunk_bytes = (input.read_number<std::uint16_t>() + 1) * element_bytes;
  BinaryEncoder header;
  header.write_number<std::uint32_t>(0x0102 | input.read_number<std::uint8_t>() << 16 |
                                     element_bytes << 24);
  header.write_number<std::uint64_t>(chunk_bytes << 32 | chunk_bytes);
  header.write_number<std::uint32_t>(kBloscHeaderBytes + input.get_remaining_bytes());
  const std::string frame =
      header.take_bytes().append(as_string_view(input.read_bytes(input.get_remaining_bytes())));
  Bytes storage(chunk_bytes + kCodecPaddingBytes);
  std::ignore = decode_chunk({pad_bytes(as_byte_span(frame)).data(), frame.size()}, element_bytes,
                             {storage.data(), chunk_bytes});
}

IndexRange choose_range(std::uint16_t choice, std::int64_t size) {
  const std::int64_t begin = (choice & 0xff) * size / 256;
  return {begin, size - (choice >> 8) * (size - begin) / 256};
}

void decode_any_window(ByteSpan bytes, std::uint32_t choice) {
  const Bytes padded = pad_bytes(bytes);
  const ByteSpan frame(padded.data(), bytes.size());
  const auto frames = parse_chunk_frames(frame);
  if (!frames) {
    return;
  }
  const IndexRange columns = frames->get_columns();
  const strips::Window window{
      choose_range(choice, static_cast<std::int64_t>(frames->row_count)),
      shift_range(choose_range(choice >> 16, columns.size()), columns.begin)};
  Bytes cells(window.rows.size() * window.columns.size() * frames->element_bytes);
  const std::size_t strip_count = divide_rounding_up(frames->column_count, strips::kStripWidth);
  std::vector<strips::Word> bitmap(strips::get_bitmap_bytes(strip_count * frames->row_count) /
                                   sizeof(strips::Word));
  std::ignore = decode_frames(*frames, window, cells.data(), window.columns.size(), bitmap.data());
  std::ignore = summarize_frames(*frames, DataType::uint8);
  if (has_only_levels(*frames)) {
    std::ignore = select_frame_levels(*frames, window, choice, bitmap.data());
  }
  if (const ByteSpan upper = frames->panels.front().upper; !upper.empty()) {
    std::ignore = strips::write_membership_frame(upper, 1, 0, Bytes(upper.size()).data());
  }
  const std::int64_t first_bit = choice % 131;
  const std::int64_t row_word_count = (first_bit + window.columns.size() + 63) / 64;
  std::vector<std::uint64_t> rows(window.rows.size() * row_word_count);
  strips::copy_window_bits({bitmap.data(), frames->row_count}, window,
                           {rows.data(), row_word_count, first_bit});
}

void fuzz_strip_frame(BinaryDecoder input) {
  const auto choice = input.read_number<std::uint32_t>();
  decode_any_window(input.read_bytes(input.get_remaining_bytes()), choice);
}

/// Returns the size of the joined frames of a chunk of one panel with two layers.
std::size_t encode_layers(const PanelInput& input, std::byte* destination) {
  const std::size_t element_bytes = get_element_bytes(input.type);
  const auto width = static_cast<std::int64_t>(input.row_length);
  Bytes frames(get_max_layered_bytes(input.values.size()) + kCodecPaddingBytes);
  const EncodedPanel panel = encode_panel(input, frames.data());
  ChunkFramesWriter writer({element_bytes,
                            input.values.size() / element_bytes / input.row_length,
                            input.row_length,
                            input.background,
                            /*panel_count=*/1,
                            {Panel{{0, width}}}},
                           destination);
  std::copy_n(frames.data(), panel.lower_bytes + panel.upper_bytes, writer.get_frame_address());
  writer.add_frame(panel.lower_bytes);
  writer.add_frame(panel.upper_bytes);
  return writer.get_bytes().size();
}

/// Encodes a repeated pattern, so that short inputs reach the largest chunks.
void fuzz_round_trip(BinaryDecoder input) {
  constexpr std::array kTypes = {DataType::int8, DataType::uint8, DataType::int16,
                                 DataType::float32, DataType::int64};
  const DataType type = kTypes[input.read_number<std::uint8_t>() % kTypes.size()];
  const std::size_t element_bytes = get_element_bytes(type);
  const std::size_t row_length = input.read_number<std::uint8_t>() + 1;
  Bytes values((input.read_number<std::uint8_t>() + 1) * row_length * element_bytes);
  const auto choice = input.read_number<std::uint32_t>();
  const auto edits = input.read_number<std::array<std::uint32_t, 3>>();
  const ByteSpan pattern = input.read_bytes(input.get_remaining_bytes());
  for (std::size_t index = 0; index < values.size() && !pattern.empty(); ++index) {
    values[index] = pattern[index % pattern.size()];
  }
  Bytes frame(ChunkFramesWriter::kMaxHeaderBytes + get_max_layered_bytes(values.size()) +
              kCodecPaddingBytes);
  Bytes storage(values.size() + kCodecPaddingBytes);
  // The first bytes of the values serve as their qualities.
  const Bytes quality = pad_bytes(values);
  const QualityRange range{static_cast<std::uint8_t>(choice >> 8),
                           static_cast<std::uint8_t>(choice >> 24)};
  const ByteSpan encoded(
      frame.data(), choice % 2 == 0 && element_bytes > 1 && row_length >= kMinLayeredRowLength
                        ? encode_layers({values, type, row_length, choose_background(values, type),
                                         quality.data(), range},
                                        frame.data())
                        : encode_chunk(values, type, row_length, frame.data()));
  if (!decode_chunk(encoded, element_bytes, {storage.data(), values.size()}) ||
      !std::equal(values.begin(), values.end(), storage.begin())) {
    std::abort();
  }
  for (const std::uint32_t edit : edits) {
    frame[(edit >> 8) % encoded.size()] ^= static_cast<std::byte>(edit);
  }
  decode_any_window(encoded, choice);
}

}  // namespace
}  // namespace nearcut

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace nearcut;
  constexpr std::array kTargets = {fuzz_lz4_block, fuzz_blosc_frame, fuzz_strip_frame,
                                   fuzz_round_trip};
  BinaryDecoder input(std::as_bytes(std::span(data, size)));
  const auto choice = input.read_number<std::uint8_t>();
  set_simd_target_limit(kSimdTargets[choice / kTargets.size() % kSimdTargets.size()]);
  kTargets[choice % kTargets.size()](input);
  return 0;
}
