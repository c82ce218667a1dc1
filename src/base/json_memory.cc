#include "base/json_memory.h"

namespace nearcut {
namespace {

/// An element of a vector whose capacity has just doubled.
constexpr std::size_t kElementBytes = 32;
/// A vector with its first element, a map, or a string without its characters.
constexpr std::size_t kContainerBytes = 64;
/// With the container bytes of its key, this covers a node of a map.
constexpr std::size_t kMemberBytes = 64;

/// Returns the index of the quote that ends the string whose characters start at `index`, or the
/// size of `text`.
std::size_t find_string_end(std::string_view text, std::size_t index) {
  for (; (index = text.find('"', index)) != std::string_view::npos; ++index) {
    // The opening quote limits this search. An odd number of backslashes escapes the quote.
    if ((index - text.find_last_not_of('\\', index - 1)) % 2 == 1) {
      return index;
    }
  }
  return text.size();
}

}  // namespace

std::size_t estimate_parsed_json_bytes(std::string_view text) {
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      const std::size_t end = find_string_end(text, index + 1);
      byte_count += kContainerBytes + end - index;
      index = end;
    } else if (character == '[' || character == '{') {
      byte_count += kContainerBytes;
    } else if (character == ',') {
      byte_count += kElementBytes;
    } else if (character == ':') {
      byte_count += kMemberBytes;
    }
  }
  return byte_count;
}

}  // namespace nearcut
