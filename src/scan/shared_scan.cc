#include "scan/shared_scan.h"

#include <algorithm>
#include <exception>
#include <limits>

#include "base/thread.h"
#include "scan/chunk_slot.h"
#include "scan/shared_prefix.h"

namespace nearcut {
namespace {

/// A shorter elapsed time counts as CPU time, which takes a system call to read.
constexpr std::chrono::microseconds kMaxUninterruptedTime{200};

/// A member's filters may take this multiple of the time that the fastest member would need alone
/// for the same chunks and for kInitialChunkBytes, which cover the initialization of filters.
constexpr double kMaxCostRatio = 6;
constexpr std::uint64_t kInitialChunkBytes = 8 * kMebibyte;

double get_nanoseconds_per_byte(std::chrono::nanoseconds time, std::uint64_t byte_count) {
  return byte_count == 0 ? std::numeric_limits<double>::infinity()
                         : static_cast<double>(time.count()) / static_cast<double>(byte_count);
}

}  // namespace

void SharedScan::add_member(ScanWork work) {
  members_.push_back(std::make_shared<ScanMember>(*this, std::move(work)));
}

void SharedScan::run_members() {
  observer_.end_blocking();
  while (!members_.empty()) {
    // Ties go to the first member, so the same memory receives the chunks of each position.
    const auto next = std::ranges::min_element(members_, [](const auto& left, const auto& right) {
      return std::tuple(right->is_cancelled(), left->position_, right->needs_frames_,
                        right->needs_both_layers_, right->priority_) <
             std::tuple(left->is_cancelled(), right->position_, left->needs_frames_,
                        left->needs_both_layers_, left->priority_);
    });
    ScanMember& member = **next;
    member.resume_work(options_.read_cpu_clock);
    if (member.is_detached()) {
      options_.start_thread([detached = *next] { detached->run_detached_work(); });
      members_.erase(next);
    } else if (member.fiber_.is_finished()) {
      member.work_.report_completion();
      members_.erase(next);
    }
  }
  observer_.begin_blocking(WaitCause::other);
}

CpuClock SharedScan::make_cpu_clock() {
  return [cpu_time = std::chrono::nanoseconds(),
          read_time = std::chrono::steady_clock::time_point()]() mutable {
    const auto now = std::chrono::steady_clock::now();
    const auto elapsed_time = now - std::exchange(read_time, now);
    cpu_time = elapsed_time < kMaxUninterruptedTime ? cpu_time + elapsed_time
                                                    : std::max(cpu_time, get_thread_cpu_time());
    return cpu_time;
  };
}

double SharedScan::get_reference_nanoseconds_per_byte() const {
  double filter_cost = std::numeric_limits<double>::infinity();
  for (const auto& member : members_) {
    filter_cost = std::min(filter_cost, member->filter_nanoseconds_per_byte_);
  }
  return filter_cost +
         (loaded_bytes_ == 0 ? 0 : get_nanoseconds_per_byte(load_time_, loaded_bytes_));
}

Block SharedScan::take_unused_block(std::size_t byte_count) {
  const auto match =
      std::ranges::find(unused_blocks_.rbegin(), unused_blocks_.rend(), byte_count, &Block::size);
  Block block = std::move(*match);
  unused_blocks_.erase(std::next(match).base());
  return block;
}

ScanMember::ScanMember(SharedScan& scan, ScanWork work)
    : scan_(&scan), work_(std::move(work)), fiber_([this] {
        exchange_thread_observer(this);
        work_.function(*this);
        exchange_thread_observer(nullptr);
      }) {}

std::chrono::nanoseconds ScanMember::get_cpu_time() const {
  return cpu_time_ + read_cpu_clock() - resume_cpu_time_;
}

void ScanMember::transfer_cpu_time(std::chrono::nanoseconds cpu_time, ScanMember& beneficiary) {
  cpu_time_ -= cpu_time;
  beneficiary.cpu_time_ += cpu_time;
}

std::vector<SharedPrefix*> ScanMember::list_open_prefixes() const {
  std::vector<SharedPrefix*> prefixes;
  if (!is_detached()) {
    for (const auto& member : scan_->members_) {
      if (member->open_prefix_ != nullptr) {
        prefixes.push_back(member->open_prefix_);
      }
    }
  }
  return prefixes;
}

void ScanMember::remove_holder(ChunkHolder& holder) {
  if (std::uncaught_exceptions() == 0) {
    advance_position({position_.time, position_.lat + 1}, /*chunk_bytes=*/0);
  }
  std::erase(holders_, &holder);
}

void ScanMember::advance_position(ScanPosition position, std::uint64_t chunk_bytes,
                                  Block* unused_memory) {
  if (!has_partners() || position == position_) {
    return;
  }
  position_ = position;
  chunk_bytes_ += chunk_bytes;
  if (is_too_slow()) {
    const BlockingScope detaching;
  } else if (unused_memory == nullptr) {
    suspend_work();
  } else {
    const std::size_t byte_count = unused_memory->size();
    scan_->unused_blocks_.push_back(std::move(*unused_memory));
    suspend_work();
    *unused_memory = scan_->take_unused_block(byte_count);
  }
}

void ScanMember::record_load(std::chrono::nanoseconds cpu_time, std::uint64_t chunk_bytes) {
  if (!is_detached()) {
    load_time_ += cpu_time;
    scan_->load_time_ += cpu_time;
    scan_->loaded_bytes_ += chunk_bytes;
  }
}

template <typename Visitor>
void ScanMember::visit_other_holders(bool is_decoding_required, const Visitor& visit) const {
  if (is_detached()) {
    return;
  }
  for (const auto& member : scan_->members_) {
    // This member's own readers may overwrite their chunks before it is suspended.
    if (member.get() != this && !(is_decoding_required && member->needs_frames_) &&
        std::ranges::any_of(member->holders_, visit)) {
      return;
    }
  }
}

const ChunkSlot* ScanMember::find_lender(const ScanRequest& scan, std::size_t variable_index,
                                         const ChunkUse& use) const {
  const ChunkSlot* lender = nullptr;
  visit_other_holders(/*is_decoding_required=*/false, [&](const ChunkHolder* holder) {
    const ChunkSlot* slot = holder->find_chunk(scan, variable_index, use.requested_cells);
    if (slot == nullptr || !slot->can_lend_chunk(use)) {
      return false;
    }
    lender = slot;
    return use.is_visited || !slot->lends_only_frame(use);
  });
  return lender;
}

std::optional<Region> ScanMember::find_shared_cells(const ScanRequest& scan,
                                                    std::size_t variable_index,
                                                    const Region& cells) const {
  std::optional<Region> shared_cells;
  visit_other_holders(/*is_decoding_required=*/true, [&](const ChunkHolder* holder) {
    if (const auto needed_cells = holder->find_needed_cells(scan, variable_index, cells)) {
      shared_cells = extend_bounds(shared_cells, *needed_cells);
    }
    return shared_cells == cells;
  });
  return shared_cells;
}

void ScanMember::begin_blocking(WaitCause cause) {
  if (is_detached()) {
    work_.observer->begin_blocking(cause);
  } else if (cause == WaitCause::local_disk) {
    scan_->observer_.begin_blocking(cause);
  } else {
    if (open_prefix_ != nullptr) {
      open_prefix_->close_streams();
    }
    scan_ = nullptr;
    suspend_work();
  }
}

void ScanMember::end_blocking() {
  (is_detached() ? *work_.observer : scan_->observer_).end_blocking();
}

std::chrono::nanoseconds ScanMember::read_cpu_clock() const {
  return is_detached() ? get_thread_cpu_time() : scan_->options_.read_cpu_clock();
}

bool ScanMember::is_too_slow() const {
  return get_nanoseconds_per_byte(filter_time_, chunk_bytes_ + kInitialChunkBytes) >
         kMaxCostRatio * scan_->get_reference_nanoseconds_per_byte();
}

void ScanMember::resume_work(const CpuClock& read_clock) {
  resume_cpu_time_ = read_clock();
  fiber_.resume();
  cpu_time_ += read_clock() - resume_cpu_time_;
  filter_time_ = cpu_time_ - load_time_;
  filter_nanoseconds_per_byte_ = get_nanoseconds_per_byte(filter_time_, selected_bytes_);
}

void ScanMember::suspend_work() {
  for (ChunkHolder* holder : holders_) {
    holder->discard_borrowed_chunks();
  }
  BlockingObserver* observer = exchange_thread_observer(nullptr);
  fiber_.suspend();
  exchange_thread_observer(observer);
}

void ScanMember::run_detached_work() {
  resume_work(get_thread_cpu_time);
  work_.observer->begin_blocking(WaitCause::other);
  work_.report_completion();
}

BorrowedMemory::BorrowedMemory(ScanMember& member, std::size_t min_bytes)
    : unused_blocks_(member.scan_->unused_blocks_) {
  const auto match = std::find_if(unused_blocks_.rbegin(), unused_blocks_.rend(),
                                  [&](const Block& block) { return block.size() >= min_bytes; });
  if (match != unused_blocks_.rend()) {
    block_ = member.scan_->take_unused_block(match->size());
  }
}

BorrowedMemory::~BorrowedMemory() {
  if (!block_.empty()) {
    unused_blocks_.push_back(std::move(block_));
  }
}

}  // namespace nearcut
