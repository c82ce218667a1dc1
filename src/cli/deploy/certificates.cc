#include "cli/deploy/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/hash.h"
#include "base/text.h"
#include "net/address.h"
#include "net/tls.h"

namespace nearcut {
namespace {

constexpr int kAuthorityValidityDays = 20 * 365;
constexpr int kNodeValidityDays = 825;

template <typename T>
using OpenSslPointer = std::unique_ptr<T, void (*)(T*)>;
using Extensions = std::vector<std::pair<int, std::string>>;

OpenSslPointer<BIO> open_text(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all};
}

std::string take_text(BIO* buffer) {
  std::string text(BIO_ctrl_pending(buffer), '\0');
  BIO_read(buffer, text.data(), static_cast<int>(text.size()));
  return text;
}

bool add_extensions(X509* certificate, X509* issuer, Extensions extensions) {
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free);
    if (!extension || X509_add_ext(certificate, extension.get(), -1) != 1) {
      return false;
    }
  }
  return true;
}

/// Without an `issuer` the certificate is self-signed.
Result<CertifiedKey> create_certified_key(const std::string& common_name, int validity_days,
                                          Extensions extensions, X509* issuer,
                                          EVP_PKEY* issuer_key) {
  const OpenSslPointer<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const OpenSslPointer<X509> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                          std::stoull(generate_random_hex(8), nullptr, 16));
  // Starting a day early tolerates hosts whose clocks differ.
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1,
                             0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  if (!key || X509_set_pubkey(certificate, key.get()) != 1 ||
      !add_extensions(certificate, issuer, std::move(extensions)) ||
      X509_sign(certificate, issuer_key, EVP_sha256()) <= 0) {
    return make_error(ErrorCode::internal, "cannot create the certificate of '{}': {}", common_name,
                      take_tls_error());
  }
  const OpenSslPointer<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  PEM_write_bio_X509(buffer.get(), certificate);
  CertifiedKey result{.certificate = take_text(buffer.get())};
  PEM_write_bio_PrivateKey(buffer.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  result.private_key = take_text(buffer.get());
  return result;
}

struct ParsedAuthority {
  OpenSslPointer<X509> certificate{nullptr, X509_free};
  OpenSslPointer<EVP_PKEY> key{nullptr, EVP_PKEY_free};
};

Result<ParsedAuthority> parse_authority(const CertifiedKey& authority) {
  ParsedAuthority parsed;
  parsed.certificate.reset(
      PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr));
  parsed.key.reset(
      PEM_read_bio_PrivateKey(open_text(authority.private_key).get(), nullptr, nullptr, nullptr));
  if (!parsed.certificate || !parsed.key ||
      X509_check_private_key(parsed.certificate.get(), parsed.key.get()) != 1) {
    return make_error(ErrorCode::data_loss, "cannot read the cluster's certificate authority: {}",
                      take_tls_error());
  }
  return parsed;
}

}  // namespace

Result<CertifiedKey> create_certificate_authority() {
  return create_certified_key("nearcut cluster " + generate_random_hex(4), kAuthorityValidityDays,
                              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                               {NID_key_usage, "critical,keyCertSign"}},
                              /*issuer=*/nullptr, /*issuer_key=*/nullptr);
}

Status check_certificate_authority(const CertifiedKey& authority) {
  NEARCUT_RETURN_IF_ERROR(parse_authority(authority));
  return {};
}

Result<CertifiedKey> issue_certificate(const CertifiedKey& authority,
                                       const std::string& common_name,
                                       const std::vector<std::string>& hosts) {
  NEARCUT_ASSIGN_OR_RETURN(const ParsedAuthority issuer, parse_authority(authority));
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    names.push_back((is_ip_address(host) ? "IP:" : "DNS:") + host);
  }
  return create_certified_key(common_name, kNodeValidityDays,
                              {{NID_basic_constraints, "critical,CA:FALSE"},
                               {NID_key_usage, "critical,digitalSignature"},
                               {NID_ext_key_usage, "serverAuth,clientAuth"},
                               {NID_subject_alt_name, join_names(names)}},
                              issuer.certificate.get(), issuer.key.get());
}

}  // namespace nearcut
