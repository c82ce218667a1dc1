#include "schedule/worker/checkpoint_loader.h"

#include <algorithm>
#include <ranges>

#include "schedule/checkpoint_archive.h"

namespace nearcut::schedule {
namespace {

constexpr std::size_t kMaxRunningLoadCount = 2;

}  // namespace

void CheckpointLoader::add_transfer(Transfer transfer) {
  const std::size_t memory_bytes =
      get_slot_bytes(*transfer.job->description, transfer.command.subtree().segment_id());
  loads_.push_back({std::move(transfer), memory_bytes});
}

void CheckpointLoader::cancel_transfers(const WorkerJob& job,
                                        std::optional<ExecutionId> execution_id) {
  for (Load& load : loads_) {
    if (load.transfer && load.transfer->job.get() == &job &&
        (!execution_id || load.transfer->command.execution_id() == execution_id)) {
      load.transfer.reset();
    }
  }
  std::erase_if(loads_, [](const Load& load) { return !load.transfer && load.work_id == 0; });
}

void CheckpointLoader::start_loads() {
  for (Load& load : std::views::take(loads_, kMaxRunningLoadCount)) {
    if (load.work_id != 0 || !load.transfer) {
      continue;
    }
    // Like a transfer, a load is brief, so it may use the memory of small queries.
    if (load.memory_bytes > work_pool_.get_available_bytes(/*is_small=*/true)) {
      return;
    }
    work_pool_.reserve_bytes(load.memory_bytes, /*is_small=*/false);
    load.work_id = ++context_.last_work_id;
    context_.host.find_checkpoint_archive()->load_checkpoint(
        load.work_id, *load.transfer->job->identity,
        decode_subtree(load.transfer->command.subtree()));
  }
}

std::optional<CheckpointLoader::Transfer> CheckpointLoader::finish_load(WorkId work_id) {
  const auto load = std::ranges::find(loads_, work_id, &Load::work_id);
  work_pool_.release_bytes(load->memory_bytes, /*is_small=*/false);
  std::optional<Transfer> transfer = std::move(load->transfer);
  loads_.erase(load);
  return transfer;
}

}  // namespace nearcut::schedule
