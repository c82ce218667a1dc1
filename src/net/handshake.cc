#include "net/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/hash.h"
#include "net/handshake.pb.h"

namespace nearcut {
namespace {

constexpr std::size_t kNonceBytes = 16;

}  // namespace

Handshake::Handshake(HandshakeIdentity& identity, NodeId dialed_peer)
    : identity_(identity),
      peer_id_(std::move(dialed_peer)),
      is_dialer_(!peer_id_.empty()),
      nonce_(generate_random_hex(kNonceBytes)) {}

std::string Handshake::write_message() {
  HandshakeMessage message;
  message.set_protocol_version(kProtocolVersion);
  message.set_node_id(identity_.node_id);
  message.set_nonce(nonce_);
  if (has_peer_nonce()) {
    message.set_proof(compute_proof(is_dialer_));
    message.set_session_id(identity_.stamp.session_id);
    message.set_sequence_number(++identity_.stamp.sequence_number);
  }
  return message.SerializeAsString();
}

Status Handshake::read_message(const std::string& header) {
  HandshakeMessage message;
  if (!message.ParseFromString(header) || message.protocol_version() != kProtocolVersion ||
      message.nonce().size() != nonce_.size() || message.node_id().empty()) {
    return make_error(ErrorCode::unauthenticated,
                      "invalid handshake with protocol_version={}; this node has {}",
                      message.protocol_version(), kProtocolVersion);
  }
  if (is_dialer_ && message.node_id() != peer_id_) {
    return make_error(ErrorCode::unauthenticated, "node '{}' answered at the address of node '{}'",
                      message.node_id(), peer_id_);
  }
  const bool is_challenge = is_dialer_ && !has_peer_nonce();
  peer_id_ = message.node_id();
  peer_nonce_ = message.nonce();
  if (is_challenge) {
    return {};
  }
  const std::string expected_proof = compute_proof(!is_dialer_);
  if (message.proof().size() != expected_proof.size() ||
      CRYPTO_memcmp(message.proof().data(), expected_proof.data(), expected_proof.size()) != 0) {
    return make_error(ErrorCode::unauthenticated, "node '{}' does not have this cluster's secret",
                      peer_id_);
  }
  peer_stamp_ = {message.session_id(), message.sequence_number()};
  is_peer_authenticated_ = true;
  return {};
}

std::string Handshake::compute_proof(bool is_from_dialer) const {
  const auto describe_side = [](const std::string& nonce, const NodeId& id) {
    return fmt::format("{} {} {}", nonce, id.size(), id);
  };
  const std::string own_side = describe_side(nonce_, identity_.node_id);
  const std::string peer_side = describe_side(peer_nonce_, peer_id_);
  const std::string transcript =
      fmt::format("nearcut {} {} {}", is_from_dialer ? "dialer" : "acceptor",
                  is_dialer_ ? own_side : peer_side, is_dialer_ ? peer_side : own_side);
  std::string proof(SHA256_DIGEST_LENGTH, '\0');
  if (HMAC(EVP_sha256(), identity_.cluster_secret.data(),
           static_cast<int>(identity_.cluster_secret.size()),
           reinterpret_cast<const unsigned char*>(transcript.data()), transcript.size(),
           reinterpret_cast<unsigned char*>(proof.data()), nullptr) == nullptr) {
    // A value that matches no proof fails the handshake.
    return generate_random_hex(SHA256_DIGEST_LENGTH);
  }
  return proof;
}

}  // namespace nearcut
