#include "node/query_service.h"

#include <nlohmann/json.hpp>

#include "gateway/routes.h"

namespace nearcut {
namespace {

struct SchedulerGauge {
  const char* name;
  const char* help;
  std::size_t SchedulerMetrics::* value;
};

constexpr auto kSchedulerGauges = std::to_array<SchedulerGauge>({
    {"work_bytes", "Memory reserved by running work.", &SchedulerMetrics::work_pool_used_bytes},
    {"combine_bytes", "Memory reserved for partials.", &SchedulerMetrics::combine_pool_used_bytes},
    {"checkpoint_bytes", "Memory reserved for checkpoints.",
     &SchedulerMetrics::checkpoint_pool_used_bytes},
    {"result_bytes", "Memory reserved for result frames.",
     &SchedulerMetrics::result_pool_used_bytes},
    {"coordinated_jobs", "Jobs that this node coordinates.",
     &SchedulerMetrics::coordinated_job_count},
    {"participating_jobs", "Jobs with state on this node.",
     &SchedulerMetrics::participating_job_count},
    {"queued_work", "Units of work that wait for a slot or memory.",
     &SchedulerMetrics::queued_work_count},
    {"running_work", "Units of work that have a thread.", &SchedulerMetrics::running_work_count},
    {"suspected_peers", "Nodes that do not answer this one.",
     &SchedulerMetrics::suspected_peer_count},
});

}  // namespace

QueryService::QueryService(NodeContext& context, DataService& data, FilterResolver resolve_filter)
    : context_(context),
      plans_(context, data, std::move(resolve_filter)),
      scheduler_(context, data, plans_) {
  add_worker_metrics();
  if (context.self.role == NodeRole::compute) {
    gateway_.emplace(context, plans_, scheduler_);
    add_query_routes(*gateway_);
    add_step_comparison_route(*gateway_);
    add_gateway_metrics();
  }
}

Status QueryService::start() {
  scheduler_.start_ticks();
  if (gateway_) {
    gateway_->small_admission.start_ticks();
    gateway_->large_admission.start_ticks();
    gateway_->client_links.start_ticks();
  }
  return {};
}

void QueryService::stop() {
  if (gateway_) {
    gateway_->jobs.stop_jobs();
    gateway_->small_admission.stop_ticks();
    gateway_->large_admission.stop_ticks();
    gateway_->client_links.stop_ticks();
  }
  plans_.join_threads();
  scheduler_.stop_work();
}

void QueryService::describe_status(Json& status) const {
  for (const Gauge& gauge : gauges_) {
    status["query"][gauge.name] = static_cast<std::int64_t>(gauge.read());
  }
}

void QueryService::add_gauge(const std::string& name, std::string help,
                             MetricsRegistry::Reader read) {
  context_.metrics.add_gauge("nearcut_query_" + name, std::move(help), read);
  gauges_.push_back({name, std::move(read)});
}

void QueryService::add_worker_metrics() {
  for (const SchedulerGauge& gauge : kSchedulerGauges) {
    add_gauge(gauge.name, gauge.help,
              [this, &gauge] { return scheduler_.get_metrics().*gauge.value; });
  }
  add_gauge("peak_buffered_bytes", "The peak memory of buffers, filter state, partials and frames.",
            [this] { return scheduler_.get_peak_block_bytes(); });
  add_gauge("plan_bytes", "Memory reserved for plans and their datasets' metadata.",
            [this] { return plans_.get_used_bytes(); });
}

void QueryService::add_admission_metrics(const std::string& size_class,
                                         const AdmissionService& admission) {
  add_gauge(size_class + "_slots", fmt::format("Slots for {} queries.", size_class),
            [&admission] { return admission.get_load().capacity.slot_count; });
  add_gauge(size_class + "_running", fmt::format("Running {} queries.", size_class),
            [&admission] { return admission.get_load().running_count; });
  add_gauge(size_class + "_queued", fmt::format("Queued {} queries.", size_class),
            [&admission] { return admission.get_load().queued_count; });
}

void QueryService::add_gateway_metrics() {
  add_admission_metrics("small", gateway_->small_admission);
  add_admission_metrics("large", gateway_->large_admission);
  add_gauge("large_client_bound", "Large queries that wait for their clients without a slot.",
            [this] { return gateway_->large_admission.get_load().client_bound_count; });
  add_gauge("link_bytes_per_second", "The measured rate from storage to compute nodes, or 0.",
            [this] { return scheduler_.get_metrics().link.bytes_per_second.value_or(0); });
  MetricsRegistry& metrics = context_.metrics;
  for (const JobState state : kFinalJobStates) {
    metrics.add_counter(
        "nearcut_query_jobs_total", "Connections of jobs, by final state.",
        [this, state] {
          return gateway_->jobs.get_finished_count(state) +
                 (state == JobState::refused ? gateway_->overload_refusal_count.load() : 0);
        },
        {{"state", std::string(get_job_state_name(state))}});
  }
  metrics.add_counter("nearcut_query_selected_bytes_total",
                      "Uncompressed bytes inside the boxes of completed queries.",
                      [this] { return gateway_->completed_selected_bytes.load(); });
  metrics.add_counter("nearcut_query_delivered_bytes_total", "Bytes of delivered result frames.",
                      [this] { return gateway_->delivered_bytes.load(); });
}

}  // namespace nearcut
