#include "net/certificate_expiry.h"

#include <curl/curl.h>
#include <openssl/pem.h>

#include <memory>

namespace nearcut {

Result<std::time_t> parse_certificate_expiry(const std::string& pem_text) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(
      BIO_new_mem_buf(pem_text.data(), static_cast<int>(pem_text.size())), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr), X509_free);
  std::tm time{};
  if (!certificate || ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &time) != 1) {
    return make_error(ErrorCode::invalid_argument, "invalid certificate: {}", take_tls_error());
  }
  return ::timegm(&time);
}

Result<std::time_t> fetch_certificate_expiry(const std::string& url, const TlsFiles& tls,
                                             const std::string& source_host,
                                             std::chrono::milliseconds timeout) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(),
                                                                   curl_easy_cleanup);
  CURL* easy = handle.get();
  curl_easy_setopt(easy, CURLOPT_URL, url.c_str());
  curl_easy_setopt(easy, CURLOPT_PROXY, "");
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(easy, CURLOPT_CONNECT_ONLY, 1L);
  curl_easy_setopt(easy, CURLOPT_CONNECTTIMEOUT_MS, long{timeout.count()});
  if (!source_host.empty()) {
    curl_easy_setopt(easy, CURLOPT_INTERFACE, ("host!" + source_host).c_str());
  }
  curl_easy_setopt(easy, CURLOPT_SSLCERT, tls.certificate_file.c_str());
  curl_easy_setopt(easy, CURLOPT_SSLKEY, tls.key_file.c_str());
  // Verification would hide an expired certificate.
  curl_easy_setopt(easy, CURLOPT_SSL_VERIFYPEER, 0L);
  curl_easy_setopt(easy, CURLOPT_CERTINFO, 1L);
  const CURLcode code = curl_easy_perform(easy);
  curl_certinfo* chain = nullptr;
  curl_easy_getinfo(easy, CURLINFO_CERTINFO, &chain);
  if (chain != nullptr && chain->num_of_certs > 0) {
    constexpr std::string_view kPemField = "Cert:";
    for (const curl_slist* field = chain->certinfo[0]; field != nullptr; field = field->next) {
      if (std::string_view(field->data).starts_with(kPemField)) {
        return parse_certificate_expiry(field->data + kPemField.size());
      }
    }
  }
  return make_error(ErrorCode::unavailable, "{} presented no certificate: {}", url,
                    curl_easy_strerror(code));
}

}  // namespace nearcut
