#include "schedule/scheduler_context.h"

namespace nearcut::schedule {

void SchedulerContext::send_envelope(const std::string& node_id, wire::Envelope envelope) {
  if (node_id == options.node_id) {
    local_messages.push_back({std::move(envelope)});
  } else {
    host.send_message(node_id, envelope.SerializeAsString());
  }
}

void SchedulerContext::send_payload(const std::string& node_id, wire::Envelope envelope,
                                    SharedBlock payload, SendToken token) {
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

void encode_scan_key(const ScanKey& key, wire::ScanKey& message) {
  const auto [time_index, level, lat, lon] = key.indices;
  message.set_time_index(time_index);
  message.set_level(level);
  message.set_lat(lat);
  message.set_lon(lon);
}

ScanKey decode_scan_key(const wire::ScanKey& message, const ChainProfile& profile) {
  return {profile.scan_box.dataset_hash,
          {message.time_index(), message.level(), message.lat(), message.lon()}};
}

void encode_error(const Error& error, wire::Error& message) {
  message.set_code(std::string(get_error_code_name(error.code)));
  message.set_message(error.message);
}

Error decode_error(const wire::Error& message) {
  return {parse_error_code(message.code()), message.message()};
}

}  // namespace nearcut::schedule
