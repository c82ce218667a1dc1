#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "net/message.h"

namespace nearcut {

/// The version of all messages between nodes.
inline constexpr std::uint32_t kProtocolVersion = 5;

/// Orders the handshake messages that one process has sent.
struct HandshakeStamp {
  std::string session_id;
  std::uint64_t sequence_number = 0;
};

struct HandshakeIdentity {
  NodeId node_id;
  std::string cluster_secret;
  HandshakeStamp stamp;
};

/// One side of the mutual authentication of two nodes. A proof is an HMAC, keyed with the cluster
/// secret, of the prover's side and of both node ids and nonces. Does no I/O.
class Handshake {
 public:
  /// `identity` must outlive the handshake. `dialed_peer` is empty on the accepting side.
  Handshake(HandshakeIdentity& identity, NodeId dialed_peer);

  /// Returns this side's next message, which has a proof once the peer's nonce is known.
  [[nodiscard]] std::string write_message();

  /// Returns ErrorCode::unauthenticated for a wrong proof, node id or protocol version.
  [[nodiscard]] Status read_message(const std::string& header);

  [[nodiscard]] bool is_dialer() const { return is_dialer_; }
  [[nodiscard]] bool has_peer_nonce() const { return !peer_nonce_.empty(); }
  [[nodiscard]] bool is_peer_authenticated() const { return is_peer_authenticated_; }
  [[nodiscard]] const NodeId& get_peer_id() const { return peer_id_; }
  [[nodiscard]] const HandshakeStamp& get_peer_stamp() const { return peer_stamp_; }

 private:
  [[nodiscard]] std::string compute_proof(bool is_from_dialer) const;

  HandshakeIdentity& identity_;
  NodeId peer_id_;
  const bool is_dialer_;
  const std::string nonce_;
  std::string peer_nonce_;
  HandshakeStamp peer_stamp_;
  bool is_peer_authenticated_ = false;
};

}  // namespace nearcut
