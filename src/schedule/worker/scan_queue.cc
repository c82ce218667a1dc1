#include "schedule/worker/scan_queue.h"

#include <algorithm>
#include <ranges>

#include "base/mix_bits.h"

namespace nearcut::schedule {
namespace {

// journal/design/cooperative-scans.md explains these values.

constexpr std::int64_t kTileStepCount = 2048;
/// Covers the round trips to a coordinator and from there to a combiner.
constexpr int kAnswerTickCount = 2;
constexpr std::size_t kOfferedScansPerSlot = 2;
constexpr std::size_t kMaxDeferralsPerSlot = 4;
/// Jobs that arrive together get the same weights on all nodes, whichever came first.
constexpr std::chrono::duration<double> kInitialJobAge{1};
constexpr double kMinPreemptingScoreRatio = 4;
/// A job's share of its combiners is about this multiple of one pool (journal/design/job-order.md).
constexpr double kMaxPartialBytesOverPool = 2;
// journal/design/scan-prefetch.md explains these values.
constexpr std::size_t kRunningPrefetchesPerDisk = 2;
constexpr std::size_t kPrefetchedScansPerDisk = 32;
/// A prefetched scan precedes those of shorter jobs that arrive later, and no longer moves.
constexpr std::size_t kPrefetchedScatteredScansPerDisk = 4;
constexpr std::size_t kHighBacklogPercent = 75;
constexpr std::size_t kMaxCachedPrefetchCount = 8;

ScanKey get_tile_key(ScanKey key) {
  key.indices[0] -= key.indices[0] % kTileStepCount;
  return key;
}

std::size_t get_tile_bit(const ScanKey& tile_key) {
  const auto [time, level, lat, lon] = tile_key.indices;
  return mix_bits(mix_bits(mix_bits(mix_bits(0, time), level), lat), lon) %
         WorkerJob::kTileBitCount;
}

/// Returns true if the tile overlaps the job's box, and the job has had no task in it yet.
bool will_need_tile(const WorkerJob& job, const ScanKey& tile_key) {
  ScanBox box = job.get_profile().scan_box;
  box.first[0] -= box.first[0] % kTileStepCount;
  return box.contains_key(tile_key) && !job.visited_tiles[get_tile_bit(tile_key)];
}

/// Returns the size of the partials of all tasks, if `segment_id` is typical.
double estimate_partial_bytes(const JobDescription& job, std::int64_t segment_id) {
  return static_cast<double>(job.get_partial_memory_bytes(segment_id)) *
         static_cast<double>(job.get_task_count(segment_id) * job.get_segment_count());
}

/// The response ratio: short jobs finish early, and none waits forever.
double compute_score(const WorkerJob& job, Time now) {
  return (kInitialJobAge + now - job.group->start_time).count() / job.get_remaining_bytes();
}

bool may_start_scan(const WorkerExecution* member) { return member->get_job().may_start_scan; }

void charge_job(WorkerJob& job, double slot_count, Time now) {
  job.group->slots.add_slots(slot_count, now);
  job.user_usage->slots.add_slots(slot_count, now);
}

}  // namespace

bool ScanQueue::Scan::close_offer(const WorkerJob& job) {
  return std::erase_if(open_offers, [&](const Offer& offer) { return offer.job == &job; }) > 0;
}

void ScanQueue::add_execution(WorkerExecution& execution) {
  const std::optional<ScanKey>& key = execution.get_scan_key();
  if (!key) {
    return;
  }
  WorkerJob& job = execution.get_job();
  if (!job.has_scans) {
    job.has_large_partials =
        estimate_partial_bytes(*job.description, execution.get_work().task.segment_id) >
        kMaxPartialBytesOverPool * static_cast<double>(context_.options.combine_pool_bytes);
    add_job(job);
  }
  Tile& tile = find_or_add_tile(get_tile_key(*key));
  job.visited_tiles.set(get_tile_bit(get_tile_key(*key)));
  if (std::ranges::count(tile.jobs, &job) == 0) {
    tile.jobs.push_back(&job);
  }
  Scan& scan = tile.scans_by_time[key->indices[0]];
  scan.key = *key;
  scan.members.push_back(&execution);
  job.joins_scans_late &= !scan.close_offer(job);
  if (execution.get_placement_rank() > scan.placement_rank) {
    scan.placement_rank = execution.get_placement_rank();
    if (scan.placement_rank >= kMinMovedRank) {
      moved_keys_.insert(*key);
    }
  }
}

void ScanQueue::remove_execution(const WorkerExecution& execution) {
  const std::optional<ScanKey>& key = execution.get_scan_key();
  if (!key) {
    return;
  }
  auto& scans = tiles_.at(get_tile_key(*key)).scans_by_time;
  Scan& scan = scans.at(key->indices[0]);
  std::erase(scan.members, &execution);
  if (!scan.members.empty()) {
    return;
  }
  for (const Offer& offer : scan.open_offers) {
    encode_scan_key(*key, *offer.job->add_event(Urgency::deferrable).mutable_withdrawn_scan());
  }
  prefetched_count_ -= scan.is_prefetched ? 1 : 0;
  loaded_count_ -= scan.is_loaded ? 1 : 0;
  prefetched_bytes_ -= scan.loaded_bytes;
  scans.erase(key->indices[0]);
  if (scans.empty()) {
    tiles_.erase(get_tile_key(*key));
  }
}

void ScanQueue::decline_offer(const ScanKey& key, const WorkerJob& job) {
  if (Scan* scan = find_scan(key)) {
    scan->close_offer(job);
  }
}

void ScanQueue::remove_job(WorkerJob& job) {
  if (!std::exchange(job.has_scans, false)) {
    return;
  }
  --job.group->scanning_job_count;
  std::erase(jobs_, &job);
  std::erase(new_jobs_, &job);
  ineligible_jobs_.erase(&job);
  for (auto& [key, prefetch] : running_prefetches_) {
    charge_job(job, -prefetch.slot_charge * static_cast<double>(std::erase(prefetch.jobs, &job)),
               context_.now);
  }
  for (auto& [tile_key, tile] : tiles_) {
    std::erase(tile.jobs, &job);
    for (auto& [time_index, scan] : tile.scans_by_time) {
      scan.close_offer(job);
    }
  }
}

void ScanQueue::send_due_offers() {
  for (const ScanKey& key : std::exchange(moved_keys_, {})) {
    if (Scan* scan = find_scan(key)) {
      offer_scan(*scan, jobs_);
    }
  }
  if (new_jobs_.empty()) {
    return;
  }
  for (auto& [tile_key, tile] : tiles_) {
    for (auto& [time_index, scan] : tile.scans_by_time) {
      if (scan.is_offered) {
        offer_scan(scan, new_jobs_);
      }
    }
  }
  new_jobs_.clear();
}

WorkerExecution* ScanQueue::select_scan() {
  for (const WorkerJob* job : jobs_) {
    if (job->may_start_scan || job->queued_executions.empty()) {
      ineligible_jobs_.erase(job);
    } else {
      ineligible_jobs_.insert(job);
    }
  }
  const std::size_t slot_count = context_.options.work_slot_count;
  std::size_t offered_count = 0;
  // The scans of ineligible jobs may be what prevents further prefetches.
  const bool requires_load =
      is_prefetch_enabled_ &&
      (!running_prefetches_.empty() || !has_enough_prefetches() || has_eligible_loaded_scan());
  if (requires_load && loaded_count_ == 0) {
    return nullptr;
  }
  WorkerExecution* ready = nullptr;
  WorkerExecution* deferred = nullptr;
  for (const auto& [tile, scan] : sort_scans()) {
    const bool may_offer = offered_count < kOfferedScansPerSlot * slot_count;
    if (!may_offer && ready != nullptr) {
      break;
    }
    if ((requires_load && !scan->is_loaded) || (!may_offer && !tile->is_offered())) {
      continue;
    }
    const auto member = std::ranges::find_if(scan->members, may_start_scan);
    if (member == scan->members.end()) {
      continue;
    }
    tile->first_offer_time = std::min(tile->first_offer_time, context_.now);
    if (!scan->is_offered) {
      offer_scan(*scan, jobs_);
    }
    const Readiness readiness = check_readiness(*scan);
    offered_count += readiness != Readiness::awaits_member ? 1 : 0;
    if (ready == nullptr && readiness == Readiness::ready) {
      ready = *member;
    } else if (ready == nullptr && deferred == nullptr && readiness == Readiness::awaits_member) {
      deferred = *member;
    }
  }
  if (ready != nullptr && deferred != nullptr &&
      ++deferral_count_ <= kMaxDeferralsPerSlot * slot_count) {
    return ready;
  }
  deferral_count_ = 0;
  return deferred != nullptr ? deferred : ready;
}

void ScanQueue::update_prefetches(bool is_enabled) {
  is_prefetch_enabled_ = is_enabled;
  while (is_prefetch_enabled_ &&
         running_prefetches_.size() < kRunningPrefetchesPerDisk * context_.options.disk_count) {
    Scan* scan = select_prefetch();
    if (scan == nullptr) {
      return;
    }
    scan->is_prefetched = true;
    ++prefetched_count_;
    const auto [entry, is_new] = running_prefetches_.try_emplace(scan->key);
    if (!is_new) {
      continue;
    }
    RunningPrefetch& prefetch = entry->second;
    prefetch.slot_charge = 1 / static_cast<double>(scan->members.size());
    std::vector<WorkRequest> requests;
    for (const WorkerExecution* member : scan->members) {
      WorkerJob& job = member->get_job();
      // A job that waits for disks gains nothing from immediate reports.
      job.defers_reports = true;
      prefetch.jobs.push_back(&job);
      charge_job(job, prefetch.slot_charge, context_.now);
      requests.push_back(
          {member->get_work_id(), job.identity, job.description, member->get_work()});
      if (cached_prefetch_count_ < kMaxCachedPrefetchCount) {
        // The event is not worth a message of its own.
        job.report.open_message().add_events()->set_prefetched_execution_id(
            member->get_execution_id());
      }
    }
    context_.host.prefetch_scan(scan->key, requests);
  }
}

void ScanQueue::finish_prefetch(const ScanKey& key, std::size_t loaded_bytes) {
  const auto prefetch = running_prefetches_.extract(key);
  for (WorkerJob* job : prefetch.mapped().jobs) {
    charge_job(*job, -prefetch.mapped().slot_charge, context_.now);
  }
  cached_prefetch_count_ = loaded_bytes == 0 ? cached_prefetch_count_ + 1 : 0;
  if (Scan* scan = find_scan(key)) {
    loaded_count_ += std::exchange(scan->is_loaded, true) ? 0 : 1;
    scan->loaded_bytes += loaded_bytes;
    prefetched_bytes_ += loaded_bytes;
  }
}

WorkerExecution* ScanQueue::find_loaded_scan(
    const std::function<bool(const WorkerJob&)>& can_start) const {
  if (prefetched_bytes_ == 0) {
    return nullptr;
  }
  for (const auto& [tile_key, tile] : tiles_) {
    for (const auto& [time_index, scan] : tile.scans_by_time) {
      if (scan.loaded_bytes > 0 && scan.open_offers.empty() &&
          can_start(scan.members.front()->get_job())) {
        return scan.members.front();
      }
    }
  }
  return nullptr;
}

const std::vector<WorkerExecution*>& ScanQueue::get_members(
    const WorkerExecution& execution) const {
  const ScanKey& key = *execution.get_scan_key();
  return tiles_.at(get_tile_key(key)).scans_by_time.at(key.indices[0]).members;
}

void ScanQueue::handle_tick() {
  leading_job_bytes_ = 0;
  if (!are_tiles_scattered()) {
    return;
  }
  LeadingJob leader;
  for (const auto& [tile_key, tile] : tiles_) {
    for (const auto& [time_index, scan] : tile.scans_by_time) {
      if (!scan.is_prefetched) {
        leader = std::max(leader, find_leading_job(tile, scan));
      }
    }
  }
  leading_job_bytes_ = leader.remaining_bytes;
}

void ScanQueue::add_job(WorkerJob& job) {
  job.has_scans = true;
  ++job.group->scanning_job_count;
  jobs_.push_back(&job);
  new_jobs_.push_back(&job);
  for (auto& [tile_key, tile] : tiles_) {
    if (will_need_tile(job, tile_key)) {
      tile.jobs.push_back(&job);
    }
  }
}

ScanQueue::Tile& ScanQueue::find_or_add_tile(const ScanKey& tile_key) {
  const auto [entry, is_new] = tiles_.try_emplace(tile_key);
  if (is_new) {
    std::ranges::copy_if(jobs_, std::back_inserter(entry->second.jobs),
                         [&](const WorkerJob* job) { return will_need_tile(*job, tile_key); });
  }
  return entry->second;
}

ScanQueue::Scan* ScanQueue::find_scan(const ScanKey& key) {
  const auto tile = tiles_.find(get_tile_key(key));
  if (tile == tiles_.end()) {
    return nullptr;
  }
  const auto entry = tile->second.scans_by_time.find(key.indices[0]);
  return entry == tile->second.scans_by_time.end() ? nullptr : &entry->second;
}

bool ScanQueue::are_tiles_scattered() const { return !jobs_.empty() && jobs_.front()->is_batched; }

ScanQueue::LeadingJob ScanQueue::find_leading_job(const Tile& tile, const Scan& scan) const {
  LeadingJob leader;
  const auto add_job = [&](const WorkerJob* job) {
    leader = std::max(leader, {compute_score(*job, context_.now), job->get_remaining_bytes()});
  };
  // A job that has joined some of a tile's scans holds combiner memory until the others have run.
  if (std::ranges::any_of(tile.jobs, &WorkerJob::has_large_partials)) {
    std::ranges::for_each(tile.jobs, add_job);
  } else if (scan.is_offered) {
    std::ranges::for_each(scan.open_offers, add_job, &Offer::job);
    for (const WorkerExecution* member : scan.members) {
      add_job(&member->get_job());
    }
  } else {
    for (const WorkerJob* job : tile.jobs) {
      if (job->get_profile().scan_box.contains_index(/*axis=*/0, scan.key.indices[0])) {
        add_job(job);
      }
    }
  }
  return leader;
}

std::vector<std::pair<ScanQueue::Tile*, ScanQueue::Scan*>> ScanQueue::sort_scans() {
  std::vector<std::pair<Tile*, Scan*>> scans;
  if (!are_tiles_scattered()) {
    for (Tile* tile : sort_tiles()) {
      for (auto& [time_index, scan] : tile->scans_by_time) {
        scans.emplace_back(tile, &scan);
      }
    }
    return scans;
  }
  for (auto& [tile_key, tile] : tiles_) {
    for (auto& [time_index, scan] : tile.scans_by_time) {
      scan.score = find_leading_job(tile, scan).score;
      scans.emplace_back(&tile, &scan);
    }
  }
  std::ranges::stable_sort(scans, std::greater(),
                           [](const auto& entry) { return entry.second->score; });
  return scans;
}

std::vector<ScanQueue::Tile*> ScanQueue::sort_tiles() {
  std::vector<std::pair<std::pair<Time, double>, Tile*>> entries;
  entries.reserve(tiles_.size());
  double max_offered_score = 0;
  for (auto& [tile_key, tile] : tiles_) {
    double score = 0;
    for (const WorkerJob* job : tile.jobs) {
      score +=
          compute_score(*job, context_.now) / static_cast<double>(job->group->scanning_job_count);
    }
    entries.emplace_back(std::pair(tile.first_offer_time, -score), &tile);
    max_offered_score = std::max(max_offered_score, tile.is_offered() ? score : 0);
  }
  for (auto& [order, tile] : entries) {
    if (-order.second > kMinPreemptingScoreRatio * max_offered_score && max_offered_score > 0) {
      order.first = tile->first_offer_time = Time::min();
    }
  }
  std::ranges::stable_sort(entries, {}, [](const auto& entry) { return entry.first; });
  // Before the CPUs' backlog stops the disks, the tile that needs the least CPU time goes first.
  if (100 * prefetched_bytes_ > kHighBacklogPercent * context_.options.work_pool_bytes) {
    const auto cheapest = std::ranges::min_element(
        entries, {}, [](const auto& entry) { return entry.second->jobs.size(); });
    std::rotate(entries.begin(), cheapest, cheapest + 1);
  }
  const auto tiles = std::views::values(entries);
  return {tiles.begin(), tiles.end()};
}

bool ScanQueue::has_eligible_loaded_scan() const {
  return std::ranges::any_of(std::views::values(tiles_), [](const Tile& tile) {
    return std::ranges::any_of(std::views::values(tile.scans_by_time), [](const Scan& scan) {
      return scan.is_loaded && std::ranges::any_of(scan.members, may_start_scan);
    });
  });
}

bool ScanQueue::has_enough_prefetches() const {
  const SchedulerOptions& options = context_.options;
  const std::size_t cold_count_per_disk =
      are_tiles_scattered() ? kPrefetchedScatteredScansPerDisk : kPrefetchedScansPerDisk;
  const std::size_t max_count_per_disk =
      cached_prefetch_count_ < kMaxCachedPrefetchCount ? cold_count_per_disk : 1;
  // Running work waits if its input was evicted, which more prefetches would make worse. Without
  // any prefetch, the next scans would start to wait too.
  if (const std::size_t waiter_count = context_.host.get_disk_waiter_count();
      waiter_count > 0 && prefetched_count_ > 0 &&
      prefetched_count_ + waiter_count >= kRunningPrefetchesPerDisk * options.disk_count) {
    return true;
  }
  // The page cache is assumed to be at least as large as the work pool.
  return prefetched_count_ >= max_count_per_disk * options.disk_count ||
         prefetched_bytes_ >= options.work_pool_bytes;
}

ScanQueue::Scan* ScanQueue::select_prefetch() {
  const SchedulerOptions& options = context_.options;
  if (has_enough_prefetches()) {
    return nullptr;
  }
  const auto is_ineligible = [this](const WorkerExecution* member) {
    return ineligible_jobs_.contains(&member->get_job());
  };
  std::size_t offered_count = 0;
  Scan* selected = nullptr;
  for (const auto& [tile, scan] : sort_scans()) {
    if (scan->is_prefetched || std::ranges::all_of(scan->members, is_ineligible)) {
      continue;
    }
    tile->first_offer_time = std::min(tile->first_offer_time, context_.now);
    if (!scan->is_offered) {
      offer_scan(*scan, jobs_);
    }
    if (selected == nullptr && check_readiness(*scan) != Readiness::awaits_answer) {
      selected = scan;
    }
    if (++offered_count == kOfferedScansPerSlot * options.work_slot_count) {
      break;
    }
  }
  return selected;
}

ScanQueue::Readiness ScanQueue::check_readiness(const Scan& scan) const {
  for (const auto& [job, send_time] : scan.open_offers) {
    job->joins_scans_late |=
        context_.now - send_time > kAnswerTickCount * context_.options.tick_interval;
    if (!job->joins_scans_late) {
      return Readiness::awaits_answer;
    }
  }
  return scan.open_offers.empty() ? Readiness::ready : Readiness::awaits_member;
}

void ScanQueue::offer_scan(Scan& scan, const std::vector<WorkerJob*>& jobs) const {
  scan.is_offered = true;
  for (WorkerJob* job : jobs) {
    if (!job->get_profile().scan_box.contains_key(scan.key) ||
        std::ranges::any_of(scan.members, [&](const auto* member) {
          return member->get_job().group == job->group;
        })) {
      continue;
    }
    scan.close_offer(*job);
    scan.open_offers.push_back({job, context_.now});
    wire::ScanOffer& offer = *job->add_event().mutable_scan_offer();
    encode_scan_key(scan.key, *offer.mutable_key());
    offer.set_placement_rank(scan.placement_rank);
  }
}

}  // namespace nearcut::schedule
