#include "job/job_runner.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/log.h"
#include "catalog/records/detached_jobs.h"
#include "catalog/records/users.h"
#include "executor/capacity.h"
#include "executor/exceptions.h"
#include "executor/node_scheduler.h"
#include "executor/unreadable_segments.h"
#include "job/broadcast_runner.h"
#include "job/client_wait_meter.h"
#include "job/job_coordination.h"
#include "job/job_records.h"
#include "job/partitioning.h"
#include "job/pixel_counting.h"
#include "job/plan_description.h"
#include "job/query_reports.h"
#include "job/request_planner.h"
#include "plan/inputs/planned_input.h"
#include "plan/swath/pixel_chain.h"
#include "result/compressed_buffer.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxReportedTextBytes = 4 * kKibibyte;
constexpr std::size_t kJobIdBytes = 8;
/// A cursor up to this size counts as part of its connection's memory, and so does an error.
constexpr std::size_t kMaxUnreservedBytes = 16 * kKibibyte;
/// A shorter job is repeated if its last frames are lost, which bounds the jobs that nodes keep.
constexpr std::chrono::seconds kMinRetainedRunTime{1};
/// A partition's request can overtake its job's first lease.
constexpr std::chrono::seconds kLeaseArrivalTimeout{1};
constexpr std::chrono::milliseconds kLeasePollInterval{2};
/// A partitioned job is client-bound if no gateway has reported a working partition for this long.
constexpr std::chrono::seconds kPartitionWorkTimeout = 2 * kLeaseRenewalInterval;
constexpr std::size_t kMaxMergedConnectionCount = 200;

/// Covers the copies of `cursor` in the request, the coordinator and the sink.
std::size_t estimate_cursor_memory_bytes(const Cursor& cursor) {
  return 80 * cursor.complete_segments.size() +
         320 * (cursor.partial_segments.size() + cursor.pinned_versions.size());
}

JobState get_final_state(const QueryFailure& failure) {
  switch (failure.error.code) {
    case ErrorCode::cancelled:
      return JobState::cancelled;
    case ErrorCode::unavailable:
      return JobState::disconnected;
    case ErrorCode::resource_exhausted:
      return JobState::refused;
    default:
      return JobState::failed;
  }
}

/// Takes one job through JobState::planning, queued and running to a final state.
class JobRunner {
 public:
  JobRunner(JobServices& services, JobClient& client, QueryRequest request, ResultSink& sink)
      : services_(services),
        client_(client),
        request_(std::move(request)),
        sink_(sink),
        report_{
            .key = {client.get_user().name,
                    request_.job_id.empty() ? generate_random_hex(kJobIdBytes) : request_.job_id},
            .partition_index = request_.partition_index,
            .user_id = get_user_id(services.context.catalog, client.get_user().name),
            .submit_time = std::chrono::system_clock::now(),
            .query_text =
                request_.query_text.size() <= kMaxReportedTextBytes && !request_.partition_index
                    ? request_.query_text
                    : "",
            .is_continuation = request_.cursor.has_value()},
        handle_(services.jobs.add_job(report_, channel_)) {}

  QueryOutcome run_to_end() {
    while (report_.is_active()) {
      const Result<JobState> next_state = convert_exceptions([this] { return run_state(); });
      report_.state = next_state ? *next_state : record_error(next_state.error());
    }
    finish_job();
    return report_.state == JobState::completed
               ? QueryOutcome(std::move(report_.progress.statistics_text))
               : tl::make_unexpected(std::move(failure_));
  }

 private:
  /// Does the work of the current state, and returns the next one.
  Result<JobState> run_state() {
    switch (report_.state) {
      case JobState::planning:
        NEARCUT_RETURN_IF_ERROR(plan_job());
        return request_.partition_index ? acquire_partition_slot() : request_admission();
      case JobState::queued:
        return wait_for_slot().map([] { return JobState::running; });
      default:
        return execute_job().map([] { return JobState::completed; });
    }
  }

  void finish_job() {
    const bool is_complete = report_.state == JobState::completed;
    if (is_complete && !request_.partition_index) {
      services_.completed_selected_bytes += report_.selected_bytes;
    }
    if (coordinator_id_ != 0) {
      if (!is_complete) {
        statistics_ = services_.scheduler.get_job_statistics(coordinator_id_);
      }
      services_.scheduler.stop_job(coordinator_id_, select_stop_mode());
    } else if (failure_.retry_after_seconds) {
      retain_earlier_work();
    } else if ((report_.has_partitions && is_complete) ||
               (report_.state == JobState::cancelled &&
                (report_.has_partitions || (request_.cursor && report_.is_large)))) {
      services_.scheduler.broadcast_discard(report_.key);
    }
    record_usage(/*is_counted=*/is_complete && !request_.partition_index);
    admission_.reset();
    if (has_slot_ && request_.partition_index) {
      set_client_bound(false);
      services_.partition_slots.release_slot(lease_);
    }
    publish_report();
    // A cancellation may have arrived between the disconnection and its report.
    if (const Status interruption = channel_->check_interruption();
        report_.state == JobState::disconnected && !interruption &&
        interruption.error().code == ErrorCode::cancelled) {
      services_.cancel_job(report_.key);
    }
    log_info(
        "job_id={}{} user={} state={} dataset={} selected_bytes={} elapsed_seconds={:.3f}{}{}",
        report_.key.job_id,
        request_.partition_index ? fmt::format(" partition={}", *request_.partition_index) : "",
        report_.key.user_name, get_job_state_name(report_.state), report_.dataset_name,
        report_.selected_bytes, report_.elapsed_seconds, is_complete ? "" : ": ",
        report_.error_message);
  }

  /// Each connection of a job adds what it has read and delivered, and one counts the job itself.
  void record_usage(bool is_counted) {
    if (!is_counted && coordinator_id_ == 0 && input_statistics_.totals.copies_by_node_id.empty()) {
      return;
    }
    const JobStatistics statistics = get_statistics_with_inputs();
    UsageRow usage;
    usage.set_user(report_.key.user_name);
    usage.set_user_id(report_.user_id);
    usage.set_dataset(is_job_result_name(report_.dataset_name) ? "(job results)"
                                                               : report_.dataset_name);
    usage.set_query_count(is_counted ? 1 : 0);
    usage.set_selected_bytes(is_counted ? report_.selected_bytes : 0);
    usage.set_read_bytes(statistics.read_bytes);
    usage.set_delivered_bytes(client_.is_detached() ? 0 : result_bytes_);
    for (const auto& [node_id, copy] : statistics.copies_by_node_id) {
      usage.set_cpu_microseconds(usage.cpu_microseconds() + copy.cpu_nanoseconds / 1000);
    }
    services_.usage.add_usage(usage);
  }

  JobStatistics get_statistics_with_inputs() const {
    JobStatistics statistics = statistics_;
    add_resource_usage(input_statistics_.totals, statistics);
    return statistics;
  }

  Status plan_job() {
    // Listings and cancellations would look for the record of such a job.
    if (is_detached_job_id(report_.key.job_id) && !client_.is_detached()) {
      return make_error(ErrorCode::invalid_argument,
                        "job_id='{}' has the form that is reserved for detached jobs",
                        report_.key.job_id);
    }
    NEARCUT_RETURN_IF_ERROR(reserve_cursor_memory());
    NEARCUT_ASSIGN_OR_RETURN(
        planner_, RequestPlanner::create(services_.plans, client_, std::move(request_.query_text)));
    if (request_.partition_index) {
      // The lease proves that the job has passed the memory check.
      NEARCUT_ASSIGN_OR_RETURN(job_, create_plan());
    } else {
      NEARCUT_ASSIGN_OR_RETURN(
          CheckedJob checked, services_.memory_checker.create_checked_job(
                                  client_, [this] { return create_plan(); }, maintain_connection_));
      job_ = std::move(checked.job);
      NEARCUT_RETURN_IF_ERROR(check_memory_demands(checked.demands));
    }
    const QueryPlan& plan = job_->get_plan();
    NEARCUT_RETURN_IF_ERROR(
        sink_.accept_plan(plan, [channel = channel_] { return channel->check_interruption(); }));
    partitioned_cursor_ = create_partitioned_cursor(plan, request_);
    if (partitioned_cursor_ || request_.partition_index) {
      lease_ = {report_.key, compute_sha256(as_byte_span(plan.computation_id + plan.query_text))};
    }
    return {};
  }

  Status execute_job() {
    NEARCUT_RETURN_IF_ERROR(client_.release_memory());
    if (report_.is_large && (!partitioned_cursor_ || !job_->get_plan().inputs.empty())) {
      // Tells the client to tolerate the delays that coordinating the query causes.
      NEARCUT_RETURN_IF_ERROR(send_heartbeat());
    }
    NEARCUT_RETURN_IF_ERROR(obtain_input_tables());
    if (partitioned_cursor_) {
      return hold_slot_for_partitions();
    }
    start_coordinator();
    return deliver_result();
  }

  /// The gateway of a job's slot computes its broadcast inputs, once for all partitions.
  Status obtain_input_tables() {
    if (job_->get_plan().inputs.empty()) {
      return {};
    }
    if (request_.partition_index) {
      const NodeId gateway_id = services_.partition_slots.get_slot_gateway_id(lease_);
      return services_.plans.fetch_input_tables(
          *job_, gateway_id.empty() ? services_.context.self.id : gateway_id, maintain_connection_);
    }
    return BroadcastRunner(services_,
                           {report_.key, !report_.is_large, request_.cursor.has_value(),
                            !request_.job_id.empty(), maintain_connection_},
                           input_statistics_, failure_)
        .compute_tables(*job_);
  }

  /// Ends when the client reports that it has the whole result.
  Status hold_slot_for_partitions() {
    report_.has_partitions = true;
    run_start_time_ = Clock::now();
    NEARCUT_RETURN_IF_ERROR(send_heartbeat());
    NEARCUT_RETURN_IF_ERROR(sink_.accept_partitions(*partitioned_cursor_));
    NEARCUT_RETURN_IF_ERROR(wait_for_event());
    // The reports of the partitions leave the gateways' histories sooner than this one.
    for (const ClusterJob& job :
         collect_jobs(services_, report_.key, kMaxMergedConnectionCount).jobs) {
      merged_statistics_text_ = format_json(Json::parse(job.text).at("statistics"));
    }
    return {};
  }

  /// A partition runs only while its job has a slot, and the job keeps it only while partitions
  /// run.
  Status maintain_lease() {
    const Clock::time_point now = Clock::now();
    PartitionSlots& slots = services_.partition_slots;
    if (request_.partition_index && has_slot_ && !slots.has_lease(lease_, now)) {
      return make_lease_error();
    }
    if (!report_.has_partitions || now < lease_renewal_time_) {
      return {};
    }
    lease_renewal_time_ = now + kLeaseRenewalInterval;
    services_.renew_lease(lease_);
    const PartitionSlots::Activity activity = slots.get_activity(lease_);
    set_client_bound(activity.run_time - std::max(run_start_time_, activity.work_time) >=
                     kPartitionWorkTimeout);
    if (now - std::max(run_start_time_, activity.run_time) > kLeaseDuration) {
      return make_error(ErrorCode::unavailable, "no partition of job '{}' has run for {} s",
                        report_.key.job_id, kLeaseDuration.count());
    }
    return {};
  }

  /// A large job that waits for its client leaves its slot.
  void set_client_bound(bool is_client_bound) {
    const bool has_changed = std::exchange(is_client_bound_, is_client_bound) != is_client_bound;
    if (request_.partition_index && has_changed) {
      services_.partition_slots.add_client_bound_partitions(lease_, is_client_bound ? 1 : -1);
    } else if (admission_ && (has_changed || is_client_bound)) {
      // The gateway may have had no room at the previous call.
      admission_->set_client_bound(is_client_bound);
    }
  }

  tl::unexpected<Error> make_lease_error() const {
    return make_error(ErrorCode::unavailable,
                      "gateway '{}' knows no slot of job '{}' for this query",
                      services_.context.self.id, report_.key.job_id);
  }

  Result<JobState> acquire_partition_slot() {
    report_.is_large = has_sent_description_ = true;
    PartitionSlots& slots = services_.partition_slots;
    for (const auto deadline = Clock::now() + kLeaseArrivalTimeout;
         !slots.has_lease(lease_, Clock::now());) {
      NEARCUT_RETURN_IF_ERROR(channel_->wait_for_event(Clock::now() + kLeasePollInterval));
      NEARCUT_RETURN_IF_ERROR(maintain_connection_());
      if (Clock::now() >= deadline) {
        return make_lease_error();
      }
    }
    if (client_.is_connected()) {
      services_.supersede_job(report_.key, request_.partition_index);
    }
    has_slot_ = slots.try_acquire_slot(lease_, services_.count_spare_slots(),
                                       client_.get_user().is_unlimited);
    if (!has_slot_) {
      failure_.retry_after_seconds = 1;
      return make_error(ErrorCode::unavailable, "gateway '{}' has no free slot for a partition",
                        services_.context.self.id);
    }
    return job_->is_temporary ? JobState::queued : JobState::running;
  }

  /// Replaces the query by one that has the counts of its pixels.
  Status count_pixels() {
    NEARCUT_ASSIGN_OR_RETURN(const std::string text, planner_->read_query_text());
    auto counted =
        count_query_pixels(services_, client_, text, pinned_versions_, maintain_connection_);
    if (!counted) {
      failure_ = std::move(counted.error());
      return tl::make_unexpected(failure_.error);
    }
    pinned_versions_ = std::move(counted->pinned_versions);
    NEARCUT_ASSIGN_OR_RETURN(
        planner_, RequestPlanner::create(services_.plans, client_, std::move(counted->text)));
    return {};
  }

  PlanService::PlanResult create_plan() {
    PlanService::PlanResult planned = planner_->create_plan(pinned_versions_, maintain_connection_);
    if (!planned && is_uncounted_pixels_error(planned.error())) {
      NEARCUT_RETURN_IF_ERROR(count_pixels());
      planned = planner_->create_plan(pinned_versions_, maintain_connection_);
    }
    NEARCUT_ASSIGN_OR_RETURN(auto job, std::move(planned));
    report_.dataset_name = job->get_plan().sources.front().scan.dataset->name;
    report_.selected_bytes = sum_with_inputs(job->get_plan(), &QueryPlan::selected_bytes);
    if (request_.cursor) {
      report_.resumed_fraction =
          std::min(1.0, static_cast<double>(request_.cursor->get_complete_segment_count()) /
                            static_cast<double>(job->get_segment_count()));
    }
    return job;
  }

  StopMode select_stop_mode() const {
    // A detached job continues when its input is readable again.
    if (report_.state == JobState::disconnected ||
        (failure_.error.code == ErrorCode::unreadable_segments && client_.is_detached())) {
      return StopMode::keep_partials;
    }
    // Frames that the socket has accepted may still be lost, here or in a proxy.
    const bool may_resume =
        report_.state == JobState::completed && report_.is_large && !request_.job_id.empty();
    return may_resume && (statistics_.restored_partial_count > 0 ||
                          Clock::now() - run_start_time_ >= kMinRetainedRunTime)
               ? StopMode::keep_roots
               : StopMode::discard_partials;
  }

  /// Keeps the work of the job's earlier coordinators from expiring while it has none.
  void retain_earlier_work() {
    if (request_.cursor && !request_.job_id.empty()) {
      services_.scheduler.get_retention().retain_job(report_.key);
    }
  }

  Status reserve_cursor_memory() {
    const std::size_t byte_count =
        request_.cursor ? estimate_cursor_memory_bytes(*request_.cursor) : 0;
    if (byte_count <= kMaxUnreservedBytes) {
      return {};
    }
    MemoryBudget& budget = services_.context.memory.spool;
    NEARCUT_RETURN_IF_ERROR(check_memory_demand(
        {"spool", byte_count, budget.get_limit_bytes(), services_.context.self.id}));
    NEARCUT_ASSIGN_OR_RETURN(cursor_reservation_,
                             budget.reserve_bytes(byte_count).map_error([](Error error) {
                               return Error{ErrorCode::unavailable, std::move(error.message)};
                             }));
    return {};
  }

  Result<JobState> request_admission() {
    const bool is_small = is_small_query(job_->get_plan());
    admission_.emplace(is_small ? services_.small_admission : services_.large_admission,
                       client_.get_user(),
                       /*is_reconnect=*/request_.cursor && !client_.is_new_job(),
                       estimate_query_cost(job_->get_plan()),
                       [this](AdmissionState state) { channel_->push_event(state); });
    NEARCUT_ASSIGN_OR_RETURN(const JobEvent decision, wait_for_event());
    const AdmissionState state = std::get<AdmissionState>(decision);
    // A request that its client has abandoned must not interrupt a later one.
    if ((!is_small || partitioned_cursor_) &&
        (request_.cursor || state != AdmissionState::running) && !request_.job_id.empty() &&
        client_.is_connected()) {
      services_.supersede_job(report_.key, /*partition_index=*/std::nullopt);
    }
    if (state == AdmissionState::refused) {
      const AdmissionStatus status = admission_->get_status();
      failure_.retry_after_seconds = status.retry_after.count();
      // A query that was accepted before must keep trying, also at other gateways.
      return make_error(request_.cursor ? ErrorCode::unavailable : ErrorCode::resource_exhausted,
                        "the {} query was refused: {}; retry in {} s", is_small ? "small" : "large",
                        status.refusal_reason, status.retry_after.count());
    }
    report_.is_large = !is_small;
    NEARCUT_RETURN_IF_ERROR(send_description_once());
    has_slot_ = state == AdmissionState::running;
    return has_slot_ && !job_->is_temporary ? JobState::running : JobState::queued;
  }

  /// A waiting query holds no plan, so the length of the queue does not affect the plan pool.
  Status wait_for_slot() {
    const PinnedVersions pinned_versions = job_->get_plan().pinned_versions;
    const std::size_t plan_bytes = estimate_plan_memory_bytes(job_->get_plan());
    job_.reset();
    NEARCUT_RETURN_IF_ERROR(client_.release_memory());
    if (!has_slot_) {
      // A small query rarely waits until its next heartbeat.
      NEARCUT_RETURN_IF_ERROR(report_.is_large ? send_heartbeat() : Status());
      NEARCUT_RETURN_IF_ERROR(wait_for_event());
      if (!client_.is_connected()) {
        return make_error(ErrorCode::cancelled, "the client left while the query was queued");
      }
    }
    while (true) {
      queued_seconds_ = get_elapsed_seconds();
      NEARCUT_ASSIGN_OR_RETURN(
          job_, planner_->try_create_pooled_plan(pinned_versions, maintain_connection_));
      if (job_) {
        return send_description_once();
      }
      do {
        NEARCUT_RETURN_IF_ERROR(channel_->wait_for_event(next_heartbeat_time_));
        NEARCUT_RETURN_IF_ERROR(maintain_connection_());
      } while (!services_.plans.has_room_for_plan(plan_bytes, !report_.is_large));
    }
  }

  /// Sends nothing for a temporary job if memory is not free, because its plan holds a part of the
  /// pool for which it would wait.
  Status send_description_once() {
    if (has_sent_description_) {
      return {};
    }
    const QueryPlan& plan = job_->get_plan();
    const std::size_t byte_count = estimate_description_memory_bytes(plan);
    if (!job_->is_temporary) {
      NEARCUT_RETURN_IF_ERROR(client_.reserve_memory(byte_count, maintain_connection_));
    } else if (!planner_->try_reserve_memory(byte_count + estimate_plan_memory_bytes(plan))) {
      return {};
    }
    has_sent_description_ = true;
    return send_description();
  }

  Status send_description() {
    NEARCUT_ASSIGN_OR_RETURN(ResultDescription description,
                             describe_plan_result(job_->get_plan(), report_.key.job_id));
    return sink_.accept_description(std::move(description));
  }

  void start_coordinator() {
    JobRequest request =
        make_job_request(services_, report_.key, request_.partition_index, !report_.is_large, job_);
    request.is_resumed = request_.cursor.has_value();
    request.can_reconnect = !request_.job_id.empty();
    if (request_.cursor) {
      // The sink verifies the delivered part of a segment, so it needs all of the segment's frames.
      request.find_first_missing_frame =
          [cursor = *request_.cursor, index = request_.partition_index](std::int64_t segment_id) {
            const bool is_selected = !index || cursor.partitions->has_segment(*index, segment_id);
            return is_selected && !cursor.is_segment_complete(segment_id)
                       ? std::optional<std::int64_t>(0)
                       : std::nullopt;
          };
    }
    if (request_.partition_index) {
      request.is_missing_in_other_partition =
          [cursor = *request_.cursor, index = *request_.partition_index](std::int64_t segment_id) {
            return !cursor.partitions->has_segment(index, segment_id) &&
                   !cursor.is_segment_complete(segment_id);
          };
    }
    request.select_compression = sink_.make_compression_selector();
    coordinator_id_ = request.coordinator_id;
    run_start_time_ = Clock::now();
    placement_check_.emplace(services_.context.catalog);
    services_.scheduler.start_job(std::move(request), channel_);
    publish_report();
  }

  Status deliver_result() {
    while (true) {
      NEARCUT_ASSIGN_OR_RETURN(JobEvent event, wait_for_event());
      if (auto* outcome = std::get_if<JobOutcome>(&event)) {
        statistics_ = std::move(outcome->statistics);
        return check_job_outcome(services_, job_->get_plan(), *placement_check_, *outcome,
                                 failure_);
      }
      Block& frame = std::get<Block>(event);
      const Clock::time_point wait_start_time = Clock::now();
      NEARCUT_RETURN_IF_ERROR(sink_.accept_frame(frame.get_bytes()));
      client_wait_meter_.add_wait(wait_start_time, Clock::now());
      result_bytes_ += get_frame_value_bytes(frame.get_bytes());
      services_.delivered_bytes += frame.size();
      frame = {};
      services_.scheduler.release_result_frame(coordinator_id_);
    }
  }

  /// Sends heartbeats while it waits.
  Result<JobEvent> wait_for_event() {
    while (true) {
      if (Clock::now() >= next_heartbeat_time_) {
        NEARCUT_RETURN_IF_ERROR(send_heartbeat());
      }
      NEARCUT_ASSIGN_OR_RETURN(auto event, channel_->wait_for_event(next_heartbeat_time_));
      if (event) {
        return *std::move(event);
      }
    }
  }

  Status send_heartbeat() {
    if (coordinator_id_ != 0) {
      statistics_ = services_.scheduler.get_job_statistics(coordinator_id_);
      const Clock::time_point now = Clock::now();
      client_wait_meter_.add_wait(now, now);
      set_client_bound(client_wait_meter_.is_client_bound() && !client_.is_detached());
    } else if (!report_.has_partitions) {
      retain_earlier_work();
    }
    NEARCUT_RETURN_IF_ERROR(maintain_lease());
    publish_report();
    next_heartbeat_time_ = Clock::now() + kResultHeartbeatInterval;
    return sink_.accept_progress(report_.progress);
  }

  void publish_report() {
    report_.elapsed_seconds = get_elapsed_seconds();
    const JobStatistics statistics = get_statistics_with_inputs();
    report_.progress = {.queue_position = admission_ ? admission_->get_status().queue_position : 0,
                        .read_bytes = statistics.read_bytes,
                        .network_bytes = statistics.network_bytes,
                        .should_move = admission_ && admission_->should_move()};
    if (coordinator_id_ != 0 || report_.has_partitions) {
      update_completed_fraction();
      report_.has_merged_statistics = !merged_statistics_text_.empty();
      report_.progress.statistics_text =
          format_job_statistics(job_->get_plan(), statistics,
                                {report_.key.job_id, result_bytes_, report_.elapsed_seconds,
                                 queued_seconds_, input_statistics_.cached_bytes});
    }
    JobReport report = report_;
    if (report.has_merged_statistics) {
      report.progress.statistics_text = merged_statistics_text_;
    }
    services_.jobs.update_job(handle_, std::move(report));
  }

  void update_completed_fraction() {
    const std::int64_t segment_count = job_->get_segment_count();
    const IndexRange ranks = request_.partition_index
                                 ? request_.cursor->partitions->get_ranks(*request_.partition_index)
                                 : IndexRange{0, segment_count};
    const auto selected_count = static_cast<double>(ranks.size());
    report_.selected_fraction = selected_count / static_cast<double>(segment_count);
    const auto resumed_count = static_cast<double>(
        request_.cursor ? request_.cursor->get_complete_segment_count(ranks) : 0);
    const double scanned_fraction = static_cast<double>(statistics_.completed_input_bytes) /
                                    job_->get_chain_profile().input_bytes /
                                    report_.selected_fraction;
    report_.progress.completed_fraction =
        report_.state == JobState::completed
            ? 1
            : std::min(1.0, resumed_count / selected_count + scanned_fraction);
  }

  /// Returns the final state.
  JobState record_error(const Error& error) {
    const Status interruption = channel_->check_interruption();
    failure_.error = interruption ? error : interruption.error();
    // Clients do not reconnect after `cancelled`, so it must not report a lost connection.
    if (interruption && error.code == ErrorCode::cancelled) {
      failure_.error.code = ErrorCode::unavailable;
    }
    // An error can quote a large query, and stays in memory until the client has read it.
    failure_.error.message = failure_.error.message.substr(0, kMaxUnreservedBytes);
    report_.error_message = failure_.error.message.substr(0, kMaxReportedTextBytes);
    return get_final_state(failure_);
  }

  double get_elapsed_seconds() const {
    return std::chrono::duration<double>(Clock::now() - start_time_).count();
  }

  JobServices& services_;
  JobClient& client_;
  /// Its text moves to `planner_`.
  QueryRequest request_;
  ResultSink& sink_;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point next_heartbeat_time_ = start_time_ + kResultHeartbeatInterval;
  const std::shared_ptr<JobChannel> channel_ = std::make_shared<JobChannel>();
  JobReport report_;
  const JobRegistry::Handle handle_;

  /// Is called during every wait outside wait_for_event().
  const InterruptionCheck maintain_connection_ = [this] {
    return channel_->check_interruption().and_then(
        [this] { return Clock::now() >= next_heartbeat_time_ ? send_heartbeat() : Status(); });
  };
  Reservation cursor_reservation_;
  std::optional<RequestPlanner> planner_;
  PinnedVersions pinned_versions_ =
      request_.cursor ? request_.cursor->pinned_versions : PinnedVersions();
  std::shared_ptr<const PreparedJob> job_;
  bool has_sent_description_ = false;
  std::optional<AdmissionService::Registration> admission_;
  bool has_slot_ = false;
  ClientWaitMeter client_wait_meter_{start_time_};
  bool is_client_bound_ = false;
  /// Is set if the job is divided, and this request is not for a partition.
  std::optional<Cursor> partitioned_cursor_;
  JobLease lease_;
  Clock::time_point lease_renewal_time_;
  std::string merged_statistics_text_;
  /// 0 until the job runs.
  CoordinatorId coordinator_id_ = 0;
  Clock::time_point run_start_time_;
  std::optional<PlacementCheck> placement_check_;
  JobStatistics statistics_;
  BroadcastRunner::Statistics input_statistics_;
  std::uint64_t result_bytes_ = 0;
  double queued_seconds_ = 0;
  QueryFailure failure_;
};

}  // namespace

QueryOutcome run_job(JobServices& services, JobClient& client, QueryRequest request,
                     ResultSink& sink) {
  return JobRunner(services, client, std::move(request), sink).run_to_end();
}

}  // namespace nearcut
