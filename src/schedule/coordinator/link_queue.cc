#include "schedule/coordinator/link_queue.h"

#include <algorithm>
#include <numeric>

#include "base/hash.h"
#include "schedule/fair_share.h"

namespace nearcut::schedule {
namespace {

// journal/design/client-link.md explains these values.

/// The windows of all gateways together cover this much transfer time.
constexpr double kWindowSeconds = 0.25;
constexpr std::int64_t kMinWindowBytes = 4 * kStreamWindowBytes;
/// The change of the window per tick, while the link is saturated and while it is not.
constexpr double kWindowDecrease = 0.97;
constexpr double kWindowIncrease = 1.1;
constexpr double kMaxWindowGrowth = 64;
/// Nothing is queued once the link has been unsaturated, or has had one user, for this long.
constexpr Time kContentionLifetime = std::chrono::seconds(1);
/// A gateway's tags may lead those that wait on other gateways by this part of its window.
constexpr std::int64_t kLeadDivisor = 4;
/// A user has no execution to start near the end of each query, and may catch up by this much.
constexpr std::int64_t kMaxLagWindowCount = 4;
/// A job is slow if it has started no execution in this multiple of the window's transfer time.
constexpr double kSlowJobFactor = 2;
/// A small query never waits for its first bytes.
constexpr std::int64_t kInteractiveBytes = 256 * kKibibyte;
constexpr int kTagLifetimePingCount = 4;

/// Flow control keeps the rest of a large execution off the link. Small executions are rounded up,
/// or they would wait in the workers' queues instead of this one.
std::int64_t get_in_flight_bytes(std::int64_t link_bytes) {
  return std::clamp<std::int64_t>(link_bytes, kMaxFrameBytes, kStreamWindowBytes);
}

double get_gateway_bytes_per_second(const LinkEstimate& link, const JobRequest& request) {
  return link.bytes_per_second.value_or(1) / static_cast<double>(request.compute_node_ids.size());
}

}  // namespace

bool LinkQueue::handle_tick() {
  for (TagsByNode* tags : {&relayed_tags_, &remote_tags_}) {
    std::erase_if(*tags,
                  [&](const auto& entry) { return entry.second.expiry_time < context_.now; });
  }
  update_window();
  update_users();
  if (active_user_hashes_.size() > 1 || !remote_tags_.empty()) {
    contention_end_time_ = context_.now + kContentionLifetime;
  }
  const bool was_contended =
      std::exchange(is_contended_, window_bytes_ > 0 && context_.now < contention_end_time_);
  if (was_contended || !is_contended_) {
    return false;
  }
  for (auto& [name, user] : users_) {
    user.flow.finish_tag = clock_.get_tag() + user.gateway_count * user.unfinished_bytes;
  }
  return true;
}

std::optional<CoordinatorId> LinkQueue::take_next_job() {
  LinkAccount* account = find_first_account(nullptr);
  if (account == nullptr || (is_contended_ && !has_room(account->user_))) {
    return std::nullopt;
  }
  account->is_waiting_ = false;
  return account->request_.coordinator_id;
}

void LinkQueue::write_own_tags(wire::Envelope& ping) const {
  if (active_user_hashes_.empty()) {
    return;
  }
  ping.mutable_link_tags()->mutable_user_hashes()->Add(active_user_hashes_.begin(),
                                                       active_user_hashes_.end());
  ping.mutable_link_tags()->set_clock(clock_.get_tag());
  if (const LinkAccount* account = find_first_account(nullptr)) {
    ping.mutable_link_tags()->set_waiting_tag(get_start_tag(account->user_));
  }
}

void LinkQueue::write_relayed_tags(const std::string& node_id, wire::Envelope& pong) const {
  const auto ping = relayed_tags_.find(node_id);
  if (ping == relayed_tags_.end()) {
    return;
  }
  // The partitions of one user's job do not compete, and a window would only slow them down.
  const std::vector<std::uint32_t>& users = ping->second.user_hashes;
  if (users.size() == 1 && std::ranges::all_of(relayed_tags_, [&](const auto& entry) {
        return entry.second.user_hashes == users;
      })) {
    return;
  }
  for (const auto& [gateway_id, tags] : relayed_tags_) {
    if (gateway_id == node_id) {
      continue;
    }
    wire::LinkTags& message = *pong.mutable_link_tags();
    message.set_clock(clock_.get_tag());
    for (const std::uint32_t user_hash : tags.user_hashes) {
      if (std::ranges::binary_search(ping->second.user_hashes, user_hash)) {
        message.add_user_hashes(user_hash);
      }
    }
    if (tags.waiting_tag &&
        (!message.has_waiting_tag() || *tags.waiting_tag < message.waiting_tag())) {
      message.set_waiting_tag(*tags.waiting_tag);
    }
  }
}

void LinkQueue::read_tags(const std::string& node_id, const wire::Envelope& envelope) {
  TagsByNode& tags = envelope.has_pong() ? remote_tags_ : relayed_tags_;
  if (!envelope.has_link_tags()) {
    tags.erase(node_id);
    return;
  }
  const wire::LinkTags& message = envelope.link_tags();
  const Time ping_interval = envelope.has_pong()
                                 ? context_.peers.get_ping_interval()
                                 : std::chrono::milliseconds(envelope.ping_interval_milliseconds());
  clock_.advance_to(message.clock());
  std::vector<std::uint32_t> user_hashes(message.user_hashes().begin(),
                                         message.user_hashes().end());
  std::ranges::sort(user_hashes);
  tags[node_id] = {message.has_waiting_tag() ? std::optional(message.waiting_tag()) : std::nullopt,
                   std::move(user_hashes), context_.now + kTagLifetimePingCount * ping_interval};
}

LinkQueue::User& LinkQueue::find_or_add_user(const std::string& name) {
  const User new_user{.name_hash = compute_crc32c(as_byte_span(name)), .flow = {clock_.get_tag()}};
  return users_.try_emplace(name, new_user).first->second;
}

std::int64_t LinkQueue::get_max_lag() const { return kMaxLagWindowCount * window_bytes_; }

std::int64_t LinkQueue::get_start_tag(const User& user) const {
  return clock_.get_start_tag(user.flow, get_max_lag());
}

LinkAccount* LinkQueue::find_first_account(LinkAccount* candidate) const {
  const auto get_rank = [&](const LinkAccount* account) {
    const FairClock& job_clock = account->user_.job_clock;
    return FairRank<std::int64_t>{
        .user_usage = get_start_tag(account->user_),
        .has_low_secondary_priority = !account->request_.identity.is_small,
        .job_usage = job_clock.get_start_tag(account->job_flow_) - job_clock.get_tag(),
        .sequence_number = account->execution_time_.count()};
  };
  for (LinkAccount* account : accounts_) {
    if (account->is_waiting_ && (candidate == nullptr || get_rank(account) < get_rank(candidate))) {
      candidate = account;
    }
  }
  return candidate;
}

bool LinkQueue::has_room(const User& user) const {
  const double bytes_per_second =
      get_gateway_bytes_per_second(context_.link.get_estimate(), accounts_.front()->request_);
  const std::chrono::duration<double> slow_job_age(
      kSlowJobFactor * static_cast<double>(window_bytes_) / bytes_per_second);
  std::int64_t total_bytes = 0;
  std::int64_t slow_job_bytes = 0;
  std::int64_t user_bytes = 0;
  for (const LinkAccount* account : accounts_) {
    const std::int64_t byte_count = account->is_client_limited_ ? 0 : account->in_flight_bytes_;
    total_bytes += byte_count;
    slow_job_bytes += context_.now - account->execution_time_ > slow_job_age ? byte_count : 0;
    user_bytes += &account->user_ == &user ? byte_count : 0;
  }
  // On a slow link, the smallest window holds more executions than one job can run. The users that
  // do not lag must leave that surplus empty, or their executions would outnumber such a job's.
  const double max_leading_bytes =
      static_cast<double>(window_bytes_) * kWindowSeconds * bytes_per_second / kMinWindowBytes;
  if (get_start_tag(user) >= clock_.get_tag() &&
      static_cast<double>(user.gateway_count * user_bytes) > max_leading_bytes) {
    return false;
  }
  // Long or hung executions must leave each user one stream.
  const std::int64_t used_bytes = total_bytes - (user_bytes == 0 ? slow_job_bytes : 0);
  const std::int64_t min_remote_tag = get_start_tag(user) - window_bytes_ / kLeadDivisor;
  return used_bytes < window_bytes_ &&
         std::ranges::all_of(
             remote_tags_,
             [&](const auto& entry) {
               return entry.second.waiting_tag.value_or(min_remote_tag) >= min_remote_tag;
             });
}

void LinkQueue::update_window() {
  const LinkEstimate& link = context_.link.get_estimate();
  if (link.is_saturated) {
    saturation_end_time_ = context_.now + kContentionLifetime;
  }
  if (context_.now >= saturation_end_time_) {
    window_bytes_ = 0;
  } else if (!accounts_.empty()) {
    const double min_bytes = std::max<double>(
        kMinWindowBytes,
        kWindowSeconds * get_gateway_bytes_per_second(link, accounts_.front()->request_));
    const double factor = link.is_saturated ? kWindowDecrease : kWindowIncrease;
    window_bytes_ = static_cast<std::int64_t>(std::clamp(
        factor * static_cast<double>(window_bytes_), min_bytes, kMaxWindowGrowth * min_bytes));
  }
}

void LinkQueue::update_users() {
  // A user's tag outlives its jobs, or a series of short queries would always be first.
  std::erase_if(users_, [&](const auto& entry) {
    const User& user = entry.second;
    return user.job_count == 0 && context_.now - user.last_job_end_time > kContentionLifetime &&
           (!is_contended_ || !clock_.is_flow_ahead(user.flow));
  });
  active_user_hashes_.clear();
  for (const LinkAccount* account : accounts_) {
    User& user = account->user_;
    if (window_bytes_ == 0 || (!account->is_waiting_ && account->in_flight_bytes_ == 0) ||
        !active_user_hashes_.insert(user.name_hash).second) {
      continue;
    }
    std::int64_t gateway_count = 1;
    for (const auto& [node_id, tags] : remote_tags_) {
      gateway_count =
          std::max(gateway_count,
                   1 + std::ssize(std::ranges::equal_range(tags.user_hashes, user.name_hash)));
    }
    user.flow.finish_tag += (gateway_count - user.gateway_count) * user.unfinished_bytes;
    user.gateway_count = gateway_count;
  }
}

LinkAccount::LinkAccount(LinkQueue& queue, const JobRequest& request)
    : queue_(queue), request_(request), user_(queue.find_or_add_user(request.identity.user)) {
  queue.accounts_.push_back(this);
  ++user_.job_count;
}

LinkAccount::~LinkAccount() {
  std::erase(queue_.accounts_, this);
  --user_.job_count;
  user_.last_job_end_time = queue_.context_.now;
}

bool LinkAccount::request_start(std::int64_t link_bytes) {
  if (link_bytes == 0 || !queue_.is_contended_) {
    return true;
  }
  if (is_client_limited_) {
    return false;
  }
  const std::int64_t start_tag = queue_.get_start_tag(user_);
  if (!is_waiting_ && queue_.find_first_account(this) == this && queue_.has_room(user_)) {
    queue_.clock_.advance_to(start_tag);
    return true;
  }
  if (request_.identity.is_small &&
      (start_tag <= queue_.clock_.get_tag() || charged_bytes_ + link_bytes <= kInteractiveBytes)) {
    return true;
  }
  is_waiting_ = true;
  return false;
}

void LinkAccount::add_execution(std::int64_t link_bytes) {
  if (link_bytes == 0) {
    return;
  }
  queue_.clock_.charge_flow(user_.flow, user_.gateway_count * link_bytes, queue_.get_max_lag());
  user_.job_clock.advance_to(user_.job_clock.charge_flow(job_flow_, link_bytes));
  charged_bytes_ += link_bytes;
  user_.unfinished_bytes += link_bytes;
  in_flight_bytes_ += get_in_flight_bytes(link_bytes);
  execution_time_ = queue_.context_.now;
}

void LinkAccount::remove_execution(std::int64_t link_bytes, bool was_started) {
  if (link_bytes == 0) {
    return;
  }
  user_.unfinished_bytes -= link_bytes;
  in_flight_bytes_ -= get_in_flight_bytes(link_bytes);
  if (!was_started) {
    charge_bytes(-link_bytes);
  }
}

void LinkAccount::set_client_limited(bool is_client_limited) {
  is_client_limited_ = is_client_limited;
  is_waiting_ &= !is_client_limited;
}

bool LinkAccount::is_link_bound(std::int64_t link_bytes, std::uint64_t input_bytes) const {
  const std::optional<double> bytes_per_second =
      queue_.context_.link.get_estimate().bytes_per_second;
  if (!is_contended() || !bytes_per_second) {
    return false;
  }
  const ChainProfile& profile = request_.description->get_chain_profile();
  const double job_nanoseconds = std::accumulate(
      profile.stage_nanoseconds.begin(), profile.stage_nanoseconds.end(), profile.read_nanoseconds);
  return 1e9 * static_cast<double>(link_bytes) / *bytes_per_second >
         job_nanoseconds * static_cast<double>(input_bytes) / profile.input_bytes;
}

void LinkAccount::charge_bytes(std::int64_t byte_count) {
  user_.flow.finish_tag += user_.gateway_count * byte_count;
  job_flow_.finish_tag += byte_count;
  charged_bytes_ += byte_count;
}

}  // namespace nearcut::schedule
