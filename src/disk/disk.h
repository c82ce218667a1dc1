#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <type_traits>

#include "base/periodic_task.h"
#include "disk/bulk_page_tracker.h"
#include "disk/data_directory.h"
#include "disk/request_queue.h"

namespace nearcut {

/// The size of the buffer that one request owns.
inline constexpr std::size_t kDiskPieceBytes = 256 * kKibibyte;

/// journal/design/disk-owner.md explains the defaults.
struct DiskOptions {
  /// The reads that run at once, and likewise the writes.
  std::size_t max_running_count = 8;
  /// The stall timeouts and the probe intervals are multiples of this.
  std::chrono::milliseconds tick_interval{250};
  /// The part of measure_page_cache_capacity() that the disk's bulk loads may fill, and the number
  /// of their files that it tracks.
  double bulk_cache_fraction = 0.8;
  std::size_t max_tracked_file_count = 1024;
};

struct DiskStatus {
  DiskState state = DiskState::healthy;
  std::string reason;
};

/// The deleter of a disk's open files. It never waits for the disk.
struct FileCloser {
  void operator()(const File* file) const;

  std::shared_ptr<RequestQueue> read_queue;
  std::shared_ptr<RequestQueue> write_queue;
  CacheAccess cache_access = CacheAccess::none;
};

/// The owner of one data directory. Every access to shards and blobs that can wait for the device
/// is a request that runs on the owner's threads, so a caller can leave a stuck request behind. The
/// owner probes the disk, refuses requests while it has failed, and notices its recovery.
/// Thread-safe.
class Disk {
 public:
  Disk(std::filesystem::path path, std::string node_id, DiskOptions options);
  ~Disk();

  /// Attaches the directory and starts to monitor it. After an error, which is that of
  /// DataDirectory::attach_directory() or a timeout, it is a failed disk that may recover.
  [[nodiscard]] Status start();

  /// Runs `function` (see DiskRequest::function) and returns its Result. No lock may be held on a
  /// thread with a BlockingObserver.
  ///
  /// Returns ErrorCode::unavailable if the disk has failed or fails meanwhile, and cancelled if the
  /// thread's work is cancelled. In both cases `function` may still take effect.
  template <typename Function>
  [[nodiscard]] std::invoke_result_t<Function> run_request(DiskAccess access, Function function) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Function>>>();
    NEARCUT_RETURN_IF_ERROR(run_function(access, [result, function = std::move(function)] {
      const auto& value = result->emplace(function());
      return value ? Status{} : tl::make_unexpected(value.error());
    }));
    return std::move(**result);
  }

  /// Queues `function` without waiting, also while the disk has failed.
  void post_request(DiskAccess access, std::function<void()> function);

  /// Queues a read whose result nobody needs, unless the disk has failed or its queue is long.
  void post_prefetch(const std::shared_ptr<DiskRequest>& request);

  /// Submits `request` and waits for it. Returns the errors of run_request(), but not its status.
  [[nodiscard]] Status wait_for_request(const std::shared_ptr<DiskRequest>& request);

  /// Returns ErrorCode::unavailable if the directory is no longer the attached one.
  [[nodiscard]] Status confirm_identity();

  /// The remaining methods never block. This one returns ErrorCode::unavailable with the reason.
  [[nodiscard]] Status check_access(DiskAccess access) const;
  [[nodiscard]] bool is_healthy() const { return state_ == DiskState::healthy; }
  [[nodiscard]] DiskStatus get_status() const;
  /// Returns true if the disk accepts reads but has stopped completing them. This precedes the
  /// verdict that it is blocked by several seconds.
  [[nodiscard]] bool has_stalled_reads() const;

  /// Increases when the disk fails, recovers or loses files. What was known about its files at
  /// another epoch must be checked again.
  [[nodiscard]] std::uint64_t get_epoch() const;

  /// The size of the files that their owner deletes by itself as the disk fills.
  void set_evictable_bytes(std::uint64_t byte_count) { evictable_bytes_ = byte_count; }
  [[nodiscard]] std::uint64_t get_evictable_bytes() const { return evictable_bytes_; }

  [[nodiscard]] const std::filesystem::path& get_path() const { return directory_->get_path(); }
  [[nodiscard]] const DataDirectory& get_directory() const { return *directory_; }
  [[nodiscard]] FileCloser get_file_closer() const;

  /// See BulkPageTracker. record_bulk_load() starts the evictions.
  void record_bulk_load(const std::string& path, const ByteRanges& ranges);
  void record_interactive_read(const std::string& path, const ByteRanges& ranges) {
    bulk_pages_.record_interactive_read(path, ranges);
  }

  /// See DataDirectory.
  void set_attach_hook(std::function<Status()> hook) {
    directory_->set_attach_hook(std::move(hook));
  }
  /// See DataDirectory. A file must be unwatched before it is deleted.
  void watch_file(const std::string& path) { directory_->watch_file(path); }
  void unwatch_files(std::string_view path_prefix) { directory_->unwatch_files(path_prefix); }

 private:
  /// Reads and writes are separate, so that long syncs neither delay reads nor fail them.
  struct Channel {
    const std::shared_ptr<RequestQueue> queue;
    /// Requires `mutex_`.
    AccessHealth health;
    /// Belongs to the monitor's thread.
    std::shared_ptr<DiskRequest> probe;
  };

  [[nodiscard]] Status run_function(DiskAccess access, std::function<Status()> function);
  [[nodiscard]] RequestQueue& get_queue(DiskAccess access) const;
  /// Returns the bytes that were loaded since the last call.
  std::int64_t monitor_health();
  void update_cache_limit();

  /// These require `mutex_`.
  void record_failure(Channel& channel, const Error& error);
  void collect_probe(Channel& channel);
  void start_probes(bool is_syncing);
  void publish_state();

  const std::shared_ptr<DataDirectory> directory_;
  const DiskOptions options_;
  mutable std::mutex mutex_;
  Channel reads_;
  Channel writes_;
  std::int64_t tick_count_ = 0;
  std::atomic<DiskState> state_ = DiskState::healthy;
  std::atomic<std::uint64_t> evictable_bytes_ = 0;
  std::uint64_t transition_count_ = 0;
  BulkPageTracker bulk_pages_{options_.max_tracked_file_count};
  PeriodicTask monitor_;
};

}  // namespace nearcut
