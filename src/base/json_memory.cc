#include "base/json_memory.h"

namespace nearcut {
namespace {

/// An element of a vector whose capacity has just doubled.
constexpr std::size_t kElementBytes = 32;
/// A vector with its first element, a map, or a string without its characters.
constexpr std::size_t kContainerBytes = 64;
/// With the container bytes of its key, this covers a node of a map.
constexpr std::size_t kMemberBytes = 64;

}  // namespace

std::size_t estimate_parsed_json_bytes(std::string_view text) {
  std::size_t byte_count = 0;
  bool is_in_string = false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (is_in_string) {
      is_in_string = character != '"';
      index += character == '\\' ? 1 : 0;
      ++byte_count;
    } else if (character == '"' || character == '[' || character == '{') {
      is_in_string = character == '"';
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
