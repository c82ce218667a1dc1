#pragma once

#include "net/message.h"

namespace nearcut {

inline constexpr MessageType kSchedulerMessage{Channel::schedule, 0};
// Their header is a JobSelector.
inline constexpr MessageType kDiscardJob{Channel::schedule, 1};
inline constexpr MessageType kRetainJob{Channel::schedule, 2};
inline constexpr MessageType kSupersedeJob{Channel::schedule, 3};
inline constexpr MessageType kCompleteJob{Channel::schedule, 10};
// Their header is a JobLease. The second answers the first if partitions of the job are running.
inline constexpr MessageType kRenewLease{Channel::schedule, 11};
inline constexpr MessageType kReportPartitions{Channel::schedule, 12};

// Requests, with the headers of query.proto.
inline constexpr MessageType kFetchPlanInput{Channel::query, 1};
inline constexpr MessageType kRequestQuota{Channel::query, 2};
inline constexpr MessageType kCountFreeSlots{Channel::query, 10};
inline constexpr MessageType kReportTraffic{Channel::query, 11};
inline constexpr MessageType kListJobs{Channel::query, 3};
inline constexpr MessageType kCancelJob{Channel::query, 4};
inline constexpr MessageType kListCancellations{Channel::query, 12};

}  // namespace nearcut
