#include "executor/job_retention.h"

#include "executor/message_types.h"
#include "executor/query.pb.h"

namespace nearcut {
namespace {

/// A job's work survives the loss of two kRetainJob messages in a row.
constexpr int kRetentionsPerOrphanTimeout = 4;

}  // namespace

std::string encode_job_selector(const JobKey& key) {
  query_wire::JobSelector selector;
  selector.set_user_name(key.user_name);
  selector.set_job_id(key.job_id);
  return selector.SerializeAsString();
}

std::function<bool(const JobIdentity&)> decode_job_selector(const IncomingMessage& message) {
  return [selector = parse_header<query_wire::JobSelector>(message)](const JobIdentity& job) {
    return selector && job.user == selector->user_name() && job.group_id == selector->job_id();
  };
}

JobRetention::JobRetention(NodeContext& context, SchedulerLoop& scheduler) : context_(context) {
  context.transport.set_handler(kRetainJob, [&scheduler](const IncomingMessage& message) {
    scheduler.post_input([is_selected = decode_job_selector(message)](Scheduler& node) {
      node.retain_jobs(is_selected);
    });
  });
}

void JobRetention::retain_job(const JobKey& key) {
  context_.loop.post([this, header = encode_job_selector(key)] {
    const auto now = std::chrono::steady_clock::now();
    const auto interval = SchedulerOptions().orphan_timeout / kRetentionsPerOrphanTimeout;
    std::erase_if(send_times_, [&](const auto& entry) { return now - entry.second >= interval; });
    if (!send_times_.emplace(header, now).second) {
      return;
    }
    const auto members = context_.membership.get_members();
    for (const Member& member : *members) {
      context_.transport.send(member.id, {kRetainJob, header});
    }
  });
}

}  // namespace nearcut
