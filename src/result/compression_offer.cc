#include "result/compression_offer.h"

#include <sstream>

#include "base/text.h"

namespace nearcut {

std::optional<CompressionOffer> parse_compression_offer(std::string_view text) {
  std::istringstream elements(to_lower_case(text));
  for (std::string element; std::getline(elements, element, ',');) {
    const std::string_view view = element;
    const std::string_view name = trim_whitespace(view.substr(0, view.find(';')));
    if (name == "zstd" || name == "deflate") {
      return CompressionOffer{name == "zstd" ? ResultCodec::zstd : ResultCodec::deflate,
                              trim_whitespace(view.substr(view.find(';') + 1)) == "always"};
    }
  }
  return std::nullopt;
}

}  // namespace nearcut
