#pragma once

#include <optional>
#include <string_view>

#include "stream/result_compression.h"

namespace nearcut {

/// The request header in which a client lists the codecs that it decodes.
inline constexpr std::string_view kResultCompressionHeader = "Nearcut-Result-Compression";

struct CompressionOffer {
  ResultCodec codec = ResultCodec::zstd;
  /// True if the client demands the highest effort, whatever the gateway measures.
  bool is_forced = false;

  bool operator==(const CompressionOffer&) const = default;
};

/// Returns the first known codec of a list such as "zstd; always, deflate".
[[nodiscard]] std::optional<CompressionOffer> parse_compression_offer(std::string_view text);

}  // namespace nearcut
