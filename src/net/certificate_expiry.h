#pragma once

#include <chrono>
#include <ctime>
#include <string>

#include "base/result.h"
#include "net/tls.h"

namespace nearcut {

/// Returns the end of the validity of the first certificate in `pem_text`.
[[nodiscard]] Result<std::time_t> parse_certificate_expiry(const std::string& pem_text);

/// Returns the expiry of the certificate that the server at `url` presents, also if it has passed.
/// Makes a handshake with the client certificate of `tls`, and sends no request.
[[nodiscard]] Result<std::time_t> fetch_certificate_expiry(const std::string& url,
                                                           const TlsFiles& tls,
                                                           const std::string& source_host,
                                                           std::chrono::milliseconds timeout);

}  // namespace nearcut
