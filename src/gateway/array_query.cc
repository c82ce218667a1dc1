#include "gateway/array_query.h"

#include <thread>

#include "disk/disk_usage.h"
#include "gateway/dataset_arrays.h"
#include "gateway/file_response.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kRetryTimeout{60};
constexpr std::chrono::milliseconds kFirstRetryDelay{20};
constexpr std::chrono::milliseconds kMaxRetryDelay{640};

class SpoolingSink final : public ResultSink {
 public:
  SpoolingSink(const ArrayQuery& query, const HttpExchange& exchange, SpooledArray& array)
      : query_(query), exchange_(exchange), array_(array) {
    array_.frame_offsets = {0};
  }

  Status accept_plan(const QueryPlan& plan,
                     std::function<Status()> /*check_interruption*/) override {
    return check_planned_dataset(plan, query_.dataset_uuid);
  }

  Status accept_description(ResultDescription description) override {
    if (description.variables.size() != 1 ||
        description.get_result_bytes() > query_.max_result_bytes) {
      return make_error(ErrorCode::internal,
                        "the query {} gives {} variables of {} bytes; expected 1 of at most {}",
                        query_.text, description.variables.size(), description.get_result_bytes(),
                        query_.max_result_bytes);
    }
    NEARCUT_RETURN_IF_ERROR(query_.accept_description(description));
    description.variables.front().attributes.clear();
    array_.description = {.axes = std::move(description.axes),
                          .variables = std::move(description.variables)};
    return {};
  }

  Status accept_progress(const QueryProgress& /*progress*/) override {
    return check_client_connection(exchange_);
  }

  Status accept_frame(ByteSpan frame) override {
    NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(frame));
    NEARCUT_RETURN_IF_ERROR(check_result_buffer(buffer, array_.description));
    NEARCUT_RETURN_IF_ERROR(array_.file.write_at(array_.frame_offsets.back(), frame));
    array_.frame_offsets.push_back(array_.frame_offsets.back() + frame.size());
    value_bytes_ += buffer.values.size();
    return {};
  }

  [[nodiscard]] Status check_completeness() const {
    if (value_bytes_ != array_.description.get_result_bytes()) {
      return make_error(ErrorCode::internal, "the job delivered {} of {} result bytes",
                        value_bytes_, array_.description.get_result_bytes());
    }
    return {};
  }

 private:
  const ArrayQuery& query_;
  const HttpExchange& exchange_;
  SpooledArray& array_;
  std::uint64_t value_bytes_ = 0;
};

}  // namespace

Status SpooledArray::visit_buffers(
    const std::function<void(const ResultBufferView&)>& visitor) const {
  for (std::size_t index = 1; index < frame_offsets.size(); ++index) {
    const Block frame(frame_offsets[index] - frame_offsets[index - 1]);
    NEARCUT_RETURN_IF_ERROR(file.read_at(frame_offsets[index - 1], frame.get_bytes()));
    NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(frame.get_bytes()));
    visitor(buffer);
  }
  return {};
}

Result<SpooledArray> run_array_query(Gateway& gateway, HttpExchange& exchange,
                                     ResponseFileBudget& disk_budget, const ArrayQuery& query) {
  Result<DiskReservation> reservation =
      disk_budget.try_reserve_bytes(query.max_result_bytes, exchange.get_user());
  if (!reservation) {
    NEARCUT_ASSIGN_OR_RETURN(reservation,
                             disk_budget.wait_for_bytes(query.max_result_bytes, exchange));
  }
  NEARCUT_ASSIGN_OR_RETURN(
      File file, choose_temporary_directory(gateway.context.disks).and_then(create_unlinked_file));
  SpooledArray array{*std::move(reservation), std::move(file)};
  const auto deadline = std::chrono::steady_clock::now() + kRetryTimeout;
  for (auto delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    SpoolingSink sink(query, exchange, array);
    const QueryOutcome outcome = run_query(gateway, exchange, {query.text}, sink);
    if (outcome) {
      NEARCUT_RETURN_IF_ERROR(sink.check_completeness());
      return array;
    }
    const QueryFailure& failure = outcome.error();
    const bool is_temporary =
        failure.retry_after_seconds || failure.error.code == ErrorCode::unavailable;
    if (!is_temporary || !exchange.is_client_connected() ||
        std::chrono::steady_clock::now() >= deadline) {
      return tl::make_unexpected(failure.error);
    }
    NEARCUT_RETURN_IF_ERROR(exchange.release_memory());
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace nearcut
