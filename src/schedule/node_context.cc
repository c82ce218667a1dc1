#include "schedule/node_context.h"

namespace nearcut::schedule {

void NodeContext::send_envelope(const std::string& node_id, wire::Envelope envelope) {
  if (node_id == options.node_id) {
    local_messages.push_back({std::move(envelope)});
  } else {
    host.send_message(node_id, envelope.SerializeAsString());
  }
}

void NodeContext::send_payload(const std::string& node_id, wire::Envelope envelope, Block payload,
                               SendToken token) {
  if (node_id == options.node_id) {
    local_messages.push_back({std::move(envelope), std::move(payload), token});
  } else {
    host.send_payload(node_id, envelope.SerializeAsString(), std::move(payload), token);
  }
}

void encode_subtree(const Subtree& subtree, wire::Subtree& message) {
  message.set_segment_id(subtree.segment_id);
  message.set_begin(subtree.begin);
  message.set_end(subtree.end);
}

Subtree decode_subtree(const wire::Subtree& message) {
  return {message.segment_id(), message.begin(), message.end()};
}

void encode_error(const Error& error, wire::Error& message) {
  message.set_code(std::string(get_error_code_name(error.code)));
  message.set_message(error.message);
}

Error decode_error(const wire::Error& message) {
  return {parse_error_code(message.code()), message.message()};
}

}  // namespace nearcut::schedule
