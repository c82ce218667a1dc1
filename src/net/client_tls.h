#pragma once

#include "net/tls.h"

namespace nearcut {

/// Like load_tls_context(), but the certificate is optional, and without `files.ca_file` the
/// system's authorities are trusted. Returns ErrorCode::failed_precondition for an unusable file.
[[nodiscard]] Result<TlsContext> load_client_tls_context(const TlsFiles& files);

}  // namespace nearcut
