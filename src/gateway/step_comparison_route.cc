#include <nlohmann/json.hpp>

#include "gateway/routes.h"
#include "result/buffer_view.h"
#include "sources/series/step_digests.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxBodyBytes = 256 * kKibibyte;

/// Compares the digests of a query's result with those of the request. It sends spaces until the
/// JSON response is complete, so that a long comparison does not time out.
class ComparisonSink final : public ResultSink {
 public:
  ComparisonSink(HttpExchange& exchange, std::vector<std::int64_t> expected_digests)
      : exchange_(exchange), expected_digests_(std::move(expected_digests)) {}

  Status accept_plan(const QueryPlan& /*plan*/,
                     std::function<Status()> check_interruption) override {
    exchange_.set_interruption_check(std::move(check_interruption));
    return {};
  }

  Status accept_description(ResultDescription description) override {
    step_count_ = description.axes[kTimeAxis].size();
    if (step_count_ * std::ssize(description.variables) != std::ssize(expected_digests_)) {
      return make_error(ErrorCode::invalid_argument,
                        "'digests' has {} elements, but step_count={} and variable_count={}",
                        expected_digests_.size(), step_count_, description.variables.size());
    }
    for (const ResultVariable& variable : description.variables) {
      variables_.emplace_back(variable.type,
                              ValueDecoding{.fill_value = variable.fill_value,
                                            .is_integer = !is_floating_point(variable.type)});
    }
    digests_.emplace(variables_.size(), IndexRange{0, step_count_},
                     description.axes[kLatAxis].size(), description.axes[kLonAxis].size());
    return {};
  }

  Status accept_progress(const QueryProgress& /*progress*/) override { return write_text(" "); }

  Status accept_frame(ByteSpan frame) override {
    NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(frame));
    const auto& [type, decoding] = variables_[buffer.header.variable_index];
    digests_->add_cells(buffer.header.variable_index, type, decoding, buffer.header.region,
                        buffer.values);
    return {};
  }

  Status send_outcome(const QueryOutcome& outcome) {
    if (!outcome) {
      return has_started_ ? write_text(format_failure(outcome.error()))
                          : send_failure(exchange_, outcome.error());
    }
    std::vector<bool> is_equal;
    for (std::int64_t index = 0; index < std::ssize(expected_digests_); ++index) {
      is_equal.push_back(digests_->get_digest(index / step_count_, index % step_count_) ==
                         static_cast<std::uint64_t>(expected_digests_[index]));
    }
    return write_text(format_json({{"is_equal", is_equal}}));
  }

 private:
  Status write_text(std::string_view text) {
    if (!std::exchange(has_started_, true)) {
      NEARCUT_RETURN_IF_ERROR(exchange_.begin_stream(kJsonContentType));
    }
    return exchange_.write_stream({as_byte_span(text)});
  }

  HttpExchange& exchange_;
  const std::vector<std::int64_t> expected_digests_;
  std::vector<std::pair<DataType, ValueDecoding>> variables_;
  std::int64_t step_count_ = 0;
  std::optional<StepDigests> digests_;
  bool has_started_ = false;
};

struct ComparisonRequest {
  std::string query_text;
  std::vector<std::int64_t> digests;
};

/// The request selects only whole steps, because the digest of a single cell could be guessed.
Result<ComparisonRequest> read_comparison_request(HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kMaxBodyBytes));
  JsonObjectReader reader(body, "the comparison request");
  std::ignore = reader.get_required<std::int64_t>("version");
  std::ignore = reader.get_required<std::vector<std::string>>("variables");
  std::ignore = reader.get_required<std::vector<std::string>>("time");
  auto digests = reader.get_required<std::vector<std::int64_t>>("digests");
  if (std::ssize(digests) > kMaxComparedDigestCount) {
    reader.record_error(fmt::format("'digests' has {} elements; the limit is {}", digests.size(),
                                    kMaxComparedDigestCount));
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  return ComparisonRequest{format_digest_query(exchange.get_path_parameter("dataset"), body),
                           std::move(digests)};
}

Status serve_comparison(Gateway& gateway, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(ComparisonRequest request, read_comparison_request(exchange));
  ComparisonSink sink(exchange, std::move(request.digests));
  return sink.send_outcome(
      run_query(gateway, exchange, {.query_text = std::move(request.query_text)}, sink));
}

}  // namespace

void add_step_comparison_route(Gateway& gateway) {
  gateway.context.http_server.add_route("POST", "/v1/datasets/{dataset}/compare-steps",
                                        Role::ingest,
                                        std::bind_front(serve_comparison, std::ref(gateway)));
}

}  // namespace nearcut
