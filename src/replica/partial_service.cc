#include "replica/partial_service.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "replica/data_messages.h"
#include "storage/binary_encoding.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kMaintenanceInterval{200};
constexpr std::chrono::seconds kFlushTimeout{2};
/// A check reads the whole catalog.
constexpr int kPurgeSleepToWorkRatio = 100;
constexpr std::chrono::seconds kMinPurgeCheckInterval{1};

/// A silent peer ends a wait long before these.
constexpr std::chrono::milliseconds kListingTimeout{500};
constexpr std::chrono::milliseconds kFetchTimeout{5000};
constexpr std::chrono::milliseconds kPeerCheckInterval{20};
/// The stages of a task, from its queue to its start, share one listing. A later job asks again.
constexpr std::chrono::milliseconds kListingReuseTime{50};
constexpr std::chrono::minutes kLocationRetentionTime{2};
/// The memory of a located entry or group.
constexpr std::size_t kLocationBytes = 160;
/// Locations take this fraction of the memory for the index.
constexpr std::size_t kLocationShareDivisor = 4;
constexpr std::size_t kMaxListedKeyCount = 4096;
constexpr std::size_t kMaxInteractiveEntryBytes = 64 * kKibibyte;
constexpr std::size_t kServerThreadsPerDisk = 4;

struct PendingCalls {
  std::mutex mutex;
  std::condition_variable changed;
  std::set<NodeId> peers;
  std::vector<IncomingMessage> responses;
};

struct Gauge {
  std::string name;
  const char* help;
  std::uint64_t value = 0;
};

/// Names that end in "_total" are counters.
std::vector<Gauge> list_gauges(const LocalPartialStore::Statistics& statistics,
                               std::uint64_t fetched_bytes) {
  const PartialPacks::Statistics& disks = statistics.disks;
  return {
      {"memory_bytes", "Memory of the entries of the partial store", statistics.memory_bytes},
      {"unwritten_bytes", "Entries on their way to a disk", statistics.unwritten_bytes},
      {"disk_entries", "Entries on the disks", disks.entry_count},
      {"disk_bytes", "Disk space of the partial store", disks.used_bytes},
      {"checkpoint_bytes", "The part of that space that holds checkpoints", disks.checkpoint_bytes},
      {"disk_limit_bytes", "The current limit on that space", disks.limit_bytes},
      {"hits_total", "Local entries read, for this node or another", statistics.hit_count},
      {"read_bytes_total", "Entries read from the disks", disks.read_bytes},
      {"written_bytes_total", "Entries written to the disks", disks.written_bytes},
      {"fetched_bytes_total", "Entries received from other nodes", fetched_bytes},
      {"evicted_bytes_total", "Entries evicted from the disks", disks.evicted_bytes},
      {"dropped_bytes_total", "New entries lost before their write", statistics.dropped_bytes},
      {"memory_refusals_total", "Entries not read or built for lack of memory",
       statistics.refusal_count},
      {"corrupt_entries_total", "Entries dropped as unreadable", disks.corrupt_entry_count}};
}

}  // namespace

PartialService::PartialService(NodeContext& node, DataCatalog& catalog,
                               PeerStatusTable& peer_statuses)
    : LocalPartialStore(node.memory.cache, node.memory.pinned_cache, node.disks.get_disks()),
      node_(node),
      catalog_(catalog),
      peer_statuses_(peer_statuses),
      server_threads_("partial-server", kServerThreadsPerDisk * node.disks.get_disks().size()) {
  node.rpc.set_handler(kListPartials,
                       [this](const IncomingMessage& request, const Rpc::Responder& respond) {
                         respond(serve_listing(request));
                       });
  node.rpc.set_handler(kFetchPartial, [this](IncomingMessage request, Rpc::Responder respond) {
    server_threads_.post([this, request = std::move(request), respond = std::move(respond)] {
      serve_entry(request, respond);
    });
  });
  add_metrics();
}

void PartialService::start() {
  maintenance_.start("partial-store", kMaintenanceInterval, [this](const std::stop_token&) {
    exchange_thread_observer(this);
    const Status purge_status = remove_purged_datasets();
    return run_maintenance(/*should_flush=*/false).and_then([&] { return purge_status; });
  });
}

void PartialService::stop() {
  stop_deadline_ = Clock::now() + kFlushTimeout;
  server_threads_.stop();
  maintenance_.stop();
  BlockingObserver* const previous_observer = exchange_thread_observer(this);
  std::ignore = run_maintenance(/*should_flush=*/true);
  exchange_thread_observer(previous_observer);
}

void PartialService::describe_status(Json& status) const {
  const Statistics statistics = get_statistics();
  Json& cache = status["cache"];
  cache["is_loaded"] = statistics.disks.is_loaded;
  for (const Gauge& gauge : list_gauges(statistics, fetched_bytes_)) {
    cache[gauge.name] = gauge.value;
  }
}

void PartialService::locate_entries(std::span<const PartialGroup> groups, const Dataset& dataset,
                                    const SegmentPosition& segment) {
  const Clock::time_point start_time = Clock::now();
  BinaryEncoder request;
  std::vector<PartialGroup> requested_groups;
  {
    const std::scoped_lock lock(mutex_);
    for (const PartialGroup& group : groups) {
      const auto time = location_times_.find(group);
      if (time == location_times_.end() || start_time - time->second > kListingReuseTime) {
        request.write_number<PartialGroup>(group);
        requested_groups.push_back(group);
      }
    }
  }
  const std::shared_ptr<const PlacementMap> placement = catalog_.get_snapshot()->placement;
  if (requested_groups.empty() || placement->groups.empty()) {
    return;
  }
  std::vector<NodeId> peers = placement->get_segment_holders(dataset, segment);
  std::erase(peers, node_.self.id);
  const std::vector<IncomingMessage> responses =
      call_peers(peers, kListPartials, request.take_bytes(), kListingTimeout);
  add_dataset_uuid(dataset.uuid);

  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  expire_locations(now);
  for (const PartialGroup& group : requested_groups) {
    location_times_[group] = now;
    location_order_.emplace_back(now, group);
  }
  for (const IncomingMessage& response : responses) {
    for (BinaryDecoder decoder(as_byte_span(response.header)); decoder.get_remaining_bytes() > 0;) {
      const auto key = decoder.read_number<PartialKey>();
      const auto byte_count = decoder.read_number<std::uint32_t>();
      if (!decoder.is_truncated() && location_times_.contains(key.group)) {
        remote_entries_[key] = {response.sender, byte_count};
      }
    }
  }
}

std::vector<PartialKey> PartialService::list_keys(const PartialGroup& group) {
  std::vector<PartialKey> remote_keys;
  {
    const std::scoped_lock lock(mutex_);
    append_group_keys(remote_entries_, group, remote_keys);
  }
  std::vector<PartialKey> keys = LocalPartialStore::list_keys(group);
  std::erase_if(remote_keys,
                [&](const PartialKey& key) { return std::ranges::binary_search(keys, key); });
  keys.insert(keys.end(), remote_keys.begin(), remote_keys.end());
  return keys;
}

bool PartialService::contains_entry(const PartialKey& key) {
  if (LocalPartialStore::contains_entry(key)) {
    return true;
  }
  const std::scoped_lock lock(mutex_);
  return remote_entries_.contains(key);
}

std::shared_ptr<const Block> PartialService::read_entry(const PartialKey& key) {
  if (std::shared_ptr<const Block> bytes = LocalPartialStore::read_entry(key)) {
    return bytes;
  }
  std::unique_lock lock(mutex_);
  const auto position = remote_entries_.find(key);
  if (position == remote_entries_.end()) {
    return nullptr;
  }
  const RemoteEntry entry = position->second;
  lock.unlock();
  std::optional<Reservation> reservation = try_reserve_memory(get_block_capacity(entry.byte_count));
  if (!reservation) {
    return nullptr;
  }
  BinaryEncoder request;
  request.write_number<PartialKey>(key);
  request.write_number<DiskClient>(get_thread_disk_client());
  for (IncomingMessage& response :
       call_peers({entry.node_id}, kFetchPartial, request.take_bytes(), kFetchTimeout)) {
    if (BinaryDecoder(as_byte_span(response.header)).read_number<std::uint32_t>() ==
        compute_entry_checksum(key, response.payload.get_bytes())) {
      fetched_bytes_ += response.payload.size();
      return keep_copy(key, std::move(response.payload), *std::move(reservation));
    }
  }
  lock.lock();
  remote_entries_.erase(key);
  return nullptr;
}

RpcResponse PartialService::serve_listing(const IncomingMessage& request) {
  BinaryEncoder response;
  std::size_t key_count = 0;
  for (BinaryDecoder decoder(as_byte_span(request.header)); decoder.get_remaining_bytes() > 0;) {
    for (const PartialKey& key :
         LocalPartialStore::list_keys(decoder.read_number<PartialGroup>())) {
      if (const auto byte_count = find_entry_bytes(key);
          byte_count && ++key_count <= kMaxListedKeyCount) {
        response.write_number<PartialKey>(key);
        response.write_number<std::uint32_t>(*byte_count);
      }
    }
  }
  return {response.take_bytes()};
}

void PartialService::serve_entry(const IncomingMessage& request, const Rpc::Responder& respond) {
  BinaryDecoder decoder(as_byte_span(request.header));
  const auto key = decoder.read_number<PartialKey>();
  auto client = decoder.read_number<DiskClient>();
  client.io_class = std::min(client.io_class, IoClass::background);
  const DiskClientScope disk_client(client);
  exchange_thread_observer(this);
  std::shared_ptr<const Block> bytes = LocalPartialStore::read_entry(key);
  if (!bytes) {
    respond(make_error(ErrorCode::not_found, "node '{}' lacks the entry", node_.self.id));
    return;
  }
  BinaryEncoder header;
  header.write_number<std::uint32_t>(compute_entry_checksum(key, bytes->get_bytes()));
  const Lane lane = bytes->size() <= kMaxInteractiveEntryBytes ? Lane::interactive : Lane::bulk;
  respond(RpcResponse{header.take_bytes(), std::move(bytes), lane});
}

std::vector<IncomingMessage> PartialService::call_peers(const std::vector<NodeId>& peers,
                                                        MessageType type, const std::string& header,
                                                        std::chrono::milliseconds timeout) {
  const auto calls = std::make_shared<PendingCalls>();
  // A small query would rather compute than wait for a peer that is only late.
  const bool is_interactive = get_thread_disk_client().io_class == IoClass::interactive;
  const auto is_silent = [&](const NodeId& peer) {
    const PeerStatus status = peer_statuses_.get_status(peer);
    return status.suspected_since || (is_interactive && status.is_late);
  };
  std::ranges::remove_copy_if(peers, std::inserter(calls->peers, calls->peers.end()), is_silent);
  if (calls->peers.empty()) {
    return {};
  }
  for (const NodeId& peer : std::set(calls->peers)) {
    node_.rpc.call(peer, {type, header}, timeout, [calls, peer](Result<IncomingMessage> response) {
      const std::scoped_lock lock(calls->mutex);
      if (calls->peers.erase(peer) > 0 && response) {
        calls->responses.push_back(*std::move(response));
      }
      calls->changed.notify_one();
    });
  }
  const BlockingScope blocking;
  std::unique_lock lock(calls->mutex);
  while (!calls->changed.wait_for(lock, kPeerCheckInterval, [&] { return calls->peers.empty(); })) {
    std::erase_if(calls->peers, [&](const NodeId& peer) {
      peer_statuses_.add_observation(peer, {.has_overdue_request = true});
      return blocking.is_cancelled() || is_silent(peer);
    });
  }
  return std::move(calls->responses);
}

void PartialService::expire_locations(Clock::time_point now) {
  const std::size_t max_count =
      node_.memory.cache_index.get_limit_bytes() / kLocationShareDivisor / kLocationBytes;
  while (!location_order_.empty() &&
         (now - location_order_.front().first > kLocationRetentionTime ||
          location_order_.size() + remote_entries_.size() > max_count)) {
    const auto [time, group] = location_order_.front();
    location_order_.pop_front();
    if (const auto latest = location_times_.find(group);
        latest != location_times_.end() && latest->second == time) {
      location_times_.erase(latest);
      auto entry = remote_entries_.lower_bound({group});
      while (entry != remote_entries_.end() && entry->first.group == group) {
        entry = remote_entries_.erase(entry);
      }
    }
  }
}

Status PartialService::run_maintenance(bool should_flush) {
  const std::size_t index_bytes = node_.memory.cache_index.get_limit_bytes();
  std::unique_lock lock(mutex_);
  expire_locations(Clock::now());
  const std::size_t location_bytes =
      kLocationBytes * (location_order_.size() + remote_entries_.size());
  lock.unlock();
  const std::size_t used_bytes = location_bytes + get_statistics().disks.index_memory_bytes;
  index_memory_ = {};
  index_memory_ = *node_.memory.cache_index.reserve_bytes(std::min(used_bytes, index_bytes));
  return maintain_entries(
      {.capacity_fraction = static_cast<double>(node_.config.cache_disk_percent) / 100,
       .index_memory_bytes = index_bytes - index_bytes / kLocationShareDivisor,
       .checkpoint_retention = node_.config.checkpoint_retention},
      should_flush);
}

Status PartialService::remove_purged_datasets() {
  const Clock::time_point start_time = Clock::now();
  if (start_time < next_purge_check_time_ || !node_.catalog.is_synchronized()) {
    return {};
  }
  const std::set<std::string> uuids = list_dataset_uuids();
  const std::shared_ptr<const DataSnapshot> snapshot =
      uuids.empty() ? nullptr : catalog_.get_snapshot();
  if (checked_snapshot_.lock() != snapshot) {
    checked_snapshot_ = snapshot;
    checked_uuids_.clear();
  }
  std::vector<std::string> purged_uuids;
  for (const std::string& uuid : uuids) {
    bool has_version = checked_uuids_.contains(uuid);
    const auto note_version = [&](const VersionRecord&) {
      has_version = true;
      return Status{};
    };
    if (!has_version && snapshot->status && snapshot->search_versions(uuid, note_version) &&
        !has_version) {
      purged_uuids.push_back(uuid);
    } else {
      checked_uuids_.insert(uuid);
    }
  }
  next_purge_check_time_ =
      start_time + kMinPurgeCheckInterval + kPurgeSleepToWorkRatio * (Clock::now() - start_time);
  for (const std::string& uuid : purged_uuids) {
    NEARCUT_RETURN_IF_ERROR(remove_dataset(uuid));
  }
  return {};
}

void PartialService::add_metrics() {
  const std::vector<Gauge> gauges = list_gauges({}, 0);
  for (std::size_t index = 0; index < gauges.size(); ++index) {
    const auto add_metric = gauges[index].name.ends_with("_total") ? &MetricsRegistry::add_counter
                                                                   : &MetricsRegistry::add_gauge;
    (node_.metrics.*add_metric)(
        "nearcut_cache_" + gauges[index].name, gauges[index].help,
        [this, index] { return list_gauges(get_statistics(), fetched_bytes_)[index].value; }, {});
  }
}

}  // namespace nearcut
