#include "job/job_services.h"

#include "executor/message_types.h"
#include "executor/node_scheduler.h"
#include "executor/query.pb.h"
#include "job/job_records.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kNodeBytesPerHistoryByte = 512;

void send_to_other_gateways(NodeContext& context, MessageType type, const std::string& header) {
  for (const NodeId& node_id : list_node_ids(context.membership, NodeRole::compute)) {
    if (node_id != context.self.id) {
      context.transport.send(node_id, {type, header});
    }
  }
}

JobLease decode_lease(const query_wire::JobLease& message) {
  return {{message.user_name(), message.job_id()}, message.plan_digest()};
}

}  // namespace

JobServices::JobServices(NodeContext& context, PlanService& plans, NodeScheduler& scheduler)
    : context(context),
      plans(plans),
      scheduler(scheduler),
      memory_checker(context),
      small_admission(context, /*is_small=*/true),
      large_admission(context, /*is_small=*/false),
      jobs(context.config.memory_bytes / kNodeBytesPerHistoryByte) {
  context.transport.set_handler(kSupersedeJob, [this](const IncomingMessage& message) {
    if (const auto selector = parse_header<query_wire::JobSelector>(message)) {
      jobs.supersede_job({selector->user_name(), selector->job_id()},
                         selector->has_partition_index()
                             ? std::optional(selector->partition_index())
                             : std::nullopt);
    }
  });
  context.transport.set_handler(kCompleteJob, [this](const IncomingMessage& message) {
    if (const auto selector = parse_header<query_wire::JobSelector>(message)) {
      jobs.complete_job({selector->user_name(), selector->job_id()});
    }
  });
  context.transport.set_handler(kRenewLease, [this](const IncomingMessage& message) {
    auto report = parse_header<query_wire::JobLease>(message);
    if (const auto lease = report.map(decode_lease);
        lease && partition_slots.renew_lease(*lease, message.sender, Clock::now())) {
      report->set_is_client_bound(partition_slots.is_client_bound(*lease));
      this->context.transport.send(message.sender,
                                   {kReportPartitions, report->SerializeAsString()});
    }
  });
  context.transport.set_handler(kReportPartitions, [this](const IncomingMessage& message) {
    if (const auto report = parse_header<query_wire::JobLease>(message)) {
      partition_slots.record_activity(decode_lease(*report), report->is_client_bound(),
                                      Clock::now());
    }
  });
  serve_job_records(*this);
}

void JobServices::cancel_job(const JobKey& key) {
  if (jobs.cancel_job(key)) {
    scheduler.broadcast_discard(key);
  }
}

void JobServices::supersede_job(const JobKey& key, std::optional<std::int64_t> partition_index) {
  query_wire::JobSelector selector;
  selector.set_user_name(key.user_name);
  selector.set_job_id(key.job_id);
  if (partition_index) {
    selector.set_partition_index(*partition_index);
  }
  send_to_other_gateways(context, kSupersedeJob, selector.SerializeAsString());
}

void JobServices::complete_job(const JobKey& key) {
  jobs.complete_job(key);
  send_to_other_gateways(context, kCompleteJob, encode_job_selector(key));
}

void JobServices::renew_lease(const JobLease& lease) {
  if (partition_slots.renew_lease(lease, /*slot_gateway_id=*/"", Clock::now())) {
    partition_slots.record_activity(lease, partition_slots.is_client_bound(lease), Clock::now());
  }
  query_wire::JobLease message;
  message.set_user_name(lease.key.user_name);
  message.set_job_id(lease.key.job_id);
  message.set_plan_digest(lease.plan_digest);
  send_to_other_gateways(context, kRenewLease, message.SerializeAsString());
}

std::int64_t JobServices::count_spare_slots() const {
  // The scheduler's pools cover as many jobs as a gateway would run if it were the only one.
  const AdmissionCapacity sole = compute_large_query_capacity(context.config, /*gateway_count=*/1);
  return std::max(sole.slot_count - large_admission.get_load().capacity.slot_count,
                  sole.backfill_slot_count);
}

}  // namespace nearcut
