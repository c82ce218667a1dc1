#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace nearcut {

/// Both in PEM format.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

[[nodiscard]] Result<CertifiedKey> create_certificate_authority();

/// Fails unless the certificate and the private key are readable and match.
[[nodiscard]] Status check_certificate_authority(const CertifiedKey& authority);

/// Returns a certificate for both ends of TLS. `hosts` are IP addresses or DNS names.
[[nodiscard]] Result<CertifiedKey> issue_certificate(const CertifiedKey& authority,
                                                     const std::string& common_name,
                                                     const std::vector<std::string>& hosts);

}  // namespace nearcut
