#include "client/ingest/ingest_session.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "base/hash.h"
#include "base/thread.h"
#include "catalog/records/dataset_codec.h"
#include "catalog/records/upload_format.h"
#include "catalog/replication/write_log.h"
#include "client/catalog_write.h"
#include "client/ingest/shard_uploader.h"
#include "client/retry.h"

namespace nearcut {
namespace {

/// A gateway may wait for etcd and for unreachable storage nodes before it answers.
constexpr std::chrono::seconds kGatewayStallTimeout{60};
constexpr std::chrono::seconds kMinHealthyJobDuration{15};

HttpRequest make_binary_request(HttpRequest request) {
  request.content_type = kBinaryContentType;
  request.stall_timeout = kGatewayStallTimeout;
  return request;
}

template <typename Message>
Result<Message> parse_message(const HttpResponse& response) {
  Message message;
  if (!message.ParseFromString(response.body)) {
    return make_error(ErrorCode::data_loss, "the gateway's response is not a {}",
                      message.GetTypeName());
  }
  return message;
}

template <typename Message>
Result<Message> request_message(const Connection& connection, const HttpRequest& request) {
  return send_during_failover(connection, make_binary_request(request))
      .and_then(parse_message<Message>);
}

Result<IngestState> send_begin_request(const CatalogWrite& write,
                                       const BeginIngestRequest& request) {
  const std::string body = request.SerializeAsString();
  return write
      .send_request(
          make_binary_request({.method = "POST", .url = "/v1/ingests", .body = as_byte_span(body)}))
      .and_then(parse_message<IngestState>);
}

BeginIngestRequest encode_request(const IngestRequest& request) {
  BeginIngestRequest encoded;
  encoded.set_dataset(serialize_dataset(request.dataset));
  encoded.set_fingerprint(compute_sha256(as_byte_span(request.fingerprint)));
  encoded.set_may_discard_data(request.may_discard_data);
  encoded.set_is_change(request.is_change);
  encoded.set_removed_time_begin(request.removed_steps.begin);
  encoded.set_removed_time_end(request.removed_steps.end);
  encoded.set_has_all_variables(request.has_all_variables);
  encoded.set_replica_count(request.replica_count);
  for (const IndexRange steps : request.discarded_steps) {
    encoded.add_removed_step_edges(steps.begin);
    encoded.add_removed_step_edges(steps.end);
  }
  if (request.synthetic_seed) {
    encoded.set_synthetic_seed(*request.synthetic_seed);
  }
  return encoded;
}

TimeExtent describe_upload_extent(const IngestRequest& request) {
  TimeExtent extent{{0, get_step_count(request.dataset)}, "unassigned"};
  const std::vector<bool>& is_kept = request.is_variable_kept;
  if (std::ranges::count(is_kept, true) > 0) {
    for (std::size_t index = 0; index < is_kept.size(); ++index) {
      const DataType type = request.dataset.variables[index].stored_type;
      extent.stored_types.push_back(is_kept[index] ? std::nullopt : std::optional(type));
    }
  }
  return extent;
}

class HttpIngestSession final : public IngestSession {
 public:
  HttpIngestSession(Connection connection, IngestRequest request)
      : connection_(std::move(connection)), request_(std::move(request)) {}

  Status open_attempt() {
    Dataset& dataset = request_.dataset;
    if (!request_.is_change) {
      dataset.uuid = "unassigned";
      dataset.version = 0;
    }
    dataset.extents = {describe_upload_extent(request_)};
    NEARCUT_ASSIGN_OR_RETURN(const CatalogWrite write, retry_during_failover([this] {
                               return CatalogWrite::begin(connection_, Role::ingest);
                             }));
    BeginIngestRequest encoded = encode_request(request_);
    if (!request_.is_change || request_.may_discard_data) {
      encoded.set_is_dry_run(true);
      NEARCUT_RETURN_IF_ERROR(send_begin_request(write, encoded));
      NEARCUT_RETURN_IF_ERROR(request_.confirm_replacement());
      encoded.clear_is_dry_run();
    }
    NEARCUT_ASSIGN_OR_RETURN(const IngestState state, send_begin_request(write, encoded));
    dataset.uuid = state.uuid();
    dataset.version = state.version();
    dataset.extents.back().generation = state.generation();
    dataset.extents.back().time =
        shift_range({0, dataset.grid.time->size()}, state.upload_time_begin());
    dataset.omitted_step_count = state.upload_time_begin();
    path_ = "/v1/ingests/" + encode_url_component(state.generation());
    is_joined_ = state.is_joined();
    NEARCUT_RETURN_IF_ERROR(uploader_.update_placement(state));
    renewal_thread_ = std::jthread(std::bind_front(&HttpIngestSession::renew_attempt, this),
                                   std::chrono::seconds(state.renewal_interval_seconds()));
    return {};
  }

  const Dataset& get_dataset() const override { return request_.dataset; }

  std::int64_t get_replica_count() override { return uploader_.get_replica_count(); }

  Result<std::set<SegmentPosition>> list_durable_segments(IndexRange segment_times) override {
    const Dataset& dataset = request_.dataset;
    const IndexRange extent = dataset.extents.back().time;
    const IndexRange times = intersect_ranges(segment_times, get_segment_times(dataset, {extent}));
    std::set<SegmentPosition> positions;
    for (std::int64_t time = times.begin; is_joined_ && time < times.end; ++time) {
      const std::int64_t time_index =
          std::max(time * dataset.layout.segment_shape.time, extent.begin);
      NEARCUT_ASSIGN_OR_RETURN(const SegmentList list, fetch_segment_list(time_index));
      for (const std::int64_t segment_id : list.segment_ids()) {
        positions.insert(get_segment_position(dataset, segment_id));
      }
    }
    return positions;
  }

  Status upload_shard(const SegmentPosition& position, const ShardInput& shard) override {
    return uploader_.upload_shard(position, shard);
  }

  Result<std::string> report_part(std::int64_t part_index, std::int64_t part_count,
                                  bool is_finished) override {
    NEARCUT_RETURN_IF_ERROR(uploader_.flush_batches());
    const std::string url =
        fmt::format("{}/parts/{}/{}?finished={}", path_, part_index, part_count, is_finished);
    const auto response =
        send_during_failover(connection_, make_binary_request({.method = "PUT", .url = url}));
    // Another part may have committed the attempt, which commit() finds out.
    if (!response && response.error().code == ErrorCode::failed_precondition) {
      return "";
    }
    NEARCUT_RETURN_IF_ERROR(response);
    return response->body;
  }

  Status synthesize_shards(const JobProgressHandler& on_progress) override {
    NEARCUT_RETURN_IF_ERROR(await_job(path_ + "/syntheses/" + generate_random_hex(8), on_progress));
    return {};
  }

  Result<IngestOutcome> commit(const JobProgressHandler& on_progress) override {
    NEARCUT_RETURN_IF_ERROR(uploader_.flush_batches());
    const std::string url = fmt::format("{}/commits/{}?dataset={}", path_, generate_random_hex(8),
                                        encode_url_component(request_.dataset.name));
    NEARCUT_ASSIGN_OR_RETURN(const CommitProgress progress, await_job(url, on_progress));
    return IngestOutcome{progress.committed_version(),
                         divide_rounding_up(progress.missing_replica_count(), get_replica_count())};
  }

 private:
  Result<SegmentList> fetch_segment_list(std::int64_t time_index) {
    HttpRequest request =
        make_binary_request({.url = fmt::format("{}/segments/{}", path_, time_index)});
    request.headers.emplace(kSkippedNodesHeader, skipped_node_ids_);
    NEARCUT_ASSIGN_OR_RETURN(const HttpResponse response,
                             send_during_failover(connection_, request));
    if (const auto header = response.headers.find(kSkippedNodesHeader);
        header != response.headers.end()) {
      skipped_node_ids_ = header->second;
    }
    return parse_message<SegmentList>(response);
  }

  Result<CommitProgress> await_job(const std::string& url, const JobProgressHandler& on_progress) {
    Result<CommitProgress> progress;
    do {
      progress = retry_during_failover([&] { return poll_job(url, on_progress); });
    } while (progress && progress->is_running());
    return progress;
  }

  /// Polls until the job ends, fails or has run for kMinHealthyJobDuration. A job that restarts
  /// after each failure is briefly running too, which must not reset the failover timeout.
  Result<CommitProgress> poll_job(const std::string& url, const JobProgressHandler& on_progress) {
    const auto end_time = std::chrono::steady_clock::now() + kMinHealthyJobDuration;
    while (true) {
      NEARCUT_ASSIGN_OR_RETURN(const HttpResponse response, send_poll(url));
      auto progress = parse_message<CommitProgress>(response);
      if (!progress || !progress->is_running() || std::chrono::steady_clock::now() >= end_time) {
        return progress;
      }
      on_progress(progress->written_replica_count());
    }
  }

  /// Each poll has a new write token, which its retries share. A poll that arrives after this
  /// client has ended therefore cannot undo a later write.
  Result<HttpResponse> send_poll(const std::string& url) {
    if (!poll_write_) {
      NEARCUT_ASSIGN_OR_RETURN(poll_write_, CatalogWrite::begin(connection_, Role::ingest));
    }
    HttpRequest request = make_binary_request({.method = "PUT", .url = url});
    request.headers.emplace(kWriteTokenHeader, poll_write_->get_token());
    NEARCUT_ASSIGN_OR_RETURN(HttpResponse response, connection_.send_to_gateway(request));
    NEARCUT_RETURN_IF_ERROR(check_retryable_response(response));
    poll_write_.reset();
    return response;
  }

  /// A failed renewal is not reported: if the attempt expires, the next upload or the commit fails.
  void renew_attempt(const std::stop_token& stop_token, std::chrono::seconds interval) {
    const HttpRequest request{.method = "POST", .url = path_ + "/renewal", .is_cancelled = [&] {
                                return stop_token.stop_requested();
                              }};
    while (sleep_unless_stopped(stop_token, interval)) {
      if (const auto state = request_message<IngestState>(connection_, request)) {
        std::ignore = uploader_.update_placement(*state);
      }
    }
  }

  const Connection connection_;
  IngestRequest request_;
  ShardUploader uploader_{connection_, request_.dataset};
  std::string path_;
  std::optional<CatalogWrite> poll_write_;
  std::string skipped_node_ids_ = ",";
  bool is_joined_ = false;
  std::jthread renewal_thread_;
};

Result<Dataset> fetch_metadata(const Connection& connection, const std::string& name,
                               std::string_view query) {
  const std::string url =
      fmt::format("/v1/datasets/{}/metadata?{}", encode_url_component(name), query);
  NEARCUT_ASSIGN_OR_RETURN(const HttpResponse response,
                           send_during_failover(connection, make_binary_request({.url = url})));
  return parse_dataset(response.body);
}

}  // namespace

Result<Dataset> fetch_dataset_suffix(const Connection& connection, const std::string& name) {
  return fetch_metadata(connection, name, "suffix=true");
}

Result<Dataset> fetch_dataset(const Connection& connection, const std::string& name,
                              std::int64_t version) {
  return fetch_metadata(connection, name, fmt::format("version={}", version));
}

Result<Json> fetch_version_listing(const Connection& connection, const std::string& name) {
  const HttpRequest request{.url = "/v1/datasets/" + encode_url_component(name) + "/versions"};
  return send_during_failover(connection, request).and_then(parse_json_response);
}

Result<bool> commit_empty_change(const Connection& connection, const std::string& name,
                                 std::int64_t version) {
  const std::string url =
      fmt::format("/v1/empty-ingests/{}/{}", encode_url_component(name), version);
  const auto response =
      send_during_failover(connection, make_binary_request({.method = "POST", .url = url}));
  if (!response && response.error().code != ErrorCode::failed_precondition) {
    return tl::make_unexpected(response.error());
  }
  return response.has_value();
}

Result<std::unique_ptr<IngestSession>> IngestSession::begin(const Connection& connection,
                                                            IngestRequest request) {
  auto session = std::make_unique<HttpIngestSession>(connection, std::move(request));
  NEARCUT_RETURN_IF_ERROR(session->open_attempt());
  return session;
}

}  // namespace nearcut
