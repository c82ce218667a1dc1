#include "simulation/network.h"

#include "base/hash.h"
#include "simulation/world.h"

namespace nearcut::simulation {
namespace {

constexpr Time kStallTimeout = 10s;
/// Framing, TLS, TCP and IP.
constexpr double kPacketOverheadBytes = 100;

std::uint64_t get_direction_key(std::size_t sender_index, std::size_t receiver_index) {
  return sender_index << 32 | receiver_index;
}

void release_payload(const Packet& packet) {
  if (packet.payload) {
    packet.release_payload();
  }
}

}  // namespace

Network::Network(World& world) : world_(world) {
  shared_links_.fill({world.shape.shared_link_bytes_per_second});
}

void Network::send_packet(Packet packet) {
  Node& sender = *world_.nodes[packet.sender_index];
  Node& receiver = *world_.nodes[packet.receiver_index];
  Direction& direction = get_direction(packet.sender_index, packet.receiver_index);
  if (!std::exchange(direction.is_open, true)) {
    get_direction(packet.receiver_index, packet.sender_index).is_open = true;
    sender.figures.peer_count += direction.break_count == 0 ? 1 : 0;
    receiver.figures.peer_count += direction.break_count == 0 ? 1 : 0;
  }
  Time arrival_time = world_.events.get_time() + world_.shape.latency;
  if (packet.payload) {
    arrival_time = reserve_transfer(packet.sender_index, packet.receiver_index,
                                    static_cast<double>(packet.payload->byte_count));
  } else {
    ++sender.figures.control_message_count;
    ++receiver.figures.control_message_count;
  }
  if (sender.is_compute_node() != receiver.is_compute_node()) {
    // Control messages overtake payloads, but take their share of the link.
    shared_links_[receiver.is_compute_node()].reserve_bytes(
        static_cast<double>(packet.message.size()) + kPacketOverheadBytes,
        world_.events.get_time());
  }
  for (Node* node : {&sender, &receiver}) {
    Time& free_time = node->event_loop_free_time;
    free_time = std::max(free_time, world_.events.get_time()) + world_.shape.packet_time +
                world_.shape.message_byte_time * std::ssize(packet.message);
    arrival_time = std::max(arrival_time, free_time + world_.shape.latency);
  }
  Time& lane_time = direction.arrival_times[packet.payload.has_value()];
  lane_time = std::max(lane_time, arrival_time + world_.random.draw_time(0s, world_.shape.jitter));
  ++direction.undelivered_count;
  world_.events.schedule_at(lane_time, [this, &direction, break_count = direction.break_count,
                                        packet = std::move(packet)]() mutable {
    break_count == direction.break_count ? deliver_packet(packet) : release_payload(packet);
  });
}

Time Network::reserve_transfer(std::size_t sender_index, std::size_t receiver_index,
                               double byte_count) {
  const Time now = world_.events.get_time();
  Node& sender = *world_.nodes[sender_index];
  Node& receiver = *world_.nodes[receiver_index];
  Time end_time = std::max(sender.outgoing_link.reserve_bytes(byte_count, now),
                           receiver.incoming_link.reserve_bytes(byte_count, now));
  if (sender.is_compute_node() != receiver.is_compute_node()) {
    end_time = std::max(end_time,
                        shared_links_[receiver.is_compute_node()].reserve_bytes(byte_count, now));
  }
  if (!sender.is_compute_node() && receiver.is_compute_node()) {
    unsampled_transfers_[sender_index].emplace_back(end_time, byte_count);
  }
  return end_time + world_.shape.latency;
}

LinkSample Network::sample_link(std::size_t sender_index) {
  LinkSample sample;
  auto& transfers = unsampled_transfers_[sender_index];
  std::erase_if(transfers, [&](const auto& transfer) {
    const bool has_ended = transfer.first <= world_.events.get_time();
    sample.sent_bytes += has_ended ? transfer.second : 0;
    return has_ended;
  });
  sample.is_busy = !transfers.empty();
  return sample;
}

void Network::block_direction(std::size_t sender_index, std::size_t receiver_index) {
  blocked_directions_.emplace(sender_index, receiver_index);
}

void Network::heal_partitions() {
  for (const auto& [sender_index, receiver_index] : std::exchange(blocked_directions_, {})) {
    for (Packet& packet :
         std::exchange(get_direction(sender_index, receiver_index).blocked_packets, {})) {
      deliver_packet(packet);
    }
  }
}

bool Network::is_blocked(std::size_t first_index, std::size_t second_index) const {
  return blocked_directions_.contains({first_index, second_index}) ||
         blocked_directions_.contains({second_index, first_index});
}

void Network::break_connection(std::size_t first_index, std::size_t second_index) {
  const auto entry = directions_.find(get_direction_key(first_index, second_index));
  if (entry != directions_.end() && entry->second.is_open) {
    close_direction(first_index, second_index);
    close_direction(second_index, first_index);
  }
}

Network::Direction& Network::get_direction(std::size_t sender_index, std::size_t receiver_index) {
  return directions_[get_direction_key(sender_index, receiver_index)];
}

void Network::deliver_packet(Packet& packet) {
  const std::size_t sender_index = packet.sender_index;
  const std::size_t receiver_index = packet.receiver_index;
  Direction& direction = get_direction(sender_index, receiver_index);
  const Time now = world_.events.get_time();
  if (blocked_directions_.contains({sender_index, receiver_index})) {
    if (direction.blocked_packets.empty()) {
      direction.block_time = now;
      world_.events.schedule_after(kStallTimeout, [=, this, &direction] {
        if (!direction.blocked_packets.empty() && direction.block_time == now) {
          break_connection(sender_index, receiver_index);
        }
      });
    }
    direction.blocked_packets.push_back(std::move(packet));
    return;
  }
  release_payload(packet);
  if (!world_.nodes[receiver_index]->is_running()) {
    break_connection(sender_index, receiver_index);
    return;
  }
  --direction.undelivered_count;
  trace_hash_ =
      mix_hash(mix_hash(trace_hash_, now.count()), compute_crc32c(as_byte_span(packet.message)));
  world_.nodes[receiver_index]->post_input([sender_index, message = std::move(packet.message),
                                            payload = packet.payload](Scheduler& scheduler) {
    scheduler.handle_message(make_node_id(sender_index), message,
                             payload ? encode_symbol(*payload) : Block());
  });
}

void Network::close_direction(std::size_t sender_index, std::size_t receiver_index) {
  Direction& direction = get_direction(sender_index, receiver_index);
  const bool must_notify = direction.undelivered_count > 0;
  std::ranges::for_each(direction.blocked_packets, release_payload);
  direction = {.break_count = direction.break_count + 1};
  if ((must_notify || world_.random.draw_boolean(70)) &&
      world_.shape.defect != Defect::disconnect_unreported) {
    world_.nodes[sender_index]->post_input_after(
        world_.shape.latency + world_.random.draw_time(0s, 4 * world_.shape.jitter),
        [=](Scheduler& scheduler) { scheduler.handle_disconnect(make_node_id(receiver_index)); });
  }
}

}  // namespace nearcut::simulation
