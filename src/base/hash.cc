#include "base/hash.h"

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <vector>

#include "base/log.h"

namespace nearcut {

std::uint32_t compute_crc32c(ByteSpan bytes, std::uint32_t previous_crc) {
  std::uint32_t state = ~previous_crc;
  while (!bytes.empty()) {
    // crc32_iscsi takes an int length, and a mutable pointer that it only reads.
    const std::size_t length = std::min(bytes.size(), kGibibyte);
    state = crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data())),
                        static_cast<int>(length), state);
    bytes = bytes.subspan(length);
  }
  return ~state;
}

std::string compute_sha256(ByteSpan bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string generate_random_hex(std::size_t byte_count) {
  std::vector<unsigned char> bytes(byte_count);
  if (RAND_bytes(bytes.data(), static_cast<int>(byte_count)) != 1) {
    log_error("RAND_bytes failed: byte_count={}", byte_count);
    std::abort();
  }
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace nearcut
