#pragma once

#include <memory>
#include <string>

#include "base/result.h"

struct ssl_ctx_st;

namespace nearcut {

/// Paths of PEM files.
struct TlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

/// Null selects plain TCP.
using TlsContext = std::shared_ptr<ssl_ctx_st>;

/// Loads a certificate and its key. If `files.ca_file` is set, each peer must present a certificate
/// from that authority.
[[nodiscard]] Result<TlsContext> load_tls_context(const TlsFiles& files);

/// Describes and clears the calling thread's OpenSSL errors.
[[nodiscard]] std::string take_tls_error();

}  // namespace nearcut
