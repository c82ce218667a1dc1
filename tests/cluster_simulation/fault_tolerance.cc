#include "cluster_simulation/fault_tolerance.h"

#include <algorithm>
#include <span>

#include "cluster_simulation/dataset_client.h"
#include "cluster_simulation/os/network.h"
#include "cluster_simulation/report.h"

namespace nearcut::cluster_simulation {
namespace {

/// The other codes answer requests that are invalid in the resource's state.
constexpr ErrorCode kFaultErrorCodes[] = {
    ErrorCode::resource_exhausted,  ErrorCode::unavailable, ErrorCode::data_loss,
    ErrorCode::unreadable_segments, ErrorCode::cancelled,   ErrorCode::io_error};

}  // namespace

void FaultToleranceCheck::record_cluster_state() {
  FaultState& state = faults_.back();
  for (const Machine& machine : cluster_.machines) {
    for (const FileSystem* disk : machine.disks) {
      state.has_full_disk |= disk->get_fault() == DiskFault::full;
    }
  }
  const Machine& etcd = cluster_.machines.front();
  const auto& blocked_links = get_network_conditions().blocked_links;
  const auto is_cut_off = [&](const Machine* gateway) {
    return blocked_links.contains({gateway->host, etcd.host}) ||
           blocked_links.contains({etcd.host, gateway->host});
  };
  state.is_etcd_unavailable = cluster_.etcd.quorum_loss_count > 0 || !etcd.process->is_alive ||
                              etcd.process->pause_count > 0 ||
                              std::ranges::all_of(cluster_.gateways, is_cut_off);
}

FaultToleranceCheck::Operation FaultToleranceCheck::begin_operation(bool is_write) {
  return {is_write, ended_fault_count_, get_query_call_counts().ended_count};
}

void FaultToleranceCheck::end_operation(const Operation& operation, const std::string& name,
                                        const Status& status) {
  if (!status && !may_fail(operation, status.error())) {
    report_violation("unavailable during a single fault",
                     fmt::format("'{}' failed: {}", name, status.error().message));
  }
}

bool FaultToleranceCheck::may_fail(const Operation& operation, const Error& error) const {
  const ErrorCode code = error.code;
  // One code has several causes, and the state explains only one of them.
  const auto has_cause = [&](ErrorCode expected_code, std::string_view text) {
    return code == expected_code && error.message.find(text) != std::string::npos;
  };
  if (faults_.empty() || std::ranges::count(kFaultErrorCodes, code) == 0) {
    return true;
  }
  const std::int64_t overlapping_query_count =
      get_query_call_counts().begun_count - operation.ended_query_count;
  if (has_cause(ErrorCode::resource_exhausted, "queue is full") &&
      overlapping_query_count > cluster_.get_common_config().query_queue_length) {
    return true;
  }
  if (!operation.is_write) {
    return false;
  }
  const auto faults = std::span(faults_).subspan(operation.first_fault_index);
  // One fault can leave an uncommitted file with a single copy, which the next one removes.
  return (faults.size() > 1 && code == ErrorCode::data_loss) ||
         std::ranges::any_of(faults, [&](const FaultState& state) {
           return (state.has_full_disk &&
                   has_cause(ErrorCode::resource_exhausted, "No space left")) ||
                  (state.is_etcd_unavailable &&
                   has_cause(ErrorCode::unavailable, "the catalog (etcd) was unavailable"));
         });
}

}  // namespace nearcut::cluster_simulation
