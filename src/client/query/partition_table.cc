#include "client/query/partition_table.h"

#include <algorithm>
#include <cmath>

#include "result/messages.h"

namespace nearcut {
namespace {

using Seconds = PartitionTable::Seconds;

constexpr std::chrono::seconds kFailureAvoidanceTime{30};
constexpr std::chrono::seconds kRefusalAvoidanceTime{2};

constexpr Seconds kSampleInterval{1};
/// The number of connections doubles again if the last doubling raised a rate by this factor.
/// Rates are compared in transferred bytes, because regions differ in their compression ratio.
constexpr double kMinRateGain = 1.25;
/// Connections that wait for the client for a larger share of their time are not its bottleneck.
constexpr double kMaxBlockedFraction = 0.5;

/// A connection is slow if the mean of the others is this many times faster.
constexpr double kSlowRateFactor = 3;
/// Doubles with each move of a partition, because its data may be the cause.
constexpr Seconds kMinMoveAge{2};
/// On a busy cluster, the tasks of one partition wait while those of others run. A connection is
/// thus judged only at this multiple of the mean duration of the completed ones. Earlier ones
/// shared the link with fewer others, so they count only once no further connection will start.
constexpr double kMinRelativeMoveAge = 3;
constexpr Seconds kMoveCost{1};
/// At a lower mean, the scan limits the job, and new connections would not help.
constexpr double kMinComparedBytesPerSecond = 1e6;

}  // namespace

PartitionTable::PartitionTable(const Cursor& cursor, std::uint64_t result_bytes,
                               std::int64_t connection_count, std::size_t gateway_count,
                               std::size_t first_gateway_index)
    : cursor_(cursor),
      result_bytes_(static_cast<double>(result_bytes)),
      is_automatic_(connection_count == kAutomaticConnectionCount),
      first_gateway_index_(first_gateway_index),
      gateways_(gateway_count),
      connection_limit_(is_automatic_ ? kInitialConnectionCount : connection_count) {
  for (std::int64_t index = 0; index < cursor.partitions->get_partition_count(); ++index) {
    const std::int64_t missing_count = cursor.count_missing_segments(index);
    const auto segment_count = static_cast<double>(cursor.partitions->get_ranks(index).size());
    partitions_.push_back(
        {.completed_fraction = 1 - static_cast<double>(missing_count) / segment_count,
         .is_complete = missing_count == 0});
    unfinished_count_ += missing_count > 0 ? 1 : 0;
  }
  sample_.completed_fraction = get_completed_fraction();
}

std::optional<PartitionTable::Assignment> PartitionTable::start_connection(Time now) {
  const auto partition = std::ranges::find_if(partitions_, [](const Partition& candidate) {
    return !candidate.is_complete && !candidate.transfer;
  });
  const std::optional<std::size_t> gateway_index = select_gateway(now);
  if (connection_count_ >= connection_limit_ || partition == partitions_.end() || !gateway_index) {
    return std::nullopt;
  }
  partition->transfer = {*gateway_index, now};
  ++gateways_[*gateway_index].connection_count;
  ++connection_count_;
  return Assignment{partition - partitions_.begin(), *gateway_index};
}

std::optional<std::size_t> PartitionTable::select_gateway(Time now) const {
  const auto get_cost = [&](std::size_t index) {
    const GatewayState& gateway = gateways_[index];
    return std::pair(std::max(gateway.avoided_until, now), gateway.connection_count);
  };
  std::size_t best_index = first_gateway_index_ % gateways_.size();
  for (std::size_t offset = 1; offset < gateways_.size(); ++offset) {
    const std::size_t index = (first_gateway_index_ + offset) % gateways_.size();
    best_index = get_cost(index) < get_cost(best_index) ? index : best_index;
  }
  // The job waits for a full gateway rather than retrying one that has failed.
  const GatewayState& gateway = gateways_[best_index];
  const bool is_full = gateway.has_refused && now < gateway.avoided_until;
  return is_full && connection_count_ > 0 ? std::nullopt : std::optional(best_index);
}

void PartitionTable::record_fraction(std::int64_t partition_index, double completed_fraction) {
  double& fraction = partitions_[partition_index].completed_fraction;
  fraction = std::max(fraction, completed_fraction);
}

void PartitionTable::record_buffer(std::int64_t partition_index, std::uint64_t value_bytes,
                                   std::uint64_t transferred_bytes, Seconds blocked_duration) {
  Transfer& transfer = *partitions_[partition_index].transfer;
  transfer.value_bytes += static_cast<double>(value_bytes);
  transfer.transferred_bytes += static_cast<double>(transferred_bytes);
  transfer.blocked_duration += blocked_duration;
  totals_.value_bytes += static_cast<double>(value_bytes);
  totals_.transferred_bytes += static_cast<double>(transferred_bytes);
  totals_.blocked_seconds += blocked_duration.count();
}

void PartitionTable::end_connection(std::int64_t partition_index, Ending ending, Time now) {
  Partition& partition = partitions_[partition_index];
  const Transfer transfer = *std::exchange(partition.transfer, std::nullopt);
  totals_.connection_seconds += Seconds(now - transfer.start_time).count();
  partition.move_count += transfer.should_move ? 1 : 0;
  --connection_count_;
  GatewayState& gateway = gateways_[transfer.gateway_index];
  --gateway.connection_count;
  if (ending != Ending::completed) {
    gateway.has_refused = ending == Ending::refused;
    gateway.avoided_until =
        now + (gateway.has_refused ? kRefusalAvoidanceTime : kFailureAvoidanceTime);
    return;
  }
  gateway.avoided_until = {};
  partition.completed_fraction = 1;
  partition.is_complete = true;
  --unfinished_count_;
  completions_.add_duration(now - transfer.start_time);
  for (Partition& other : partitions_) {
    if (other.transfer && other.transfer->start_time <= transfer.start_time) {
      other.transfer->later_completions.add_duration(now - transfer.start_time);
    }
  }
}

bool PartitionTable::should_move(std::int64_t partition_index) const {
  return partitions_[partition_index].transfer->should_move;
}

double PartitionTable::get_completed_fraction() const {
  const PartitionLayout& layout = *cursor_.partitions;
  double tile_count = 0;
  for (std::int64_t index = 0; index < layout.get_partition_count(); ++index) {
    tile_count +=
        partitions_[index].completed_fraction * static_cast<double>(layout.get_tiles(index).size());
  }
  return tile_count / static_cast<double>(layout.tile_edges.back());
}

void PartitionTable::handle_tick(Time now) {
  const Totals totals = measure_totals(now);
  if (is_automatic_) {
    adapt_connection_limit(totals, now);
  }
  mark_slow_transfers(totals, now);
}

PartitionTable::Totals PartitionTable::measure_totals(Time now) const {
  Totals totals = totals_;
  totals.completed_fraction = get_completed_fraction();
  for (const Partition& partition : partitions_) {
    if (partition.transfer) {
      totals.connection_seconds += Seconds(now - partition.transfer->start_time).count();
    }
  }
  return totals;
}

void PartitionTable::adapt_connection_limit(const Totals& totals, Time now) {
  if (!sample_time_ && totals.completed_fraction > sample_.completed_fraction) {
    sample_ = totals;
    sample_time_ = now;
  }
  const Seconds interval = now - sample_time_.value_or(now);
  if (interval < kSampleInterval) {
    return;
  }
  const auto get_rate = [&](double Totals::* total) {
    return (totals.*total - sample_.*total) / interval.count();
  };
  const Totals rates{get_rate(&Totals::completed_fraction), get_rate(&Totals::value_bytes),
                     get_rate(&Totals::transferred_bytes), get_rate(&Totals::connection_seconds),
                     get_rate(&Totals::blocked_seconds)};
  sample_ = totals;
  sample_time_ = now;
  if (rates.blocked_seconds < kMaxBlockedFraction * rates.connection_seconds &&
      (rates.completed_fraction > kMinRateGain * earlier_rates_.completed_fraction ||
       rates.transferred_bytes > kMinRateGain * earlier_rates_.transferred_bytes)) {
    earlier_rates_ = rates;
    connection_limit_ = std::min(2 * connection_limit_, kMaxAutomaticConnectionCount);
  }
}

void PartitionTable::mark_slow_transfers(const Totals& totals, Time now) {
  const bool have_all_started = connection_count_ == unfinished_count_;
  const double segment_bytes =
      result_bytes_ / static_cast<double>(cursor_.partitions->get_segment_count());
  for (std::int64_t index = 0; index < std::ssize(partitions_); ++index) {
    Partition& partition = partitions_[index];
    if (!partition.transfer) {
      continue;
    }
    Transfer& transfer = *partition.transfer;
    const Completions& completions = have_all_started && transfer.later_completions.count == 0
                                         ? completions_
                                         : transfer.later_completions;
    if (completions.count == 0) {
      continue;
    }
    const Seconds min_age =
        std::max(kMinMoveAge, kMinRelativeMoveAge * completions.total_duration / completions.count);
    const Seconds age = now - transfer.start_time;
    const double other_seconds = totals.connection_seconds - age.count();
    if (age < std::exp2(partition.move_count) * min_age ||
        transfer.blocked_duration > kMaxBlockedFraction * age || other_seconds <= 0) {
      continue;
    }
    const double rate = transfer.value_bytes / age.count();
    const double other_rate = (totals.value_bytes - transfer.value_bytes) / other_seconds;
    if (other_rate < kMinComparedBytesPerSecond ||
        (totals.transferred_bytes - transfer.transferred_bytes) / other_seconds <
            kSlowRateFactor * transfer.transferred_bytes / age.count()) {
      continue;
    }
    const double missing_bytes =
        segment_bytes * static_cast<double>(cursor_.count_missing_segments(index));
    const double job_missing_bytes = result_bytes_ - static_cast<double>(cursor_.result_bytes);
    const double job_seconds =
        std::max(missing_bytes, job_missing_bytes / static_cast<double>(connection_limit_)) /
        other_rate;
    transfer.should_move |= missing_bytes > rate * (job_seconds + kMoveCost.count());
  }
}

}  // namespace nearcut
