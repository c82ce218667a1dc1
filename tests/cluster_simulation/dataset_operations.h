#pragma once

#include <map>
#include <span>
#include <string>

#include "cluster_simulation/dataset_client.h"
#include "cluster_simulation/operation.h"

namespace nearcut::cluster_simulation {

struct DatasetModel {
  std::string name;
  /// The count that all ingests request, or 0 if random writes change it.
  std::int64_t replica_count = 0;
  RegisterModel<StepWrites> latest;
  /// The contents of each version that a read has returned.
  std::map<std::int64_t, StepWrites> versions;
  /// The acknowledged tags since the last request for a purge.
  std::map<std::string, std::int64_t> tags;
};

[[nodiscard]] std::span<const WriteOperation<DatasetModel>> list_dataset_writes();

/// Creates the dataset if it does not exist.
[[nodiscard]] Status replace_dataset(const Connection& connection, DatasetModel& dataset,
                                     WriteId write_id);

[[nodiscard]] Status set_replica_count(const Connection& connection, const DatasetModel& dataset,
                                       std::int64_t replica_count);

/// Queries the latest version, and reports a violation unless the model permits the outcome.
[[nodiscard]] Result<DatasetContents> read_dataset(const Connection& connection,
                                                   DatasetModel& dataset,
                                                   bool should_interrupt = false);

}  // namespace nearcut::cluster_simulation
