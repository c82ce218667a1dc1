#include "base/hash.h"

// Unlike SHA256(), the functions of OpenSSL 1.1 need no providers, whose initialization would add
// milliseconds to each command.
#define OPENSSL_API_COMPAT 10101

#include <fmt/format.h>
#include <isa-l/crc.h>
#include <openssl/sha.h>
#include <sys/random.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <vector>

#include "base/digest.h"
#include "base/log.h"

namespace nearcut {
namespace {

std::array<unsigned char, SHA256_DIGEST_LENGTH> compute_sha256_bytes(ByteSpan bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Final(digest.data(), &context);
  return digest;
}

}  // namespace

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
  return fmt::format("{:02x}", fmt::join(compute_sha256_bytes(bytes), ""));
}

Digest compute_digest(ByteSpan bytes) {
  Digest digest{};
  std::memcpy(digest.data(), compute_sha256_bytes(bytes).data(), digest.size());
  return digest;
}

std::string generate_random_hex(std::size_t byte_count) {
  std::vector<unsigned char> bytes(byte_count);
  for (std::size_t offset = 0; offset < byte_count;) {
    const ssize_t count = TEMP_FAILURE_RETRY(getrandom(&bytes[offset], byte_count - offset, 0));
    if (count < 0) {
      log_error("getrandom failed: byte_count={}, errno={}", byte_count, errno);
      std::abort();
    }
    offset += count;
  }
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace nearcut
