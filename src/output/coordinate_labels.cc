#include "output/coordinate_labels.h"

#include <algorithm>
#include <bit>
#include <nlohmann/json.hpp>

#include "grid/region_labels.h"

namespace nearcut {
namespace {

std::u32string decode_utf8(std::string_view text) {
  std::u32string characters;
  for (const unsigned char byte : text) {
    const int prefix_length = std::countl_one(byte);
    const char32_t bits = byte & (0x7f >> prefix_length);
    if (prefix_length == 1) {
      characters.back() = characters.back() << 6 | bits;
    } else {
      characters.push_back(bits);
    }
  }
  return characters;
}

}  // namespace

std::optional<LabelledCoordinate> find_labels(const ResultCoordinate& coordinate) {
  const auto text =
      get_attribute<std::string>(coordinate.variable.attributes, kRegionLabelsAttribute);
  if (text.empty() || coordinate.variable.dimensions.size() != 1) {
    return std::nullopt;
  }
  const Json labels = parse_json(text, kRegionLabelsAttribute).value_or(Json());
  LabelledCoordinate labelled{coordinate.variable};
  for (const double value : coordinate.values) {
    if (!labels.is_array() || !(value >= 0 && value < static_cast<double>(labels.size())) ||
        !labels[static_cast<std::size_t>(value)].is_string()) {
      return std::nullopt;
    }
    labelled.labels.push_back(labels[static_cast<std::size_t>(value)].get<std::string>());
  }
  labelled.variable.attributes.erase(kRegionLabelsAttribute);
  return labelled;
}

FixedWidthTexts pad_texts(const std::vector<std::string>& texts) {
  FixedWidthTexts padded;
  for (const std::string& text : texts) {
    padded.width = std::max(padded.width, decode_utf8(text).size());
  }
  for (const std::string& text : texts) {
    const std::u32string characters = decode_utf8(text);
    padded.characters.append(characters).append(padded.width - characters.size(), 0);
  }
  return padded;
}

}  // namespace nearcut
