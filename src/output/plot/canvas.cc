#include "output/plot/canvas.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdlib>
#include <memory>

#define STB_TRUETYPE_IMPLEMENTATION
#include <stb/stb_truetype.h>

// The font is part of the binary, so plots need no installed fonts.
asm(".pushsection .rodata\n"
    "nearcut_plot_font: .incbin \"" NEARCUT_PLOT_FONT_PATH
    "\"\n"
    ".popsection");
extern "C" const unsigned char nearcut_plot_font[];

namespace nearcut {
namespace {

/// The distance from the middle line of digits to the baseline, over the text's height.
constexpr float kBaselineFraction = 0.32F;

std::u32string decode_utf8(std::string_view text) {
  std::u32string code_points;
  for (const unsigned char byte : text) {
    const int prefix_length = std::countl_one(byte);
    const char32_t bits = byte & (0x7F >> prefix_length);
    if (prefix_length == 1 && !code_points.empty()) {
      code_points.back() = (code_points.back() << 6 | bits) & 0x1FFFFF;
    } else {
      code_points.push_back(bits);
    }
  }
  return code_points;
}

struct Glyph {
  /// Relative to the pen's pixel on the baseline.
  PixelRectangle box;
  std::vector<unsigned char> coverage;
};

class Font {
 public:
  explicit Font(float pixel_height) {
    stbtt_InitFont(&info_, nearcut_plot_font, 0);
    scale_ = stbtt_ScaleForPixelHeight(&info_, pixel_height);
  }

  [[nodiscard]] float get_advance(char32_t code_point) const {
    int advance = 0;
    stbtt_GetCodepointHMetrics(&info_, static_cast<int>(code_point), &advance, nullptr);
    return static_cast<float>(advance) * scale_;
  }

  /// Shortens `text` to about `max_length` pixels, and returns its length.
  float fit_text(std::u32string& text, int max_length) const {
    float length = 0;
    for (std::size_t index = 0; index < text.size(); ++index) {
      if (length > static_cast<float>(max_length)) {
        text.replace(index, std::u32string::npos, U"…");
      }
      length += get_advance(text[index]);
    }
    return length;
  }

  [[nodiscard]] Glyph render_glyph(char32_t code_point, float subpixel_shift) const {
    const int index = stbtt_FindGlyphIndex(&info_, static_cast<int>(code_point));
    int left = 0;
    int top = 0;
    int right = 0;
    int bottom = 0;
    stbtt_GetGlyphBitmapBoxSubpixel(&info_, index, scale_, scale_, subpixel_shift, 0, &left, &top,
                                    &right, &bottom);
    const PixelRectangle box{left, top, right - left, bottom - top};
    std::vector<unsigned char> coverage(static_cast<std::size_t>(box.width) * box.height);
    stbtt_MakeGlyphBitmapSubpixel(&info_, coverage.data(), box.width, box.height, box.width, scale_,
                                  scale_, subpixel_shift, 0, index);
    return {box, std::move(coverage)};
  }

 private:
  stbtt_fontinfo info_{};
  float scale_ = 0;
};

}  // namespace

Canvas::Canvas(int width, int height)
    : width_(width),
      height_(height),
      pixels_(static_cast<std::size_t>(width) * height, Color{255, 255, 255}) {}

void Canvas::blend_pixel(int x, int y, Color color, double opacity) {
  if (x < 0 || x >= width_ || y < 0 || y >= height_) {
    return;
  }
  Color& pixel = pixels_[static_cast<std::size_t>(y) * width_ + x];
  for (std::size_t channel = 0; channel < pixel.size(); ++channel) {
    pixel[channel] += static_cast<int>((color[channel] - pixel[channel]) * opacity);
  }
}

void Canvas::fill_rectangle(const PixelRectangle& rectangle, Color color) {
  for (int y = rectangle.top; y < rectangle.get_bottom(); ++y) {
    for (int x = rectangle.left; x < rectangle.get_right(); ++x) {
      blend_pixel(x, y, color);
    }
  }
}

void Canvas::draw_border(const PixelRectangle& rectangle, Color color) {
  for (const int y : {rectangle.top - 1, rectangle.get_bottom()}) {
    fill_rectangle({rectangle.left - 1, y, rectangle.width + 2, 1}, color);
  }
  for (const int x : {rectangle.left - 1, rectangle.get_right()}) {
    fill_rectangle({x, rectangle.top, 1, rectangle.height}, color);
  }
}

void Canvas::draw_line(std::array<double, 2> start, std::array<double, 2> end, double thickness,
                       Color color) {
  const double delta_x = end[0] - start[0];
  const double delta_y = end[1] - start[1];
  const double squared_length = std::max(delta_x * delta_x + delta_y * delta_y, 1e-12);
  for (auto y = static_cast<int>(std::min(start[1], end[1]) - thickness);
       y <= std::max(start[1], end[1]) + thickness; ++y) {
    for (auto x = static_cast<int>(std::min(start[0], end[0]) - thickness);
         x <= std::max(start[0], end[0]) + thickness; ++x) {
      const double offset_x = x + 0.5 - start[0];
      const double offset_y = y + 0.5 - start[1];
      const double fraction =
          std::clamp((offset_x * delta_x + offset_y * delta_y) / squared_length, 0.0, 1.0);
      const double distance =
          std::hypot(offset_x - fraction * delta_x, offset_y - fraction * delta_y);
      blend_pixel(x, y, color, std::clamp((thickness + 1) / 2 - distance, 0.0, 1.0));
    }
  }
}

void Canvas::draw_text(int x, int y, std::string_view text, const TextStyle& style) {
  const Font font(style.pixel_height);
  std::u32string code_points = decode_utf8(text);
  float pen = -style.anchor_fraction * font.fit_text(code_points, style.max_length);
  const auto baseline = static_cast<int>(std::lround(style.pixel_height * kBaselineFraction));
  for (const char32_t code_point : code_points) {
    const float pen_pixel = std::floor(pen);
    const auto [box, coverage] = font.render_glyph(code_point, pen - pen_pixel);
    for (int index = 0; index < std::ssize(coverage); ++index) {
      const int along = static_cast<int>(pen_pixel) + box.left + index % box.width;
      const int across = baseline + box.top + index / box.width;
      blend_pixel(x + (style.is_vertical ? across : along),
                  y + (style.is_vertical ? -along : across), kTextColor, coverage[index] / 255.0);
    }
    pen += font.get_advance(code_point);
  }
}

}  // namespace nearcut
