#include "base/base64.h"

#include <openssl/evp.h>

#include "base/bytes.h"

namespace nearcut {

std::string encode_base64(std::string_view bytes) {
  std::string text(4 * divide_rounding_up(bytes.size(), 3), '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

Result<std::string> decode_base64(std::string_view text) {
  std::string bytes(text.size() / 4 * 3, '\0');
  if (text.empty()) {
    return bytes;
  }
  const int byte_count = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                         reinterpret_cast<const unsigned char*>(text.data()),
                                         static_cast<int>(text.size()));
  if (text.size() % 4 != 0 || byte_count != std::ssize(bytes)) {
    return make_error(ErrorCode::invalid_argument, "invalid base64 text of {} characters",
                      text.size());
  }
  // EVP_DecodeBlock decodes the padding to zero bytes.
  bytes.resize(bytes.size() - (text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0));
  return bytes;
}

}  // namespace nearcut
