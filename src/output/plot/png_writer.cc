#include "output/plot/png_writer.h"

#include <png.h>

#include <csetjmp>

namespace nearcut {
namespace {

class PngEncoder {
 public:
  explicit PngEncoder(const File& file) : file_(file) {}
  PngEncoder(const PngEncoder&) = delete;
  PngEncoder& operator=(const PngEncoder&) = delete;
  ~PngEncoder() { png_destroy_write_struct(&png_, &info_); }

  Status write_header(int width, int height) {
    return call_library([&] {
      constexpr int kBitDepth = 8;
      constexpr int kCompressionLevel = 3;
      png_set_write_fn(png_, this, append_bytes, [](png_structp) {});
      png_set_filter(png_, PNG_FILTER_TYPE_BASE, PNG_FILTER_UP);
      png_set_compression_level(png_, kCompressionLevel);
      png_set_IHDR(png_, info_, width, height, kBitDepth, PNG_COLOR_TYPE_RGB, PNG_INTERLACE_NONE,
                   PNG_COMPRESSION_TYPE_BASE, PNG_FILTER_TYPE_BASE);
      png_write_info(png_, info_);
    });
  }

  Status write_row(const Color* pixels) {
    return call_library([&] { png_write_row(png_, pixels->data()); });
  }

  Status write_end() {
    return call_library([&] { png_write_end(png_, nullptr); });
  }

 private:
  /// libpng reports errors with longjmp(), so `call` must create no object with a destructor.
  template <typename Call>
  Status call_library(const Call& call) {
    if (info_ != nullptr) {
      if (setjmp(png_jmpbuf(png_)) == 0) {  // NOLINT(cert-err52-cpp)
        call();
        return write_status_;
      }
    }
    return make_error(ErrorCode::resource_exhausted, "cannot encode the PNG image: out of memory");
  }

  static void append_bytes(png_structp png, png_bytep bytes, std::size_t byte_count) {
    auto& encoder = *static_cast<PngEncoder*>(png_get_io_ptr(png));
    if (encoder.write_status_) {
      encoder.write_status_ =
          encoder.file_.write_at(encoder.offset_, std::as_bytes(std::span(bytes, byte_count)));
      encoder.offset_ += byte_count;
    }
  }

  const File& file_;
  std::uint64_t offset_ = 0;
  Status write_status_;
  png_structp png_ = png_create_write_struct(PNG_LIBPNG_VER_STRING, nullptr, nullptr, nullptr);
  png_infop info_ = png_create_info_struct(png_);
};

}  // namespace

Status write_png_panels(const File& file, int width, int panel_height, int panel_count,
                        const std::function<Status(int, Canvas&)>& draw_panel) {
  PngEncoder encoder(file);
  NEARCUT_RETURN_IF_ERROR(encoder.write_header(width, panel_height * panel_count));
  for (int index = 0; index < panel_count; ++index) {
    Canvas canvas(width, panel_height);
    NEARCUT_RETURN_IF_ERROR(draw_panel(index, canvas));
    for (int y = 0; y < panel_height; ++y) {
      NEARCUT_RETURN_IF_ERROR(encoder.write_row(canvas.get_row(y)));
    }
  }
  return encoder.write_end();
}

}  // namespace nearcut
