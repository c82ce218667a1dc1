#pragma once

#include "client/connection.h"
#include "cluster_simulation/model.h"

namespace nearcut::cluster_simulation {

/// A kind of write to a `Resource`, which records the write in its model.
template <typename Resource>
struct WriteOperation {
  const char* name;
  int weight;
  Status (*run)(const Connection& connection, Resource& resource, WriteId write_id);
};

}  // namespace nearcut::cluster_simulation
