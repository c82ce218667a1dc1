#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace nearcut {

/// Red, green and blue.
using Color = std::array<std::uint8_t, 3>;

inline constexpr Color kTextColor = {32, 32, 32};

/// In pixels from the top left corner.
struct PixelRectangle {
  int left = 0;
  int top = 0;
  int width = 0;
  int height = 0;

  [[nodiscard]] int get_right() const { return left + width; }
  [[nodiscard]] int get_bottom() const { return top + height; }
};

struct TextStyle {
  float pixel_height = 15;
  /// The fraction of the text that precedes the anchor: 0.5 centres it.
  float anchor_fraction = 0;
  /// Vertical text reads upward.
  bool is_vertical = false;
  /// Longer text ends in an ellipsis.
  int max_length = 1000;
};

/// An image with a white background. Drawing is clipped to it.
class Canvas {
 public:
  Canvas(int width, int height);

  void blend_pixel(int x, int y, Color color, double opacity = 1);
  void fill_rectangle(const PixelRectangle& rectangle, Color color);
  /// Draws a line of one pixel just outside `rectangle`.
  void draw_border(const PixelRectangle& rectangle, Color color);
  /// Draws an antialiased line with round ends.
  void draw_line(std::array<double, 2> start, std::array<double, 2> end, double thickness,
                 Color color);
  /// Draws UTF-8 `text`, whose middle line passes through the anchor (`x`, `y`).
  void draw_text(int x, int y, std::string_view text, const TextStyle& style);

  [[nodiscard]] const Color* get_row(int y) const {
    return &pixels_[static_cast<std::size_t>(y) * width_];
  }

 private:
  int width_;
  int height_;
  std::vector<Color> pixels_;
};

}  // namespace nearcut
