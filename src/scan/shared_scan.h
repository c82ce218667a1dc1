#pragma once

#include <atomic>
#include <chrono>
#include <compare>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "base/blocking_scope.h"
#include "base/fiber.h"
#include "memory/block_pool.h"
#include "stream/region_reader.h"

namespace nearcut {

/// The chunk indices of the chunks that a reader holds at one time, in scan order.
struct ScanPosition {
  std::int64_t time = -1;
  std::int64_t lat = -1;

  auto operator<=>(const ScanPosition&) const = default;
};

class ChunkSlot;
struct ChunkUse;

/// A reader of a ScanMember.
class ChunkHolder {
 public:
  virtual ~ChunkHolder() = default;
  /// Returns a slot that can share `cells`, which lie in one chunk, or else nullptr.
  [[nodiscard]] virtual const ChunkSlot* find_chunk(const ScanRequest& scan,
                                                    std::size_t variable_index,
                                                    const Region& cells) const = 0;
  /// Returns the bounding region of those of `cells` that lie in this reader's open region.
  [[nodiscard]] virtual std::optional<Region> find_needed_cells(const ScanRequest& scan,
                                                                std::size_t variable_index,
                                                                const Region& cells) const = 0;
  /// Discards every reference to the chunks of other readers.
  virtual void discard_borrowed_chunks() = 0;
};

class ScanMember;
class SharedPrefix;

using CpuClock = std::function<std::chrono::nanoseconds()>;

/// A blocking function that reads segments.
struct ScanWork {
  /// Must not throw.
  std::function<void(ScanMember&)> function;
  /// Takes over when the work is detached, and starts in the blocked state.
  BlockingObserver* observer = nullptr;
  /// Cancelled work runs first, so that it exits at once.
  const std::atomic<bool>* is_cancelled = nullptr;
  /// Called last. It may destroy the objects above.
  std::function<void()> report_completion;
};

/// Runs several units of work on one thread, always continuing the one with the lowest
/// ScanPosition. The first to need a chunk decompresses it, and the others borrow it while it is in
/// the processor's cache. The scan holds no chunk itself.
///
/// Work is detached to a thread of its own when it would delay the others: when it waits for
/// anything but the local disk, or is much slower than the fastest member. That test compares
/// measured times only with each other, so it does not depend on the speed of the processor.
class SharedScan {
 public:
  struct Options {
    /// Runs its argument on another thread.
    std::function<void(std::function<void()>)> start_thread;
    /// Returns the CPU time of the thread of run_members().
    CpuClock read_cpu_clock = make_cpu_clock();
  };

  /// `observer` observes the thread of run_members(), and starts in the blocked state.
  SharedScan(Options options, BlockingObserver& observer)
      : options_(std::move(options)), observer_(observer) {}

  void add_member(ScanWork work);
  /// Returns when every member has finished or is detached.
  void run_members();

 private:
  friend class BorrowedMemory;
  friend class ScanMember;

  [[nodiscard]] static CpuClock make_cpu_clock();
  /// Returns the time per byte that the fastest member would need alone.
  [[nodiscard]] double get_reference_nanoseconds_per_byte() const;
  /// Requires that `unused_blocks_` has a block of `byte_count` bytes.
  [[nodiscard]] Block take_unused_block(std::size_t byte_count);

  const Options options_;
  BlockingObserver& observer_;
  std::vector<std::shared_ptr<ScanMember>> members_;
  /// The unused memory of suspended members, most recently used last.
  std::vector<Block> unused_blocks_;
  /// The cost of the chunks that all members have read and decompressed.
  std::chrono::nanoseconds load_time_{};
  std::uint64_t loaded_bytes_ = 0;
};

/// The interface of a SharedScan to one ScanWork::function.
class ScanMember final : private BlockingObserver {
 public:
  using Priority = std::pair<std::int64_t, std::int64_t>;

  ScanMember(SharedScan& scan, ScanWork work);

  [[nodiscard]] bool is_detached() const { return scan_ == nullptr; }
  [[nodiscard]] bool has_partners() const { return !is_detached() && scan_->members_.size() > 1; }
  /// Returns the CPU time of this member on all threads.
  [[nodiscard]] std::chrono::nanoseconds get_cpu_time() const;

  /// Moves `cpu_time`, which this member has spent for the suspended `beneficiary`, to its account.
  void transfer_cpu_time(std::chrono::nanoseconds cpu_time, ScanMember& beneficiary);
  /// Of the members at one position, the one with the highest priority runs first.
  void set_priority(Priority priority) { priority_ = priority; }
  /// Declares that this member calls RegionReader::visit_chunks(), for which it can borrow only
  /// frames. It then runs before the members that decode, which can borrow both forms.
  void set_needs_frames() { needs_frames_ = true; }
  /// Declares that this member needs the frames of both layers. It then runs before the members
  /// that need only the upper one, which can borrow from it, whereas it cannot borrow from them.
  void set_needs_both_layers() { needs_both_layers_ = true; }

  /// The streams of `prefix`, which may be null, are closed before this member is detached.
  void set_open_prefix(SharedPrefix* prefix) { open_prefix_ = prefix; }
  /// Returns those of all members of this member's scan.
  [[nodiscard]] std::vector<SharedPrefix*> list_open_prefixes() const;

  void add_holder(ChunkHolder& holder) { holders_.push_back(&holder); }
  /// First lets the other members at this position borrow the last chunks of `holder`.
  void remove_holder(ChunkHolder& holder);

  /// Lets the members at lower positions run first. `chunk_bytes` is the uncompressed size of the
  /// chunks that the caller needs at `position`. Meanwhile they may use `unused_memory`, which is
  /// then replaced by the most recently used block of its size.
  void advance_position(ScanPosition position, std::uint64_t chunk_bytes,
                        Block* unused_memory = nullptr);

  /// Counts the input of this member's filters.
  void add_selected_bytes(std::uint64_t byte_count) { selected_bytes_ += byte_count; }
  /// Counts the input that this member did not read, because another member filtered it.
  void add_skipped_bytes(std::uint64_t byte_count) { skipped_bytes_ += byte_count; }
  [[nodiscard]] std::uint64_t get_skipped_bytes() const { return skipped_bytes_; }

  /// Notes that this member spent `cpu_time` to read and decompress `chunk_bytes` for all members.
  void record_load(std::chrono::nanoseconds cpu_time, std::uint64_t chunk_bytes);

  /// Returns a slot of another member that allows `use`, or nullptr. Prefers one that also saves
  /// the decoding. The bytes are valid until ChunkHolder::discard_borrowed_chunks().
  [[nodiscard]] const ChunkSlot* find_lender(const ScanRequest& scan, std::size_t variable_index,
                                             const ChunkUse& use) const;

  /// Returns the bounding region of ChunkHolder::find_needed_cells() of the other members that
  /// decode their chunks.
  [[nodiscard]] std::optional<Region> find_shared_cells(const ScanRequest& scan,
                                                        std::size_t variable_index,
                                                        const Region& cells) const;

 private:
  friend class BorrowedMemory;
  friend class SharedScan;

  /// Calls `visit` for the holders of the other members until it returns true.
  template <typename Visitor>
  void visit_other_holders(bool is_decoding_required, const Visitor& visit) const;

  void begin_blocking(WaitCause cause) override;
  void end_blocking() override;
  [[nodiscard]] bool is_cancelled() const override { return *work_.is_cancelled; }

  [[nodiscard]] std::chrono::nanoseconds read_cpu_clock() const;
  [[nodiscard]] bool is_too_slow() const;
  void resume_work(const CpuClock& read_clock);
  void suspend_work();
  void run_detached_work();

  SharedScan* scan_;
  const ScanWork work_;
  Fiber fiber_;
  std::vector<ChunkHolder*> holders_;
  SharedPrefix* open_prefix_ = nullptr;
  ScanPosition position_;
  Priority priority_;
  bool needs_frames_ = false;
  bool needs_both_layers_ = false;
  std::uint64_t chunk_bytes_ = 0;
  std::uint64_t selected_bytes_ = 0;
  std::uint64_t skipped_bytes_ = 0;
  std::chrono::nanoseconds load_time_{};
  /// The CPU time without loads before the last resumption, in all and per selected byte.
  std::chrono::nanoseconds filter_time_{};
  double filter_nanoseconds_per_byte_ = std::numeric_limits<double>::infinity();
  /// The CPU time before the last resumption, and that of the thread at that moment.
  std::chrono::nanoseconds cpu_time_{};
  std::chrono::nanoseconds resume_cpu_time_{};
};

/// Holds unused memory of a suspended member, while the attached `member` keeps running.
class BorrowedMemory {
 public:
  BorrowedMemory(ScanMember& member, std::size_t min_bytes);
  BorrowedMemory(const BorrowedMemory&) = delete;
  BorrowedMemory& operator=(const BorrowedMemory&) = delete;
  ~BorrowedMemory();

  /// Returns an empty span if no unused block had `min_bytes`.
  [[nodiscard]] MutableByteSpan get_bytes() const { return block_.get_bytes(); }

 private:
  std::vector<Block>& unused_blocks_;
  Block block_;
};

}  // namespace nearcut
