#include "net/certificate_expiry.h"

#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <memory>

#include "net/server_connection.h"

namespace nearcut {
namespace {

Result<std::time_t> read_expiry(const X509* certificate) {
  std::tm time{};
  if (certificate == nullptr || ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time) != 1) {
    return make_error(ErrorCode::invalid_argument, "invalid certificate: {}", take_tls_error());
  }
  return ::timegm(&time);
}

}  // namespace

Result<std::time_t> parse_certificate_expiry(const std::string& pem_text) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(
      BIO_new_mem_buf(pem_text.data(), static_cast<int>(pem_text.size())), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr), X509_free);
  return read_expiry(certificate.get());
}

Result<std::time_t> fetch_certificate_expiry(const std::string& url, const TlsFiles& tls,
                                             const std::string& source_host,
                                             std::chrono::milliseconds timeout) {
  NEARCUT_ASSIGN_OR_RETURN(const ServerUrl server_url, parse_server_url(url));
  // Verification would hide an expired certificate.
  const Result<Socket> socket = connect_to_server(server_url, {.tls = tls,
                                                               .source_host = source_host,
                                                               .timeout = timeout,
                                                               .should_verify_server = false,
                                                               .is_cancelled = nullptr});
  if (!socket) {
    return make_error(ErrorCode::unavailable, "{} presented no certificate: {}", url,
                      socket.error().message);
  }
  return read_expiry(SSL_get0_peer_certificate(socket->get_tls_session()));
}

}  // namespace nearcut
