#include "replica/blob_responses.h"

#include <algorithm>

namespace nearcut {
namespace {

/// A dataset's time pages are requested one by one, so they must not queue behind chunk reads.
constexpr std::size_t kMaxUnreservedBytes = 64 * kKibibyte;
/// A larger blob reserves only this fraction of the budget, of which caches hold a part
/// permanently.
constexpr std::size_t kBudgetDivisor = 3;
constexpr std::chrono::seconds kReservationTimeout{20};

struct ReservedBlock {
  Reservation reservation;
  Block block;
};

}  // namespace

BlobResponses::PayloadResult BlobResponses::acquire_payload(const std::string& blob_id) {
  return running_reads_.run_or_join(blob_id, [&] {
    const std::shared_ptr<const Block> payload = find_payload(blob_id);
    return payload ? payload : read_payload(blob_id);
  });
}

std::shared_ptr<const Block> BlobResponses::find_payload(const std::string& blob_id) {
  const std::lock_guard lock(mutex_);
  std::erase_if(payloads_by_id_, [](const auto& entry) { return entry.second.expired(); });
  return payloads_by_id_[blob_id].lock();
}

BlobResponses::PayloadResult BlobResponses::read_payload(const std::string& blob_id) {
  NEARCUT_ASSIGN_OR_RETURN(std::string bytes, read_blob_(blob_id));
  const auto owner = std::make_shared<ReservedBlock>();
  if (bytes.size() > kMaxUnreservedBytes) {
    const std::size_t byte_count =
        std::min(bytes.size(), budget_.get_limit_bytes() / kBudgetDivisor);
    Result<Reservation> reservation = budget_.reserve_bytes(byte_count);
    if (!reservation) {
      // A waiting thread holds no copy.
      std::string().swap(bytes);
      reservation = budget_.reserve_bytes(byte_count, kReservationTimeout);
      if (!reservation) {
        return make_error(ErrorCode::unavailable, "{}", reservation.error().message);
      }
      NEARCUT_ASSIGN_OR_RETURN(bytes, read_blob_(blob_id));
    }
    owner->reservation = *std::move(reservation);
  }
  owner->block = copy_to_block(as_byte_span(bytes));
  const std::shared_ptr<const Block> payload(owner, &owner->block);
  const std::lock_guard lock(mutex_);
  payloads_by_id_[blob_id] = payload;
  return payload;
}

}  // namespace nearcut
