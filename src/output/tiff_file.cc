#include "output/tiff_file.h"

#include <array>
#include <cerrno>
#include <cstdio>
#include <system_error>

namespace nearcut {
namespace {

TIFFFieldInfo describe_tag(std::uint32_t tag, TIFFDataType type, const char* name) {
  const auto has_count = static_cast<unsigned char>(type != TIFF_ASCII);
  return {tag, TIFF_VARIABLE, TIFF_VARIABLE,          type, FIELD_CUSTOM,
          1,   has_count,     const_cast<char*>(name)};
}

}  // namespace

Result<std::unique_ptr<TiffFile>> TiffFile::create(const std::filesystem::path& path,
                                                   bool is_big_tiff) {
  static const Result<SharedLibrary> kLibrary = SharedLibrary::load(NEARCUT_TIFF_SONAME, "TIFF");
  NEARCUT_ASSIGN_OR_RETURN(const SharedLibrary library, kLibrary);
  auto tiff = std::make_unique<TiffFile>(library, path);
  TIFFOpenOptions* options = NEARCUT_CALL_LIBRARY(library, TIFFOpenOptionsAlloc);
  NEARCUT_CALL_LIBRARY(library, TIFFOpenOptionsSetErrorHandlerExtR, options, record_error,
                       tiff.get());
  tiff->file_ =
      NEARCUT_CALL_LIBRARY(library, TIFFOpenExt, path.c_str(), is_big_tiff ? "w8" : "w", options);
  NEARCUT_CALL_LIBRARY(library, TIFFOpenOptionsFree, options);
  NEARCUT_RETURN_IF_ERROR(tiff->get_status());

  static const std::array kTags = {describe_tag(kPixelScaleTag, TIFF_DOUBLE, "ModelPixelScale"),
                                   describe_tag(kTiePointTag, TIFF_DOUBLE, "ModelTiepoint"),
                                   describe_tag(kGeoKeyDirectoryTag, TIFF_SHORT, "GeoKeyDirectory"),
                                   describe_tag(kGdalMetadataTag, TIFF_ASCII, "GDALMetadata"),
                                   describe_tag(kGdalNoDataTag, TIFF_ASCII, "GDALNoDataValue")};
  NEARCUT_CALL_LIBRARY(library, TIFFMergeFieldInfo, tiff->file_, kTags.data(), kTags.size());
  return tiff;
}

TiffFile::~TiffFile() {
  if (file_ != nullptr) {
    NEARCUT_CALL_LIBRARY(library_, TIFFClose, file_);
  }
}

Status TiffFile::write_strip(std::span<std::byte> bytes) {
  errno = 0;
  NEARCUT_CALL_LIBRARY(library_, TIFFWriteEncodedStrip, file_, strip_count_++, bytes.data(),
                       std::ssize(bytes));
  return get_status();
}

Status TiffFile::finish() {
  errno = 0;
  NEARCUT_CALL_LIBRARY(library_, TIFFFlush, file_);
  return get_status();
}

int TiffFile::record_error(TIFF* /*file*/, void* self, const char* /*module*/, const char* format,
                           va_list arguments) {
  // libtiff's messages omit the cause of a failed write, such as a full disk.
  const std::string cause = errno == 0 ? "" : ": " + std::generic_category().message(errno);
  std::array<char, 512> message{};
  std::vsnprintf(message.data(), message.size(), format, arguments);
  if (std::string& first_error = static_cast<TiffFile*>(self)->first_error_; first_error.empty()) {
    first_error = message.data() + cause;
  }
  return 1;
}

Status TiffFile::get_status() const {
  if (first_error_.empty()) {
    return {};
  }
  return make_error(ErrorCode::io_error, "cannot write '{}': {}", path_.string(), first_error_);
}

}  // namespace nearcut
