#pragma once

#include <tiffio.h>

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "base/shared_library.h"

namespace nearcut {

/// The tags of GeoTIFF 1.1 and of GDAL.
inline constexpr std::uint32_t kPixelScaleTag = 33550;
inline constexpr std::uint32_t kTiePointTag = 33922;
inline constexpr std::uint32_t kGeoKeyDirectoryTag = 34735;
inline constexpr std::uint32_t kGdalMetadataTag = 42112;
inline constexpr std::uint32_t kGdalNoDataTag = 42113;

/// A new TIFF file of one image. The first error of any call is the result of the later ones.
class TiffFile {
 public:
  /// BigTIFF permits more than 4 GiB, but fewer programs read it.
  [[nodiscard]] static Result<std::unique_ptr<TiffFile>> create(const std::filesystem::path& path,
                                                                bool is_big_tiff);
  TiffFile(SharedLibrary library, std::filesystem::path path)
      : library_(library), path_(std::move(path)) {}
  TiffFile(const TiffFile&) = delete;
  TiffFile& operator=(const TiffFile&) = delete;
  ~TiffFile();

  /// `values` are the arguments of TIFFSetField() for `tag`.
  template <typename... Values>
  void set_tag(std::uint32_t tag, Values... values) {
    NEARCUT_CALL_LIBRARY(library_, TIFFSetField, file_, tag, values...);
  }

  template <typename Array>
  void set_array_tag(std::uint32_t tag, const Array& values) {
    set_tag(tag, static_cast<int>(values.size()), values.data());
  }

  /// Compresses the next strip, and may overwrite `bytes`.
  [[nodiscard]] Status write_strip(std::span<std::byte> bytes);

  [[nodiscard]] Status finish();

 private:
  static int record_error(TIFF* file, void* self, const char* module, const char* format,
                          va_list arguments);
  [[nodiscard]] Status get_status() const;

  SharedLibrary library_;
  std::filesystem::path path_;
  TIFF* file_ = nullptr;
  std::uint32_t strip_count_ = 0;
  std::string first_error_;
};

}  // namespace nearcut
