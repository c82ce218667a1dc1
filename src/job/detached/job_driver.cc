#include "job/detached/job_driver.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/text.h"
#include "catalog/records/dataset_versions.h"
#include "catalog/records/placement_transactions.h"
#include "executor/exceptions.h"
#include "executor/message_types.h"
#include "executor/node_scheduler.h"
#include "ingest/cell_messages.h"
#include "ingest/ingest_attempt.h"
#include "job/detached/partition_dispatcher.h"
#include "job/detached/result_attempt.h"
#include "job/job_records.h"
#include "job/job_runner.h"
#include "job/request_planner.h"
#include "plan/work_regions.h"
#include "replica/data_messages.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

constexpr milliseconds kMinRetryDelay{100};
/// A try that only finds nodes absent costs a request per node, and any other may repeat a scan.
constexpr milliseconds kMaxListingRetryDelay{5000};
constexpr milliseconds kMaxRunRetryDelay{60000};
constexpr int kMinStalledTryCount = 3;
constexpr milliseconds kMinAssemblyPollInterval{10};
constexpr milliseconds kMaxAssemblyPollInterval{1000};
/// The commit then copies the shards that a slow replica is still assembling.
constexpr std::chrono::seconds kMaxReplicaAssemblyDelay{10};
/// A node whose cache still lacked the attempt would ask etcd.
constexpr milliseconds kAnnouncementDelay{150};
constexpr std::chrono::seconds kCheckInterval{1};
constexpr std::chrono::seconds kCommitRenewalInterval{10};
constexpr std::size_t kMaxRetainedQueryBytes = 64 * kKibibyte;
constexpr std::size_t kMaxMergedConnectionCount = 200;

/// The attempt is the job's own, so it outlasts these errors or can be opened again.
Error convert_attempt_error(Error error) {
  return {ErrorCode::unavailable, std::move(error.message)};
}

/// Sends frames to the storage nodes, or dispatches the job's partitions.
class OwnerSink final : public CellRouter {
 public:
  using CellRouter::CellRouter;

  Status accept_progress(const QueryProgress& progress) override {
    return observe_progress(progress).and_then(
        [&] { return CellRouter::accept_progress(progress); });
  }
  Status accept_partitions(const Cursor& cursor) override {
    start_partitions(cursor);
    return {};
  }

  std::function<Status(const QueryProgress&)> observe_progress;
  std::function<void(const Cursor&)> start_partitions;
};

/// Returns whether `positions` has a segment of `block`, a result of get_input_segments().
bool has_any_segment(const Dataset& dataset, const Region& block,
                     const std::vector<SegmentPosition>& positions) {
  const std::int64_t column_count =
      divide_rounding_up(dataset.grid.lon->size(), dataset.layout.segment_shape.lon);
  return std::ranges::any_of(positions, [&](const SegmentPosition& position) {
    return block.time.contains(position.time) && block.level_index == position.level &&
           block.lat.contains(position.lat) &&
           wrap_index(position.lon - block.lon.begin, column_count) < block.lon.size();
  });
}

}  // namespace

class JobDriver::Try {
 public:
  Try(JobDriver& driver, User user, std::stop_token stop_token)
      : driver_(driver), user_(std::move(user)), stop_token_(std::move(stop_token)) {}

  [[nodiscard]] bool has_run() const { return has_run_; }

  /// Succeeds when the job has completed.
  Status finish_job() {
    NEARCUT_RETURN_IF_ERROR(prepare_attempt());
    if (progress_.count_segments(SegmentState::missing) > 0) {
      const Status status = run_missing_segments();
      // Also after a failure, to learn whether the try has stored anything.
      NEARCUT_RETURN_IF_ERROR(status || is_transient_error(status.error()) ? check_try() : status);
      update_progress();
      NEARCUT_RETURN_IF_ERROR(status);
    }
    NEARCUT_RETURN_IF_ERROR(wait_for_shards());
    return commit_result();
  }

 private:
  /// Calls JobDriver::check_job() at most once per kCheckInterval.
  Status check_try() {
    const bool is_stopped = stop_token_.stop_requested();
    if (is_stopped || Clock::now() >= check_time_) {
      NEARCUT_RETURN_IF_ERROR(driver_.check_job());
      check_time_ = Clock::now() + kCheckInterval;
    }
    if (is_stopped) {
      return make_error(ErrorCode::cancelled, "this gateway no longer runs the job");
    }
    return {};
  }

  /// The plan is held only during this call, like that of a queued query.
  Status prepare_attempt() {
    DetachedClient client(context_, user_);
    NEARCUT_ASSIGN_OR_RETURN(
        auto planner, RequestPlanner::create(context_.services.plans, client, driver_.query_text_));
    NEARCUT_ASSIGN_OR_RETURN(const auto prepared,
                             planner.create_plan(pinned_versions_, [this] { return check_try(); }));
    const QueryPlan& plan = prepared->get_plan();
    NEARCUT_RETURN_IF_ERROR(check_computation(plan, job_.computation_id()));
    tiling_ = plan.result_tiling;
    NEARCUT_ASSIGN_OR_RETURN(const bool is_new, open_attempt(plan));
    if (is_new) {
      progress_.segment_states.assign(tiling_.get_tile_count(), SegmentState::missing);
      announcement_time_ = Clock::now() + kAnnouncementDelay;
    } else {
      update_progress();
      block_unreadable_segments(plan);
    }
    return {};
  }

  /// Returns false if the attempt existed. That needs no write to etcd.
  Result<bool> open_attempt(const QueryPlan& plan) {
    const auto snapshot = catalog_.get_snapshot();
    for (const auto& [key, ingest] : snapshot->ingests) {
      if (ingest.job_id() == job_.job_id() && load_attempt(ingest.extent().generation())) {
        return false;
      }
    }
    NEARCUT_ASSIGN_OR_RETURN(
        BeginIngestRequest request,
        make_attempt_request(context_.data.get_version_resolver(), plan, job_));
    const Result<IngestState> state = context_.data.get_ingest_opener().open_attempt(
        std::move(request), user_, {.write_id = generate_record_id()}, job_.job_id());
    NEARCUT_RETURN_IF_ERROR(state);
    NEARCUT_RETURN_IF_ERROR(load_attempt(state->generation()).map_error(convert_attempt_error));
    return !state->is_joined();
  }

  Status load_attempt(const std::string& generation) {
    NEARCUT_ASSIGN_OR_RETURN(
        const IngestAttempt attempt,
        load_ingest_attempt(catalog_, context_.data.get_version_resolver(), generation));
    target_.emplace(attempt);
    return {};
  }

  [[nodiscard]] std::string format_listing_request() const {
    WriteCellsRequest request;
    request.set_generation(target_->get_extent().generation);
    return request.SerializeAsString();
  }

  /// Makes the storage nodes load the attempt's metadata before their first frames wait for it.
  void announce_attempt() const {
    for (const NodeId& node_id : list_replica_nodes(*catalog_.get_snapshot()->placement)) {
      context_.node.rpc.call(node_id, {kListCells, format_listing_request()}, kWriteRequestTimeout,
                             [](const Result<IncomingMessage>&) {});
    }
  }

  void update_progress() {
    const auto map = catalog_.get_snapshot()->placement;
    std::set<NodeId> holder_ids;
    for (const PlacementGroup& group : map->groups) {
      std::ranges::move(group.get_holders(), std::inserter(holder_ids, holder_ids.end()));
    }
    const std::vector<NodeId> node_ids(holder_ids.begin(), holder_ids.end());
    const auto responses = context_.node.rpc.call_all_and_wait(
        node_ids, kListCells, format_listing_request(), kWriteRequestTimeout);
    std::map<NodeId, CellListing> listings;
    for (std::size_t index = 0; index < node_ids.size(); ++index) {
      if (CellListing listing;
          responses[index] &&
          listing.ParseFromArray(responses[index]->payload.data(),
                                 static_cast<int>(responses[index]->payload.size()))) {
        listings[node_ids[index]] = std::move(listing);
        context_.routes.record_recovery(node_ids[index]);
      } else {
        context_.routes.record_failure(node_ids[index]);
      }
    }
    progress_ = compute_stored_progress(*target_, tiling_, *map, listings);
    answered_node_ids_.clear();
    for (const auto& [node_id, listing] : listings) {
      answered_node_ids_.insert(node_id);
    }
    const std::int64_t stored_count = progress_.count_segments(SegmentState::stored);
    if (std::exchange(driver_.stored_segment_count_, stored_count) < stored_count) {
      driver_.stalled_try_count_ = 0;
    }
    driver_.update_report(
        [&](OwnedJobReport& report) { report.set_completed_fraction(get_share(stored_count)); });
  }

  /// Leaves out the result segments that read an input segment which was unreadable, and none of
  /// whose holders answers. Any other unreadable segment is tried again.
  void block_unreadable_segments(const QueryPlan& plan) {
    if (!driver_.unreadable_input_) {
      return;
    }
    const Dataset& dataset = *plan.sources.front().scan.dataset;
    const auto map = catalog_.get_snapshot()->placement;
    std::vector<SegmentPosition> positions;
    for (const IndexRange ids : driver_.unreadable_input_->unreadable_segments) {
      for (std::int64_t id = ids.begin; id < ids.end; ++id) {
        const SegmentPosition position = get_segment_position(dataset, id);
        const std::vector<NodeId> holders = map->get_segment_holders(dataset, position);
        if (std::ranges::none_of(holders, [&](const NodeId& holder) {
              return answered_node_ids_.contains(holder);
            })) {
          positions.push_back(position);
          absent_input_node_ids_.insert(holders.begin(), holders.end());
        }
      }
    }
    for (std::int64_t index = 0; index < tiling_.get_tile_count() && !positions.empty(); ++index) {
      SegmentState& state = progress_.segment_states[index];
      if (state == SegmentState::missing &&
          has_any_segment(dataset, get_input_segments(plan, tiling_.get_tile(index)), positions)) {
        state = SegmentState::blocked;
      }
    }
  }

  Status run_missing_segments() {
    Cursor cursor{job_.computation_id(), pinned_versions_};
    std::vector<IndexRange>& skipped = cursor.complete_segments;
    for (std::int64_t index = 0; index < tiling_.get_tile_count(); ++index) {
      if (progress_.segment_states[index] != SegmentState::missing) {
        if (skipped.empty() || skipped.back().end < index) {
          skipped.push_back({index, index});
        }
        ++skipped.back().end;
      }
    }
    DetachedClient client(context_, user_, /*is_new_job=*/!driver_.has_run_ && skipped.empty());
    OwnerSink sink(context_.routes, *target_, user_.name, job_.computation_id());
    sink.observe_progress = std::bind_front(&Try::observe_progress, this);
    sink.start_partitions = std::bind_front(&Try::start_partitions, this);
    const QueryOutcome outcome = run_job(context_.services, client,
                                         {.query_text = driver_.query_text_,
                                          .job_id = job_.job_id(),
                                          .cursor = std::move(cursor),
                                          .connection_count = job_.connection_count()},
                                         sink);
    std::optional<QueryFailure> failure;
    if (dispatcher_) {
      dispatcher_->stop_partitions();
      failure = dispatcher_->get_failure();
    }
    const Status status = sink.flush_frames();
    if (!outcome && (!failure || !is_transient_error(outcome.error().error))) {
      failure = outcome.error();
    }
    is_refused_ = failure && failure->retry_after_seconds;
    has_run_ = !is_refused_;
    driver_.has_run_ |= has_run_;
    if (failure && !failure->unreadable_segments.empty()) {
      // The next try runs the segments that this failure does not affect.
      if (!std::exchange(driver_.unreadable_input_, failure)) {
        driver_.stalled_try_count_ = 0;
      }
    }
    return failure ? tl::make_unexpected(failure->error) : status;
  }

  void start_partitions(const Cursor& cursor) {
    RunPartitionRequest request;
    request.set_job_id(job_.job_id());
    request.set_user(job_.user());
    request.set_user_id(job_.user_id());
    request.set_generation(target_->get_extent().generation);
    dispatcher_ = std::make_shared<PartitionDispatcher>(context_, std::move(request),
                                                        driver_.query_text_, cursor);
    std::ignore = dispatcher_->dispatch_partitions();
  }

  Status observe_progress(const QueryProgress& progress) {
    if (dispatcher_) {
      NEARCUT_RETURN_IF_ERROR(dispatcher_->dispatch_partitions());
    }
    if (announcement_time_ && Clock::now() >= *announcement_time_) {
      announcement_time_.reset();
      announce_attempt();
    }
    if (!blocked_share_) {
      blocked_share_ = get_share(progress_.count_segments(SegmentState::blocked));
    }
    const double fraction =
        dispatcher_ ? dispatcher_->get_completed_fraction() : progress.completed_fraction;
    driver_.update_report([&](OwnedJobReport& report) {
      report.set_state(progress.queue_position > 0 ? "queued" : "running");
      report.set_queue_position(progress.queue_position);
      report.set_completed_fraction(
          std::max(report.completed_fraction(), fraction - *blocked_share_));
    });
    return check_try();
  }

  Status wait_for_shards() {
    std::optional<Clock::time_point> deadline;
    for (milliseconds interval = kMinAssemblyPollInterval; progress_.is_assembling;
         interval = std::min(interval * 3 / 2, kMaxAssemblyPollInterval)) {
      if (progress_.unwritten_shard_count == 0) {
        deadline = deadline.value_or(Clock::now() + kMaxReplicaAssemblyDelay);
      }
      if (progress_.count_segments(SegmentState::missing) > 0 ||
          (deadline && Clock::now() >= *deadline)) {
        break;
      }
      sleep_unless_stopped(stop_token_, interval);
      NEARCUT_RETURN_IF_ERROR(check_try());
      update_progress();
    }
    return progress_.unwritten_shard_count == 0 ? Status{} : make_waiting_error();
  }

  [[nodiscard]] Status make_waiting_error() const {
    const auto join_ids = [](const std::set<NodeId>& ids) {
      return join_names({ids.begin(), ids.end()});
    };
    if (!absent_input_node_ids_.empty()) {
      return make_error(ErrorCode::unreadable_segments, "storage nodes {} do not answer: {}",
                        join_ids(absent_input_node_ids_), driver_.unreadable_input_->error.message);
    }
    if (!progress_.awaited_node_ids.empty()) {
      return make_error(ErrorCode::unavailable,
                        "storage nodes {}, which store a part of the result, do not answer",
                        join_ids(progress_.awaited_node_ids));
    }
    if (!progress_.error_message.empty()) {
      return make_error(ErrorCode::unavailable, "{}", progress_.error_message);
    }
    return make_error(ErrorCode::unavailable, "{} shards of the result are not written yet",
                      progress_.unwritten_shard_count);
  }

  Status commit_result() {
    driver_.update_report([](OwnedJobReport& report) { report.set_state("running"); });
    FinishedJobRecord record = driver_.make_finished_record();
    // A revocation, purge or cancellation that precedes the commit prevents it.
    const auto end_job = [&](const DataSnapshot& snapshot, Transaction& transaction) -> Status {
      NEARCUT_RETURN_IF_ERROR(driver_.check_job());
      record.set_end_time(get_job_time());
      add_job_ending(snapshot, record, transaction);
      return {};
    };
    const std::string& generation = target_->get_extent().generation;
    const CommitRequest request{generation, generate_record_id(), job_.output_name(), user_, {},
                                end_job};
    for (Clock::time_point renewal_time = Clock::now() + kCheckInterval;;) {
      NEARCUT_ASSIGN_OR_RETURN(
          const CommitProgress progress,
          context_.data.get_ingest_committer().advance_commit(request).map_error(
              convert_attempt_error));
      if (progress.committed_version() > 0) {
        return {};
      }
      if (!progress.is_running()) {
        return make_error(ErrorCode::unavailable, "{} replicas of the result's shards are lost",
                          progress.missing_replica_count());
      }
      NEARCUT_RETURN_IF_ERROR(check_try());
      // Keeps the nodes that a long commit writes around from being readmitted meanwhile.
      if (Clock::now() >= renewal_time) {
        std::ignore = context_.data.get_ingest_opener().renew_attempt(generation, user_);
        renewal_time = Clock::now() + kCommitRenewalInterval;
      }
    }
  }

  [[nodiscard]] double get_share(std::int64_t segment_count) const {
    return static_cast<double>(segment_count) / static_cast<double>(tiling_.get_tile_count());
  }

  friend class JobDriver;

  JobDriver& driver_;
  DetachedContext& context_ = driver_.context_;
  DataCatalog& catalog_ = context_.data.get_catalog();
  const ActiveJobRecord& job_ = driver_.job_;
  const PinnedVersions pinned_versions_{job_.pinned_versions().begin(),
                                        job_.pinned_versions().end()};
  const User user_;
  const std::stop_token stop_token_;
  Clock::time_point check_time_;
  std::optional<Clock::time_point> announcement_time_;
  Tiling tiling_;
  std::optional<ResultTarget> target_;
  StoredProgress progress_;
  std::optional<double> blocked_share_;
  std::set<NodeId> answered_node_ids_;
  std::set<NodeId> absent_input_node_ids_;
  std::shared_ptr<PartitionDispatcher> dispatcher_;
  bool has_run_ = false;
  /// True if the admission queue had no room.
  bool is_refused_ = false;
};

JobDriver::JobDriver(DetachedContext& context, ActiveJobRecord job)
    : context_(context), job_(std::move(job)) {
  report_.set_job_id(job_.job_id());
  report_.set_gateway_id(context.node.self.id);
  report_.set_state("queued");
}

milliseconds JobDriver::run_try(const std::stop_token& stop_token) {
  ++stalled_try_count_;
  std::optional<Try> current_try;
  Status status = convert_exceptions([&]() -> Status {
    NEARCUT_ASSIGN_OR_RETURN(User user, check_job());
    NEARCUT_RETURN_IF_ERROR(load_query());
    return current_try.emplace(*this, std::move(user), stop_token).finish_job();
  });
  if (!status && !is_transient_error(status.error())) {
    // The planner and the readers see a purge or a revocation too, but describe it less clearly.
    const Result<User> user = check_job();
    const Error error = user ? status.error() : user.error();
    status = end_job(context_.data.get_catalog(), make_finished_record(), error);
    if (status) {
      log_info("job_id={} user={} has ended: {}", job_.job_id(), job_.user(), error.message);
      cancel_partitions();
    }
  }
  if (query_text_.size() > kMaxRetainedQueryBytes) {
    std::string().swap(query_text_);
  }
  if (status) {
    if (has_run_) {
      context_.services.scheduler.broadcast_discard({job_.user(), job_.job_id()});
    }
    return kMaxListingRetryDelay;
  }
  const bool is_refused = current_try && current_try->is_refused_;
  update_report([&](OwnedJobReport& report) {
    report.set_state(is_refused ? "queued" : "waiting");
    report.set_waiting_reason(status.error().message.substr(0, kMaxKeptQueryBytes));
  });
  const milliseconds max_delay =
      current_try && current_try->has_run() ? kMaxRunRetryDelay : kMaxListingRetryDelay;
  return std::min(kMinRetryDelay * ((1 << std::min(stalled_try_count_.load(), 16)) - 1), max_delay);
}

OwnedJobReport JobDriver::get_report() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

bool JobDriver::is_stalled() const {
  const std::lock_guard lock(mutex_);
  return report_.state() == "waiting" && stalled_try_count_ >= kMinStalledTryCount;
}

void JobDriver::cancel_partitions() const {
  std::ignore = context_.node.rpc.call_all_and_wait(
      list_node_ids(context_.node.membership, NodeRole::compute), kCancelJob,
      encode_job_selector({job_.user(), job_.job_id()}), kGatewayTimeout);
}

Result<User> JobDriver::check_job() const {
  const auto snapshot = context_.data.get_catalog().get_snapshot();
  if (!find_active_job(*snapshot, job_.job_id())) {
    return make_error(ErrorCode::not_found, "the job is no longer active");
  }
  NEARCUT_ASSIGN_OR_RETURN(User user, context_.find_job_user(job_.user(), job_.user_id()));
  for (const auto& [name, version] : list_job_inputs(job_)) {
    NEARCUT_RETURN_IF_ERROR(context_.data.check_dataset_access(name, user));
    if (!find_readable_version(*snapshot, name, version)) {
      return make_error(ErrorCode::not_found,
                        "version {} of dataset '{}' was purged while the job ran", version, name);
    }
  }
  if (const DatasetRecord& output = snapshot->get_dataset(job_.output_name());
      output.last_version() != job_.output_last_version() ||
      output.abort_count() != job_.output_abort_count()) {
    return make_error(ErrorCode::failed_precondition,
                      "dataset '{}' was changed or deleted while the job ran; submit the job again",
                      job_.output_name());
  }
  NEARCUT_RETURN_IF_ERROR(
      check_ingest_permission(*snapshot, job_.output_name(), /*discards_data=*/true, user));
  return user;
}

Status JobDriver::load_query() {
  if (query_text_.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(query_text_, read_job_query(context_.node.etcd, job_));
  }
  return {};
}

FinishedJobRecord JobDriver::make_finished_record() const {
  FinishedJobRecord record;
  *record.mutable_job() = job_;
  if (query_text_.size() <= kMaxKeptQueryBytes) {
    record.set_query_text(query_text_);
  }
  for (const ClusterJob& job :
       collect_jobs(context_.services, {job_.user(), job_.job_id()}, kMaxMergedConnectionCount)
           .jobs) {
    Json statistics = Json::parse(job.text).at("statistics");
    if (statistics.is_object()) {
      // Its size would follow that of the cluster.
      statistics["copies"] = Json::array();
      record.set_statistics_text(format_json(statistics));
    }
  }
  return record;
}

void JobDriver::update_report(const std::function<void(OwnedJobReport&)>& update) {
  const std::lock_guard lock(mutex_);
  update(report_);
}

}  // namespace nearcut
