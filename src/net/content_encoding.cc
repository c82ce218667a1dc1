#include "net/content_encoding.h"

#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <cstdlib>
#include <map>
#include <memory>
#include <sstream>
#include <vector>

#include "base/text.h"

namespace nearcut {
namespace {

constexpr std::size_t kOutputBufferBytes = 64 * kKibibyte;
/// Keeps the context within kContentEncoderBytes.
constexpr int kZstdWindowLog = 16;

Status encode_with_zstd(const BodyProducer& produce_body, const BodySink& sink) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  if (!context) {
    return make_error(ErrorCode::resource_exhausted, "cannot allocate a Zstandard context");
  }
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, kZstdWindowLog);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::vector<std::byte> buffer(kOutputBufferBytes);
  const auto compress = [&](ZSTD_EndDirective directive, ByteSpan bytes) -> Status {
    ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
    for (bool is_done = false; !is_done;) {
      ZSTD_outBuffer output{buffer.data(), buffer.size(), 0};
      const std::size_t result = ZSTD_compressStream2(context.get(), &output, &input, directive);
      if (ZSTD_isError(result) != 0) {
        return make_error(ErrorCode::internal, "Zstandard failed: {}", ZSTD_getErrorName(result));
      }
      NEARCUT_RETURN_IF_ERROR(sink({buffer.data(), output.pos}));
      is_done = directive == ZSTD_e_end ? result == 0 : input.pos == input.size;
    }
    return {};
  };
  NEARCUT_RETURN_IF_ERROR(produce_body(std::bind_front(compress, ZSTD_e_continue)));
  return compress(ZSTD_e_end, {});
}

Status encode_with_gzip(const BodyProducer& produce_body, const BodySink& sink) {
  const auto stream = std::make_unique<isal_zstream>();
  std::vector<std::uint8_t> level_buffer(ISAL_DEF_LVL1_DEFAULT);
  std::vector<std::uint8_t> buffer(kOutputBufferBytes);
  isal_deflate_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->level = 1;
  stream->level_buf = level_buffer.data();
  stream->level_buf_size = level_buffer.size();
  const auto compress = [&](bool is_last, ByteSpan bytes) -> Status {
    stream->next_in = reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(bytes.data()));
    stream->avail_in = bytes.size();
    stream->end_of_stream = is_last ? 1 : 0;
    while (is_last ? stream->internal_state.state != ZSTATE_END : stream->avail_in > 0) {
      stream->next_out = buffer.data();
      stream->avail_out = buffer.size();
      if (const int code = isal_deflate(stream.get()); code != COMP_OK) {
        return make_error(ErrorCode::internal, "isal_deflate failed with code={}", code);
      }
      NEARCUT_RETURN_IF_ERROR(sink(std::as_bytes(std::span(buffer.data(), stream->next_out))));
    }
    return {};
  };
  NEARCUT_RETURN_IF_ERROR(produce_body(std::bind_front(compress, /*is_last=*/false)));
  return compress(/*is_last=*/true, as_byte_span(""));
}

}  // namespace

std::optional<ContentEncoding> select_content_encoding(std::string_view header) {
  std::map<std::string_view, double> qualities_by_name = {{"zstd", 0}, {"gzip", 0}};
  std::istringstream elements(to_lower_case(header));
  for (std::string element; std::getline(elements, element, ',');) {
    const auto entry =
        qualities_by_name.find(trim_whitespace(element.substr(0, element.find(';'))));
    if (const std::size_t offset = element.find("q="); entry != qualities_by_name.end()) {
      entry->second = offset == std::string::npos ? 1 : std::strtod(&element[offset + 2], nullptr);
    }
  }
  const ContentEncoding best = qualities_by_name["zstd"] >= qualities_by_name["gzip"]
                                   ? ContentEncoding::zstd
                                   : ContentEncoding::gzip;
  return qualities_by_name[get_content_encoding_name(best)] > 0 ? std::optional(best)
                                                                : std::nullopt;
}

std::string_view get_content_encoding_name(ContentEncoding encoding) {
  return encoding == ContentEncoding::zstd ? "zstd" : "gzip";
}

Status encode_body(ContentEncoding encoding, const BodyProducer& produce_body,
                   const BodySink& sink) {
  return encoding == ContentEncoding::zstd ? encode_with_zstd(produce_body, sink)
                                           : encode_with_gzip(produce_body, sink);
}

}  // namespace nearcut
