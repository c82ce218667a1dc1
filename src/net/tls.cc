#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <csignal>
#include <system_error>

#include "net/client_tls.h"

namespace nearcut {
namespace {

/// Reports an unusable file as `error_code`.
Result<TlsContext> create_context(const TlsFiles& files, bool needs_certificate,
                                  ErrorCode error_code) {
  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  const TlsContext owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  const auto make_load_error = [&](std::string_view key, const std::string& path) {
    return make_error(error_code, "cannot load {} '{}': {}", key, path, take_tls_error());
  };
  if (needs_certificate &&
      SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1) {
    return make_load_error("certificate_file", files.certificate_file);
  }
  if (needs_certificate &&
      SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    return make_load_error("key_file", files.key_file);
  }
  if (!files.ca_file.empty() && SSL_CTX_load_verify_file(context, files.ca_file.c_str()) != 1) {
    return make_load_error("ca_file", files.ca_file);
  }
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  return owner;
}

}  // namespace

std::string take_tls_error() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) {
    return std::generic_category().message(ERR_GET_REASON(error));
  }
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "connection closed";
}

Result<TlsContext> load_tls_context(const TlsFiles& files) {
  NEARCUT_ASSIGN_OR_RETURN(const TlsContext owner, create_context(files, /*needs_certificate=*/true,
                                                                  ErrorCode::invalid_argument));
  SSL_CTX* context = owner.get();
  if (!files.ca_file.empty()) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  // AES-128 is the fastest suite on processors with AES instructions.
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_NO_RENEGOTIATION);
  // Peers have the authority's certificate, so it is not sent.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context, 0);
  return owner;
}

Result<TlsContext> load_client_tls_context(const TlsFiles& files) {
  NEARCUT_ASSIGN_OR_RETURN(
      const TlsContext context,
      create_context(files, /*needs_certificate=*/!files.certificate_file.empty(),
                     ErrorCode::failed_precondition));
  if (files.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context.get());
  }
  // `ca_file` may hold an intermediate authority.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.get()), X509_V_FLAG_PARTIAL_CHAIN);
  return context;
}

}  // namespace nearcut
