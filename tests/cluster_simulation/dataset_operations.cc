#include "cluster_simulation/dataset_operations.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "client/catalog_write.h"
#include "cluster_simulation/os/random.h"
#include "cluster_simulation/os/scheduler.h"
#include "cluster_simulation/report.h"

namespace nearcut::cluster_simulation {
namespace {

StepWrites trim_absent_days(StepWrites steps) {
  while (!steps.empty() && steps.back() == 0) {
    steps.pop_back();
  }
  return steps;
}

/// Calls `send_write`, which makes `steps` the latest version, and records the write in the model.
Status record_write(DatasetModel& dataset, StepWrites steps, const auto& send_write) {
  record_log_line(fmt::format("writing {} to '{}'", steps, dataset.name));
  dataset.latest.begin_write(std::move(steps));
  NEARCUT_RETURN_IF_ERROR(send_write());
  dataset.latest.acknowledge_last_write();
  return {};
}

/// Uploads those of `steps` that have `write_id`.
Status ingest_steps(const Connection& connection, DatasetModel& dataset, Dataset base,
                    const StepWrites& steps, WriteId write_id) {
  StepWrites uploads = steps;
  std::ranges::replace_if(uploads, [&](WriteId id) { return id != write_id; }, 0);
  const std::int64_t replica_count =
      dataset.replica_count == 0 && draw_one_in(8) ? 3 : dataset.replica_count;
  NEARCUT_ASSIGN_OR_RETURN(
      const auto session,
      upload_steps(connection, std::move(base), trim_absent_days(uploads), replica_count));
  if (draw_one_in(4)) {
    sleep_for(draw_duration(0s, 3s));
  }
  return record_write(dataset, steps, [&]() -> Status {
    NEARCUT_ASSIGN_OR_RETURN(const IngestOutcome outcome, session->commit([](std::int64_t) {}));
    if (outcome.committed_version == 0) {
      return make_error(ErrorCode::data_loss, "{} shards are missing", outcome.missing_shard_count);
    }
    return {};
  });
}

/// Calls `change` with the suffix and the steps of the latest version, or else creates the dataset.
Status change_dataset(const Connection& connection, DatasetModel& dataset, WriteId write_id,
                      const auto& change) {
  Result<DatasetContents> base = read_dataset(connection, dataset);
  if (!base && base.error().code == ErrorCode::not_found) {
    return replace_dataset(connection, dataset, write_id);
  }
  NEARCUT_ASSIGN_OR_RETURN(DatasetContents contents, std::move(base));
  NEARCUT_ASSIGN_OR_RETURN(Dataset suffix, fetch_dataset_suffix(connection, dataset.name));
  if (suffix.version != contents.version) {
    return make_error(ErrorCode::failed_precondition, "the version changed from {} to {}",
                      contents.version, suffix.version);
  }
  return change(suffix, contents.steps);
}

Status append_steps(const Connection& connection, DatasetModel& dataset, WriteId write_id) {
  return change_dataset(connection, dataset, write_id, [&](const Dataset& base, StepWrites& steps) {
    steps.insert(steps.end(), draw_integer(1, 3), write_id);
    return ingest_steps(connection, dataset, base, steps, write_id);
  });
}

Status update_steps(const Connection& connection, DatasetModel& dataset, WriteId write_id) {
  return change_dataset(connection, dataset, write_id, [&](const Dataset& base, StepWrites& steps) {
    for (auto count = draw_integer(1, 5); count > 0; --count) {
      steps[draw_integer(0, std::ssize(steps) - 1)] = write_id;
    }
    return ingest_steps(connection, dataset, base, steps, write_id);
  });
}

Status remove_step(const Connection& connection, DatasetModel& dataset, WriteId write_id) {
  return change_dataset(
      connection, dataset, write_id, [&](const Dataset& base, StepWrites& steps) -> Status {
        if (get_step_count(base) == 1) {
          return {};
        }
        const std::int64_t index = draw_integer(base.omitted_step_count, get_step_count(base) - 1);
        steps[static_cast<std::size_t>(get_time_value(base, index) / kSecondsPerDay)] = 0;
        NEARCUT_ASSIGN_OR_RETURN(
            const auto session,
            IngestSession::begin(connection, {.dataset = base,
                                              .is_change = true,
                                              .may_discard_data = true,
                                              .confirm_replacement = [] { return Status{}; },
                                              .removed_steps = {index, index + 1}}));
        return record_write(dataset, trim_absent_days(steps),
                            [&] { return session->commit([](std::int64_t) {}); });
      });
}

Status tag_version(const Connection& connection, DatasetModel& dataset, WriteId write_id) {
  if (dataset.versions.empty()) {
    return make_error(ErrorCode::not_found, "no version has been read");
  }
  const std::int64_t version = draw_element(dataset.versions).first;
  const std::string tag = fmt::format("tag-{}", write_id);
  NEARCUT_RETURN_IF_ERROR(write_json(connection, Role::ingest, "PUT",
                                     fmt::format("/v1/datasets/{}/tags/{}", dataset.name, tag),
                                     {{"version", version}}));
  dataset.tags[tag] = version;
  return {};
}

/// Runs between the writes, so no purge is concurrent with it.
Status read_earlier_version(const Connection& connection, DatasetModel& dataset, WriteId) {
  if (dataset.versions.empty()) {
    return make_error(ErrorCode::not_found, "no version has been read");
  }
  std::int64_t number = draw_element(dataset.versions).first;
  Json version = number;
  if (!dataset.tags.empty() && !draw_one_in(3)) {
    std::tie(version, number) = draw_element(dataset.tags);
  }
  const auto contents =
      query_dataset(connection, dataset.name, /*should_interrupt=*/false, version);
  if (!contents && contents.error().code == ErrorCode::not_found && version.is_string()) {
    report_violation("stale read", contents.error().message);
  }
  NEARCUT_RETURN_IF_ERROR(contents);
  if (contents->version != number || contents->steps != dataset.versions.at(number)) {
    report_violation("wrong result", fmt::format("version {} of dataset '{}' has changed to {}",
                                                 number, dataset.name, contents->steps));
  }
  return {};
}

Status delete_dataset(const Connection& connection, DatasetModel& dataset, WriteId) {
  const bool is_purge = draw_one_in(2);
  if (is_purge) {
    dataset.tags.clear();
  }
  const std::string path = fmt::format("/v1/datasets/{}?purge={}", dataset.name, is_purge);
  return record_write(dataset, {},
                      [&] { return write_json(connection, Role::ingest, "DELETE", path, {}); });
}

Status restore_version(const Connection& connection, DatasetModel& dataset, WriteId) {
  if (dataset.versions.empty()) {
    return make_error(ErrorCode::not_found, "no version has been read");
  }
  const auto version = draw_element(dataset.versions);
  return record_write(dataset, version.second, [&] {
    return write_json(connection, Role::ingest, "POST", "/v1/datasets/" + dataset.name + "/restore",
                      {{"version", version.first}});
  });
}

Status change_replica_count(const Connection& connection, DatasetModel& dataset, WriteId) {
  return set_replica_count(connection, dataset,
                           dataset.replica_count == 0 ? draw_integer(2, 3) : dataset.replica_count);
}

constexpr WriteOperation<DatasetModel> kWrites[] = {
    {"replace", 3, replace_dataset},
    {"append", 5, append_steps},
    {"update", 4, update_steps},
    {"remove step", 2, remove_step},
    {"tag", 2, tag_version},
    {"read earlier version", 3, read_earlier_version},
    {"delete", 1, delete_dataset},
    {"restore", 1, restore_version},
    {"set replicas", 3, change_replica_count}};

}  // namespace

Status replace_dataset(const Connection& connection, DatasetModel& dataset, WriteId write_id) {
  StepWrites steps(draw_integer(0, 6));
  steps.insert(steps.end(), draw_integer(1, 5), write_id);
  return ingest_steps(connection, dataset, draw_empty_dataset(dataset.name), steps, write_id);
}

Status set_replica_count(const Connection& connection, const DatasetModel& dataset,
                         std::int64_t replica_count) {
  record_log_line(fmt::format("giving '{}' {} replicas", dataset.name, replica_count));
  return write_json(connection, Role::ingest, "PUT", "/v1/datasets/" + dataset.name + "/replicas",
                    {{"replica_count", replica_count}})
      .map([](const Json&) {});
}

std::span<const WriteOperation<DatasetModel>> list_dataset_writes() { return kWrites; }

Result<DatasetContents> read_dataset(const Connection& connection, DatasetModel& dataset,
                                     bool should_interrupt) {
  const std::size_t index = dataset.latest.get_acknowledged_index();
  Result<DatasetContents> contents =
      query_dataset(connection, dataset.name, should_interrupt, /*version=*/nullptr);
  const auto permitted_values = dataset.latest.list_permitted_values(index);
  // The retention is a few seconds, so a query can outlast a version that a write has discarded.
  const bool has_expired = !contents && permitted_values.size() > 1 &&
                           contents.error().message.find("has expired") != std::string::npos;
  if (!contents && (contents.error().code != ErrorCode::not_found || has_expired)) {
    return contents;
  }
  const StepWrites steps = contents ? contents->steps : StepWrites{};
  if (!dataset.latest.is_permitted(steps, index)) {
    report_violation(
        "stale read",
        fmt::format("dataset '{}' has the writes {}; expected one of {}{}", dataset.name, steps,
                    permitted_values, contents ? "" : ": " + contents.error().message));
  }
  if (contents && dataset.versions.emplace(contents->version, steps).first->second != steps) {
    report_violation("wrong result", fmt::format("version {} of dataset '{}' has changed to {}",
                                                 contents->version, dataset.name, steps));
  }
  return contents;
}

}  // namespace nearcut::cluster_simulation
