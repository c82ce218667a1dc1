#include "simulation/world.h"

namespace nearcut::simulation {

World::World(ClusterShape cluster_shape, std::uint64_t seed)
    : shape(std::move(cluster_shape)),
      random(seed),
      network(*this),
      client_link{shape.client_link_bytes_per_second} {
  while (nodes.size() < shape.storage_node_count + shape.compute_node_count) {
    nodes.push_back(std::make_unique<Node>(*this, nodes.size()));
    nodes.back()->start_process();
  }
}

Client& World::add_client(JobShape job, ClientBehavior behavior) {
  return *clients.emplace_back(
      std::make_unique<Client>(*this, clients.size(), std::move(job), behavior));
}

void World::run_clients(Time deadline) {
  while (active_client_count > 0 && !violation_) {
    events.run_next_event();
    if (events.get_time() > deadline) {
      report_violation(fmt::format("liveness: {} jobs are unfinished", active_client_count));
    }
  }
}

void World::run_until_idle(Time timeout) {
  const Time deadline = events.get_time() + timeout;
  for (const std::unique_ptr<Node>& node : nodes) {
    while (!node->is_idle() && !violation_) {
      events.run_next_event();
      if (events.get_time() > deadline) {
        report_violation(fmt::format("leak: node {} holds state {} s after the last job ended",
                                     node->get_index(), to_seconds(timeout)));
      }
    }
  }
}

void World::report_violation(std::string description) {
  if (!violation_) {
    violation_ = fmt::format("{} (at {:.6f} s)", description, to_seconds(events.get_time()));
  }
}

}  // namespace nearcut::simulation
