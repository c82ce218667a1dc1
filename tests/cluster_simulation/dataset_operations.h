#pragma once

#include <map>
#include <span>
#include <string>

#include "cluster_simulation/dataset_client.h"
#include "cluster_simulation/operation.h"

namespace nearcut::cluster_simulation {

struct DatasetModel {
  std::string name;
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

/// Queries the latest version, and reports a violation unless the model permits the outcome.
[[nodiscard]] Result<DatasetContents> read_dataset(const Connection& connection,
                                                   DatasetModel& dataset,
                                                   bool should_interrupt = false);

}  // namespace nearcut::cluster_simulation
