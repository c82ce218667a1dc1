#include "client/ingest/overlap_check.h"

#include <atomic>
#include <bit>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/mix_bits.h"
#include "client/ingest/chunk_workers.h"
#include "client/query/query_stream.h"
#include "formats/cf/int64_validity.h"
#include "grid/date_text.h"
#include "grid/step_copying.h"
#include "plan/query.h"

namespace nearcut {
namespace {

/// Describes how the values of a source or of a query result are compared.
struct ValueDecoding {
  Packing packing;
  /// The fill value of a query result, which `packing` might round.
  std::optional<std::int64_t> fill_value;
  /// True if queries return the variable as integers.
  bool is_integer = false;
};

/// Returns the part of `element` that its conversion to double loses.
template <typename T>
std::int64_t get_rounding_error(T element) {
  if constexpr (std::is_same_v<T, std::int64_t>) {
    return static_cast<std::int64_t>(static_cast<ExactNumber>(element) -
                                     static_cast<double>(element));
  }
  return 0;
}

template <typename T>
bool is_missing_element(T element, const ValueDecoding& decoding) {
  if constexpr (std::is_same_v<T, std::int64_t>) {
    return element == decoding.fill_value || is_missing_int64(decoding.packing, element);
  } else if constexpr (std::is_integral_v<T>) {
    return std::int64_t{element} == decoding.fill_value ||
           decoding.packing.is_missing_value(element);
  } else {
    return decoding.packing.is_missing_value(element);
  }
}

std::uint64_t hash_cell(std::uint64_t cell_index, double value, std::int64_t rounding_error) {
  // Adding 0 turns -0 into +0.
  return mix_bits(mix_bits(mix_bits(1, cell_index), std::bit_cast<std::uint64_t>(value + 0.0)),
                  rounding_error);
}

/// For each variable and step, the sum of the hashes of the valid cells, which does not depend on
/// the shapes or the order of the regions in which they arrive. Thread-safe.
class StepDigests {
 public:
  StepDigests(const Dataset& dataset, IndexRange time)
      : grid_(dataset.grid), time_(time), digests_(dataset.variables.size() * time.size()) {}

  std::atomic<std::uint64_t>& get_digest(std::size_t variable_index, std::int64_t time_index) {
    return digests_[variable_index * time_.size() + time_index - time_.begin];
  }

  void add_cells(std::size_t variable_index, DataType type, const ValueDecoding& decoding,
                 const Region& region, ByteSpan values) {
    const std::size_t row_bytes = region.lon.size() * get_element_bytes(type);
    for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
      std::uint64_t sum = 0;
      for (std::int64_t row = region.lat.begin; row < region.lat.end; ++row) {
        const std::int64_t first_cell_index =
            (region.level_index * grid_.lat->size() + row) * grid_.lon->size() + region.lon.begin;
        sum += visit_data_type(type, [&]<typename T>(T) {
          return hash_row<T>(values.first(row_bytes), decoding, first_cell_index);
        });
        values = values.subspan(row_bytes);
      }
      get_digest(variable_index, time_index) += sum;
    }
  }

 private:
  template <typename T>
  static std::uint64_t hash_row(ByteSpan row, const ValueDecoding& decoding,
                                std::int64_t cell_index) {
    const Packing& packing = decoding.packing;
    std::uint64_t sum = 0;
    for (std::size_t offset = 0; offset < row.size(); offset += sizeof(T), ++cell_index) {
      T element;
      std::memcpy(&element, &row[offset], sizeof(T));
      if (!is_missing_element(element, decoding)) {
        sum += hash_cell(cell_index, static_cast<double>(element) * packing.scale + packing.offset,
                         decoding.is_integer ? get_rounding_error(element) : 0);
      }
    }
    return sum;
  }

  const Grid& grid_;
  const IndexRange time_;
  std::vector<std::atomic<std::uint64_t>> digests_;
};

/// Adds the results of make_subset_query() to StepDigests, for consecutive lists of variables.
class DigestConsumer final : public ResultConsumer {
 public:
  DigestConsumer(const SourceSeries& series, IndexRange time, StepDigests& digests)
      : dataset_(series.dataset), time_(time), digests_(digests) {}

  /// Precedes each query.
  void expect_variables(std::span<const DatasetVariable> variables) {
    first_variable_index_ = variables_.size();
    stored_variables_ = variables;
  }

  Status accept_description(const ResultDescription& description) override {
    if (description.origin.dataset_uuid != dataset_.uuid ||
        description.axes[kTimeAxis].size() != time_.size() ||
        !std::ranges::equal(description.variables, stored_variables_, {}, &ResultVariable::name,
                            &DatasetVariable::name)) {
      return make_error(ErrorCode::failed_precondition,
                        "dataset '{}' changed during the append; run the command again",
                        dataset_.name);
    }
    variables_.resize(first_variable_index_);
    std::ranges::copy(description.variables, std::back_inserter(variables_));
    return {};
  }

  Status accept_progress(const QueryProgress& /*progress*/) override { return {}; }

  Status accept_buffer(const ResultBufferView& buffer, Block /*frame*/) override {
    Region region = buffer.header.region;
    region.time = shift_range(region.time, time_.begin);
    const std::size_t variable_index = first_variable_index_ + buffer.header.variable_index;
    const ResultVariable& variable = variables_[variable_index];
    digests_.add_cells(
        variable_index, variable.type,
        {.fill_value = variable.fill_value, .is_integer = is_integer_variable(variable_index)},
        region, buffer.values);
    return {};
  }

  [[nodiscard]] bool is_integer_variable(std::size_t variable_index) const {
    return variable_index < variables_.size() &&
           !is_floating_point(variables_[variable_index].type);
  }

 private:
  const Dataset& dataset_;
  std::span<const DatasetVariable> stored_variables_;
  std::size_t first_variable_index_ = 0;
  const IndexRange time_;
  StepDigests& digests_;
  std::vector<ResultVariable> variables_;
};

QueryRequest make_subset_query(const Dataset& dataset, std::span<const DatasetVariable> variables,
                               IndexRange time) {
  const Grid& grid = dataset.grid;
  Json query = {{"dataset", dataset.name}, {"version", dataset.version}, {"dtype", "float64"}};
  query["box"]["time"] =
      Json::array({format_time_bound(grid.calendar, get_time_value(dataset, time.begin)),
                   format_time_bound(grid.calendar, get_time_value(dataset, time.end - 1))});
  for (const DatasetVariable& variable : variables) {
    query["variables"].push_back(variable.name);
  }
  return {.query_text = format_json(query), .job_id = generate_job_id()};
}

}  // namespace

Result<std::vector<StepDifference>> compare_overlapping_steps(const Connection& connection,
                                                              const SourceSeries& series,
                                                              IndexRange time,
                                                              const IngestResourcePlan& plan) {
  const Dataset& dataset = series.dataset;
  StepDigests stored_digests(dataset, time);
  DigestConsumer consumer(series, time, stored_digests);
  for (std::size_t index = 0; index < series.stored_variable_count; index += kMaxVariableCount) {
    const auto variables =
        std::span(dataset.variables)
            .subspan(index, std::min(kMaxVariableCount, series.stored_variable_count - index));
    consumer.expect_variables(variables);
    QueryRequest request = make_subset_query(dataset, variables, time);
    NEARCUT_RETURN_IF_ERROR(stream_query(connection, request, consumer, [] { return false; }));
  }

  StepDigests source_digests(dataset, time);
  ChunkWorkers workers(
      series, plan,
      [&](const ChunkTask& task, const SegmentPosition&, const Region& region, ByteSpan values) {
        source_digests.add_cells(
            task.variable_index, dataset.variables[task.variable_index].stored_type,
            {.packing = task.source_variable ? task.source_variable->metadata.packings.front()
                                             : make_absent_packing(),
             .is_integer = consumer.is_integer_variable(task.variable_index)},
            region, values);
        return Status();
      });
  NEARCUT_RETURN_IF_ERROR(
      workers.process_chunks({time, [](const SegmentPosition&) { return true; }}));

  std::vector<StepDifference> differences;
  for (std::int64_t time_index = time.begin; time_index < time.end; ++time_index) {
    for (std::size_t index = 0; index < dataset.variables.size(); ++index) {
      if (!series.is_variable_kept[index] && source_digests.get_digest(index, time_index) !=
                                                 stored_digests.get_digest(index, time_index)) {
        differences.push_back({time_index, index});
      }
    }
  }
  return differences;
}

}  // namespace nearcut
