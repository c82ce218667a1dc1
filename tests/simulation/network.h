#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "schedule/scheduler.h"
#include "simulation/event_queue.h"
#include "simulation/symbolic_job.h"

namespace nearcut::simulation {

class World;

struct Packet {
  std::size_t sender_index = 0;
  std::size_t receiver_index = 0;
  std::string message;
  std::optional<Symbol> payload;
  /// Runs when the packet is delivered or lost.
  EventQueue::Action release_payload;
};

/// Connections that behave like TCP's. A partition delays messages until the connection times out.
/// A connection that breaks loses the messages in flight, and an end may learn of it late, or never
/// if it lost none.
class Network {
 public:
  explicit Network(World& world);

  void send_packet(Packet packet);
  /// Occupies the links between two nodes, and returns the time of arrival.
  [[nodiscard]] Time reserve_transfer(std::size_t sender_index, std::size_t receiver_index,
                                      double byte_count);

  /// Returns the payload from a storage node that has reached compute nodes since the last call.
  [[nodiscard]] LinkSample sample_link(std::size_t sender_index);

  void block_direction(std::size_t sender_index, std::size_t receiver_index);
  void heal_partitions();
  [[nodiscard]] bool is_blocked(std::size_t first_index, std::size_t second_index) const;
  void break_connection(std::size_t first_index, std::size_t second_index);

  [[nodiscard]] double get_shared_link_bytes() const {
    return shared_links_[0].total_bytes + shared_links_[1].total_bytes;
  }
  /// Returns a hash of the time and content of every delivery.
  [[nodiscard]] std::uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  /// One direction of a connection.
  struct Direction {
    bool is_open = false;
    std::uint64_t break_count = 0;
    std::size_t undelivered_count = 0;
    /// The last arrival of a message without a payload, and with one.
    std::array<Time, 2> arrival_times{};
    std::vector<Packet> blocked_packets;
    Time block_time{};
  };

  [[nodiscard]] Direction& get_direction(std::size_t sender_index, std::size_t receiver_index);
  void deliver_packet(Packet& packet);
  void close_direction(std::size_t sender_index, std::size_t receiver_index);

  World& world_;
  std::unordered_map<std::uint64_t, Direction> directions_;
  std::set<std::pair<std::size_t, std::size_t>> blocked_directions_;
  /// Towards the storage nodes, and towards the compute nodes.
  std::array<RateLimit, 2> shared_links_;
  /// The end times and sizes of the unsampled transfers to compute nodes, by storage node.
  std::unordered_map<std::size_t, std::vector<std::pair<Time, double>>> unsampled_transfers_;
  std::uint64_t trace_hash_ = 0;
};

}  // namespace nearcut::simulation
