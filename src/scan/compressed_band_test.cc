#include "scan/compressed_band.h"

#include <cmath>

#include "base/simd_test_support.h"
#include "scan/test_band.h"
#include "storage/codec/chunk_codec.h"
#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

constexpr std::uint16_t kFill = 0x8000;

/// A row of three chunks, each of which arrives in a random form.
class RandomBand {
 public:
  explicit RandomBand(std::uint64_t seed) : seed_(seed), random_(seed) {
    draw_cells();
    for (std::int64_t first = 0; first < 3 * shape_.lon; first += shape_.lon) {
      const Region chunk{{0, 1}, 0, {0, shape_.lat}, {first, first + shape_.lon}};
      const Region cells = intersect_regions(chunk, cells_);
      if (!cells.empty()) {
        std::vector<EncodedChunk>& chunks = chunks_.emplace_back(1, encode_values(chunk, cells));
        if (is_masked_) {
          chunks.push_back(chunks.front().scope == ChunkScope::kept_exactly
                               ? EncodedChunk{ChunkForm::constant, {}, ChunkScope::selection}
                               : encode_variable(quality_, DataType::int8, chunk, cells));
        }
        visits_.push_back({chunk, cells, cells.lon.begin - cells_.lon.begin, chunks});
      }
    }
  }

  [[nodiscard]] TestTargets make_targets() const {
    return {cells_.lat, cells_.lon.size(), static_cast<std::int32_t>(to_number(seed_ * 7919)),
            seed_};
  }

  [[nodiscard]] Status sum_chunks(const TestTargets& targets, bool masks_rows) const {
    return sum_band(make_band_scan(shape_, type_, packing_, is_masked_), visits_, targets,
                    masks_rows);
  }

  /// This is the definition of the arithmetic.
  [[nodiscard]] TestTargets sum_cell_by_cell() const {
    TestTargets result = make_targets();
    for (const auto& [sums, taps, is_continued] : result.targets) {
      for (const Tap& tap : taps) {
        for (std::int64_t x = 0; x < sums.source_width; ++x) {
          const std::size_t index = tap.source_index * 3 * shape_.lon + cells_.lon.begin + x;
          const double value = to_number(values_[index]);
          if (!packing_.is_missing_value(value) && (!is_masked_ || quality_[index] >= 4)) {
            sums.values[x] = std::fma(value - sums.stored_zero, tap.weight, sums.values[x]);
            sums.weights[x] += tap.weight;
            set_bit_if(true, sums.occupied_groups, x / kSourceGroupSize);
          }
        }
      }
    }
    return result;
  }

  void damage_frames() {
    for (std::string* bytes : frames_) {
      const std::size_t size = bytes->size() - kCodecPaddingBytes;
      (*bytes)[random_() % std::min<std::size_t>(size, random_() % 2 == 0 ? 100 : size)] ^=
          static_cast<char>(random_() | 1);
    }
  }

 private:
  template <typename T, std::size_t kSize>
  T choose(const T (&options)[kSize]) {
    return options[random_() % kSize];
  }

  [[nodiscard]] double to_number(std::uint16_t bits) const {
    return type_ == DataType::int16 ? static_cast<std::int16_t>(bits) : bits;
  }

  IndexRange draw_range(std::int64_t size) {
    const std::int64_t begin = random_() % 2 == 0 ? 0 : draw_integer(random_, 0, size - 1);
    return {begin, random_() % 2 == 0 ? size : draw_integer(random_, begin + 1, size)};
  }

  /// Patches of qualities and fill values, over noise, a ramp, a parabola or a constant.
  void draw_cells() {
    const std::int64_t patch_size = choose({1, 3, 9, 40, 1000});
    const std::uint64_t noise_mask = choose({0, 0, 1, 60, 0xfff, 0xffff});
    const std::int64_t slope = choose({0, 0, 1, 4});
    const std::int64_t curvature = choose({0, 0, 1});
    const std::uint32_t fill_rate = choose({0, 1, 4});
    for (std::int64_t row = 0; row < shape_.lat; ++row) {
      for (std::int64_t x = 0; x < 3 * shape_.lon; ++x) {
        const std::array<std::uint64_t, 3> patch = {seed_, std::uint64_t(row / patch_size),
                                                    std::uint64_t(x / patch_size)};
        const std::uint32_t hash =
            compute_crc32c(std::as_bytes(std::span(patch))) * 0x9e3779b9 >> 8;
        quality_.push_back(static_cast<std::int8_t>(hash % 7));
        values_.push_back(hash % 5 < fill_rate
                              ? kFill
                              : 100 + slope * (x + row) + curvature * row * x / 64 +
                                    (random_() & noise_mask));
      }
    }
    packing_ = choose<Packing>({{.missing_values = {to_number(kFill)}},
                                {.missing_values = {to_number(kFill)}},
                                {.missing_values = {to_number(kFill), 104, 0.5, -1e9}},
                                {.valid_min = 101.5, .valid_max = 3000.5},
                                {}});
  }

  template <typename T>
  [[nodiscard]] std::string crop_cells(const std::vector<T>& cells, const Region& region) const {
    std::string bytes;
    for (std::int64_t row = region.lat.begin; row < region.lat.end; ++row) {
      bytes += as_string_view(std::as_bytes(
          std::span(cells).subspan(row * 3 * shape_.lon + region.lon.begin, region.lon.size())));
    }
    return bytes;
  }

  EncodedChunk keep_chunk(ChunkForm form, std::string_view bytes, ChunkScope scope = {}) {
    std::string& kept = memory_.emplace_back(std::string(bytes).append(kCodecPaddingBytes, '\1'));
    if (form == ChunkForm::compressed) {
      frames_.push_back(&kept);
    }
    return {form, as_byte_span(kept).first(bytes.size()), scope};
  }

  /// Returns a chunk without layers.
  template <typename T>
  EncodedChunk encode_variable(const std::vector<T>& cells, DataType type, const Region& chunk,
                               const Region& requested) {
    const std::string bytes = crop_cells(cells, chunk);
    if (bytes.substr(sizeof(T)) == bytes.substr(0, bytes.size() - sizeof(T))) {
      return keep_chunk(ChunkForm::constant, bytes.substr(0, sizeof(T)));
    }
    if (random_() % 4 == 0) {
      return keep_chunk(ChunkForm::cropped, crop_cells(cells, requested));
    }
    std::vector<std::byte> frame(get_max_frame_bytes(bytes.size()) + kCodecPaddingBytes);
    frame.resize(encode_chunk(as_byte_span(bytes), type, shape_.lon, frame.data()));
    return keep_chunk(ChunkForm::compressed, as_string_view(frame));
  }

  EncodedChunk encode_values(const Region& chunk, const Region& requested) {
    if (random_() % 3 == 0) {
      return encode_variable(values_, type_, chunk, requested);
    }
    const ChunkScope scope =
        is_masked_
            ? choose({ChunkScope::complete, ChunkScope::kept_superset, ChunkScope::kept_exactly})
            : ChunkScope::complete;
    const std::int64_t panel_count =
        draw_integer(random_, 1, std::max<std::int64_t>(shape_.lon / 80, 1));
    ChunkFrames layout{2, std::size_t(shape_.lat), std::size_t(shape_.lon),
                       choose_background(as_byte_span(crop_cells(values_, chunk)), type_),
                       std::size_t(panel_count)};
    for (std::int64_t index = 0; index < panel_count; ++index) {
      layout.panels[index].columns = get_panel_columns(shape_.lon, panel_count, index);
    }
    std::vector<std::byte> joined(panel_count * get_max_layered_bytes(2 * chunk.get_cell_count()));
    std::vector<std::byte> frames(joined.size() + kCodecPaddingBytes);
    ChunkFramesWriter writer(layout, joined.data());
    for (const Panel& panel : layout.get_panels()) {
      Region cells = chunk;
      cells.lon = shift_range(panel.columns, chunk.lon.begin);
      const std::string quality = crop_cells(quality_, cells).append(kCodecPaddingBytes, '\0');
      const QualityRange upper{std::uint8_t(scope == ChunkScope::kept_superset ? 3 : 4), 127};
      const EncodedPanel sizes = encode_panel(
          {as_byte_span(crop_cells(values_, cells)), type_, std::size_t(cells.lon.size()),
           layout.background, as_byte_span(quality).data(), upper},
          frames.data());
      const std::size_t lower_bytes = scope == ChunkScope::complete ? sizes.lower_bytes : 0;
      std::copy_n(&frames[sizes.lower_bytes - lower_bytes], lower_bytes + sizes.upper_bytes,
                  writer.get_frame_address());
      writer.add_frame(lower_bytes);
      writer.add_frame(sizes.upper_bytes);
    }
    return keep_chunk(ChunkForm::compressed, as_string_view(writer.get_bytes()), scope);
  }

  const std::uint64_t seed_;
  std::mt19937_64 random_;
  const BlockShape shape_{1, choose({1, 7, 63, 65, 100, 128}), choose({32, 33, 100, 250, 300})};
  const Region cells_{{0, 1}, 0, draw_range(shape_.lat), draw_range(3 * shape_.lon)};
  const DataType type_ = choose({DataType::int16, DataType::uint16});
  const bool is_masked_ = random_() % 3 != 0;
  Packing packing_;
  std::vector<std::uint16_t> values_;
  std::vector<std::int8_t> quality_;
  std::deque<std::string> memory_;
  std::vector<std::string*> frames_;
  std::deque<std::vector<EncodedChunk>> chunks_;
  std::vector<ChunkVisit> visits_;
};

TEST(CompressedBandTest, SumsEveryFormOfChunkAsTheDefinitionDoes) {
  for (std::uint64_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const RandomBand band(seed);
    const TestTargets expected = band.sum_cell_by_cell();
    for_each_simd_target([&] {
      for (const bool masks_rows : {false, true}) {
        const TestTargets actual = band.make_targets();

        get_value(band.sum_chunks(actual, masks_rows));

        EXPECT_TRUE(actual.arrays == expected.arrays) << "masks_rows=" << masks_rows;
        EXPECT_EQ(actual.groups, expected.groups);
      }
    });
  }
}

TEST(CompressedBandTest, RejectsMalformedFramesOrStaysWithinItsArrays) {
  int rejected_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    RandomBand band(seed);
    band.damage_frames();
    for_each_simd_target([&] {
      const TestTargets targets = band.make_targets();

      const Status status = band.sum_chunks(targets, /*masks_rows=*/seed % 2 == 0);

      EXPECT_TRUE(status || status.error().code == ErrorCode::data_loss);
      rejected_count += status ? 0 : 1;
      for (const std::vector<double>& array : targets.arrays) {
        EXPECT_THAT(std::span(array).first(kRowSumPadding), testing::Each(0));
        EXPECT_THAT(std::span(array).last(kRowSumPadding), testing::Each(0));
      }
    });
  }
  EXPECT_GT(rejected_count, 50);
}

}  // namespace
}  // namespace nearcut::storage_test
