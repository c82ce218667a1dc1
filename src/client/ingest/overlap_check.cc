#include "client/ingest/overlap_check.h"

#include <nlohmann/json.hpp>

#include "client/ingest/chunk_workers.h"
#include "client/query/query_stream.h"
#include "client/retry.h"
#include "grid/date_text.h"
#include "grid/step_copying.h"
#include "plan/query.h"
#include "sources/series/step_digests.h"

namespace nearcut {
namespace {

/// Bounds the work that the failure of a gateway discards.
constexpr std::int64_t kMaxValueCountPerRequest = std::int64_t{1} << 30;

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

Json make_step_selection(const Dataset& dataset, std::span<const DatasetVariable> variables,
                         IndexRange time) {
  const Grid& grid = dataset.grid;
  Json selection = {{"version", dataset.version}};
  selection["time"] =
      Json::array({format_time_bound(grid.calendar, get_time_value(dataset, time.begin)),
                   format_time_bound(grid.calendar, get_time_value(dataset, time.end - 1))});
  for (const DatasetVariable& variable : variables) {
    selection["variables"].push_back(variable.name);
  }
  return selection;
}

QueryRequest make_subset_query(const Dataset& dataset, std::span<const DatasetVariable> variables,
                               IndexRange time) {
  return {.query_text =
              format_digest_query(dataset.name, make_step_selection(dataset, variables, time)),
          .job_id = generate_job_id()};
}

/// Returns the stored variables from `first_index` on that one query can select.
std::span<const DatasetVariable> select_variable_batch(const SourceSeries& series,
                                                       std::size_t first_index) {
  return std::span(series.dataset.variables)
      .subspan(first_index,
               std::min(kMaxVariableCount, series.stored_variable_count - first_index));
}

Status query_stored_values(const Connection& connection, const SourceSeries& series,
                           IndexRange time, DigestConsumer& consumer) {
  for (std::size_t index = 0; index < series.stored_variable_count; index += kMaxVariableCount) {
    const auto variables = select_variable_batch(series, index);
    consumer.expect_variables(variables);
    QueryRequest request = make_subset_query(series.dataset, variables, time);
    NEARCUT_RETURN_IF_ERROR(stream_query(connection, request, consumer, [] { return false; }));
  }
  return {};
}

/// Returns, for each digest in `body`, whether the stored step has it.
Result<std::vector<bool>> request_comparison(const Connection& connection,
                                             const std::string& dataset_name, const Json& body) {
  const std::string text = format_json(body);
  const HttpRequest request{
      .method = "POST",
      .url = fmt::format("/v1/datasets/{}/compare-steps", encode_url_component(dataset_name)),
      .body = as_byte_span(text)};
  return retry_during_failover([&]() -> Result<std::vector<bool>> {
    NEARCUT_ASSIGN_OR_RETURN(const HttpResponse response,
                             send_during_failover(connection, request));
    NEARCUT_ASSIGN_OR_RETURN(const Json document, parse_json_response(response));
    if (document.contains("is_equal")) {
      return document["is_equal"].get<std::vector<bool>>();
    }
    NEARCUT_ASSIGN_OR_RETURN(const QueryFailure failure, parse_failure(response.body));
    return tl::make_unexpected(failure.error);
  });
}

/// Lets a gateway compare `source_digests`. Sets each of `stored_digests` to that of the source if
/// the steps are equal, and otherwise to its complement.
Status compare_on_gateway(const Connection& connection, const SourceSeries& series, IndexRange time,
                          StepDigests& source_digests, StepDigests& stored_digests) {
  const Grid& grid = series.dataset.grid;
  const std::int64_t max_digest_count = std::min(
      kMaxComparedDigestCount,
      kMaxValueCountPerRequest / (grid.level->size() * grid.lat->size() * grid.lon->size()));
  for (std::size_t first_index = 0; first_index < series.stored_variable_count;
       first_index += kMaxVariableCount) {
    const auto variables = select_variable_batch(series, first_index);
    const auto step_count = std::max<std::int64_t>(max_digest_count / std::ssize(variables), 1);
    for (std::int64_t begin = time.begin; begin < time.end; begin += step_count) {
      const IndexRange steps{begin, std::min(begin + step_count, time.end)};
      const auto get_digest = [&](StepDigests& digests, std::int64_t index) -> auto& {
        return digests.get_digest(first_index + index / steps.size(), begin + index % steps.size());
      };
      const std::int64_t digest_count = std::ssize(variables) * steps.size();
      Json body = make_step_selection(series.dataset, variables, steps);
      for (std::int64_t index = 0; index < digest_count; ++index) {
        body["digests"].push_back(static_cast<std::int64_t>(get_digest(source_digests, index)));
      }
      NEARCUT_ASSIGN_OR_RETURN(const std::vector<bool> is_equal,
                               request_comparison(connection, series.dataset.name, body));
      for (std::int64_t index = 0; index < digest_count; ++index) {
        const std::uint64_t digest = get_digest(source_digests, index);
        get_digest(stored_digests, index) = is_equal.at(index) ? digest : ~digest;
      }
    }
  }
  return {};
}

}  // namespace

Result<std::vector<StepDifference>> compare_overlapping_steps(const Connection& connection,
                                                              const SourceSeries& series,
                                                              IndexRange time,
                                                              const IngestResourcePlan& plan) {
  const Dataset& dataset = series.dataset;
  const Grid& grid = dataset.grid;
  StepDigests stored_digests(dataset.variables.size(), time, grid.lat->size(), grid.lon->size());
  DigestConsumer consumer(series, time, stored_digests);
  const Status query_status = query_stored_values(connection, series, time, consumer);
  if (!query_status && query_status.error().code != ErrorCode::permission_denied) {
    return tl::make_unexpected(query_status.error());
  }

  StepDigests source_digests(dataset.variables.size(), time, grid.lat->size(), grid.lon->size());
  ChunkWorkers workers(
      series, plan,
      [&](const ChunkTask& task, const SegmentPosition&, const Region& region, ByteSpan values) {
        source_digests.add_cells(
            task.variable_index, dataset.variables[task.variable_index].stored_type,
            {.packing = task.source_variable ? task.source_variable->metadata.packings.front()
                                             : make_absent_packing(),
             .is_integer = query_status ? consumer.is_integer_variable(task.variable_index)
                                        : dataset.variables[task.variable_index].is_flag},
            region, values);
        return Status();
      });
  NEARCUT_RETURN_IF_ERROR(
      workers.process_chunks({time, [](const SegmentPosition&) { return true; }}));
  if (!query_status) {
    NEARCUT_RETURN_IF_ERROR(
        compare_on_gateway(connection, series, time, source_digests, stored_digests));
  }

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
