#include "job/job_services.h"

#include "executor/message_types.h"
#include "executor/node_scheduler.h"
#include "executor/query.pb.h"

namespace nearcut {
namespace {

constexpr std::size_t kNodeBytesPerHistoryByte = 256;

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
      jobs.supersede_job({selector->user_name(), selector->job_id()});
    }
  });
}

void JobServices::cancel_job(const JobKey& key) {
  if (jobs.cancel_job(key)) {
    scheduler.broadcast_discard(key.user_name, key.job_id);
  }
}

void JobServices::supersede_job(const JobKey& key) {
  for (const NodeId& node_id : list_node_ids(context.membership, NodeRole::compute)) {
    if (node_id != context.self.id) {
      context.transport.send(node_id,
                             {kSupersedeJob, encode_job_selector(key.user_name, key.job_id)});
    }
  }
}

}  // namespace nearcut
