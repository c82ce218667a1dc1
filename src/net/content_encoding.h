#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace nearcut {

/// In descending order of the server's preference.
enum class ContentEncoding : std::uint8_t { zstd, gzip };

/// Bounds the memory of encode_body().
inline constexpr std::size_t kContentEncoderBytes = kMebibyte;

using BodySink = std::function<Status(ByteSpan)>;
/// Passes a whole body to its argument, piece by piece.
using BodyProducer = std::function<Status(const BodySink&)>;

/// Returns the best encoding that an Accept-Encoding header lists with a quality above 0.
[[nodiscard]] std::optional<ContentEncoding> select_content_encoding(std::string_view header);

[[nodiscard]] std::string_view get_content_encoding_name(ContentEncoding encoding);

/// Passes the compressed body to `sink`.
[[nodiscard]] Status encode_body(ContentEncoding encoding, const BodyProducer& produce_body,
                                 const BodySink& sink);

}  // namespace nearcut
