#include "cluster_simulation/dataset_client.h"

#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "client/query/query_stream.h"
#include "cluster_simulation/os/random.h"
#include "cluster_simulation/os/scheduler.h"
#include "cluster_simulation/report.h"
#include "grid/axis_factory.h"
#include "storage/segment_layout.h"
#include "storage/shard_writer.h"
#include "storage/test_shard_output.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr std::int64_t kLatCount = 2;
constexpr std::int64_t kLonCount = 4;
/// Exceeds the cell count of every dataset.
constexpr std::int64_t kValuesPerWrite = 1'000'000;

/// Calls `visitor` with the time index and the row-major index within its step of each cell.
void visit_cells(const Region& region, const auto& visitor) {
  for (std::int64_t time = region.time.begin; time < region.time.end; ++time) {
    for (std::int64_t lat = region.lat.begin; lat < region.lat.end; ++lat) {
      for (std::int64_t lon = region.lon.begin; lon < region.lon.end; ++lon) {
        visitor(time, lat * kLonCount + lon);
      }
    }
  }
}

double compute_cell_value(WriteId write_id, std::int64_t day, std::int64_t cell_index) {
  return static_cast<double>(write_id * kValuesPerWrite + day * kLatCount * kLonCount + cell_index);
}

std::int64_t get_day(double time_value) { return std::llround(time_value / kSecondsPerDay); }

Result<std::string> encode_shard(const Dataset& dataset, const ShardDescriptor& descriptor,
                                 const StepWrites& steps) {
  const Region& region = descriptor.region;
  std::vector<double> values;
  visit_cells(region, [&](std::int64_t time, std::int64_t cell_index) {
    const std::int64_t day = get_day(get_time_value(dataset, time));
    values.push_back(compute_cell_value(steps[day], day, cell_index));
  });
  std::string shard;
  NEARCUT_ASSIGN_OR_RETURN(ShardWriter writer,
                           ShardWriter::create(descriptor, make_memory_output(shard)));
  NEARCUT_RETURN_IF_ERROR(writer.add_cells(
      region, {values.data(), region.lon.size(), region.lat.size() * region.lon.size()}));
  NEARCUT_RETURN_IF_ERROR(writer.finish());
  return shard;
}

QueryCallCounts query_call_counts;

class ResultChecker final : public ResultConsumer {
 public:
  Status accept_description(const ResultDescription& description) override {
    const std::int64_t version = description.origin.dataset_version;
    if (contents_.version != 0) {
      count_event("resumed query");
      if (version != contents_.version) {
        report_violation("wrong result", fmt::format("a query of version {} resumed at version {}",
                                                     contents_.version, version));
      }
    }
    contents_.version = version;
    for (const ResultCoordinate& coordinate : description.coordinates) {
      if (coordinate.axis_index == kTimeAxis && !coordinate.is_bounds) {
        time_values_ = coordinate.values;
      }
    }
    first_values_.resize(description.axes[kTimeAxis].size());
    is_received_.resize(description.get_cell_count());
    return count_frame();
  }

  Status accept_progress(const QueryProgress& progress) override {
    if (progress.queue_position > 0 && !std::exchange(was_queued_, true)) {
      count_event("queued query");
    }
    return {};
  }

  Status accept_buffer(const ResultBufferView& buffer, Block) override {
    const std::byte* bytes = buffer.values.data();
    visit_cells(buffer.header.region, [&](std::int64_t time, std::int64_t cell_index) {
      double value = 0;
      std::memcpy(&value, std::exchange(bytes, bytes + sizeof(value)), sizeof(value));
      const std::int64_t result_index = time * kLatCount * kLonCount + cell_index;
      double& first_value = first_values_.at(time);
      if (first_value == 0) {
        first_value = value - static_cast<double>(cell_index);
      }
      if (first_value <= 0 || value != first_value + static_cast<double>(cell_index) ||
          is_received_.at(result_index)) {
        report_violation(
            "wrong result",
            fmt::format("cell {} is repeated or has the wrong value {}", result_index, value));
      }
      is_received_[result_index] = true;
    });
    return count_frame();
  }

  const DatasetContents& get_complete_contents() {
    if (const auto count = std::ranges::count(is_received_, false); count > 0) {
      report_violation("wrong result", fmt::format("a complete result lacks {} cells", count));
    }
    for (std::size_t index = 0; index < first_values_.size(); ++index) {
      const double value = first_values_[index];
      const WriteId write_id = static_cast<WriteId>(value) / kValuesPerWrite;
      const std::int64_t day =
          static_cast<WriteId>(value) % kValuesPerWrite / (kLatCount * kLonCount);
      if (day < std::ssize(contents_.steps) || day != get_day(time_values_.at(index)) ||
          value != compute_cell_value(write_id, day, 0)) {
        report_violation(
            "wrong result",
            fmt::format("the step with the first value {} is wrong or out of order", value));
      }
      contents_.steps.resize(day);
      contents_.steps.push_back(write_id);
    }
    return contents_;
  }

  /// The stream is interrupted when this reaches 0.
  std::int64_t remaining_frame_count = -1;
  bool was_interrupted = false;

 private:
  Status count_frame() {
    if (--remaining_frame_count != 0) {
      return {};
    }
    was_interrupted = true;
    return make_error(ErrorCode::cancelled, "interrupted");
  }

  DatasetContents contents_;
  /// The value of the first cell of each step.
  std::vector<double> first_values_;
  std::vector<double> time_values_;
  std::vector<bool> is_received_;
  bool was_queued_ = false;
};

}  // namespace

Dataset draw_empty_dataset(const std::string& name) {
  Dataset dataset;
  dataset.name = name;
  dataset.grid.time = std::make_shared<Axis>(Axis{.name = "time"});
  dataset.grid.level = std::make_shared<Axis>(make_absent_axis("level"));
  dataset.grid.lat = std::make_shared<Axis>(make_latitude_axis({.values = {0, 1}}));
  dataset.grid.lon = std::make_shared<Axis>(make_longitude_axis({.values = {0, 1, 2, 3}}));
  dataset.variables = {{.name = "value", .stored_type = DataType::float64, .packings = {{}}}};
  const BlockShape segment_shape{draw_integer(2, 4), draw_integer(1, 2), draw_choice({2, 4})};
  dataset.layout = choose_segment_layout(dataset.grid, dataset.variables, segment_shape).value();
  dataset.layout.run_length = draw_integer(1, 2);
  return dataset;
}

Result<std::unique_ptr<IngestSession>> upload_steps(const Connection& connection, Dataset base,
                                                    const StepWrites& steps,
                                                    std::int64_t replica_count) {
  const auto time_axis = std::make_shared<Axis>(*base.grid.time);
  time_axis->values.clear();
  for (std::int64_t day = 0; day < std::ssize(steps); ++day) {
    if (steps[day] != 0) {
      time_axis->values.push_back(static_cast<double>(day) * kSecondsPerDay);
    }
  }
  base.omitted_step_count = 0;
  base.grid.time = time_axis;
  IngestRequest request;
  request.is_change = !base.extents.empty();
  request.may_discard_data = true;
  request.replica_count = replica_count;
  request.fingerprint = std::to_string(steps.back());
  request.confirm_replacement = [] { return Status{}; };
  request.dataset = std::move(base);
  NEARCUT_ASSIGN_OR_RETURN(auto session, IngestSession::begin(connection, std::move(request)));
  const Dataset& dataset = session->get_dataset();
  const TimeExtent& extent = dataset.extents.back();
  const IndexRange times = get_segment_times(dataset, extent);
  for (std::int64_t id = times.begin * get_tile_count(dataset);
       id < times.end * get_tile_count(dataset); ++id) {
    const SegmentPosition position = get_segment_position(dataset, id);
    const std::string shard =
        encode_shard(dataset, describe_shard(dataset, /*variable_index=*/0, position, extent),
                     steps)
            .value();
    NEARCUT_RETURN_IF_ERROR(
        session->upload_shard(position, make_memory_input(as_byte_span(shard))));
  }
  return session;
}

QueryCallCounts get_query_call_counts() { return query_call_counts; }

Result<DatasetContents> query_dataset(const Connection& connection, const std::string& name,
                                      bool should_interrupt, const Json& version) {
  Json query{{"dataset", name}};
  if (!version.is_null()) {
    query["version"] = version;
  }
  QueryRequest request{.query_text = format_json(query), .job_id = generate_job_id()};
  const auto draw_connection_count = [] { return draw_choice({0, 1, 2, 3}); };
  request.connection_count = draw_connection_count();
  ResultChecker checker;
  checker.remaining_frame_count = should_interrupt ? draw_integer(1, 4) : -1;
  ++query_call_counts.begun_count;
  Result<Json> statistics = stream_query(connection, request, checker, [] { return false; });
  if (std::exchange(checker.was_interrupted, false)) {
    request.connection_count = draw_connection_count();
    sleep_for(draw_duration(0s, 4s));
    statistics = stream_query(connection, request, checker, [] { return false; });
  }
  ++query_call_counts.ended_count;
  NEARCUT_RETURN_IF_ERROR(statistics);
  if (statistics->at("partition_count") > 1) {
    count_event(statistics->at("reconnect_count") > 0 ? "reconnected partitioned query"
                                                      : "partitioned query");
  }
  return checker.get_complete_contents();
}

}  // namespace nearcut::cluster_simulation
