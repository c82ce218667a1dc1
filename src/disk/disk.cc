#include "disk/disk.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <cmath>

#include "base/blocking_scope.h"
#include "base/log.h"
#include "disk/page_cache_size.h"

namespace nearcut {
namespace {

constexpr int kReadProgressTickCount = 2;
constexpr int kReadStallTickCount = 20;
constexpr int kWriteStallTickCount = 80;
constexpr int kReadProbeTickCount = 4;
constexpr int kWriteProbeTickCount = 12;
constexpr std::chrono::milliseconds kPollInterval{50};

/// Returns false for a success, a full disk, and errors that the process or the request caused.
bool has_device_error(const DiskRequest& request) {
  constexpr std::array kCallerErrors{EMFILE, ENFILE, ENOMEM, EFBIG, EISDIR, ENOTDIR, EEXIST};
  return !request.status && request.status.error().code == ErrorCode::io_error &&
         std::ranges::count(kCallerErrors, request.error_number) == 0;
}

/// `request` is a probe or a check of the identity.
bool has_found_failure(const DiskRequest& request) {
  return has_device_error(request) ||
         (!request.status && (request.status.error().code == ErrorCode::not_found ||
                              request.status.error().code == ErrorCode::failed_precondition));
}

std::shared_ptr<DiskRequest> make_request(DiskAccess access, std::function<Status()> function) {
  auto request = std::make_shared<DiskRequest>();
  request->access = access;
  request->function = std::move(function);
  return request;
}

void evict_files(const std::vector<FileRanges>& files) {
  for (const auto& [path, ranges] : files) {
    if (const Result<File> file = File::open(path, O_RDONLY | O_NONBLOCK)) {
      std::ranges::for_each(ranges, std::bind_front(evict_range, std::cref(*file)));
    }
  }
}

bool permits_access(DiskState state, DiskAccess access) {
  return state == DiskState::healthy ||
         (state == DiskState::unwritable && access == DiskAccess::read);
}

}  // namespace

void FileCloser::operator()(const File* file) const {
  // A local file system accesses the device only to free the blocks of a deleted file.
  struct stat status = {};
  if (cache_access == CacheAccess::none) {
    read_queue->post_function(DiskAccess::read, [owner = std::shared_ptr<const File>(file)] {});
  } else if (::fstat(file->get_descriptor(), &status) != 0 || status.st_nlink == 0) {
    write_queue->post_function(DiskAccess::write, [owner = std::shared_ptr<const File>(file)] {});
  } else {
    delete file;
  }
}

Disk::Disk(std::filesystem::path path, std::string node_id, DiskOptions options)
    : directory_(std::make_shared<DataDirectory>(std::move(path), std::move(node_id))),
      options_(options),
      reads_{RequestQueue::create("disk-read", options.max_running_count),
             AccessHealth(kReadStallTickCount * options.tick_interval)},
      writes_{RequestQueue::create("disk-write", options.max_running_count),
              AccessHealth(kWriteStallTickCount * options.tick_interval)} {}

Status Disk::start() {
  const auto request =
      make_request(DiskAccess::read, std::bind_front(&DataDirectory::attach_directory, directory_));
  request->is_probe = true;
  reads_.queue->submit_request(request);
  const bool is_finished =
      reads_.queue->wait_for_request(*request, kWriteStallTickCount * options_.tick_interval);
  std::unique_lock lock(mutex_);
  if (!is_finished) {
    reads_.probe = request;
    reads_.health.record_failure(DiskState::blocked, "attaching the directory has timed out");
    publish_state();
  } else if (!request->status) {
    record_failure(reads_, request->status.error());
  }
  lock.unlock();
  Status status = is_finished ? request->status : check_access(DiskAccess::read);
  update_cache_limit();
  monitor_.start("disk-monitor", options_.tick_interval, [this](const std::stop_token&) {
    if (monitor_health() > 0) {
      update_cache_limit();
    }
    return Status{};
  });
  return status;
}

Disk::~Disk() {
  monitor_.stop();
  reads_.queue->stop();
  writes_.queue->stop();
}

void Disk::post_request(DiskAccess access, std::function<void()> function) {
  get_queue(access).post_function(access, std::move(function));
}

void Disk::post_prefetch(const std::shared_ptr<DiskRequest>& request) {
  if (permits_access(state_, DiskAccess::read) && reads_.queue->accepts_prefetches()) {
    reads_.queue->submit_request(request);
  }
}

void Disk::record_bulk_load(const std::string& path, const ByteRanges& ranges) {
  std::vector<FileRanges> files = bulk_pages_.record_bulk_load(path, ranges);
  if (!files.empty()) {
    const auto request = make_request(DiskAccess::read, [files = std::move(files)] {
      evict_files(files);
      return Status{};
    });
    post_prefetch(request);
  }
}

Status Disk::confirm_identity() {
  const auto request =
      make_request(DiskAccess::read, std::bind_front(&DataDirectory::check_identity, directory_));
  NEARCUT_RETURN_IF_ERROR(wait_for_request(request));
  if (has_found_failure(*request)) {
    const std::lock_guard lock(mutex_);
    record_failure(reads_, request->status.error());
  }
  NEARCUT_RETURN_IF_ERROR(check_access(DiskAccess::read));
  return request->status;
}

Status Disk::check_access(DiskAccess access) const {
  if (permits_access(state_, access)) {
    return {};
  }
  const auto [state, reason] = get_status();
  if (permits_access(state, access)) {
    return {};
  }
  return make_error(ErrorCode::unavailable, "disk '{}' is {}: {}", get_path().string(),
                    get_disk_state_name(state), reason);
}

DiskStatus Disk::get_status() const {
  const std::lock_guard lock(mutex_);
  return {state_, (state_ == DiskState::unwritable ? writes_ : reads_).health.get_reason()};
}

bool Disk::has_stalled_reads() const {
  return permits_access(state_, DiskAccess::read) &&
         reads_.queue->get_stall_time() > kReadProgressTickCount * options_.tick_interval;
}

std::uint64_t Disk::get_epoch() const {
  // The lock makes the epoch change together with the state.
  const std::lock_guard lock(mutex_);
  return transition_count_ + directory_->get_loss_count();
}

FileCloser Disk::get_file_closer() const {
  return {reads_.queue, writes_.queue, directory_->get_cache_access()};
}

Status Disk::run_function(DiskAccess access, std::function<Status()> function) {
  const auto request = make_request(access, std::move(function));
  NEARCUT_RETURN_IF_ERROR(wait_for_request(request));
  if (request->status) {
    return {};
  }
  const bool is_read = access == DiskAccess::read;
  if (has_device_error(*request) && !is_read) {
    const std::lock_guard lock(mutex_);
    record_failure(writes_, request->status.error());
  } else if (is_read ? has_device_error(*request)
                     : request->status.error().code == ErrorCode::not_found) {
    // The error may concern one file or the whole directory.
    NEARCUT_RETURN_IF_ERROR(confirm_identity());
  }
  NEARCUT_RETURN_IF_ERROR(check_access(access));
  return request->status;
}

Status Disk::wait_for_request(const std::shared_ptr<DiskRequest>& request) {
  NEARCUT_RETURN_IF_ERROR(check_access(request->access));
  RequestQueue& queue = get_queue(request->access);
  const std::shared_ptr<DiskRequest> queued_request = queue.submit_request(request);
  const BlockingScope blocking(WaitCause::local_disk);
  while (!queue.wait_for_request(*queued_request, kPollInterval)) {
    Status status = blocking.is_cancelled()
                        ? make_error(ErrorCode::cancelled, "the disk request was cancelled")
                        : check_access(request->access);
    if (!status) {
      queue.withdraw_request(queued_request);
      return status;
    }
  }
  return {};
}

RequestQueue& Disk::get_queue(DiskAccess access) const {
  return *(access == DiskAccess::read ? reads_ : writes_).queue;
}

std::int64_t Disk::monitor_health() {
  const std::lock_guard lock(mutex_);
  const QueueSample read_sample = reads_.queue->advance_time(options_.tick_interval);
  const QueueSample write_sample = writes_.queue->advance_time(options_.tick_interval);
  reads_.health.advance_time(options_.tick_interval, read_sample, write_sample.is_syncing);
  writes_.health.advance_time(options_.tick_interval, write_sample, write_sample.is_syncing);
  // The callers of writes leave them behind too when reads fail.
  if (reads_.health.get_state() != DiskState::healthy) {
    writes_.health.record_failure(DiskState::unwritable, "it is recovering from a failure");
    writes_.health.record_failed_probe();
  }
  collect_probe(reads_);
  collect_probe(writes_);
  // Other writes can complete while every sync stalls, but then the probe's own sync stalls too.
  if (writes_.probe && writes_.health.get_state() == DiskState::healthy &&
      writes_.probe->running_time >= kWriteStallTickCount * options_.tick_interval) {
    writes_.health.record_failure(DiskState::blocked, "a write or sync of one sector has stalled");
  }
  publish_state();
  start_probes(write_sample.is_syncing);
  ++tick_count_;
  return read_sample.loaded_bytes;
}

void Disk::update_cache_limit() {
  bulk_pages_.set_limit_bytes(std::llround(options_.bulk_cache_fraction *
                                           static_cast<double>(measure_page_cache_capacity())));
}

void Disk::record_failure(Channel& channel, const Error& error) {
  const bool is_replaced =
      error.code == ErrorCode::not_found || error.code == ErrorCode::failed_precondition;
  channel.health.record_failure(is_replaced ? DiskState::replaced : DiskState::failing,
                                error.message);
  publish_state();
}

void Disk::collect_probe(Channel& channel) {
  if (!channel.probe || !channel.queue->wait_for_request(*channel.probe, /*timeout=*/{})) {
    return;
  }
  const std::shared_ptr<DiskRequest> probe = std::exchange(channel.probe, nullptr);
  if (has_found_failure(*probe)) {
    record_failure(channel, probe->status.error());
    channel.health.record_failed_probe();
  } else if (probe->status || &channel == &writes_) {
    // A full disk has not failed.
    channel.health.record_successful_probe(probe->running_time);
  }
}

void Disk::start_probes(bool is_syncing) {
  const auto start_if_due = [this](Channel& channel, int interval_tick_count, DiskAccess access,
                                   std::function<Status()> function) {
    if (!channel.probe &&
        (channel.health.needs_probes() || tick_count_ % interval_tick_count == 0)) {
      channel.probe = make_request(access, std::move(function));
      channel.probe->is_probe = true;
      channel.queue->submit_request(channel.probe);
    }
  };
  start_if_due(reads_, kReadProbeTickCount, DiskAccess::read,
               std::bind_front(&DataDirectory::probe_reads, directory_));
  if (reads_.health.get_state() == DiskState::healthy) {
    start_if_due(writes_, kWriteProbeTickCount, DiskAccess::write,
                 std::bind_front(&DataDirectory::probe_writes, directory_,
                                 /*should_sync=*/is_syncing || writes_.health.needs_probes()));
  }
}

void Disk::publish_state() {
  const bool are_reads_healthy = reads_.health.get_state() == DiskState::healthy;
  const AccessHealth& health = (are_reads_healthy ? writes_ : reads_).health;
  const bool is_now_healthy = health.get_state() == DiskState::healthy;
  const DiskState state =
      are_reads_healthy && !is_now_healthy ? DiskState::unwritable : health.get_state();
  if ((state_.exchange(state) == DiskState::healthy) == is_now_healthy) {
    return;
  }
  ++transition_count_;
  if (is_now_healthy) {
    log_info("disk '{}' is healthy again", get_path().string());
  } else {
    log_warning("disk '{}' is {}: {}", get_path().string(), get_disk_state_name(state),
                health.get_reason());
  }
}

}  // namespace nearcut
