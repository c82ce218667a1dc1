#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "client/connection.h"
#include "client/query/reconnect_policy.h"
#include "result/stream_decoder.h"

namespace nearcut {

/// What the requests of one job share. The members that are not constant need `mutex`, which is
/// also held during the calls of `consumer`.
struct StreamContext {
  const Connection& connection;
  /// In the order in which they are tried.
  const std::vector<std::string> endpoints;
  const HttpHeaders headers;
  QueryRequest& request;
  ResultConsumer& consumer;
  std::shared_ptr<const ResultDescription> description;
  std::mutex mutex;
};

/// One request to one gateway.
class QueryTry final : private ResultConsumer {
 public:
  struct Options {
    std::size_t gateway_index = 0;
    std::chrono::milliseconds stall_timeout{};
    std::optional<std::int64_t> partition_index;
    /// Whether a queued query follows QueryProgress::should_move.
    bool may_move = false;
    /// If true, a full queue is no error.
    bool was_accepted = false;
    /// Is polled without the mutex.
    std::function<bool()> is_cancelled;

    // These are called with the mutex.
    std::function<Status(const QueryProgress&)> on_progress;
    std::function<Status()> on_partitions = [] { return Status(); };
    /// Is given the size of a buffer's values and of its frame, and the time for which the
    /// receiving thread has been busy or blocked since the previous buffer.
    std::function<void(std::uint64_t, std::uint64_t, std::chrono::nanoseconds)> on_buffer =
        [](auto...) {};
  };

  /// Requires the mutex of `context`.
  QueryTry(StreamContext& context, Options options);

  /// Must be called once, without the mutex.
  [[nodiscard]] Result<ResultManifest> send_request();

  /// Returns nothing if the error of send_request() is final.
  [[nodiscard]] std::optional<RequestFailure> get_retryable_failure() const {
    return is_retryable_ ? std::optional(outcome_) : std::nullopt;
  }
  [[nodiscard]] bool is_moving() const { return options_.may_move && should_move_; }
  /// Returns the last statistics that the gateway has sent, or an empty text.
  [[nodiscard]] const std::string& get_statistics_text() const { return statistics_text_; }
  [[nodiscard]] std::uint64_t get_transferred_bytes() const {
    return decoder_.get_transferred_bytes();
  }

 private:
  using Clock = std::chrono::steady_clock;

  Status accept_description(const ResultDescription& description) override;
  Status accept_progress(const QueryProgress& progress) override;
  Status accept_partitions() override { return record_consumer_status(options_.on_partitions()); }
  [[nodiscard]] std::uint64_t get_file_offset(const ResultBufferView& buffer) const override {
    return context_.consumer.get_file_offset(buffer);
  }
  Status accept_buffer(const ResultBufferView& buffer, Block frame) override;
  Status accept_compressed_buffer(const CompressedBufferView& buffer, Block frame) override;

  [[nodiscard]] Status decode_bytes(ByteSpan bytes);
  [[nodiscard]] Status record_consumer_status(Status status);
  void record_buffer(std::uint64_t value_bytes, std::uint64_t frame_bytes);
  [[nodiscard]] tl::unexpected<Error> classify_server_failure(const QueryFailure& failure);
  [[nodiscard]] tl::unexpected<Error> classify_transfer_error(
      const Error& error, std::chrono::milliseconds stall_timeout);
  [[nodiscard]] std::chrono::milliseconds get_elapsed_time() const {
    return std::chrono::ceil<std::chrono::milliseconds>(Clock::now() - start_time_);
  }

  StreamContext& context_;
  const Options options_;
  const std::string body_;
  const Clock::time_point start_time_ = Clock::now();
  ResultStreamDecoder decoder_;
  std::string statistics_text_;
  /// The time in decode_bytes() that Options::on_buffer has not been given.
  std::chrono::nanoseconds decoding_duration_{};
  RequestFailure outcome_;
  bool should_move_ = false;
  bool has_consumer_failed_ = false;
  bool is_corrupt_ = false;
  /// A query with a progress frame is large or old, and a move would cost more than it saves.
  bool has_progress_ = false;
  bool is_stalled_ = false;
  bool is_retryable_ = false;
};

}  // namespace nearcut
